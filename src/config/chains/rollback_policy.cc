#include "config/chains/rollback_policy.h"

#include <fmt/chrono.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>

#include "base/probe.h"
#include "config/chains/chain_planner.h"
#include "config/chains/rebuild_blocker.h"
#include "wire/rollback.h"
#include "wire/volume_record.h"

namespace catena::config {
namespace {

// Version 0.1.0 stored neither a name history nor the previous epoch of a Prepare.
bool is_format_1_replica(const proto::Volume& record, const proto::ReplicaStatus& status) {
  return !record.spec().has_name_history() && status.previous_epoch() == 0;
}

// Returns the index through which the retained replicas show the history of `epoch` to be valid.
LogIndex get_highest_base_index(const proto::Volume& record, Epoch epoch) {
  LogIndex index = 0;
  for (const proto::RetainedReplica& retained : record.retained()) {
    if (retained.dropped_from_epoch() <= epoch) {
      index = std::max<LogIndex>(index, retained.base_index());
    }
  }
  return index;
}

// Returns whether `rollback` only assumes that `replica` is divergent.
bool is_assumed_for(const proto::Rollback& rollback, const ReplicaState& replica) {
  return rollback.is_assumed() && rollback.previous_epoch() == replica.prepared_epoch;
}

// Version 0.1.0 recorded no rollback, so the indexes that a replica has committed beyond the base
// index of the change that dropped it may have been reused. Returns whether it changed `record`.
bool add_format_1_rollback(proto::Volume& record, NodeId server,
                           const proto::ReplicaStatus& status) {
  const Epoch epoch = status.prepared_epoch();
  const proto::RetainedReplica* retained = find_retained(record, server);
  const LogIndex valid_index = retained == nullptr ? get_highest_base_index(record, epoch)
                                                   : LogIndex{retained->base_index()};
  if (status.commit_index() <= valid_index || epoch >= record.epoch() ||
      find_member(record, server) != nullptr ||
      std::ranges::count(record.rollbacks(), std::uint64_t{epoch},
                         &proto::Rollback::previous_epoch) != 0 ||
      is_divergent(status, record)) {
    return false;
  }
  proto::Rollback assumed_rollback;
  assumed_rollback.set_epoch(epoch + 1);
  assumed_rollback.set_previous_epoch(epoch);
  assumed_rollback.set_last_index(valid_index);
  assumed_rollback.set_is_assumed(true);
  append_rollback(*record.mutable_rollbacks(), assumed_rollback, list_former_replicas(record));
  return true;
}

void set_data_loss(proto::Volume& record, proto::DataLoss loss, Epoch epoch) {
  loss.set_epoch(std::max<Epoch>(epoch, record.data_loss().epoch()));
  *record.mutable_data_loss() = loss;
  if (loss.has_snapshot_loss()) {
    erase_elements(*record.mutable_snapshot_losses(), [&](const proto::SnapshotLoss& earlier) {
      return earlier.first_lost_index() >= loss.snapshot_loss().first_lost_index();
    });
    *record.add_snapshot_losses() = loss.snapshot_loss();
  }
  spdlog::warn("volume {}: {}", record.spec().name(), describe_data_loss(loss));
}

std::string format_loss_time(const proto::DataLoss& loss) {
  return fmt::format("{:%F %T} UTC", fmt::gmtime(static_cast<std::time_t>(loss.time())));
}

proto::DataLoss make_confirmed_loss(const ChainTable& chains, NodeId server) {
  proto::DataLoss loss = make_data_loss(chains, proto::DataLoss::CONFIRM, server);
  loss.set_may_lack_last_writes(true);
  return loss;
}

}  // namespace

LogIndex get_known_commit_index(const VolumeState& volume) {
  const auto [epoch, commit_index] = std::max(
      volume.session_position,
      std::pair<Epoch, LogIndex>(volume.record.commit_epoch(), volume.record.commit_index()));
  return epoch == volume.record.volume().epoch() ? commit_index : LogIndex{0};
}

std::optional<proto::DataLoss> find_possible_data_loss(const ChainTable& chains,
                                                       const VolumeState& volume) {
  if (!volume.change->coordinator.is_loss_accepted() && !may_have_moved(chains, volume)) {
    return std::nullopt;
  }
  CATENA_CHECK(volume.confirmation == Confirmation::kAcceptLoss,
               "volume={} may lose writes with confirmation={}", volume.id,
               std::to_underlying(volume.confirmation));
  count_probe("config.loss_accepted");
  return make_confirmed_loss(chains, volume.confirmed_witness);
}

proto::DataLoss make_data_loss(const ChainTable& chains, proto::DataLoss::Cause cause,
                               NodeId server) {
  proto::DataLoss loss;
  loss.set_cause(cause);
  loss.set_server(std::to_underlying(server));
  loss.set_time(static_cast<std::uint64_t>(chains.options.get_unix_time()));
  return loss;
}

void record_rollback(ChainTable& chains, VolumeState& volume, const proto::Rollback& rollback,
                     const std::optional<proto::DataLoss>& data_loss) {
  count_probe("config.rollback_recorded");
  chains.change_volume(volume, VolumeWrite::kDeferred, [&](proto::VolumeRecord& entry) {
    proto::Volume& record = *entry.mutable_volume();
    append_rollback(*record.mutable_rollbacks(), rollback, list_former_replicas(record));
    // A retained replica commits its records through this index, which may now be reused.
    for (proto::RetainedReplica& retained : *record.mutable_retained()) {
      retained.set_base_index(std::min(retained.base_index(), rollback.last_index()));
    }
    entry.clear_is_rebuilt();
    if (data_loss) {
      set_data_loss(record, *data_loss, rollback.epoch());
    }
  });
  // A server that has returned during the change may have a write that it has discarded.
  for (const ReplicaState& replica : volume.replicas) {
    if (replica.prepared_epoch < rollback.epoch() &&
        is_commandable(chains.get_server(replica.server))) {
      chains.request_status(replica.server, volume.id);
    }
  }
}

void check_replica_history(ChainTable& chains, VolumeState& volume, NodeId server,
                           const proto::ReplicaStatus& status) {
  const proto::Volume& record = volume.record.volume();
  if (record.is_deleted()) {
    return;
  }
  if (is_format_1_replica(record, status)) {
    chains.change_volume(volume, [&](proto::VolumeRecord& entry) {
      return add_format_1_rollback(*entry.mutable_volume(), server, status)
                 ? VolumeWrite::kForMembers
                 : VolumeWrite::kNone;
    });
    return;
  }
  const LogPosition position = get_log_position(status);
  const proto::Rollback* proven = find_proven_rollback(position, record.rollbacks());
  const proto::Rollback* rollback =
      proven != nullptr
          ? proven
          : find_unverified_rollback(position, status.last_index(), record.rollbacks());
  if (rollback == nullptr || rollback->epoch() <= record.data_loss().epoch()) {
    return;
  }
  proto::DataLoss loss = make_data_loss(chains, proto::DataLoss::DIVERGENT_REPLICA, server);
  loss.set_may_lack_last_writes(true);
  loss.set_epoch(rollback->epoch());
  if (proven != nullptr) {
    count_probe("config.discarded_writes_found");
    chains.change_volume(volume, VolumeWrite::kForMembers, [&](proto::VolumeRecord& entry) {
      set_data_loss(*entry.mutable_volume(), loss, loss.epoch());
    });
  } else if (loss.epoch() > record.possible_loss().epoch()) {
    count_probe("config.discarded_records_found");
    loss.set_is_history_merged(is_divergent(position, record.rollbacks()));
    spdlog::warn("volume {}: {}", record.spec().name(), describe_possible_loss(loss));
    chains.change_volume(volume, VolumeWrite::kPrompt, [&](proto::VolumeRecord& entry) {
      *entry.mutable_volume()->mutable_possible_loss() = loss;
    });
  }
}

NodeId find_unverified_replica(const VolumeState& volume) {
  const proto::Volume& record = volume.record.volume();
  if (std::ranges::any_of(record.members(), &proto::Member::is_full)) {
    return NodeId::kNone;
  }
  for (const proto::RetainedReplica& retained : record.retained()) {
    const ReplicaState* replica = find_replica(volume, NodeId{retained.server()});
    if (replica != nullptr &&
        std::ranges::any_of(record.rollbacks(), [&](const proto::Rollback& rollback) {
          return is_assumed_for(rollback, *replica);
        })) {
      return replica->server;
    }
  }
  return NodeId::kNone;
}

// The rollback stays without an effect, so that it is not assumed again.
void confirm_unverified_replica(ChainTable& chains, VolumeState& volume, NodeId server) {
  chains.change_volume(volume, VolumeWrite::kForMembers, [&](proto::VolumeRecord& record) {
    for (proto::Rollback& rollback : *record.mutable_volume()->mutable_rollbacks()) {
      if (is_assumed_for(rollback, *find_replica(volume, server))) {
        rollback.set_last_index(std::numeric_limits<LogIndex>::max());
        rollback.clear_is_assumed();
        set_data_loss(*record.mutable_volume(), make_confirmed_loss(chains, server),
                      rollback.epoch());
      }
    }
  });
}

bool needs_released_parent(const proto::VolumeSpec& spec, const proto::SnapshotSummary& summary) {
  return spec.parent().is_released() && (summary.table_index() == 0 || summary.needs_parent());
}

void release_preserved_replicas(ChainTable& chains, VolumeState& volume) {
  count_probe("config.preserved_replicas_released");
  chains.change_volume(volume, VolumeWrite::kPrompt, [](proto::VolumeRecord& record) {
    if (record.volume().has_data_loss()) {
      record.mutable_volume()->mutable_data_loss()->set_is_accepted(true);
    }
    if (record.volume().has_possible_loss()) {
      record.mutable_volume()->mutable_possible_loss()->set_is_accepted(true);
    }
  });
}

bool has_undelivered_rollbacks(const ChainTable& chains, const VolumeState& volume) {
  const proto::Volume& record = volume.record.volume();
  if (record.rollbacks().empty() || record.members().empty() || volume.is_sealed) {
    return false;
  }
  const proto::Member& head = record.members(0);
  return get_member_state(chains, volume, head) == MemberState::kActive &&
         find_replica(volume, NodeId{head.server()})->record_revision <
             volume.record.activation_revision();
}

std::string describe_possible_loss(const proto::DataLoss& loss) {
  if (loss.is_history_merged()) {
    return fmt::format(
        "possible: {} returned at {} with a replica that the volume's merged history cannot "
        "verify; it is only behind, unless a rebuild or an old disk has undone a chain change",
        NodeId{loss.server()}, format_loss_time(loss));
  }
  return fmt::format(
      "possible: {} returned at {} with writes that the volume had continued without; they were "
      "acknowledged only if the other members ran on old copies of their disks",
      NodeId{loss.server()}, format_loss_time(loss));
}

std::string describe_data_loss(const proto::DataLoss& loss) {
  const std::string time = format_loss_time(loss);
  if (loss.cause() == proto::DataLoss::DIVERGENT_REPLICA) {
    return fmt::format(
        "{} returned at {} with a later state than the volume had continued from; the writes "
        "between the two are lost",
        NodeId{loss.server()}, time);
  }
  const std::string origin = fmt::format("from {} at {}", NodeId{loss.server()}, time);
  if (loss.cause() != proto::DataLoss::SALVAGE) {
    return fmt::format(
        "resumed {} ({}); if that disk was an old copy, the later writes and snapshots are lost",
        origin,
        loss.cause() == proto::DataLoss::CONFIRM ? "confirmed by the operator"
                                                 : "the other members had lost their disks");
  }
  return fmt::format(
      "salvaged {}; lost_write_count={}{}, so blocks may hold older data or zeroes", origin,
      loss.lost_record_count(),
      loss.may_lack_last_writes() ? " and an unknown number of the last writes" : "");
}

}  // namespace catena::config
