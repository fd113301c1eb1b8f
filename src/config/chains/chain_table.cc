#include "config/chains/chain_table.h"

#include <algorithm>

#include "base/assign_or_return.h"
#include "base/check.h"
#include "config/catalog/missed_servers.h"
#include "config/chains/volume_prefetch.h"
#include "wire/codec.h"
#include "wire/exclusion.h"

namespace catena::config {
namespace {

ServerList list_named_servers(const VolumeState& volume) {
  ServerList servers;
  const auto add_server = [&](NodeId server) {
    if (std::ranges::count(servers, server) == 0) {
      servers.push_back(server);
    }
  };
  const auto add_servers = [&](const auto& field) {
    for (const auto& element : field) {
      add_server(NodeId{element.server()});
    }
  };
  add_servers(volume.record.volume().members());
  add_servers(volume.record.volume().retained());
  add_servers(volume.record.volume().delete_orders());
  for (const ReplicaState& replica : volume.replicas) {
    add_server(replica.server);
  }
  if (volume.change) {
    for (const PlannedMember& member : volume.change->members) {
      add_server(member.server);
    }
  }
  return servers;
}

}  // namespace

ChainTable::ChainTable(const ChainDependencies& dependencies, VolumeQueue::Handler volume_handler)
    : catalog(dependencies.catalog),
      options(catalog.options),
      health(dependencies.health),
      gateways(dependencies.gateways),
      scheduler(catalog.get_settings(), catalog.term,
                catalog.start_time + (catalog.term == 1 ? 0ns : kGrantAuthorityDuration)),
      queue(
          dependencies.loop, [this](VolumeId id) { return find_volume(id); },
          make_prefetcher(*this, PrefetchPurpose::kEvaluation), std::move(volume_handler)),
      dependencies_(dependencies) {
  for (const auto& [id, server] : health.get_servers()) {
    publish_server(server);
  }
  volumes_.reserve(catalog.committed.get_volumes().size());
  for (const VolumeId id : list_volume_ids(catalog.committed)) {
    const proto::Volume& record = catalog.get_volume(id).volume();
    VolumeState& volume =
        add_state(id, record.is_deleted() ? VolumePhase::kDeleting : VolumePhase::kSettled);
    volume.committed_revision = record.revision();
    index_volume(volume);
    scheduler.update_volume(record);
    if (record.is_deleted() || record.epoch() == 0) {
      queue.push(volume);
    }
  }
}

const ServerInventory& ChainTable::get_inventory(NodeId server) const {
  static const ServerInventory empty_inventory;
  const auto entry = inventories_.find(server);
  return entry == inventories_.end() ? empty_inventory : entry->second;
}

void ChainTable::publish_server(const ServerState& server) {
  const proto::ServerRecord& record = server.record;
  scheduler.update_server({.id = server.id,
                           .row = record.row(),
                           .rack = record.rack(),
                           .host = server.host_group,
                           .disk_id = record.disk_id(),
                           .capacity_bytes = record.capacity_bytes(),
                           .used_bytes = server.heartbeat.space().used_bytes(),
                           .reserved_bytes = server.heartbeat.space().reserved_bytes(),
                           .pending_bytes = server.heartbeat.space().pending_bytes(),
                           .max_replica_count = server.heartbeat.space().max_replica_count(),
                           .slot_count = server.heartbeat.space().slot_count(),
                           .used_slot_count = server.heartbeat.space().used_slot_count(),
                           .is_reachable = is_commandable(server),
                           .is_lost = is_disk_lost(server, record.disk_id()),
                           .is_draining = record.mode() == proto::ServerRecord::DRAINING,
                           .is_in_maintenance = record.mode() == proto::ServerRecord::MAINTENANCE,
                           .is_held_down = is_held_down(server) || server.heartbeat.is_stopping()},
                          get_time());
}

VolumeState* ChainTable::find_volume(VolumeId id) {
  const auto entry = volumes_.find(id);
  return entry == volumes_.end() ? nullptr : entry->second.get();
}

const VolumeState* ChainTable::find_volume(VolumeId id) const {
  const auto entry = volumes_.find(id);
  return entry == volumes_.end() ? nullptr : entry->second.get();
}

VolumeState& ChainTable::add_state(VolumeId id, VolumePhase phase) {
  ++phase_counts_[std::to_underlying(phase)];
  return *(volumes_[id] = std::make_unique<VolumeState>(catalog.get_volume(id), id, phase));
}

VolumeState& ChainTable::add_volume(proto::VolumeRecord record) {
  const proto::Volume& added = get_mutable_catalog().add_volume(std::move(record)).volume();
  return add_state(added.spec().id(),
                   added.is_deleted() ? VolumePhase::kDeleting : VolumePhase::kCommitting);
}

void ChainTable::erase_volume(VolumeState& volume) {
  const VolumeId id = volume.id;
  for (const ReplicaState& replica : volume.replicas) {
    if (replica.prepared_epoch != 0) {
      get_inventory(replica.server).digest ^= hash_volume_id(id);
    }
  }
  replace_index(volume, {}, proto::Volume::default_instance());
  irregular_volumes_.erase(id);
  --phase_counts_[std::to_underlying(volume.phase)];
  volumes_.erase(id);
  get_mutable_catalog().erase_volume(id);
}

void ChainTable::set_phase(VolumeState& volume, VolumePhase next_phase) {
  const VolumePhase previous_phase = std::exchange(volume.phase, next_phase);
  if (previous_phase == next_phase) {
    return;
  }
  CATENA_CHECK(is_valid_transition(previous_phase, next_phase),
               "volume={} cannot go from phase={} to phase={}", volume.id,
               std::to_underlying(previous_phase), std::to_underlying(next_phase));
  --phase_counts_[std::to_underlying(previous_phase)];
  ++phase_counts_[std::to_underlying(next_phase)];
  scheduler.set_changing(volume.id, next_phase != VolumePhase::kSettled);
  update_irregular_volumes(volume);
}

void ChainTable::index_volume(VolumeState& volume) {
  replace_index(volume, list_named_servers(volume), volume.record.volume());
  update_irregular_volumes(volume);
}

void ChainTable::replace_index(VolumeState& volume, ServerList servers,
                               const proto::Volume& record) {
  for (const NodeId server : volume.indexed_servers) {
    if (std::ranges::count(servers, server) == 0) {
      get_inventory(server).volumes.erase(volume.id);
    }
  }
  for (const NodeId server : servers) {
    if (std::ranges::count(volume.indexed_servers, server) == 0) {
      get_mutable_catalog().add_server(server);
      auto& volumes = get_inventory(server).volumes;
      volumes.insert(volumes.end(), volume.id);  // A new leader loads them in ascending order.
    }
  }
  volume.indexed_servers = std::move(servers);
  const int retained_count = record.retained_size();
  const int order_count = record.delete_orders_size();
  retained_replica_count_ +=
      retained_count - std::exchange(volume.indexed_retained_count, retained_count);
  delete_order_count_ +=
      order_count - std::exchange(volume.indexed_delete_order_count, order_count);
  update_epoch_digests(volume, record);
}

// The members change only with the epoch, or with the deletion.
void ChainTable::update_epoch_digests(VolumeState& volume, const proto::Volume& record) {
  const Epoch epoch = record.members().empty() ? Epoch{0} : Epoch{record.epoch()};
  if (epoch == volume.digested_epoch) {
    return;
  }
  const auto toggle_terms = [&] {
    for (const NodeId server : volume.digested_members) {
      get_inventory(server).epoch_digest ^= hash_volume_epoch(volume.id, volume.digested_epoch);
    }
  };
  toggle_terms();
  volume.digested_epoch = epoch;
  volume.digested_members.clear();
  for (const proto::Member& member : record.members()) {
    volume.digested_members.push_back(NodeId{member.server()});
  }
  toggle_terms();
}

void ChainTable::update_irregular_volumes(VolumeState& volume) {
  const bool is_irregular =
      is_unsettled(volume) || volume.indexed_servers.size() != volume.digested_members.size();
  if (std::exchange(volume.is_irregular, is_irregular) == is_irregular) {
    return;
  }
  if (is_irregular) {
    irregular_volumes_.insert(volume.id);
  } else {
    irregular_volumes_.erase(volume.id);
  }
}

Epoch ChainTable::allocate_zone_epoch() {
  record_proposed_epoch(highest_epoch_ + 1);
  zone_epoch_ = highest_epoch_;
  return zone_epoch_;
}

void ChainTable::record_proposed_epoch(Epoch epoch) {
  CATENA_CHECK(epoch / kEpochsPerTerm == catalog.term, "epoch={} is proposed in term={}", epoch,
               catalog.term);
  highest_epoch_ = std::max(highest_epoch_, epoch);
  // A delegated change takes two epochs.
  needs_new_term |= epoch % kEpochsPerTerm >= kEpochsPerTerm - 2;
}

void ChainTable::request_status(NodeId server, VolumeId volume) {
  proto::ServerCommands commands;
  commands.add_status_requests(volume);
  get_actions().queue_commands(server, commands);
}

Result<VolumeState*> find_named_volume(ChainTable& chains, const std::string& name) {
  CATENA_ASSIGN_OR_RETURN(
      const VolumeId id,
      find_known_volume_id(chains.catalog.committed, chains.catalog.get_volume_names(), name));
  return &chains.get_volume(id);
}

Result<const VolumeState*> find_named_volume(const ChainTable& chains, const std::string& name) {
  CATENA_ASSIGN_OR_RETURN(
      const VolumeId id,
      find_known_volume_id(chains.catalog.committed, chains.catalog.get_volume_names(), name));
  return &chains.get_volume(id);
}

Epoch get_highest_epoch(const ChainTable& chains, const VolumeState& volume) {
  return std::max(chains.get_zone_epoch(), volume.proposed_epoch);
}

}  // namespace catena::config
