#include "config/chains/exclusion.h"

#include <algorithm>

#include "config/chains/chain_table.h"
#include "wire/stamp.h"

namespace catena::config {
namespace {

using Progress = Exclusion::Progress;

const Exclusion::Participant& get_participant(const ChainTable& chains, NodeId server) {
  return chains.exclusion.participants.at(server);
}

// The survivors derive the same members from their notices.
ServerList list_successor(const Exclusion& exclusion, const proto::Volume& record) {
  ServerList members;
  if (record.epoch() == 0 || record.epoch() >= exclusion.epoch) {
    return members;
  }
  for (const proto::Member& member : record.members()) {
    if (exclusion.participants.contains(NodeId{member.server()})) {
      members.push_back(NodeId{member.server()});
    }
  }
  if (members.empty() || std::ssize(members) == record.members_size()) {
    return {};
  }
  if (members.size() == 1) {
    members.push_back(NodeId{exclusion.participants.at(members[0]).record.temporary_server()});
  }
  return members.back() == NodeId::kNone ? ServerList() : members;
}

bool has_progress(const ChainTable& chains, const ServerList& servers, Progress progress) {
  return std::ranges::any_of(
      servers, [&](NodeId server) { return get_participant(chains, server).progress >= progress; });
}

bool has_restarted_report(const ChainTable& chains, NodeId server) {
  const std::uint64_t incarnation = get_participant(chains, server).restarted_incarnation;
  return incarnation != 0 && incarnation == chains.get_server(server).heartbeat.incarnation();
}

bool is_report_expected(const ChainTable& chains, NodeId id) {
  const ServerState& server = chains.get_server(id);
  return get_participant(chains, id).progress != Progress::kOpen ||
         ((is_commandable(server) || is_unknown(server)) && !has_restarted_report(chains, id));
}

// Every member stores the decision before any is activated, so one current disk without it proves
// that the successor has not served.
bool has_fresh_report(const ChainTable& chains, const VolumeState& volume, NodeId server) {
  const Exclusion::Participant& participant = get_participant(chains, server);
  if (!has_restarted_report(chains, server) ||
      is_disk_lost(chains.get_server(server), participant.record.disk_id())) {
    return false;
  }
  const ReplicaState* replica = find_replica(volume, server);
  if (replica == nullptr || replica->prepared_epoch == 0) {
    return participant.is_disk_fresh;
  }
  // A replica's own freshness counts only for a witness of the last active epoch.
  const proto::Volume& record = volume.record.volume();
  const bool is_fresh_witness = replica->freshness == proto::FRESH &&
                                replica->prepared_epoch >= record.epoch() &&
                                find_member(record, server) != nullptr;
  return !replica->has_dropped_records && (participant.is_disk_fresh || is_fresh_witness);
}

}  // namespace

ServerList list_open_successor(const ChainTable& chains, const VolumeState& volume) {
  ServerList members = list_successor(chains.exclusion, volume.record.volume());
  if (members.empty() || volume.record.has_freshness_limit() ||
      chains.exclusion.unsettled_volumes.contains(volume.id) ||
      has_progress(chains, members, Progress::kClosed)) {
    return {};
  }
  return members;
}

bool is_successor_awaited(const ChainTable& chains, const VolumeState& volume) {
  return std::ranges::any_of(list_open_successor(chains, volume),
                             [&](NodeId server) { return is_report_expected(chains, server); });
}

bool is_successor_adoptable(const ChainTable& chains, const VolumeState& volume) {
  const ServerList members = list_open_successor(chains, volume);
  return !members.empty() && !has_progress(chains, members, Progress::kClosing);
}

ServerList list_missing_successor_members(const ChainTable& chains, const VolumeState& volume) {
  ServerList missing;
  for (const NodeId id : list_open_successor(chains, volume)) {
    if (!is_report_expected(chains, id) && !has_restarted_report(chains, id) &&
        !is_disk_gone(chains.get_server(id), get_participant(chains, id).record.disk_id())) {
      missing.push_back(id);
    }
  }
  return missing;
}

std::optional<proto::Freshness> find_freshness_limit(const ChainTable& chains,
                                                     const VolumeState& volume,
                                                     bool awaits_missing_members) {
  if (volume.record.has_freshness_limit()) {
    return volume.record.freshness_limit();
  }
  const ServerList members = list_open_successor(chains, volume);
  if (members.empty() || is_successor_awaited(chains, volume)) {
    return std::nullopt;
  }
  const auto is_awaited = [&](NodeId id) {
    return awaits_missing_members && !is_skipped(chains.get_server(id));
  };
  const bool is_proven =
      std::ranges::any_of(members,
                          [&](NodeId id) { return has_fresh_report(chains, volume, id); }) &&
      std::ranges::none_of(list_missing_successor_members(chains, volume), is_awaited);
  return is_proven ? proto::FRESH : proto::STALE;
}

// A witness that has kept running may have missed the successor.
proto::SealReport limit_freshness(proto::SealReport report, proto::Freshness limit) {
  report.clear_first_prepared_epoch();
  if (is_less_fresh(limit, report.status().freshness())) {
    report.mutable_status()->set_freshness(limit);
  }
  return report;
}

}  // namespace catena::config
