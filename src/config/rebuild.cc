#include "config/rebuild.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/probe.h"
#include "config/admin_tenants.h"
#include "config/volume_controller.h"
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
// More than a leader can assign. An id stays below 2^53, and so exact in JSON, until the year 2242.
constexpr std::uint64_t kVolumeIdsPerSecond = 1U << 20U;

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
  highest_volume_id_ = std::max(highest_volume_id_, registration.highest_volume_id());
  for (const proto::ReplicaStatus& status : registration.replicas()) {
    stored_volumes_[status.volume_id()].insert(server);
    highest_volume_id_ = std::max(highest_volume_id_, status.volume_id());
    highest_term_ = std::max(highest_term_, status.prepared_epoch() / kEpochsPerTerm);
  }
  for (const proto::Volume& activation : registration.activations()) {
    proto::Volume& highest = activations_[activation.spec().id()];
    if (is_newer(activation, highest)) {
      highest = activation;
    }
  }
  deleted_volumes_.insert(registration.deleted_volume_ids().begin(),
                          registration.deleted_volume_ids().end());
  if (registration.is_for_rebuild()) {
    reported_servers_.insert(server);
  }
}

std::optional<AdminResult> Rebuild::advance() {
  if (phase_ == Phase::kFinished) {
    admin::Response response;
    response.mutable_rebuilt()->set_server_count(reported_servers_.size());
    response.mutable_rebuilt()->set_volume_count(volume_count_);
    response.mutable_rebuilt()->set_suspended_credential_count(
        count_suspended_credentials(zone_.tenants));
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

// Orders every server that holds or may hold a replica of `volume` to delete it.
void Rebuild::mark_deleted(proto::Volume& volume) {
  std::set<NodeId> holders = stored_volumes_[volume.spec().id()];
  for (const proto::Member& member : volume.members()) {
    if (!reported_servers_.contains(NodeId{member.server()})) {
      holders.insert(NodeId{member.server()});
    }
  }
  volume.set_is_deleted(true);
  volume.clear_members();
  volume.clear_retained();
  volume.clear_delete_orders();
  for (const NodeId server : holders) {
    add_delete_order(volume, server, kDeletedVolumeEpoch);
  }
}

// Of the tenants that have had one name, the newest keeps it.
void Rebuild::assign_tenant(proto::VolumeSpec& spec) {
  for (;;) {
    const auto [entry, is_new] = zone_.tenants.try_emplace(spec.tenant());
    proto::TenantRecord& tenant = entry->second.record;
    if (is_new || spec.tenant_id() > tenant.id()) {
      revoke_all_credentials(zone_, tenant);
      tenant.Clear();
      tenant.set_name(spec.tenant());
      tenant.set_id(spec.tenant_id());
    }
    if (spec.tenant_id() == tenant.id()) {
      return;
    }
    count_probe("config.tenant_renamed");
    spec.set_tenant(fmt::format("{}-{}", spec.tenant(), spec.tenant_id()));
  }
}

void Rebuild::write_tenants() {
  for (auto& [name, tenant] : zone_.tenants) {
    proto::TenantRecord& record = tenant.record;
    record.mutable_suspended_credentials()->MergeFrom(record.credentials());
    record.clear_credentials();
    zone_.committer.write(make_tenant_key(name), record);
  }
}

void Rebuild::write_volumes(const proto::ClusterRecord& previous) {
  std::map<VolumeId, proto::VolumeRecord, std::greater<>> records(
      zone_.committed.get_volumes().begin(), zone_.committed.get_volumes().end());
  for (const auto& [id, activation] : activations_) {
    // The tenant of a volume that the store knows to be deleted may have a successor of its name.
    if (!records.contains(id) && is_purged_id(previous, id)) {
      deleted_volumes_.insert(id);
    }
    proto::Volume& volume = *records[id].mutable_volume();
    if (!volume.is_deleted() && is_newer(activation, volume)) {
      volume = activation;
    }
  }
  std::set<std::string> names;
  for (auto& [id, record] : records) {
    proto::Volume& volume = *record.mutable_volume();
    if (!volume.is_deleted() && deleted_volumes_.contains(id)) {
      count_probe("config.deleted_volume_not_restored");
      mark_deleted(volume);
    }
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
      assign_tenant(*volume.mutable_spec());
      record.set_is_rebuilt(volume.epoch() != 0);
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
  const proto::ClusterRecord previous = cluster;
  cluster.set_rebuild_time(static_cast<std::uint64_t>(zone_.options.get_unix_time()));
  // The clock covers the ids that only missing servers have seen, and the servers a wrong clock.
  cluster.set_last_volume_id(std::max({cluster.last_volume_id() + kVolumeIdsPerSecond,
                                       highest_volume_id_ + kVolumeIdsPerSecond,
                                       cluster.rebuild_time() * kVolumeIdsPerSecond}));
  cluster.set_last_rebuilt_volume_id(cluster.last_volume_id());
  cluster.set_term(highest_term_ + kTermMargin);
  cluster.set_revision(std::max(cluster.revision(), highest_revision_) + kRevisionMargin);
  cluster.set_credentials_revision(cluster.revision());
  for (const auto& [id, server] : zone_.servers) {
    zone_.committer.write(make_server_key(id), server.record);
  }
  write_volumes(previous);
  write_tenants();
  // An interrupted rebuild leaves the store marked as rolled back.
  zone_.committer.call_after_commit([this, &cluster] {
    spdlog::warn("rebuilt volume_count={} from server_count={}", volume_count_,
                 reported_servers_.size());
    cluster.set_is_rolled_back(false);
    zone_.committer.call_after_commit([this] { phase_ = Phase::kFinished; });
  });
}

}  // namespace catena::config
