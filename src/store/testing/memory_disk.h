#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <random>
#include <vector>

#include "base/block.h"
#include "base/interval_set.h"
#include "base/lifetime.h"
#include "io/disk.h"
#include "io/event_loop.h"

namespace catena {

// The content of a simulated disk, which outlives the processes that use it. A copy is a cheap
// snapshot, for example to bring a server back on an old disk.
class DiskImage {
 public:
  explicit DiskImage(std::uint64_t size) : size_(size) {}

  [[nodiscard]] std::uint64_t get_size() const { return size_; }
  void read(std::uint64_t offset, std::span<std::byte> destination) const;
  // Stores `source` in the volatile cache.
  void write(std::uint64_t offset, ByteSpan source);
  // Returns the number of block writes so far, as an argument for flush.
  [[nodiscard]] std::uint64_t get_write_count() const { return flushed_count_ + unflushed_.size(); }
  // Makes the block writes in `writes` durable, and no others, like a write with FUA.
  void persist(Interval writes);
  // Makes the first `write_count` block writes durable.
  void flush(std::uint64_t write_count);

  // Keeps a random subset of the unflushed sectors.
  void lose_power(std::uint64_t seed);
  void flip_bit(std::uint64_t offset, unsigned bit = 0);
  // Returns the offsets within `offsets` of the blocks that have been written.
  [[nodiscard]] std::vector<std::uint64_t> list_written_offsets(Interval offsets) const;
  // Flips a bit in a random block that has been written. Returns its offset, or 0 if none exists.
  std::uint64_t flip_random_bit(std::uint64_t seed);

 private:
  struct BlockWrite {
    std::uint64_t block;
    Buffer content;
    Buffer previous_content;  // Empty for zeroes.
    bool is_durable = false;
  };

  std::uint64_t size_;
  std::map<std::uint64_t, Buffer> blocks_;  // Includes the unflushed writes.
  std::deque<BlockWrite> unflushed_;
  std::uint64_t flushed_count_ = 0;
};

// May be changed at any time.
struct MemoryDiskFaults {
  Duration min_latency = 20us;
  Duration max_latency = 200us;
  Duration discard_latency = 100us;
  double stall_probability = 0;  // Of a request taking 100 times as long.
  double read_error_probability = 0;
  bool ignores_reads = false;          // They never complete.
  IntervalSet unreadable_offsets;      // A read that overlaps these bytes fails.
  double write_error_probability = 0;  // Also applies to flushes.
  bool ignores_flush = false;          // For showing that a test detects a missing flush.
};

// One process's access to a DiskImage. Each request takes effect at a random time before it
// completes. Destroying the disk cancels its requests, like a process crash; call
// DiskImage::lose_power afterwards for a power loss.
class MemoryDisk final : public Disk {
 public:
  MemoryDisk(EventLoop& loop, DiskImage& image)
      : loop_(loop), image_(image), random_(loop.get_random()) {}

  [[nodiscard]] std::uint64_t get_size() const override { return image_.get_size(); }
  void read(std::uint64_t offset, Buffer destination, Completion completion) override;
  void write(std::uint64_t offset, Buffer source, Completion completion) override;
  void write_durably(std::uint64_t offset, Buffer source, Completion completion) override;
  void flush(Completion completion) override;
  void discard(std::uint64_t offset, std::uint64_t size, Completion completion) override;

  MemoryDiskFaults& get_faults() { return faults_; }

  struct Counters {
    std::uint64_t read_count = 0;
    std::uint64_t write_count = 0;
    std::uint64_t flush_count = 0;
    std::uint64_t discarded_bytes = 0;
  };
  [[nodiscard]] const Counters& get_counters() const { return counters_; }

 private:
  void check_request(std::uint64_t offset, const Buffer& buffer) const;
  void start_write(std::uint64_t offset, Buffer source, bool is_durable, Completion completion);
  void run_request(double error_probability, Callback effect, Completion completion);

  EventLoop& loop_;
  DiskImage& image_;
  std::mt19937_64 random_;
  MemoryDiskFaults faults_;
  Counters counters_;
  std::vector<Completion> ignored_reads_;
  Lifetime lifetime_;
};

}  // namespace catena
