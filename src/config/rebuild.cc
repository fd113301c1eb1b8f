#include "config/rebuild.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/probe.h"
#include "wire/codec.h"

namespace catena::config {
namespace {

constexpr Duration kRequestInterval = 500ms;
// Servers that the store does not know get this long to send their first heartbeat.
constexpr Duration kMinCollectionTime = 2s;
constexpr Duration kCollectionTimeout = 8s;
// The lost commits may have used values that no reporting server has seen.
constexpr std::uint64_t kTermMargin = 100;
constexpr std::uint64_t kRevisionMargin = 100'000'000;
constexpr std::uint64_t kVolumeIdMargin = 1'000'000;

bool is_newer(const proto::Volume& first, const proto::Volume& second) {
  return std::pair(first.epoch(), first.revision()) > std::pair(second.epoch(), second.revision());
}

}  // namespace

Rebuild::Rebuild(Zone& zone, bool is_forced, std::uint64_t highest_known_revision)
    : zone_(zone),
      is_forced_(is_forced),
      start_time_(zone.get_time()),
      highest_term_(zone.term),
      highest_revision_(std::max(highest_known_revision, zone.committer.get_cluster().revision())) {
}

void Rebuild::handle_registration(NodeId server, const proto::Registration& registration) {
  highest_term_ = std::max(highest_term_, registration.highest_term());
  highest_revision_ = std::max(highest_revision_, registration.highest_revision());
  for (const proto::ReplicaStatus& status : registration.replicas()) {
    stored_volumes_.insert(status.volume_id());
    highest_term_ = std::max(highest_term_, status.prepared_epoch() / kEpochsPerTerm);
  }
  for (const proto::Volume& activation : registration.activations()) {
    proto::Volume& highest = activations_[activation.spec().id()];
    if (is_newer(activation, highest)) {
      highest = activation;
    }
  }
  // An ordinary registration has no activations either, but a process sends only one of those.
  if (++registration_counts_[server] > 2 || !registration.activations().empty() ||
      registration.replicas().empty()) {
    reported_servers_.insert(server);
  }
}

std::optional<AdminResult> Rebuild::advance() {
  if (phase_ == Phase::kFinished) {
    admin::Response response;
    response.mutable_rebuilt()->set_server_count(reported_servers_.size());
    response.mutable_rebuilt()->set_volume_count(volume_count_);
    return response;
  }
  const TimePoint now = zone_.get_time();
  if (phase_ == Phase::kWriting || now - request_time_ < kRequestInterval) {
    return std::nullopt;
  }
  request_time_ = now;
  const std::vector<NodeId> missing = list_missing_servers();
  if (now - start_time_ < (missing.empty() ? kMinCollectionTime : kCollectionTimeout)) {
    request_activations();
  } else if (missing.empty() || is_forced_) {
    write_state();
  } else {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} servers have not reported ({}); start them, or use --force to rebuild "
                      "without the chain changes that only they know",
                      missing.size(), fmt::join(missing | std::views::take(10), ", "));
  }
  return std::nullopt;
}

void Rebuild::request_activations() {
  for (const auto& [id, server] : zone_.servers) {
    if (server.liveness == Liveness::kReachable && !reported_servers_.contains(id)) {
      proto::ServerCommands commands;
      commands.set_incarnation(server.heartbeat.incarnation());
      commands.set_request_activations(true);
      send_protobuf(zone_.transport, id, Lane::kBulk, MessageType::kServerCommands, commands);
    }
  }
}

std::vector<NodeId> Rebuild::list_missing_servers() const {
  std::set<NodeId> expected;
  for (const auto& [id, activation] : activations_) {
    for (const proto::Member& member : activation.members()) {
      expected.insert(NodeId{member.server()});
    }
  }
  for (const auto& [id, server] : zone_.servers) {
    if (server.record.mode() == proto::ServerRecord::REMOVED) {
      expected.erase(id);
    } else {
      expected.insert(id);
    }
  }
  std::vector<NodeId> missing;
  std::ranges::set_difference(expected, reported_servers_, std::back_inserter(missing));
  return missing;
}

// Returns whether `volume` was deleted after the state of the store was saved.
bool Rebuild::is_gone(const proto::Volume& volume) const {
  return volume.epoch() != 0 && !stored_volumes_.contains(volume.spec().id()) &&
         std::ranges::all_of(volume.members(), [&](const proto::Member& member) {
           const NodeId server{member.server()};
           return reported_servers_.contains(server) &&
                  !is_disk_lost(zone_.get_server(server), member.disk_id());
         });
}

void Rebuild::write_volumes() {
  std::map<VolumeId, proto::VolumeRecord, std::greater<>> records(
      zone_.committed.get_volumes().begin(), zone_.committed.get_volumes().end());
  for (const auto& [id, activation] : activations_) {
    proto::Volume& volume = *records[id].mutable_volume();
    if (!volume.is_deleted() && is_newer(activation, volume)) {
      volume = activation;
    }
  }
  std::set<std::string> names;
  for (auto& [id, record] : records) {
    proto::Volume& volume = *record.mutable_volume();
    if (!volume.is_deleted() && is_gone(volume)) {
      zone_.committer.erase_volume(id);
      continue;
    }
    if (!volume.is_deleted()) {
      volume.clear_delete_orders();
      // The newest volume keeps a name that was reused.
      while (!names.insert(volume.spec().name()).second) {
        volume.mutable_spec()->set_name(fmt::format("{}-{}", volume.spec().name(), id));
      }
      ++volume_count_;
    }
    volume.set_revision(zone_.committer.allocate_revision());
    record.set_activation_revision(volume.revision());
    zone_.committer.write(make_volume_key(id), record);
  }
}

void Rebuild::write_state() {
  count_probe("config.rebuild");
  phase_ = Phase::kWriting;
  proto::ClusterRecord& cluster = zone_.committer.get_cluster();
  const VolumeId highest_id = stored_volumes_.empty() ? 0 : *stored_volumes_.rbegin();
  // The volumes created since an earlier rebuild may all have been deleted. The term counts the
  // rebuilds, so that each skips more ids than the one before.
  const VolumeId margin = kVolumeIdMargin * (1 + (highest_term_ / kTermMargin));
  cluster.set_last_volume_id(std::max(cluster.last_volume_id(), highest_id) + margin);
  cluster.set_last_rebuilt_volume_id(cluster.last_volume_id());
  cluster.set_term(highest_term_ + kTermMargin);
  cluster.set_revision(std::max(cluster.revision(), highest_revision_) + kRevisionMargin);
  cluster.set_credentials_revision(cluster.revision());
  for (const auto& [id, server] : zone_.servers) {
    zone_.committer.write(make_server_key(id), server.record);
  }
  write_volumes();
  // An interrupted rebuild leaves the store marked as rolled back.
  zone_.committer.call_after_commit([this, &cluster] {
    spdlog::warn("rebuilt volume_count={} from server_count={}", volume_count_,
                 reported_servers_.size());
    cluster.set_is_rolled_back(false);
    zone_.committer.call_after_commit([this] { phase_ = Phase::kFinished; });
  });
}

}  // namespace catena::config
