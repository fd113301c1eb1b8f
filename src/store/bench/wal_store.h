#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <map>

#include "store/store.h"
#include "store/store_io.h"

namespace catena::bench {

// A write-ahead log with deferred in-place writes, for comparison with the write-once store. It
// performs the disk requests of the write path only, with a map that is wholly in memory and never
// persisted, so its figures are an upper bound for that design.
class WalStore {
 public:
  WalStore(EventLoop& loop, Disk& disk, std::uint64_t log_blocks)
      : io_(loop, disk), log_blocks_(log_blocks) {
    io_.set_progress_handler([this] { make_progress(); });
  }

  void append(VolumeId volume, const Record& record) {
    std::vector<Location>& map = maps_[volume];
    map.resize(std::max<std::size_t>(map.size(), record.get_range().end), kNoLocation);
    for (std::size_t index = 0; index < record.block_count; ++index) {
      Location& location = map[record.first_block + index];
      location = location == kNoLocation ? next_location_++ : location;
      open_blocks_.emplace_back(location, record.blocks.data.slice(index * kBlockSize, kBlockSize));
    }
  }

  void sync(Callback callback) {
    open_callbacks_.push_back(std::move(callback));
    io_.request_progress();
  }

 private:
  static constexpr std::size_t kMaxGroupsInFlight = 2;
  static constexpr std::size_t kWriteBackBatchBlocks = 128;
  static constexpr std::size_t kMaxWriteBackBatches = 2;

  struct Group {
    std::vector<Callback> callbacks;
    bool is_durable = false;
  };

  void make_progress() {
    if (!open_callbacks_.empty() && groups_.size() < kMaxGroupsInFlight &&
        end_ + open_blocks_.size() + 1 - start_ <= log_blocks_) {
      write_group();
    }
    if (!is_writing_back_ && end_ - start_ >= log_blocks_ / 2) {
      is_writing_back_ = true;
      write_back_end_ = end_;
      write_back_ = std::exchange(dirty_, {});
    }
    while (!write_back_.empty() && batch_count_ < kMaxWriteBackBatches) {
      write_back_batch();
    }
  }

  void write_group() {
    log_.add_block(end_++ % log_blocks_, {});
    for (const auto& [location, block] : std::exchange(open_blocks_, {})) {
      log_.add_block(end_++ % log_blocks_, block.get_bytes());
      dirty_[location] = block;
    }
    Group& group = groups_.emplace_back(std::exchange(open_callbacks_, {}));
    Callback finish = [this, &group] {
      group.is_durable = true;
      for (; !groups_.empty() && groups_.front().is_durable; groups_.pop_front()) {
        for (Callback& callback : groups_.front().callbacks) {
          callback();
        }
      }
    };
    const std::vector<BlockRun> runs = log_.take_runs();
    if (runs.size() == 1) {
      io_.write_runs(0, runs, Durability::kDurable, std::move(finish));
    } else {
      io_.write_runs(0, runs, Durability::kCached, [this, finish = std::move(finish)]() mutable {
        io_.flush(std::move(finish));
      });
    }
  }

  // Writes in ascending order, which joins neighbours. A block that was overwritten is written
  // once.
  void write_back_batch() {
    for (; !write_back_.empty() && data_.get_block_count() < kWriteBackBatchBlocks;
         write_back_.erase(write_back_.begin())) {
      data_.add_block(write_back_.begin()->first, write_back_.begin()->second.get_bytes());
    }
    ++batch_count_;
    io_.write_runs(log_blocks_ * kBlockSize, data_.take_runs(), Durability::kCached, [this] {
      if (--batch_count_ == 0 && write_back_.empty()) {
        io_.flush([this] {
          start_ = write_back_end_;
          is_writing_back_ = false;
        });
      }
    });
  }

  StoreIo io_;
  std::uint64_t log_blocks_;
  std::map<VolumeId, std::vector<Location>> maps_;
  Location next_location_ = 0;
  std::vector<std::pair<Location, Buffer>> open_blocks_;
  std::vector<Callback> open_callbacks_;
  std::deque<Group> groups_;
  RunBuilder log_;
  RunBuilder data_;
  absl::btree_map<Location, Buffer> dirty_;
  absl::btree_map<Location, Buffer> write_back_;
  std::uint64_t start_ = 0;
  std::uint64_t end_ = 0;
  std::uint64_t write_back_end_ = 0;
  std::size_t batch_count_ = 0;
  bool is_writing_back_ = false;
};

}  // namespace catena::bench
