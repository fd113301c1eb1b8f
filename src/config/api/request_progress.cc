#include "config/api/request_progress.h"

#include <algorithm>

namespace catena::config {
namespace {

// Requires that no other request has changed the table since the one that `change` expects. The
// removal of hidden snapshots and the detachment of a parent may have.
bool is_applied(const proto::SnapshotChange& change, const proto::SnapshotTable& table) {
  if (change.has_revert_id()) {
    const auto& discarded = table.discarded_versions();
    return !discarded.empty() && discarded.rbegin()->end() > change.table_index() + 1;
  }
  const std::uint64_t id = std::max({change.create().id(), change.hide_id(), change.delete_id()});
  const bool is_visible = std::ranges::any_of(table.snapshots(), [id](const auto& snapshot) {
    return snapshot.id() == id && !snapshot.is_hidden();
  });
  return is_visible == change.has_create();
}

}  // namespace

SharedProgress RequestProgress::create(Catalog& catalog, TableChanges& table_changes,
                                       std::string record_name, proto::RequestProgress state) {
  auto progress = std::make_shared<RequestProgress>(catalog, table_changes, std::move(record_name),
                                                    std::move(state));
  progress->register_table_change();
  return progress;
}

RequestProgress::RequestProgress(Catalog& catalog, TableChanges& table_changes,
                                 std::string record_name, proto::RequestProgress state)
    : catalog_(catalog),
      table_changes_(table_changes),
      record_name_(std::move(record_name)),
      state_(std::move(state)) {}

bool RequestProgress::may_have_effect() const {
  return state_.has_effect() || state_.has_partial_effect() || state_.has_table_change() ||
         state_.has_owner_version();
}

void RequestProgress::change_state(Catalog::Editor<void, proto::RequestProgress> edit) {
  const std::string previous = state_.SerializeAsString();
  edit(state_);
  if (!record_name_.empty() && state_.SerializeAsString() != previous) {
    proto::RequestRecord record;
    *record.mutable_progress() = state_;
    catalog_.write_request_outcome(record_name_, record);
  }
}

void RequestProgress::record_effect(VolumeId id) {
  change_state([id](proto::RequestProgress& state) {
    state.set_has_effect(true);
    state.set_volume_id(id);
  });
}

void RequestProgress::record_table_change(VolumeId id, const proto::SnapshotChange& change,
                                          const proto::SnapshotTable& table,
                                          const admin::Response& response) {
  proto::SnapshotChange recorded = change;
  recorded.set_table_index(table.index());
  if (is_applied(recorded, table)) {  // It only removes a hidden snapshot.
    return;
  }
  change_state([&](proto::RequestProgress& state) {
    state.set_volume_id(id);
    *state.mutable_table_change() = std::move(recorded);
    *state.mutable_response() = response;
  });
  std::erase_if(table_changes_, [](const auto& entry) { return entry.second.expired(); });
  register_table_change();
}

void RequestProgress::register_table_change() {
  if (state_.has_table_change() && !state_.has_effect()) {
    table_changes_.emplace(state_.volume_id(), weak_from_this());
  }
}

void RequestProgress::resolve_table_change(const proto::SnapshotTable& table) {
  if (!state_.has_table_change() || state_.has_effect()) {
    return;
  }
  if (is_applied(state_.table_change(), table)) {
    record_effect(state_.volume_id());
  } else {
    change_state([](proto::RequestProgress& state) { state.Clear(); });
  }
}

void RequestProgress::resolve_table_changes(VolumeId id, const proto::SnapshotTable& table) {
  while (const auto entry = table_changes_.extract(id)) {
    if (const SharedProgress progress = entry.mapped().lock();
        progress && progress->get_volume_id() == id) {
      progress->resolve_table_change(table);
    }
  }
}

}  // namespace catena::config
