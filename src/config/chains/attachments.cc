#include "config/chains/attachments.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "config/common/admin_operation.h"
#include "wire/writer_description.h"

namespace catena::config {
namespace {

constexpr Duration kMaxGatewayReportAge = 3s;  // A gateway reports once a second.

// Returns whether the reports of the members show whether `volume` has an owner.
bool is_owner_known(const ChainTable& chains, const VolumeState& volume) {
  const proto::Volume& record = volume.record.volume();
  const auto is_reachable = [&](const proto::Member& member) {
    return is_commandable(chains.get_server(NodeId{member.server()}));
  };
  return record.is_deleted() || std::ranges::any_of(record.members(), is_reachable);
}

// Returns the gateways whose last report had a client of `volume`, and those without a report from
// `report_time` on that may have opened one since.
std::vector<NodeId> list_lost_client_gateways(const ChainTable& chains, const VolumeState& volume,
                                              TimePoint report_time) {
  const GatewayDirectory& directory = chains.gateways;
  std::vector<NodeId> gateways = directory.list_lost_gateways(volume.id, volume.outdating_time);
  const auto add_gateway = [&](NodeId gateway) {
    if (directory.is_unreported(gateway, report_time) &&
        !directory.has_reported_since(gateway, volume.reader_time) &&
        std::ranges::count(gateways, gateway) == 0) {
      gateways.push_back(gateway);
    }
  };
  // A gateway may have no record: it serves clients before that is committed, and after a rebuild.
  std::ranges::for_each(volume.reader_gateways, add_gateway);
  if (volume.has_unlisted_readers) {
    std::ranges::for_each(directory.list_unreported_gateways(report_time), add_gateway);
  }
  return gateways;
}

}  // namespace

void apply_session_report(const ChainTable& chains, VolumeState& volume,
                          const proto::ReplicaStatus& status) {
  const std::pair<Epoch, LogIndex> position(status.activated_epoch(), status.commit_index());
  if (position < volume.session_position) {
    return;
  }
  volume.session_position = position;
  if (volume.written_bytes != status.written_bytes() ||
      volume.attachment_sequence != status.attachment_sequence()) {
    volume.written_bytes = status.written_bytes();
    volume.attachment_sequence = status.attachment_sequence();
    volume.outdating_time = chains.get_time();
  }
  const auto reader_gateways =
      status.reader_gateways() | std::views::transform([](std::uint32_t id) { return NodeId{id}; });
  if (!std::ranges::equal(volume.reader_gateways, reader_gateways) ||
      volume.has_unlisted_readers != status.has_unlisted_readers()) {
    volume.reader_gateways.clear();
    std::ranges::copy(reader_gateways, std::back_inserter(volume.reader_gateways));
    volume.reader_time = chains.get_time();
  }
  volume.has_unlisted_readers = status.has_unlisted_readers();
  volume.is_reader_list_full = status.is_reader_list_full();
  volume.owner_gateway = NodeId{status.owner().gateway()};
  volume.owner_process_id = status.owner().process_id();
  volume.session_gateways.clear();
  for (const std::uint32_t gateway : status.session_gateways()) {
    volume.session_gateways.push_back(NodeId{gateway});
  }
}

admin::OwnerInfo describe_owner(const ChainTable& chains, const VolumeState& volume) {
  admin::OwnerInfo owner;
  owner.set_gateway(format_node_id(volume.owner_gateway));
  owner.set_host(chains.gateways.find_host(volume.owner_gateway));
  owner.set_pid(is_export_process(volume.owner_process_id) ? 0 : volume.owner_process_id);
  owner.set_description(fmt::format("{} on {}", describe_process(volume.owner_process_id),
                                    describe_gateway(volume.owner_gateway, owner.host())));
  return owner;
}

std::vector<NodeId> list_attached_gateways(const ChainTable& chains, const VolumeState& volume) {
  std::vector<NodeId> gateways = chains.gateways.get_attached_gateways(volume.id);
  const auto add_gateway = [&](NodeId gateway) {
    if (std::ranges::count(gateways, gateway) == 0) {
      gateways.push_back(gateway);
    }
  };
  std::ranges::for_each(volume.session_gateways, add_gateway);
  std::ranges::for_each(chains.gateways.list_expecting_gateways(volume.id), add_gateway);
  return gateways;
}

Status check_unreported_clients(const ChainTable& chains, const VolumeState& volume) {
  if (volume.has_unlisted_readers && volume.is_reader_list_full &&
      !volume.record.volume().is_deleted()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume {} may be attached: since its last writer, it has had clients on "
                      "more gateways than its servers record; use --force to continue anyway",
                      quote_text(volume.record.volume().spec().name()));
  }
  const bool is_known = is_owner_known(chains, volume);
  const TimePoint report_time = chains.get_time() - kMaxGatewayReportAge;
  const std::vector<NodeId> gateways = is_known
                                           ? list_lost_client_gateways(chains, volume, report_time)
                                           : chains.gateways.list_unreported_gateways(report_time);
  if (gateways.empty() || volume.record.volume().is_deleted()) {
    return {};
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "volume {} may be attached: {}, and there is no report from {}; use --force to "
                    "continue anyway",
                    quote_text(volume.record.volume().spec().name()),
                    is_known ? "it had a client" : "no server of its chain is reachable",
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
