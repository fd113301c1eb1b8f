#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/block.h"
#include "base/lifetime.h"
#include "io/disk.h"
#include "io/event_loop.h"
#include "store/map_entry.h"
#include "store/read_watchdog.h"

namespace catena {

// Blocks at consecutive locations.
struct BlockRun {
  Location location = 0;
  Buffer data;
};

enum class Durability : std::uint8_t { kCached, kDurable };

// A failed read or cached write is repeated, since the fault may be in the path to the disk.
inline constexpr int kMaxDiskAttemptCount = 4;

// Returns the delay after the failure of `attempt`, which counts from 1: 4, 32 and 256 ms.
inline Duration get_disk_retry_delay(int attempt) {
  return Duration(500us) * (1U << (3U * attempt));
}

// Copies blocks into aligned memory and joins those at consecutive locations into runs.
class RunBuilder {
 public:
  // Stages `first` and `second`, padded with zeroes to one block, and returns that block.
  ByteSpan add_block(Location location, ByteSpan first, ByteSpan second = {});
  std::vector<BlockRun> take_runs();
  // Frees the memory that is kept for reuse.
  void release_spare_memory();

  [[nodiscard]] const std::vector<BlockRun>& get_runs() const { return runs_; }
  [[nodiscard]] std::size_t get_block_count() const { return block_count_; }

 private:
  std::vector<BlockRun> runs_;
  std::size_t block_count_ = 0;
  Buffer chunk_;
  std::size_t chunk_offset_ = 0;
};

// The store's access to the loop and the disk. No callback runs after this object is destroyed, and
// every disk completion is followed by a call of the progress handler.
class StoreIo {
 public:
  StoreIo(EventLoop& loop, Disk& disk) : loop_(loop), disk_(disk), yield_timer_(loop) {}

  [[nodiscard]] EventLoop& get_loop() const { return loop_; }
  void set_progress_handler(Callback handler) { progress_handler_ = std::move(handler); }
  // Runs the progress handler in this iteration of the loop.
  void request_progress();
  // Runs the progress handler after the loop has polled for I/O.
  void request_progress_after_poll();
  void defer(Callback callback);
  void start_timer(Duration delay, Callback callback);
  // Runs `callback` when a request may be repeated after the failure of `attempt`.
  void retry_later(int attempt, Callback callback);

  void evict_cache(Callback callback);
  void evict_cached_block(std::uint64_t offset) { disk_.evict_cached_range(offset, kBlockSize); }
  void read(std::uint64_t offset, Buffer destination, Disk::Completion completion);
  void discard(std::uint64_t offset, std::uint64_t size, Disk::Completion completion);
  void wait_for_hung_reads(Callback callback) {
    read_watchdog_.wait_for_hung_reads(loop_.get_time(), std::move(callback));
  }
  // The following three fail the store on an error, and then never call `callback`. A cached write
  // is retried first. A flush is not, because its failure may have discarded earlier writes, and
  // neither is a durable write, which includes a flush.
  void write(std::uint64_t offset, Buffer source, Durability durability, Callback callback,
             int attempt = 1);
  // Writes each run at `area_offset` plus its location. `runs` must not be empty.
  void write_runs(std::uint64_t area_offset, const std::vector<BlockRun>& runs,
                  Durability durability, Callback callback);
  void flush(Callback callback);

  // Records the first failure. No write is started afterwards.
  void fail(Error error);
  [[nodiscard]] const std::optional<Error>& get_failure() const { return failure_; }

 private:
  template <typename Function>
  Disk::Completion guard_completion(Function function);
  void finish_write(Status status, Callback& callback);

  EventLoop& loop_;
  Disk& disk_;
  Timer yield_timer_;
  ReadWatchdog read_watchdog_;
  Callback progress_handler_;
  bool is_progress_requested_ = false;
  std::optional<Error> failure_;
  Lifetime lifetime_;
};

}  // namespace catena
