#include "config/chains/attachments.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "config/chains/chain_members.h"
#include "config/common/admin_operation.h"
#include "wire/writer_description.h"

namespace catena::config {
namespace {

// From the lookup of a snapshot until a gateway's report has its reader. NBD's negotiation may take
// 30 s of it.
constexpr Duration kMaxReaderReportDelay = 60s;

// The other members learn of a commit after the tail, and a restarted one may have forgotten it.
bool includes_every_commit(const proto::Volume& record, NodeId server,
                           const proto::ReplicaStatus& status) {
  return status.commit_index() == status.last_index() ||
         (status.active_epoch() == record.epoch() &&
          server == NodeId{record.members().rbegin()->server()});
}

// Returns the gateways whose last report had a client of `volume`, and those that may have opened
// one since their last report.
std::vector<NodeId> list_lost_client_gateways(const ChainTable& chains, const VolumeState& volume,
                                              TimePoint query_time) {
  // A server of version 0.3.0 does not report a further reader on a gateway that it lists.
  const TimePoint reader_time = chains.catalog.is_format_4_enabled()
                                    ? volume.reader_time
                                    : std::max(volume.reader_time, query_time);
  const GatewayDirectory& directory = chains.gateways;
  // An export is a client only until its deletion.
  const bool has_export = std::ranges::count(volume.record.volume().spec().export_table().exports(),
                                             0, &proto::NvmeExport::snapshot_id) != 0;
  std::vector<NodeId> gateways =
      directory.list_lost_gateways(volume.id, volume.outdating_time, has_export);
  const auto add_gateway = [&](NodeId gateway) {
    if ((has_export || std::ranges::count(volume.export_gateways, gateway) == 0) &&
        !directory.has_reported_since(gateway, reader_time) &&
        std::ranges::count(gateways, gateway) == 0) {
      gateways.push_back(gateway);
    }
  };
  // A gateway may have no record: it serves clients before that is committed, and after a rebuild.
  std::ranges::for_each(volume.reader_gateways, add_gateway);
  if (volume.has_unlisted_readers) {
    std::ranges::for_each(directory.list_unreported_gateways(reader_time), add_gateway);
  }
  return gateways;
}

}  // namespace

void apply_session_report(const ChainTable& chains, VolumeState& volume, NodeId server,
                          const proto::ReplicaStatus& status) {
  const proto::Volume& record = volume.record.volume();
  if (status.prepared_epoch() >= record.epoch() &&
      std::ranges::count(list_certain_members(chains, volume), server) != 0) {
    volume.member_report_time = chains.get_time();
    if (includes_every_commit(record, server, status)) {
      volume.client_report_time = volume.member_report_time;
    }
  }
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
  // A server of version 0.3.0 reports 0 for the same readers.
  const std::uint64_t reader_number = status.newest_reader_number() != 0
                                          ? status.newest_reader_number()
                                          : volume.newest_reader_number;
  if (!std::ranges::equal(volume.reader_gateways, reader_gateways) ||
      volume.newest_reader_number != reader_number ||
      volume.has_unlisted_readers != status.has_unlisted_readers()) {
    volume.reader_gateways.clear();
    std::ranges::copy(reader_gateways, std::back_inserter(volume.reader_gateways));
    volume.reader_time = chains.get_time();
  }
  volume.export_gateways.clear();
  for (const std::uint32_t gateway : status.export_gateways()) {
    volume.export_gateways.push_back(NodeId{gateway});
  }
  volume.newest_reader_number = reader_number;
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

ServerList list_reporting_members(const ChainTable& chains, const VolumeState& volume) {
  ServerList servers;
  for (const NodeId server : list_certain_members(chains, volume)) {
    if (const ReplicaState* replica = find_replica(volume, server);
        replica != nullptr && replica->prepared_epoch >= volume.record.volume().epoch() &&
        is_commandable(chains.get_server(server))) {
      servers.push_back(server);
    }
  }
  return servers;
}

Status check_client_gateways(const ChainTable& chains, const VolumeState& volume,
                             TimePoint query_time) {
  if (const std::vector<NodeId> gateways = list_lost_client_gateways(chains, volume, query_time);
      !gateways.empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume {} may be attached: it had a client, and there is no report from {}",
                      quote_text(volume.record.volume().spec().name()), fmt::join(gateways, ", "));
  }
  return {};
}

Status check_unreported_clients(const ChainTable& chains, const VolumeState& volume,
                                TimePoint query_time) {
  const auto make_refusal = [&](std::string_view reason) {
    return make_error(ErrorCode::kFailedPrecondition, "volume {} may be attached: {}",
                      quote_text(volume.record.volume().spec().name()), reason);
  };
  if (volume.has_unlisted_readers && volume.is_reader_list_full) {
    return make_refusal(fmt::format(
        "since its last writer, it has had clients on more gateways than its servers record; stop "
        "its clients and run `catena volume attach {} GATEWAY`, which resets that record",
        volume.record.volume().spec().name()));
  }
  CATENA_RETURN_IF_ERROR(check_client_gateways(chains, volume, query_time));
  if (volume.client_report_time > query_time) {
    return {};
  }
  if (const ServerList servers = list_reporting_members(chains, volume);
      !servers.empty() && volume.member_report_time <= query_time) {
    return make_refusal(fmt::format("there is no answer from {}", fmt::join(servers, ", ")));
  }
  if (const std::vector<NodeId> gateways = chains.gateways.list_unreported_gateways(query_time);
      !gateways.empty()) {
    return make_refusal(
        fmt::format("no server of its chain is reachable{}, and there is no report from {}",
                    volume.member_report_time > query_time ? " with its whole log" : "",
                    fmt::join(gateways, ", ")));
  }
  return {};
}

bool may_have_snapshot_reader(const ChainTable& chains, const VolumeState& volume,
                              const StatusesByServer& statuses, std::span<const NodeId> gateways,
                              TimePoint time) {
  const proto::Volume& record = volume.record.volume();
  const auto has_unreported_lookup = [&](const proto::ReplicaStatus& status) {
    for (int index = 0; index < status.snapshot_gateways_size(); ++index) {
      const NodeId gateway{status.snapshot_gateways(index)};
      const Duration age(index < status.snapshot_lookup_ages_ns_size()
                             ? status.snapshot_lookup_ages_ns(index)
                             : 0);
      if ((gateway == NodeId::kNone || std::ranges::count(gateways, gateway) != 0) &&
          chains.get_time() - age + kMaxReaderReportDelay >= time) {
        return true;
      }
    }
    return false;
  };
  const auto may_have_served = [&](const proto::Member& member) {
    const auto status = statuses.find(NodeId{member.server()});
    return status == statuses.end() || status->second.active_epoch() != record.epoch() ||
           has_unreported_lookup(status->second);
  };
  // A server of version 0.3.0 lists no gateway.
  return !chains.catalog.is_format_4_enabled() || volume.activation_time >= time ||
         std::ranges::any_of(record.members(), may_have_served);
}

}  // namespace catena::config
