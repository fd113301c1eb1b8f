#pragma once

#include <cstdint>
#include <deque>
#include <map>

#include "store/store_io.h"

namespace catena {

// Bounds the bulk data that is on its way to the disk, since every later group waits for it. A bulk
// operation beyond the bound waits, and the later operations of its volume wait behind it. Other
// volumes overtake them. Waiting volumes are served in round-robin order.
// See journal/design/store-bulk-scheduling.md.
class BulkScheduler {
 public:
  static constexpr std::uint64_t kMinBulkBlocks = 17;

  explicit BulkScheduler(StoreIo& io) : io_(io) {}

  // Lowers the bound for a while if this request is small and `volume` is not the bulk writer.
  void record_request(VolumeId volume, std::uint64_t block_count);

  // Returns whether an operation that writes `block_count` blocks may start now, and if so counts
  // it as in flight. The caller must otherwise enqueue it.
  [[nodiscard]] bool try_start(VolumeId volume, std::uint64_t block_count);
  void enqueue(VolumeId volume, std::uint64_t block_count, Callback start);
  // Runs `callback`, possibly at once, when every operation that waits now has started.
  void run_after_queues(Callback callback);
  // Declares that a bulk operation is durable.
  void finish(std::uint64_t block_count) { in_flight_blocks_ -= block_count; }
  void make_progress();

 private:
  struct Operation {
    std::uint64_t block_count;
    Callback start;
  };

  [[nodiscard]] bool try_admit(std::uint64_t block_count);

  StoreIo& io_;
  std::map<VolumeId, std::deque<Operation>> queues_;  // Each starts with a bulk operation.
  std::deque<VolumeId> service_order_;                // The keys of `queues_`.
  std::uint64_t in_flight_blocks_ = 0;
  VolumeId last_bulk_volume_ = 0;
  TimePoint contention_end_time_ = TimePoint::min();
};

}  // namespace catena
