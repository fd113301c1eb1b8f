#include "config/chains/attachments.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/probe.h"
#include "config/common/admin_operation.h"

namespace catena::config {
namespace {

constexpr Duration kMaxGatewayReportAge = 3s;  // A gateway reports once a second.

// Returns whether the reports of the members list every client of `volume`.
bool are_sessions_known(const ChainTable& chains, const VolumeState& volume) {
  const proto::Volume& record = volume.record.volume();
  const auto is_reachable = [&](const proto::Member& member) {
    return is_commandable(chains.get_server(NodeId{member.server()}));
  };
  return !volume.has_evicted_client &&
         (record.is_deleted() || std::ranges::any_of(record.members(), is_reachable));
}

}  // namespace

void apply_session_report(ChainTable& chains, VolumeState& volume,
                          const proto::ReplicaStatus& status) {
  const std::pair<Epoch, LogIndex> position(status.activated_epoch(), status.commit_index());
  if (position < volume.session_position) {
    return;
  }
  volume.session_position = position;
  if (volume.session_version != status.session_version()) {
    volume.is_session_version_undated = !volume.session_version;
    volume.session_version = status.session_version();
    volume.session_version_time = chains.get_time();
  }
  volume.has_evicted_client = status.has_evicted_client();
  volume.session_gateways.clear();
  for (const std::uint32_t gateway : status.session_gateways()) {
    volume.session_gateways.push_back(NodeId{gateway});
  }
  // A replica of an earlier epoch may hold a history that a rollback has discarded. One of
  // version 0.2.0 briefly takes a raised version for a fence.
  const proto::Volume& record = volume.record.volume();
  if (status.fence_generation() > record.spec().fence().generation() &&
      status.fence_generation() != record.spec().rollback_session_version() &&
      status.activated_epoch() >= record.epoch() && !record.is_deleted()) {
    count_probe("config.fence_recorded");
    chains.change_volume(volume, VolumeWrite::kPrompt, [&](proto::VolumeRecord& entry) {
      proto::Fence& fence = *entry.mutable_volume()->mutable_spec()->mutable_fence();
      fence.set_generation(status.fence_generation());
      fence.set_record_time(chains.options.get_unix_time());
      fence.set_attachment_sequence(status.attachment_sequence());
      fence.set_writer_gateway(status.writer_gateway());
      fence.set_writer_client(status.writer_client());
      const bool is_attachment =
          status.fence_generation() == status.session_version() && status.writer_gateway() == 0 &&
          status.attachment_sequence() == record.spec().attachment_sequence();
      fence.set_attached_gateway(is_attachment ? record.spec().attached_gateway() : 0);
    });
  }
}

std::vector<NodeId> list_attached_gateways(const ChainTable& chains, const VolumeState& volume) {
  std::vector<NodeId> gateways = chains.gateways.get_attached_gateways(volume.id);
  const auto add_gateway = [&](NodeId gateway) {
    if (std::ranges::count(gateways, gateway) == 0) {
      gateways.push_back(gateway);
    }
  };
  std::ranges::for_each(volume.session_gateways, add_gateway);
  if (!are_sessions_known(chains, volume)) {
    std::ranges::for_each(chains.gateways.list_expecting_gateways(volume.id), add_gateway);
  }
  return gateways;
}

Status check_unreported_clients(const ChainTable& chains, const VolumeState& volume) {
  if (are_sessions_known(chains, volume)) {
    return {};
  }
  const std::vector<NodeId> gateways =
      chains.gateways.list_unreported_gateways(chains.get_time() - kMaxGatewayReportAge);
  if (gateways.empty()) {
    return {};
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "volume {} may be attached: {}, and there is no report from {}; use --force to "
                    "continue anyway",
                    quote_text(volume.record.volume().spec().name()),
                    volume.has_evicted_client ? "it has had more clients than its chain lists"
                                              : "no server of its chain is reachable",
                    fmt::join(gateways, ", "));
}

ServerList list_last_members(const VolumeState& volume) {
  ServerList servers;
  for (const proto::Member& member : volume.record.volume().members()) {
    // The head may have completed a delegated change, and then the chain works without the others.
    if (!volume.change || !volume.change->is_delegated ||
        std::ranges::count(volume.change->members, NodeId{member.server()},
                           &PlannedMember::server) != 0) {
      servers.push_back(NodeId{member.server()});
    }
  }
  return servers;
}

}  // namespace catena::config
