#include "config/chains/volume_controller.h"

#include <algorithm>
#include <functional>
#include <ranges>

#include "base/probe.h"
#include "config/chains/chain_change.h"
#include "config/chains/chain_planner.h"
#include "config/chains/delegated_change.h"
#include "config/chains/rebuild_blocker.h"
#include "config/chains/urgent_change.h"

namespace catena::config {
namespace {

constexpr int kDeletionCopyCount = 3;

bool is_removed(const ChainTable& chains, std::uint32_t server) {
  return chains.get_server(NodeId{server}).record.mode() == proto::ServerRecord::REMOVED;
}

// Returns whether the status is that of the process that has prepared `epoch`, from before it did.
bool is_status_outdated(const ReplicaState* replica, Epoch epoch) {
  return replica != nullptr && replica->prepared_epoch < epoch && replica->sealed_epoch != 0 &&
         replica->sealed_epoch <= epoch;
}

// The members are not told that one of them has become full: none of them acts on it, and the
// messages would be a third of a catch-up's (journal/design/storm-latency.md).
VolumeWrite update_member(const ChainTable& chains, const VolumeState& volume,
                          proto::Member& member) {
  const ServerState& server = chains.get_server(NodeId{member.server()});
  const ReplicaState* replica = find_replica(volume, server.id);
  const Epoch epoch = volume.record.volume().epoch();
  bool is_full = member.is_full();
  if (is_disk_lost(server, member.disk_id())) {
    is_full = false;
  } else if (is_reachable(server) && !is_status_outdated(replica, epoch)) {
    is_full = replica != nullptr && replica->is_full && replica->prepared_epoch >= epoch;
  }
  const bool has_same_address = server.record.address() == member.address();
  if (is_full == member.is_full() && has_same_address) {
    return VolumeWrite::kNone;
  }
  member.set_is_full(is_full);
  member.set_is_temporary(member.is_temporary() && !is_full);
  member.set_address(server.record.address());
  return is_full && has_same_address ? VolumeWrite::kBackground : VolumeWrite::kForMembers;
}

// A new leader knows of a member's damage only once it has registered.
bool has_unknown_member(const ChainTable& chains, const VolumeState& volume) {
  return std::ranges::any_of(volume.record.volume().members(), [&](const proto::Member& member) {
    return get_member_state(chains, volume, member) == MemberState::kUnknown;
  });
}

// Includes the full members that a new leader has yet to hear.
std::size_t count_copies(const ChainTable& chains, const VolumeState& volume) {
  return std::ranges::count_if(volume.record.volume().members(), [&](const proto::Member& member) {
    return member.is_full() &&
           get_member_state(chains, volume, member) != MemberState::kUnreachable;
  });
}

// Returns whether the scheduler might no longer give `order`.
bool is_outdated(const ChainTable& chains, const VolumeState& volume,
                 const proto::DeleteOrder& order) {
  const NodeId server{order.server()};
  if (std::ranges::count(chains.scheduler.list_preserved_replicas(volume.id), server) != 0) {
    return true;
  }
  if (!order.has_retained()) {
    return false;
  }
  if (std::ranges::any_of(volume.replicas, &ReplicaState::has_damage) &&
      chains.scheduler.is_needed_for_repair(volume.id, server)) {
    return true;
  }
  return is_commandable(chains.get_server(server)) &&
         (order.is_delayed() || count_copies(chains, volume) <
                                    std::max<std::size_t>(order.copy_count(), kMinMemberCount));
}

// The members' blocks may go bad while an order for a former copy waits for its server. So that
// order is withdrawn on the server's return, and the scheduler verifies them again. Returns whether
// it changed `record`.
bool mark_delayed_orders(const ChainTable& chains, proto::Volume& record) {
  bool has_changed = false;
  for (proto::DeleteOrder& order : *record.mutable_delete_orders()) {
    if (!order.is_delayed() && order.has_retained() && !order.retained().was_temporary() &&
        is_unreachable(chains.get_server(NodeId{order.server()}))) {
      order.set_is_delayed(true);
      has_changed = true;
    }
  }
  return has_changed;
}

// An order may wait for its server for any time. Returns whether it changed the record.
bool withdraw_outdated_orders(const ChainTable& chains, const VolumeState& volume,
                              proto::Volume& record) {
  ServerList servers;
  for (const proto::DeleteOrder& order : record.delete_orders()) {
    if (is_outdated(chains, volume, order)) {
      servers.push_back(NodeId{order.server()});
    }
  }
  for (const NodeId server : servers) {
    withdraw_delete_orders(record, server);
  }
  return !servers.empty();
}

// Returns whether it changed `record`.
bool update_other_replicas(const ChainTable& chains, proto::Volume& record) {
  const auto is_gone = [&](const proto::RetainedReplica& retained) {
    return is_disk_gone(chains.get_server(NodeId{retained.server()}), retained.disk_id());
  };
  if (!has_two_full_members(record)) {
    const bool has_withdrawn_orders = withdraw_delete_orders(record);
    if (std::ranges::is_partitioned(record.retained(), std::not_fn(is_gone))) {
      return has_withdrawn_orders;
    }
    // Only the first entry of a server is used, so that must be the one of its current disk.
    std::stable_partition(record.mutable_retained()->begin(), record.mutable_retained()->end(),
                          std::not_fn(is_gone));
    return true;
  }
  const bool has_erased_retained = erase_elements(*record.mutable_retained(), is_gone);
  return erase_elements(
             *record.mutable_delete_orders(),
             [&](const proto::DeleteOrder& order) { return is_removed(chains, order.server()); }) ||
         has_erased_retained;
}

void update_record(ChainTable& chains, const VolumeState& volume) {
  chains.change_volume(volume, [&](proto::VolumeRecord& entry) {
    proto::Volume& record = *entry.mutable_volume();
    VolumeWrite write = VolumeWrite::kNone;
    for (proto::Member& member : *record.mutable_members()) {
      write = std::max(write, update_member(chains, volume, member));
    }
    bool has_other_change = withdraw_outdated_orders(chains, volume, record);
    has_other_change |= update_other_replicas(chains, record);
    has_other_change |= mark_delayed_orders(chains, record);
    return has_other_change ? std::max(write, VolumeWrite::kBackground) : write;
  });
}

// A client that reconnected before the growth would get the old size.
void apply_pending_reconnect(ChainTable& chains, const VolumeState& volume) {
  if (volume.record.pending_reconnect_sequence() == 0 || volume.record.pending_size_bytes() != 0) {
    return;
  }
  chains.change_volume(volume, VolumeWrite::kForMembers, [](proto::VolumeRecord& record) {
    proto::VolumeSpec& spec = *record.mutable_volume()->mutable_spec();
    spec.set_reconnect_sequence(
        std::max(record.pending_reconnect_sequence(), spec.reconnect_sequence() + 1));
    record.clear_pending_reconnect_sequence();
  });
}

bool needs_activation(const ChainTable& chains, const VolumeState& volume,
                      const proto::Member& member) {
  const MemberState state = get_member_state(chains, volume, member);
  if (state != MemberState::kActive) {
    return state == MemberState::kPrepared;
  }
  // A member holds the reads of a damaged block for as long as its record has a retained replica.
  const ReplicaState& replica = *find_replica(volume, NodeId{member.server()});
  return replica.record_revision < (replica.has_damage ? volume.record.volume().revision()
                                                       : volume.record.activation_revision());
}

// Has other servers remember a deletion for a rebuild, if it has reached no member.
void announce_deletion(ChainTable& chains, const VolumeState& volume) {
  const auto is_unconfirmed = [&](std::uint32_t server) {
    return has_delete_order(volume.record.volume(), NodeId{server});
  };
  if (volume.record.last_members().empty() ||
      !std::ranges::all_of(volume.record.last_members(), is_unconfirmed)) {
    return;
  }
  proto::ServerCommands notice;
  notice.add_partly_deleted_volume_ids(volume.id);
  for (const ServerState& server : chains.health.get_servers() | std::views::values |
                                       std::views::filter(is_commandable) |
                                       std::views::take(kDeletionCopyCount)) {
    chains.get_actions().queue_commands(server.id, notice);
  }
}

// Sends what the record still requires of the servers, once it is committed.
void deliver_record(ChainTable& chains, VolumeState& volume) {
  const proto::Volume& record = volume.record.volume();
  if (record.revision() != volume.committed_revision) {
    return;
  }
  ServerList members;
  for (const proto::Member& member : record.members()) {
    if (record.epoch() != 0 && !volume.is_sealed && needs_activation(chains, volume, member)) {
      members.push_back(NodeId{member.server()});
    }
  }
  // No order is withdrawn during a change, and this evaluation may have just abandoned one.
  auto orders = record.delete_orders() | std::views::filter([&](const proto::DeleteOrder& order) {
                  return is_commandable(chains.get_server(NodeId{order.server()})) &&
                         !has_unknown_member(chains, volume) && !is_outdated(chains, volume, order);
                });
  if (members.empty() && orders.empty()) {
    if (record.is_deleted()) {
      announce_deletion(chains, volume);
    }
    chains.queue.cancel_wakeup(volume);
    return;
  }
  if (!check_resend_timer(chains, volume)) {
    return;
  }
  for (const NodeId member : members) {
    chains.get_actions().queue_command(member, proto::ServerCommands::kActivationsFieldNumber,
                                       record);
  }
  proto::ServerCommands notice;
  if (record.is_deleted() && std::ranges::distance(orders) < record.delete_orders_size()) {
    notice.add_partly_deleted_volume_ids(volume.id);
  }
  for (const proto::DeleteOrder& order : orders) {
    chains.get_actions().queue_commands(NodeId{order.server()}, notice);
    chains.get_actions().queue_command(NodeId{order.server()},
                                       proto::ServerCommands::kDeleteOrdersFieldNumber, order);
  }
}

// Returns whether it changed the record.
bool order_remaining_deletions(const ChainTable& chains, const VolumeState& volume,
                               proto::Volume& record) {
  bool has_changed = erase_elements(
      *record.mutable_delete_orders(),
      [&](const proto::DeleteOrder& order) { return is_removed(chains, order.server()); });
  for (const ReplicaState& replica : volume.replicas) {
    if (replica.prepared_epoch != 0 && !has_delete_order(record, replica.server) &&
        !is_removed(chains, std::to_underlying(replica.server))) {
      add_delete_order(record, replica.server, kDeletedVolumeEpoch);
      has_changed = true;
    }
  }
  return has_changed;
}

void evaluate_deleted_volume(ChainTable& chains, VolumeState& volume) {
  const VolumeWrite write = chains.change_volume(volume, [&](proto::VolumeRecord& record) {
    if (!order_remaining_deletions(chains, volume, *record.mutable_volume())) {
      return VolumeWrite::kNone;
    }
    return record.volume().delete_orders().empty() ? VolumeWrite::kDeferred : VolumeWrite::kPrompt;
  });
  if (volume.record.volume().delete_orders().empty()) {
    chains.erase_volume(volume);
  } else if (write == VolumeWrite::kNone) {
    deliver_record(chains, volume);
  }
}

void count_inactive_members(ChainTable& chains, VolumeState& volume) {
  for (const NodeId server : volume.inactive_members) {
    std::uint64_t& count = chains.get_inventory(server).inactive_chain_count;
    CATENA_CHECK(count != 0, "{} has no inactive chain, expected volume={}", server, volume.id);
    --count;
  }
  volume.inactive_members.clear();
  for (const proto::Member& member : volume.record.volume().members()) {
    if (get_member_state(chains, volume, member) != MemberState::kActive) {
      volume.inactive_members.push_back(NodeId{member.server()});
      ++chains.get_inventory(NodeId{member.server()}).inactive_chain_count;
    }
  }
}

VolumePhase get_phase_between_changes(const ChainTable& chains, const VolumeState& volume) {
  if (volume.is_sealed) {
    return chains.get_time() < volume.retry_time ? VolumePhase::kRetrying : VolumePhase::kSettled;
  }
  const auto is_prepared = [&](const proto::Member& member) {
    return get_member_state(chains, volume, member) == MemberState::kPrepared;
  };
  return std::ranges::any_of(volume.record.volume().members(), is_prepared)
             ? VolumePhase::kActivating
             : VolumePhase::kSettled;
}

void evaluate_chain(ChainTable& chains, VolumeState& volume) {
  if (volume.decision) {
    adopt_decision(chains, volume);
  }
  if (!volume.change && volume.record.volume().epoch() != 0) {
    update_record(chains, volume);
    apply_pending_reconnect(chains, volume);
  }
  if (std::optional<Blocker> blocker = find_rebuild_blocker(chains, volume)) {
    chains.blockers[volume.id] = *std::move(blocker);
  } else if (can_start_change(chains, volume)) {
    start_urgent_change(chains, volume);
  } else if (is_successor_awaited(chains, volume)) {
    chains.exclusion.waiting_volumes.insert(volume.id);
  }
  if (volume.change && volume.change->is_delegated) {
    advance_delegated_change(chains, volume);
  } else if (volume.change) {
    advance_change(chains, volume);
  }
  if (!is_between_changes(volume.phase)) {
    return;
  }
  deliver_record(chains, volume);
  if (chains.get_time() < volume.retry_time) {
    chains.queue.push_at(volume, volume.retry_time);
  }
  chains.set_phase(volume, get_phase_between_changes(chains, volume));
}

void check_phase(const VolumeState& volume) {
  const bool has_change = volume.change != nullptr;
  const bool is_deleted = volume.record.volume().is_deleted();
  CATENA_CHECK(has_change == (volume.phase == VolumePhase::kChanging) &&
                   is_deleted == (volume.phase == VolumePhase::kDeleting),
               "volume={} has phase={} with has_change={} is_deleted={}", volume.id,
               std::to_underlying(volume.phase), has_change, is_deleted);
}

}  // namespace

void evaluate_volume(ChainTable& chains, VolumeState& volume) {
  check_phase(volume);
  count_inactive_members(chains, volume);
  if (volume.phase == VolumePhase::kDeleting) {
    evaluate_deleted_volume(chains, volume);
  } else {
    evaluate_chain(chains, volume);
  }
}

bool is_delivered(const ChainTable& chains, const VolumeState& volume) {
  const proto::Volume& record = volume.record.volume();
  return record.epoch() != 0 && !volume.is_sealed &&
         std::ranges::all_of(record.members(), [&](const proto::Member& member) {
           return get_member_state(chains, volume, member) == MemberState::kActive &&
                  !needs_activation(chains, volume, member);
         });
}

bool has_stored_spec(const VolumeState& volume) {
  return std::ranges::any_of(volume.replicas, [&](const ReplicaState& replica) {
    return replica.record_revision >= volume.record.activation_revision();
  });
}

void order_replica_deletion(ChainTable& chains, VolumeState& volume, NodeId server) {
  const proto::Volume& record = volume.record.volume();
  if (!record.is_deleted() && !volume.change) {
    update_record(chains, volume);  // The scheduler may have learned first that a member is full.
  }
  if (record.is_deleted() || volume.change || !has_two_full_members(record) ||
      find_member(record, server) != nullptr || has_delete_order(record, server) ||
      !list_open_successor(chains, volume).empty() || may_have_moved(chains, volume)) {
    count_probe("config.deletion_refused");
    chains.scheduler.update_volume(record);
    return;
  }
  chains.change_volume(volume, VolumeWrite::kBackground, [&](proto::VolumeRecord& entry) {
    proto::Volume& changed = *entry.mutable_volume();
    add_delete_order(changed, server, get_highest_epoch(chains, volume));
    if (const proto::RetainedReplica* retained = find_retained(changed, server)) {
      proto::DeleteOrder& order = *changed.mutable_delete_orders()->rbegin();
      *order.mutable_retained() = *retained;
      order.set_copy_count(std::min(count_copies(chains, volume), kCopyCount));
      mark_delayed_orders(chains, changed);
    }
    erase_elements(*changed.mutable_retained(), [&](const proto::RetainedReplica& retained) {
      return NodeId{retained.server()} == server;
    });
  });
}

void delete_volume(ChainTable& chains, VolumeState& volume) {
  const ServerList servers = volume.indexed_servers;  // With those of a running change.
  cancel_change(chains, volume);
  chains.set_phase(volume, VolumePhase::kDeleting);
  chains.blockers.erase(volume.id);
  chains.change_volume(volume, VolumeWrite::kPrompt, [&](proto::VolumeRecord& entry) {
    proto::Volume& record = *entry.mutable_volume();
    record.clear_delete_orders();
    for (const NodeId server : servers) {
      add_delete_order(record, server, kDeletedVolumeEpoch);
    }
    record.set_is_deleted(true);
    record.clear_members();
    record.clear_retained();
  });
}

}  // namespace catena::config
