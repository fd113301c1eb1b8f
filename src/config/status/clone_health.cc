#include "config/status/clone_health.h"

#include <algorithm>
#include <array>

#include "config/catalog/clone_ancestors.h"
#include "config/catalog/volume_names.h"
#include "config/chains/chain_planner.h"
#include "config/chains/lost_snapshots.h"
#include "config/status/admin_reports.h"
#include "config/status/leader_survey.h"
#include "wire/export_name.h"

namespace catena::config {
namespace {

// A volume that is being created or imported has the last rank, so no ancestor changes its health.
std::ptrdiff_t get_rank(std::string_view health) {
  const auto order =
      std::to_array<std::string_view>({"healthy", "degraded", kUnknownState, "unavailable"});
  return std::ranges::find(order, health) - order.begin();
}

// Returns the volumes that have an unhealthy ancestor, and possibly their flattened descendants.
absl::btree_set<VolumeId> list_descendants_of_unhealthy_volumes(const ZoneView& zone) {
  const auto& clones = zone.catalog.get_snapshots().get_clones();
  std::vector<VolumeId> parents;
  for (auto key = clones.begin(); key != clones.end();
       key = clones.lower_bound({std::get<0>(*key) + 1, 0, 0})) {
    if (!zone.scheduler.is_healthy(std::get<0>(*key))) {
      parents.push_back(std::get<0>(*key));
    }
  }
  absl::btree_set<VolumeId> descendants;
  while (!parents.empty()) {
    const VolumeId parent = parents.back();
    parents.pop_back();
    for (auto key = clones.lower_bound({parent, 0, 0});
         key != clones.end() && std::get<0>(*key) == parent; ++key) {
      if (descendants.insert(std::get<2>(*key)).second) {
        parents.push_back(std::get<2>(*key));
      }
    }
  }
  return descendants;
}

void change_count(admin::ClusterStatus::Volumes& counts, std::string_view health, int difference) {
  const auto add_difference = [difference](std::uint64_t count) {
    return difference < 0 && count == 0 ? 0 : count + difference;
  };
  if (health == "healthy") {
    counts.set_healthy(add_difference(counts.healthy()));
  } else if (counts.unknown() != 0) {
    counts.set_unknown(add_difference(counts.unknown()));
  } else if (health == "unavailable") {
    counts.set_unavailable(add_difference(counts.unavailable()));
  } else {
    counts.set_degraded(add_difference(counts.degraded()));
  }
}

}  // namespace

bool is_chain_blocked(const ZoneView& zone, const VolumeState& volume) {
  const proto::Volume& record = volume.record.volume();
  const auto is_inactive = [&](const proto::Member& member) {
    return get_member_state(zone.chains, volume, member) != MemberState::kActive;
  };
  return zone.chains.blockers.contains(volume.id) ||
         (awaits_server_majority(zone) && record.epoch() != 0 &&
          std::ranges::any_of(record.members(), is_inactive));
}

std::string_view get_chain_health(const ZoneView& zone, const VolumeState& volume) {
  if (volume.record.volume().epoch() == 0) {
    return "creating";
  }
  if (is_incomplete_name(volume.record.volume().spec().name())) {
    return "incomplete";
  }
  if (zone.scheduler.is_healthy(volume.id)) {
    return "healthy";
  }
  if (awaits_member_report(zone, volume)) {
    return kUnknownState;
  }
  return count_copies(zone, volume) == 0 || is_chain_blocked(zone, volume) ? "unavailable"
                                                                           : "degraded";
}

const VolumeState* find_limiting_ancestor(const ZoneView& zone, const VolumeState& volume) {
  const proto::VolumeSpec& spec = volume.record.volume().spec();
  if (!reads_parent(spec)) {
    return nullptr;
  }
  // After a flattening only its earlier snapshots read the parent.
  if (const proto::SnapshotSummary& summary = zone.catalog.get_snapshots().get_summary(volume.id);
      summary.table_index() != 0 && !summary.has_parent()) {
    return nullptr;
  }
  const VolumeState* limiting = nullptr;
  std::ptrdiff_t worst_rank = get_rank(get_chain_health(zone, volume));
  for (const VolumeId id : list_ancestors(zone.catalog, spec)) {
    const VolumeState& ancestor = zone.get_volume(id);
    if (const std::ptrdiff_t rank = get_rank(get_chain_health(zone, ancestor)); rank > worst_rank) {
      limiting = &ancestor;
      worst_rank = rank;
    }
  }
  return limiting;
}

void add_ancestor_health(const ZoneView& zone, admin::ClusterStatus& status) {
  Problem problem{.kind = "parent_unavailable", .severity = Severity::kCritical};
  for (const VolumeId id : list_descendants_of_unhealthy_volumes(zone)) {
    const VolumeState* volume = zone.find_volume(id);
    const VolumeState* ancestor = volume == nullptr || volume->record.volume().is_deleted()
                                      ? nullptr
                                      : find_limiting_ancestor(zone, *volume);
    if (ancestor == nullptr) {
      continue;
    }
    const std::string_view health = get_chain_health(zone, *ancestor);
    change_count(*status.mutable_volumes(), health, 1);
    change_count(*status.mutable_volumes(), get_chain_health(zone, *volume), -1);
    if (health != "unavailable") {
      continue;
    }
    if (problem.volumes.empty()) {
      const std::string& name = ancestor->record.volume().spec().name();
      problem.reason = fmt::format(
          "the inherited blocks of clones wait for an unavailable ancestor, such as {}", name);
      problem.command = "catena volume explain " + name;
    }
    problem.volumes.push_back(id);
  }
  if (!problem.volumes.empty()) {
    *status.add_problems() = describe_problem(zone, problem);
  }
}

std::optional<Problem> find_lost_parents(const ZoneView& zone) {
  Problem problem{.kind = "parent_lost"};
  for (const auto& [parent, snapshot, id] : zone.catalog.get_snapshots().get_clones()) {
    if (const proto::VolumeRecord* record = zone.committed.find_volume(id);
        record != nullptr && !record->volume().is_deleted() &&
        is_parent_lost(zone.committed, record->volume().spec())) {
      problem.volumes.push_back(id);
    }
  }
  if (problem.volumes.empty()) {
    return std::nullopt;
  }
  problem.reason = "the parent snapshot is lost, so inherited blocks read as EIO";
  problem.action = fmt::format(
      "Delete each clone, or overwrite or trim the blocks that it inherits, and then run `catena "
      "volume flatten {}`",
      zone.committed.find_volume(problem.volumes.front())->volume().spec().name());
  return problem;
}

std::string format_parent_name(const MetadataState& metadata, const SnapshotIndex* snapshots,
                               const proto::VolumeSpec& spec) {
  const proto::VolumeParent& parent = spec.parent();
  SnapshotName name = parse_snapshot_name(parent.name());
  if (const proto::VolumeRecord* record = metadata.find_volume(parent.volume_id())) {
    name.volume = record->volume().spec().name();
  }
  if (is_parent_lost(metadata, spec) ||
      (snapshots != nullptr &&
       std::ranges::count(snapshots->get_summary(parent.volume_id()).hidden_ids(),
                          parent.snapshot_id()) != 0)) {
    name.snapshot += fmt::format("{}{}", kHiddenMarker, parent.snapshot_id());
  }
  return format_snapshot_name(name.volume, name.snapshot);
}

}  // namespace catena::config
