#include "config/rebuild/rebuild.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/probe.h"
#include "config/catalog/missed_servers.h"
#include "config/catalog/volume_ids.h"
#include "config/rebuild/deleted_ids.h"
#include "config/rebuild/missed_specs.h"
#include "wire/codec.h"
#include "wire/server_set.h"

namespace catena::config {
namespace {

constexpr Duration kRequestInterval = 500ms;
// Servers that the store does not know get this long to send their first heartbeat.
constexpr Duration kMinCollectionTime = 2s;
constexpr Duration kCollectionTimeout = 8s;
// The lost commits may have used values that no reporting server has seen.
constexpr std::uint64_t kTermMargin = 100;
constexpr std::uint64_t kRevisionMargin = 100'000'000;

// The newest is first.
using VolumeRecords = std::map<VolumeId, proto::VolumeRecord, std::greater<>>;

// The volume that is last known to have had a name keeps it, and the others get a suffix.
void resolve_name_conflicts(VolumeRecords& records) {
  std::vector<proto::VolumeRecord*> listed;
  for (auto& [id, record] : records) {
    if (!record.volume().is_deleted()) {
      listed.push_back(&record);
    }
  }
  std::ranges::stable_sort(listed, std::greater(), [](const proto::VolumeRecord* record) {
    return get_name_revision(*record);
  });
  std::set<std::string> names;
  for (proto::VolumeRecord* record : listed) {
    proto::VolumeSpec& spec = *record->mutable_volume()->mutable_spec();
    while (!names.insert(spec.name()).second) {
      spec.set_name(fmt::format("{}-{}", spec.name(), spec.id()));
    }
  }
}

bool is_newer(const proto::Volume& first, const proto::Volume& second) {
  return std::pair(first.epoch(), first.revision()) > std::pair(second.epoch(), second.revision());
}

// A volume only grows, although the head builds an epoch's record on its own copy of the spec.
void adopt_if_newer(const proto::Volume& activation, proto::Volume& volume) {
  const std::uint64_t size_bytes =
      std::max(activation.spec().size_bytes(), volume.spec().size_bytes());
  if (is_newer(activation, volume)) {
    volume = activation;
  }
  volume.mutable_spec()->set_size_bytes(size_bytes);
}

}  // namespace

void send_activation_request(Transport& transport, const ServerState& server) {
  proto::ServerCommands commands;
  commands.set_incarnation(server.heartbeat.incarnation());
  commands.set_request_activations(true);
  send_protobuf(transport, server.id, Lane::kBulk, MessageType::kServerCommands, commands);
}

Rebuild::Rebuild(Catalog& catalog, const ServerHealth& health, Transport& transport, bool is_forced,
                 std::uint64_t highest_known_revision)
    : catalog_(catalog),
      health_(health),
      transport_(transport),
      is_forced_(is_forced),
      is_store_current_(catalog.get_phase() == LeaderPhase::kActive),
      start_time_(catalog.get_time()),
      highest_term_(catalog.term),
      highest_revision_(std::max(highest_known_revision, catalog.get_cluster().revision())) {}

void Rebuild::handle_registration(NodeId server, const proto::Registration& registration) {
  highest_term_ = std::max(highest_term_, registration.highest_term());
  highest_revision_ = std::max(highest_revision_, registration.highest_revision());
  highest_volume_id_ = std::max<VolumeId>(highest_volume_id_, registration.highest_volume_id());
  highest_format_ = std::max(highest_format_, to_format(registration.zone_format()));
  for (const proto::ReplicaStatus& status : registration.replicas()) {
    stored_volumes_[status.volume_id()].insert(server);
    session_gateways_.insert(status.session_gateways().begin(), status.session_gateways().end());
    highest_volume_id_ = std::max<VolumeId>(highest_volume_id_, status.volume_id());
    highest_term_ = std::max(highest_term_, status.prepared_epoch() / kEpochsPerTerm);
  }
  for (const proto::Volume& activation : registration.activations()) {
    adopt_if_newer(activation, activations_[activation.spec().id()]);
  }
  for (const VolumeId id : registration.deleted_volume_ids()) {
    deletion_terms_[id] = std::max(deletion_terms_[id], registration.highest_term());
  }
  if (registration.is_for_rebuild()) {
    deleted_id_shares_[server] = registration.deleted_id_share();
  }
  for (const proto::Revocation& revocation : registration.revocations()) {
    revoked_identities_.insert(revocation.identity());
    if (revocation.revision() > registration.forgotten_revocation_revision()) {
      revocation_revisions_.add(
          {registration.forgotten_revocation_revision() + 1, revocation.revision() + 1});
    }
  }
  if (!registration.zone_servers().empty()) {
    server_sets_[server] = {registration.highest_revision(),
                            decode_server_set(registration.zone_servers())};
    merge_removed_gateways(registration);
  }
  // A server that cannot read its store has told nothing about it.
  if (registration.is_for_rebuild() && registration.disk_id() != 0) {
    reported_servers_.insert(server);
    if (registration.highest_revision() == 0) {
      blank_servers_.insert(server);
    } else {
      blank_servers_.erase(server);
    }
  }
}

std::optional<AdminResult> Rebuild::get_result() const {
  if (!is_committed_) {
    return std::nullopt;
  }
  admin::Response response;
  response.mutable_rebuilt()->set_server_count(reported_servers_.size());
  response.mutable_rebuilt()->set_volume_count(volume_count_);
  response.mutable_rebuilt()->set_suspended_credential_count(
      count_suspended_credentials(catalog_.get_tenants()));
  return response;
}

std::optional<AdminResult> Rebuild::collect_reports() {
  const TimePoint now = catalog_.get_time();
  if (now - request_time_ < kRequestInterval) {
    return std::nullopt;
  }
  request_time_ = now;
  update_zone_servers();
  const std::vector<NodeId> missing = list_missing_servers();
  if (now - start_time_ < (missing.empty() ? kMinCollectionTime : kCollectionTimeout)) {
    request_activations();
  } else if (is_forced_ || (missing.empty() && !reported_servers_.empty())) {
    return make_empty_response();
  } else if (missing.empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "no server has reported; start them, or use --force to rebuild without them");
  } else {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} servers have not reported ({}); start them, or use --force to rebuild "
                      "without the chain changes that only they know",
                      missing.size(), fmt::join(missing | std::views::take(10), ", "));
  }
  return std::nullopt;
}

// A server may have missed the message with a gateway's return.
void Rebuild::merge_removed_gateways(const proto::Registration& registration) {
  if (registration.highest_revision() > removal_revision_) {
    removal_revision_ = registration.highest_revision();
    removed_gateways_ = registration.removed_gateways();
  } else if (registration.highest_revision() == removal_revision_) {
    const auto returned = std::ranges::remove_if(removed_gateways_, [&](std::uint32_t gateway) {
      return std::ranges::count(registration.removed_gateways(), gateway) == 0;
    });
    removed_gateways_.erase(returned.begin(), returned.end());
  }
}

void Rebuild::request_activations() {
  for (const auto& [id, server] : health_.get_servers()) {
    if (is_reachable(server) && !reported_servers_.contains(id)) {
      send_activation_request(transport_, server);
    }
  }
}

// The set with the highest revision is the latest. A server that it lacks has been removed, or
// belongs to the zone from before a store that started empty, so its own set counts too.
void Rebuild::update_zone_servers() {
  ServerSet latest;
  const auto add_numbers = [](const IntervalSet& source, IntervalSet& destination) {
    for (const Interval interval : source.get_intervals()) {
      destination.add(interval);
    }
  };
  for (const auto& [id, set] : server_sets_) {
    if (set.revision > latest.revision) {
      latest = set;
    } else if (set.revision == latest.revision) {
      add_numbers(set.numbers, latest.numbers);
    }
  }
  zone_servers_ = latest.numbers;
  for (const auto& [id, set] : server_sets_) {
    if (!latest.numbers.contains(get_number(id))) {
      add_numbers(set.numbers, zone_servers_);
    }
  }
  if (is_store_current_ || latest.revision <= catalog_.committed.get_cluster().revision()) {
    return;
  }
  for (const auto& [id, server] : catalog_.get_servers()) {
    if (server.record.mode() == proto::ServerRecord::REMOVED &&
        latest.numbers.contains(get_number(id))) {
      count_probe("config.readmission_restored");
      catalog_.change_server(
          id, [](proto::ServerRecord& record) { record.set_mode(proto::ServerRecord::ACTIVE); });
    }
  }
}

std::vector<NodeId> Rebuild::list_missing_servers() const {
  std::set<NodeId> expected;
  for (const Interval interval : zone_servers_.get_intervals()) {
    for (std::uint64_t number = interval.begin; number < interval.end; ++number) {
      expected.insert(make_node_id(Role::kStorage, number));
    }
  }
  for (const auto& [id, activation] : activations_) {
    for (const proto::Member& member : activation.members()) {
      expected.insert(NodeId{member.server()});
    }
    // A disk that version 0.2.0 has last written has no set.
    for (const proto::RetainedReplica& retained : activation.retained()) {
      if (zone_servers_.empty()) {
        expected.insert(NodeId{retained.server()});
      }
    }
  }
  for (const auto& [id, server] : health_.get_servers()) {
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

// Returns whether no member or other server has a replica of `volume`. It was probably deleted
// after the store was saved, but it may also have moved to servers that nobody has named. The
// members of an unfinished creation are only a plan, so any missing server may hold that volume.
bool Rebuild::is_gone(const proto::Volume& volume, bool has_missing_servers) const {
  if (volume.epoch() == 0) {
    return has_missing_servers || !blank_servers_.empty();
  }
  return !stored_volumes_.contains(volume.spec().id()) &&
         std::ranges::all_of(volume.members(), [&](const proto::Member& member) {
           const NodeId server{member.server()};
           return reported_servers_.contains(server) &&
                  !is_disk_lost(health_.get_server(server), member.disk_id());
         });
}

// Treats each known volume in a share like one whose deletion that server remembers.
void Rebuild::add_shared_deletions() {
  std::set<std::uint64_t> known_ids;
  std::ranges::copy(catalog_.committed.get_volumes() | std::views::keys,
                    std::inserter(known_ids, known_ids.end()));
  std::ranges::copy(activations_ | std::views::keys, std::inserter(known_ids, known_ids.end()));
  for (const auto& [server, share] : deleted_id_shares_) {
    for (auto [begin, end] : list_deleted_ranges(share)) {
      highest_volume_id_ = std::max<VolumeId>(highest_volume_id_, end - 1);
      for (auto id = known_ids.lower_bound(begin); id != known_ids.end() && *id < end; ++id) {
        deletion_terms_[*id] = std::max(deletion_terms_[*id], share.term());
        deleted_ranges_.push_back({std::exchange(begin, *id + 1), *id});
      }
      deleted_ranges_.push_back({begin, end});
    }
  }
}

// A server with `term` remembers a deletion of `volume`. The leader of a current store has judged
// that when the server returned.
void Rebuild::judge_deletion(proto::Volume& volume, std::uint64_t term) {
  const VolumeId id = volume.spec().id();
  if (volume.is_deletion_overruled() || has_outlived_deletion(volume, term) ||
      (is_store_current_ && catalog_.committed.find_volume(id) != nullptr)) {
    volume.set_is_deletion_overruled(true);
  } else {
    deleted_volumes_.insert(id);
  }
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
    const auto [entry, is_new] = tenants_.try_emplace(spec.tenant());
    proto::TenantRecord& tenant = entry->second.record;
    if (is_new || spec.tenant_id() > tenant.id()) {
      revoke_all_credentials(catalog_, tenant);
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

bool Rebuild::has_lost_revocations() const {
  return !revocation_revisions_.empty() &&
         revocation_revisions_.get_intervals().back().begin >
             catalog_.committed.get_revocation_log().get_highest_revision() + 1;
}

// Also revokes the identities without a credential.
void Rebuild::restore_revocations() {
  for (auto& [name, tenant] : tenants_) {
    revoke_credentials(catalog_, tenant.record, [this](const std::string& identity) {
      return revoked_identities_.contains(identity);
    });
  }
  for (const std::string& identity : revoked_identities_) {
    if (!catalog_.get_revocations().contains(identity)) {
      catalog_.write_revocation(identity, {});
    }
  }
}

void Rebuild::write_tenants() {
  // The store may have forgotten a revocation.
  catalog_.revoke_tokens([](const admin::TokenInfo&) { return true; });
  restore_revocations();
  for (auto& [name, tenant] : tenants_) {
    proto::TenantRecord& record = tenant.record;
    record.mutable_suspended_credentials()->MergeFrom(record.credentials());
    record.clear_credentials();
    catalog_.write_tenant(record);
  }
  if (has_lost_revocations() && count_suspended_credentials(tenants_) != 0) {
    catalog_.change_cluster(
        [](proto::ClusterRecord& cluster) { cluster.set_has_lost_revocations(true); });
  }
}

// Adds the servers whose disks were replaced while the lost store was in use.
void Rebuild::find_replaced_disks() {
  const auto check_disk = [this](NodeId id, std::uint64_t disk_id) {
    if (disk_id != 0 && reported_servers_.contains(id) &&
        has_other_disk(health_.get_server(id), disk_id)) {
      blank_servers_.insert(id);
    }
  };
  const bool follows_forced_rebuild =
      std::ranges::any_of(catalog_.committed.get_servers(), [](const auto& entry) {
        return is_missed_server(entry.second) &&
               entry.second.mode() != proto::ServerRecord::REMOVED;
      });
  for (const auto& [id, record] : catalog_.committed.get_servers()) {
    check_disk(id, record.disk_id());
    if (follows_forced_rebuild && record.is_blank_since_rebuild()) {
      blank_servers_.insert(id);
    }
  }
  for (const auto& [id, activation] : activations_) {
    for (const proto::Member& member : activation.members()) {
      check_disk(NodeId{member.server()}, member.disk_id());
    }
  }
}

// The store may name a disk that a missing server has since replaced, or none at all.
void Rebuild::write_servers() {
  find_replaced_disks();
  for (const NodeId id : list_missing_servers()) {
    catalog_.change_server(id, [](proto::ServerRecord& record) {
      record.clear_disk_id();
      record.clear_missed_volume_id();
      record.clear_is_blank_since_rebuild();
      record.set_is_missed_by_rebuild(true);
    });
  }
  for (const NodeId id : reported_servers_) {
    catalog_.change_server(id, [&](proto::ServerRecord& record) {
      record.clear_missed_volume_id();
      record.clear_is_missed_by_rebuild();
      record.set_is_blank_since_rebuild(blank_servers_.contains(id));
    });
  }
  if (!is_store_current_) {
    catalog_.erase_stamps();  // Outdated ones would vouch for old disks.
    catalog_.erase_exclusion();
    // A removed server would otherwise count among the missing ones of every later rebuild.
    for (const auto& [id, server] : catalog_.get_servers()) {
      if (server.record.mode() == proto::ServerRecord::REMOVED) {
        catalog_.change_server(id, [](proto::ServerRecord& record) {
          record.clear_missed_volume_id();
          record.clear_is_missed_by_rebuild();
          record.clear_is_blank_since_rebuild();
        });
      }
    }
  }
  catalog_.write_rebuilt_servers();
}

// A gateway that is down cannot add its own record, and its guests wait.
void Rebuild::write_gateways() {
  catalog_.change_cluster([this](proto::ClusterRecord& cluster) {
    *cluster.mutable_removed_gateways() = removed_gateways_;
  });
  for (const std::uint32_t id : removed_gateways_) {
    session_gateways_.erase(id);
    catalog_.erase_gateway(NodeId{id});
  }
  for (const std::uint32_t id : session_gateways_) {
    catalog_.write_gateway(NodeId{id}, /*host=*/"", CommitPriority::kPrompt);
  }
}

void Rebuild::restore_volume(proto::VolumeRecord& record) {
  proto::Volume& volume = *record.mutable_volume();
  withdraw_delete_orders(volume);
  // The members are not told when the server of a retained replica is removed.
  erase_elements(*volume.mutable_retained(), [&](const proto::RetainedReplica& retained) {
    return !health_.get_servers().contains(NodeId{retained.server()});
  });
  assign_tenant(*volume.mutable_spec());
  record.set_is_rebuilt(volume.epoch() != 0);
  ++volume_count_;
}

void Rebuild::write_volumes() {
  VolumeRecords records(catalog_.committed.get_volumes().begin(),
                        catalog_.committed.get_volumes().end());
  for (const auto& [id, activation] : activations_) {
    // The tenant of a volume that the store knows to be deleted may have a successor of its name.
    if (!records.contains(id) && tracked_ids_.contains(id)) {
      deleted_volumes_.insert(id);
    }
    if (proto::VolumeRecord& record = records[id]; !record.volume().is_deleted()) {
      adopt_if_newer(apply_later_changes(record, activation), *record.mutable_volume());
    }
  }
  for (const auto& [id, term] : deletion_terms_) {
    if (const auto entry = records.find(id);
        entry == records.end() || entry->second.volume().is_deleted()) {
      deleted_volumes_.insert(id);
    } else {
      judge_deletion(*entry->second.mutable_volume(), term);
    }
  }
  const bool has_missing_servers = !list_missing_servers().empty();
  for (auto next = records.begin(); next != records.end();) {
    const VolumeId id = next->first;
    proto::Volume& volume = *(next++)->second.mutable_volume();
    if (!volume.is_deleted() && deleted_volumes_.contains(id)) {
      count_probe("config.deleted_volume_not_restored");
      mark_deleted(volume);
    }
    if (!volume.is_deleted() && !is_store_current_ && is_gone(volume, has_missing_servers)) {
      // As an untracked id it is adopted by a later rebuild if a replica appears.
      tracked_ids_.remove({id, id + 1});
      catalog_.erase_rebuilt_volume(id);
      records.erase(id);
    }
  }
  resolve_name_conflicts(records);
  for (auto& [id, record] : records) {
    proto::Volume& volume = *record.mutable_volume();
    if (!volume.is_deleted()) {
      restore_volume(record);
    }
    const std::uint64_t revision = catalog_.allocate_revision();
    // A current store lacks only what the earlier rebuild has missed.
    if (!has_missing_servers) {
      record.clear_adopted_spec();
    } else if (!record.has_adopted_spec() || !is_store_current_) {
      record_adopted_spec(record, revision);
    }
    volume.set_revision(revision);
    record.set_activation_revision(volume.revision());
    catalog_.write_rebuilt_volume(id, record);
  }
}

// The new rebuild_time voids the previous ranges with the first commit, and these follow the
// volumes.
void Rebuild::write_id_ranges() {
  for (const auto& [first_id, range] : catalog_.committed.get_id_ranges()) {
    catalog_.erase_id_range(first_id);
  }
  std::vector<Interval> ranges = deleted_ranges_;
  std::ranges::copy(tracked_ids_.get_intervals(), std::back_inserter(ranges));
  for (const VolumeId id : deleted_volumes_) {
    ranges.push_back({id, id + 1});
  }
  std::ranges::sort(ranges, {}, &Interval::begin);  // Any other order takes quadratic time.
  IntervalSet joined;
  for (const Interval range : ranges) {
    joined.add(range);
  }
  for (const Interval ids : joined.get_intervals()) {
    catalog_.write_id_range(ids);
  }
}

void Rebuild::write_cluster() {
  catalog_.change_cluster([this](proto::ClusterRecord& cluster) {
    const auto now = static_cast<std::uint64_t>(catalog_.options.get_unix_time());
    cluster.set_rebuild_time(now == cluster.rebuild_time() ? now + 1 : now);
    // The clock covers the ids that only missing servers have seen, and the servers a wrong clock.
    cluster.set_last_volume_id(std::max<VolumeId>(
        std::max<VolumeId>(cluster.last_volume_id(), highest_volume_id_) + kVolumeIdsPerSecond,
        get_clock_id(catalog_.options)));
    cluster.set_last_rebuilt_volume_id(cluster.last_volume_id());
    cluster.set_term(highest_term_ + kTermMargin);
    cluster.set_revision(std::max(cluster.revision(), highest_revision_) + kRevisionMargin);
    cluster.set_credentials_revision(cluster.revision());
  });
  catalog_.raise_format(highest_format_);
}

void Rebuild::write_state() {
  count_probe("config.rebuild");
  tracked_ids_ = list_tracked_ids(catalog_.committed);
  tenants_ = catalog_.get_tenants();
  add_shared_deletions();
  write_cluster();
  write_servers();
  write_gateways();
  write_volumes();
  write_id_ranges();
  write_tenants();
  // An interrupted rebuild leaves the store marked as rolled back.
  catalog_.call_after_commit([this] {
    spdlog::warn("rebuilt volume_count={} from server_count={}", volume_count_,
                 reported_servers_.size());
    catalog_.change_cluster(
        [](proto::ClusterRecord& cluster) { cluster.set_is_rolled_back(false); });
    catalog_.call_after_commit([this] { is_committed_ = true; });
  });
}

}  // namespace catena::config
