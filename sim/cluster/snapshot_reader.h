#pragma once

#include "sim/cluster/guest.h"

namespace catena::sim {

// One client of a snapshot's export. It compares the content, the allocation and the changes since
// an earlier snapshot with the volume's LogModel. It begins again whenever its gateway does.
class SnapshotReader {
 public:
  // `since_id` is an earlier snapshot of the volume, or 0 for no query of the changes.
  SnapshotReader(Cluster& cluster, NodeId gateway, const GuestVolume& volume, std::uint64_t id,
                 std::uint64_t since_id);

  [[nodiscard]] NodeId get_gateway() const { return gateway_.id; }
  [[nodiscard]] bool is_finished() const { return is_finished_; }

  void connect();
  void disconnect();

 private:
  void handle_lookup(const Result<proto::VolumeSpec>& spec);
  void read_blocks(std::uint64_t first_block);
  void check_content(Interval blocks, const IoResult& result) const;
  // Both continue until the end of the snapshot.
  void query_allocation(std::uint64_t first_block);
  void query_changes(std::uint64_t first_block);
  // Returns the block after those that `result` describes.
  std::uint64_t check_ranges(std::uint64_t first_block, const IoResult& result,
                             const IntervalSet& expected_blocks) const;
  // Returns whether `status` is kOk. Otherwise it requires an explanation, and finishes.
  bool check_status(IoStatus status, std::uint64_t since_id = 0);
  [[nodiscard]] bool may_be_deleted(std::uint64_t id) const;
  void finish();

  Cluster& cluster_;
  Random& random_;
  Node& gateway_;
  const GuestVolume& volume_;
  const LogModel& model_;
  std::uint64_t id_;
  std::uint64_t since_id_;
  const LogModel::Snapshot& snapshot_;
  std::uint64_t block_count_;

  std::unique_ptr<Attachment> attachment_;
  bool is_finished_ = false;
  Lifetime connection_lifetime_;
};

}  // namespace catena::sim
