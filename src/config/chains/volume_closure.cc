#include "config/chains/volume_closure.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/probe.h"
#include "config/chains/attachments.h"
#include "config/chains/chain_change.h"
#include "config/chains/chain_members.h"
#include "config/common/admin_operation.h"

namespace catena::config {
namespace {

constexpr Duration kClosureTimeout = 3s;

// Every change of this leader allocates a higher epoch, and a reported one may replace the members.
bool has_closure(const VolumeState& volume) {
  return volume.closure && volume.closure->epoch == volume.proposed_epoch &&
         volume.closure->previous_epoch == volume.record.volume().epoch();
}

const ReplicaState* find_sealed_replica(const VolumeState& volume, NodeId server) {
  const ReplicaState* replica = find_replica(volume, server);
  return replica != nullptr && replica->sealed_epoch == volume.closure->epoch ? replica : nullptr;
}

// Returns whether the chain can commit no record until the leader changes it.
bool is_chain_stopped(const ChainTable& chains, const VolumeState& volume) {
  const proto::Volume& record = volume.record.volume();
  return record.epoch() == 0 ||
         std::ranges::any_of(list_certain_members(chains, volume), [&](NodeId server) {
           return find_sealed_replica(volume, server) != nullptr ||
                  is_disk_lost(chains.get_server(server), find_member(record, server)->disk_id());
         });
}

// An uncommitted record may have admitted a client through a later member.
bool has_final_report(const ChainTable& chains, const VolumeState& volume) {
  return std::ranges::any_of(list_certain_members(chains, volume), [&](NodeId server) {
    const ReplicaState* replica = find_sealed_replica(volume, server);
    return replica != nullptr && replica->prepared_epoch >= volume.record.volume().epoch() &&
           !replica->has_uncommitted_records;
  });
}

void send_seals(ChainTable& chains, const VolumeState& volume) {
  proto::Seal seal;
  seal.set_volume_id(volume.id);
  seal.set_epoch(volume.closure->epoch);
  seal.set_is_closure(true);
  for (const NodeId server : list_reporting_members(chains, volume)) {
    chains.get_actions().queue_command(server, proto::ServerCommands::kSealsFieldNumber, seal);
  }
}

}  // namespace

void close_volume(ChainTable& chains, VolumeState& volume) {
  const TimePoint now = chains.get_time();
  if (!has_closure(volume)) {
    if (volume.phase == VolumePhase::kCommitting || volume.decision || chains.needs_new_term ||
        chains.catalog.is_commit_stalled()) {
      return;
    }
    count_probe("config.volume_closed");
    abandon_change(chains, volume, kClosureTimeout);
    volume.closure =
        std::make_unique<Closure>(volume.record.volume().epoch(), allocate_epoch(chains, volume));
    reset_resend_timer(volume);
  }
  volume.retry_time = now + kClosureTimeout;
  if (is_chain_stopped(chains, volume)) {
    volume.closure->stop_time = std::min(volume.closure->stop_time, now);
  }
  if (!has_final_report(chains, volume) && !list_reporting_members(chains, volume).empty() &&
      check_resend_timer(chains, volume)) {
    volume.is_sealed = true;
    chains.set_phase(volume, VolumePhase::kRetrying);
    send_seals(chains, volume);
  }
}

Status check_closure(const ChainTable& chains, const VolumeState& volume) {
  const auto make_refusal = [&](std::string_view reason) {
    return make_error(ErrorCode::kFailedPrecondition, "volume {} may be attached: {}",
                      quote_text(volume.record.volume().spec().name()), reason);
  };
  if (!has_closure(volume) || volume.closure->stop_time == kNever ||
      !is_chain_stopped(chains, volume)) {
    return make_refusal("no server of its chain has confirmed that it admits no new client");
  }
  CATENA_RETURN_IF_ERROR(check_client_gateways(chains, volume, volume.closure->stop_time));
  if (has_final_report(chains, volume)) {
    return {};
  }
  if (const std::vector<NodeId> gateways =
          chains.gateways.list_unreported_gateways(volume.closure->stop_time);
      !gateways.empty()) {
    return make_refusal(fmt::format(
        "no server of its chain is reachable with its whole log, and there is no report from {}",
        fmt::join(gateways, ", ")));
  }
  return {};
}

void reopen_volume(ChainTable& chains, VolumeState& volume) {
  // Its seals also stop the epoch of a decision that the leader has adopted since.
  if (volume.closure && volume.closure->epoch == volume.proposed_epoch) {
    volume.retry_time = kDistantPast;
    chains.queue.push(volume);
  }
  volume.closure.reset();
}

}  // namespace catena::config
