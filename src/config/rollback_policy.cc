#include "config/rollback_policy.h"

#include <fmt/chrono.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probe.h"
#include "wire/rollback.h"

namespace catena::config {

std::optional<proto::DataLoss> find_possible_data_loss(const Zone& zone,
                                                       const VolumeState& volume) {
  const auto participants = volume.change->coordinator.get_participants();
  const Epoch last_epoch = volume.record.volume().epoch();
  if (count_unproven_witnesses(participants, last_epoch) != 1) {
    return std::nullopt;
  }
  const auto witness = std::ranges::find_if(
      participants, [&](const Participant& other) { return is_witness(other, last_epoch); });
  proto::DataLoss loss = make_data_loss(
      zone, witness->is_confirmed ? proto::DataLoss::CONFIRM : proto::DataLoss::LONE_WITNESS,
      witness->server);
  loss.set_may_lack_last_writes(true);
  return loss;
}

proto::DataLoss make_data_loss(const Zone& zone, proto::DataLoss::Cause cause, NodeId server) {
  proto::DataLoss loss;
  loss.set_cause(cause);
  loss.set_server(std::to_underlying(server));
  loss.set_time(static_cast<std::uint64_t>(zone.options.get_unix_time()));
  return loss;
}

void record_rollback(VolumeState& volume, const proto::Rollback& rollback,
                     const std::optional<proto::DataLoss>& data_loss) {
  count_probe("config.rollback_recorded");
  proto::Volume& record = *volume.record.mutable_volume();
  append_rollback(*record.mutable_rollbacks(), rollback);
  // A retained replica commits its records through this index, which may now be reused.
  for (proto::RetainedReplica& retained : *record.mutable_retained()) {
    retained.set_base_index(std::min(retained.base_index(), rollback.last_index()));
  }
  volume.record.clear_is_rebuilt();
  if (data_loss) {
    *record.mutable_data_loss() = *data_loss;
    spdlog::warn("volume {}: {}", record.spec().name(), describe_data_loss(*data_loss));
  }
}

std::string describe_data_loss(const proto::DataLoss& loss) {
  const std::string origin = fmt::format("from {} at {:%F %T} UTC", NodeId{loss.server()},
                                         fmt::gmtime(static_cast<std::time_t>(loss.time())));
  if (loss.cause() != proto::DataLoss::SALVAGE) {
    return fmt::format(
        "resumed {} ({}); if that disk was an old copy, the later writes are lost", origin,
        loss.cause() == proto::DataLoss::CONFIRM ? "confirmed by the operator"
                                                 : "the other members had lost their disks");
  }
  return fmt::format(
      "salvaged {}; lost_write_count={}{}, so blocks may hold older data or zeroes", origin,
      loss.lost_record_count(),
      loss.may_lack_last_writes() ? " and an unknown number of the last writes" : "");
}

}  // namespace catena::config
