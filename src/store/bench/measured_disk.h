#pragma once

#include <cstdint>
#include <limits>

#include "io/disk.h"
#include "io/event_loop.h"
#include "store/bench/synthetic_map.h"

namespace catena::bench {

// Counts the requests to a disk.
class MeasuredDisk final : public Disk {
 public:
  struct Counters {
    std::uint64_t read_count = 0;
    std::uint64_t write_count = 0;
    std::uint64_t flush_count = 0;
    std::uint64_t written_bytes = 0;
  };

  MeasuredDisk(EventLoop& loop, Disk& disk) : loop_(loop), disk_(disk) {}

  // Completes writes from `offset` on without performing them. With zeroes as data and a sparse
  // file, a store of any capacity then needs disk space only for its metadata.
  void skip_writes_from(std::uint64_t offset) { skip_offset_ = offset; }
  void set_synthetic_map(const SyntheticMap* map) { synthetic_map_ = map; }
  Counters take_counters() { return std::exchange(counters_, {}); }

  [[nodiscard]] std::uint64_t get_size() const override { return disk_.get_size(); }

  void read(std::uint64_t offset, Buffer destination, Completion completion) override {
    ++counters_.read_count;
    if (synthetic_map_ != nullptr) {
      completion = [this, offset, destination,
                    done = std::move(completion)](Status status) mutable {
        synthetic_map_->supply_page(offset, destination);
        done(std::move(status));
      };
    }
    disk_.read(offset, std::move(destination), std::move(completion));
  }

  void write(std::uint64_t offset, Buffer source, Completion completion) override {
    ++counters_.write_count;
    counters_.written_bytes += source.size();
    if (offset < skip_offset_) {
      disk_.write(offset, std::move(source), std::move(completion));
    } else {
      loop_.defer([completion = std::move(completion)]() mutable { completion({}); });
    }
  }

  void write_durably(std::uint64_t offset, Buffer source, Completion completion) override {
    ++counters_.write_count;
    ++counters_.flush_count;
    counters_.written_bytes += source.size();
    offset < skip_offset_ ? disk_.write_durably(offset, std::move(source), std::move(completion))
                          : disk_.flush(std::move(completion));
  }

  [[nodiscard]] bool needs_flush() const override { return disk_.needs_flush(); }

  void flush(Completion completion) override {
    ++counters_.flush_count;
    disk_.flush(std::move(completion));
  }

 private:
  EventLoop& loop_;
  Disk& disk_;
  std::uint64_t skip_offset_ = std::numeric_limits<std::uint64_t>::max();
  const SyntheticMap* synthetic_map_ = nullptr;
  Counters counters_;
};

}  // namespace catena::bench
