#pragma once

#include <string>
#include <string_view>

#include "base/error.h"
#include "store/layer_layout.h"
#include "wire/snapshot.pb.h"

namespace catena {

using SnapshotId = TaggedInteger<struct SnapshotIdTag>;

// A table keeps at most this many reverts that every replica knows. The rest of
// kMaxDiscardedIntervalCount is for those that a replica misses, and needs format 4.
inline constexpr std::size_t kMaxKnownRevertCount = 16;

// The snapshots of a volume. It is a function of the log, so every member computes the same table,
// and it is stored with Store::commit_layout. Performs no I/O and reads no clock.
class SnapshotTable {
 public:
  static constexpr std::size_t kMaxNameSize = 128;

  // Returns the table of an empty log.
  explicit SnapshotTable(bool has_parent = false) { table_.set_has_parent(has_parent); }
  // An empty input is the table of a volume that never had a snapshot or a parent.
  static Result<SnapshotTable> decode(std::string_view bytes);
  [[nodiscard]] std::string encode() const { return table_.SerializeAsString(); }

  [[nodiscard]] const proto::SnapshotTable& get_message() const { return table_; }
  [[nodiscard]] LayerLayout make_layout() const;
  // The following two return null if there is none. Only the first finds a hidden snapshot.
  [[nodiscard]] const proto::Snapshot* find_by_id(SnapshotId id) const;
  [[nodiscard]] const proto::Snapshot* find_by_name(std::string_view name) const;
  // Returns whether the unwritten blocks of a view belong to the parent. That can differ between
  // the views, while the store reports such blocks for all of them or for none.
  [[nodiscard]] bool has_parent(LogIndex view_index) const;

  // Returns why `change` would have no effect. The head appends it only after a success.
  [[nodiscard]] Status validate_change(
      const proto::SnapshotChange& change,
      std::size_t max_revert_count = kMaxDiscardedIntervalCount) const;
  // Applies the committed record at `index`, which is above that of the table. Returns like
  // validate_change, and changes nothing after an error.
  Status apply_change(LogIndex index, const proto::SnapshotChange& change);

 private:
  [[nodiscard]] Status validate_creation(const proto::Snapshot& snapshot) const;
  [[nodiscard]] Status validate_revert(SnapshotId id, std::size_t max_revert_count) const;
  void revert_to_snapshot(LogIndex index, const proto::Snapshot& target);

  proto::SnapshotTable table_;
};

}  // namespace catena
