#pragma once

#include <map>
#include <memory>
#include <string>

#include "config/catalog/catalog.h"

namespace catena::config {

// What the attempts of one operator request have done. With an idempotency key it outlasts the
// attempt and the leader. An operation records each effect in the step that causes it, and does not
// cause a recorded one again. RequestLog derives from it whether an error is a refusal.
class RequestProgress : public std::enable_shared_from_this<RequestProgress> {
 public:
  // The requests with a change of a snapshot table whose outcome is not known, by volume.
  using TableChanges = std::multimap<VolumeId, std::weak_ptr<RequestProgress>>;

  // Nothing is stored if `record_name` is empty.
  static std::shared_ptr<RequestProgress> create(Catalog& catalog, TableChanges& table_changes,
                                                 std::string record_name,
                                                 proto::RequestProgress state = {});
  RequestProgress(Catalog& catalog, TableChanges& table_changes, std::string record_name,
                  proto::RequestProgress state);

  [[nodiscard]] const proto::RequestProgress& get_state() const { return state_; }
  [[nodiscard]] bool has_effect() const { return state_.has_effect(); }
  [[nodiscard]] bool may_have_effect() const;
  [[nodiscard]] VolumeId get_volume_id() const { return state_.volume_id(); }

  // Call these after the changes of the catalog that they describe, with which they are committed.
  void change_state(Catalog::Editor<void, proto::RequestProgress> edit);
  void record_effect(VolumeId id);

  // Precedes the sending of `change`, which was planned for `table`.
  void record_table_change(VolumeId id, const proto::SnapshotChange& change,
                           const proto::SnapshotTable& table, const admin::Response& response);
  // Requires a table after whose report the chain can no longer apply the recorded change.
  void resolve_table_change(const proto::SnapshotTable& table);
  // Does that for every request. A later change of the table would hide their outcomes.
  void resolve_table_changes(VolumeId id, const proto::SnapshotTable& table);

 private:
  void register_table_change();

  Catalog& catalog_;
  TableChanges& table_changes_;
  std::string record_name_;
  proto::RequestProgress state_;
};

using SharedProgress = std::shared_ptr<RequestProgress>;

}  // namespace catena::config
