#include "chain/snapshot_table.h"

#include <algorithm>

#include "base/check.h"
#include "wire/codec.h"
#include "wire/repeated_field.h"

namespace catena {
namespace {

using Change = proto::SnapshotChange;

std::unexpected<Error> describe_missing_snapshot(SnapshotId id) {
  return make_error(ErrorCode::kNotFound, "volume has no snapshot with id={}", id);
}

const proto::Snapshot* find_snapshot(const proto::SnapshotTable& table, auto predicate) {
  const auto snapshot = std::ranges::find_if(table.snapshots(), predicate);
  return snapshot == table.snapshots().end() ? nullptr : &*snapshot;
}

// Copies only the fields that the creator chooses, so that the size of the table is bounded.
proto::Snapshot make_snapshot(const proto::Snapshot& request, LogIndex index, bool has_parent) {
  proto::Snapshot snapshot;
  snapshot.set_id(request.id());
  snapshot.set_name(request.name());
  snapshot.set_size_bytes(request.size_bytes());
  snapshot.set_creation_time_ns(request.creation_time_ns());
  snapshot.set_request_id(request.request_id());
  snapshot.set_index(index);
  snapshot.set_has_parent(has_parent);
  return snapshot;
}

}  // namespace

Result<SnapshotTable> SnapshotTable::decode(std::string_view bytes) {
  proto::SnapshotTable message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return make_error(ErrorCode::kInvalidArgument, "snapshot table of {} bytes is malformed",
                      bytes.size());
  }
  SnapshotTable table(message.has_parent());
  table.table_.set_index(message.index());
  table.table_.set_forgotten_revert_index(message.forgotten_revert_index());
  table.table_.set_last_snapshot_id(message.last_snapshot_id());
  *table.table_.mutable_discarded_versions() =
      encode_intervals(decode_intervals(message.discarded_versions()));
  for (const proto::Snapshot& stored : message.snapshots()) {
    CATENA_RETURN_IF_ERROR(table.validate_creation(stored));
    proto::Snapshot& snapshot = *table.table_.add_snapshots() =
        make_snapshot(stored, stored.index(), stored.has_parent());
    snapshot.set_is_hidden(stored.is_hidden());
  }
  CATENA_RETURN_IF_ERROR(validate_layout_change({}, 0, table.make_layout(), message.index()));
  return table;
}

// A snapshot from before the detachment still needs the parent, and a revert to it attaches it
// again.
LayerLayout SnapshotTable::make_layout() const {
  LayerLayout layout{.index = table_.index(),
                     .discarded_versions = decode_intervals(table_.discarded_versions()),
                     .has_parent = table_.has_parent()};
  for (const proto::Snapshot& snapshot : table_.snapshots()) {
    layout.snapshot_indexes.emplace_back(snapshot.index());
    layout.has_parent |= snapshot.has_parent();
  }
  return layout;
}

const proto::Snapshot* SnapshotTable::find_by_id(SnapshotId id) const {
  return find_snapshot(table_,
                       [&](const proto::Snapshot& snapshot) { return snapshot.id() == id; });
}

const proto::Snapshot* SnapshotTable::find_by_name(std::string_view name) const {
  return find_snapshot(table_, [&](const proto::Snapshot& snapshot) {
    return !snapshot.is_hidden() && snapshot.name() == name;
  });
}

bool SnapshotTable::has_parent(LogIndex view_index) const {
  const proto::Snapshot* snapshot = find_snapshot(
      table_, [&](const proto::Snapshot& other) { return other.index() == view_index; });
  CATENA_CHECK(snapshot != nullptr || view_index == kLiveView, "view_index={}", view_index);
  return snapshot == nullptr ? table_.has_parent() : snapshot->has_parent();
}

Status SnapshotTable::validate_change(const Change& change, std::size_t max_revert_count) const {
  if (change.table_index() != table_.index()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "change expects table_index={}, but the snapshots changed at index={}",
                      change.table_index(), table_.index());
  }
  switch (change.operation_case()) {
    case Change::kCreate:
      return validate_creation(change.create());
    case Change::kHideId:
    case Change::kDeleteId: {
      const SnapshotId id = change.has_hide_id() ? change.hide_id() : change.delete_id();
      return find_by_id(id) == nullptr ? describe_missing_snapshot(id) : Status();
    }
    case Change::kRevertId:
      return validate_revert(change.revert_id(), max_revert_count);
    case Change::kDetachParent:
    case Change::kForgetDiscardedVersions:
      return {};
    case Change::OPERATION_NOT_SET:
      break;
  }
  return make_error(ErrorCode::kInvalidArgument, "snapshot change has no known operation");
}

Status SnapshotTable::validate_creation(const proto::Snapshot& snapshot) const {
  if (snapshot.id() == 0 || snapshot.name().empty() || snapshot.name().size() > kMaxNameSize) {
    return make_error(ErrorCode::kInvalidArgument,
                      "snapshot has id={} and a name of {} bytes, expected an id and 1 to {} bytes",
                      snapshot.id(), snapshot.name().size(), kMaxNameSize);
  }
  if (find_by_id(snapshot.id()) != nullptr || find_by_name(snapshot.name()) != nullptr) {
    return make_error(ErrorCode::kAlreadyExists, "volume has a snapshot with id={} or name '{}'",
                      snapshot.id(), snapshot.name());
  }
  if (std::cmp_greater_equal(table_.snapshots_size(), kMaxSnapshotCount)) {
    return make_error(ErrorCode::kNoSpace,
                      "volume has the maximum of {} snapshots, including deleted ones with clones",
                      kMaxSnapshotCount);
  }
  return {};
}

Status SnapshotTable::validate_revert(SnapshotId id, std::size_t max_revert_count) const {
  const proto::Snapshot* target = find_by_id(id);
  if (target == nullptr) {
    return describe_missing_snapshot(id);
  }
  if (const proto::Snapshot* hidden = find_snapshot(table_, [&](const proto::Snapshot& snapshot) {
        return snapshot.is_hidden() && snapshot.index() > target->index();
      })) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "revert would remove the deleted snapshot '{}', which clones still read",
                      hidden->name());
  }
  // The new interval absorbs those above the target.
  const auto kept_count = std::ranges::count_if(
      table_.discarded_versions(),
      [&](const proto::IndexInterval& interval) { return interval.begin() < target->index(); });
  if (std::cmp_greater_equal(kept_count, max_revert_count)) {
    return make_error(ErrorCode::kUnavailable,
                      "volume has the maximum of {} reverts that a replica may have missed",
                      max_revert_count);
  }
  return {};
}

Status SnapshotTable::apply_change(LogIndex index, const Change& change) {
  CATENA_CHECK(index > table_.index(), "index={} table_index={}", index, table_.index());
  CATENA_RETURN_IF_ERROR(validate_change(change));
  table_.set_index(index);
  auto& snapshots = *table_.mutable_snapshots();
  if (change.has_create()) {
    *snapshots.Add() = make_snapshot(change.create(), index, table_.has_parent());
    table_.set_last_snapshot_id(std::max(table_.last_snapshot_id(), change.create().id()));
  } else if (change.has_hide_id()) {
    std::ranges::find(snapshots, change.hide_id(), &proto::Snapshot::id)->set_is_hidden(true);
  } else if (change.has_delete_id()) {
    snapshots.erase(std::ranges::find(snapshots, change.delete_id(), &proto::Snapshot::id));
  } else if (change.has_revert_id()) {
    revert_to_snapshot(index, *find_by_id(change.revert_id()));
  } else if (change.has_detach_parent()) {
    table_.set_has_parent(false);
  } else if (!table_.discarded_versions().empty()) {
    table_.set_forgotten_revert_index(
        std::max(table_.forgotten_revert_index(), table_.discarded_versions(0).end() - 1));
    table_.mutable_discarded_versions()->DeleteSubrange(0, 1);
  }
  return {};
}

void SnapshotTable::revert_to_snapshot(LogIndex index, const proto::Snapshot& target) {
  const LogIndex target_index = target.index();
  table_.set_has_parent(target.has_parent());
  IntervalSet discarded_versions = decode_intervals(table_.discarded_versions());
  discarded_versions.add({target_index + 1, index + 1});
  *table_.mutable_discarded_versions() = encode_intervals(discarded_versions);
  erase_elements(*table_.mutable_snapshots(),
                 [&](const proto::Snapshot& snapshot) { return snapshot.index() > target_index; });
}

}  // namespace catena
