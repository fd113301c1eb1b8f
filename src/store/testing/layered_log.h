#pragma once

#include <array>
#include <set>
#include <vector>

#include "store/testing/store_harness.h"

namespace catena {

// The log of a volume with snapshots, and the content that it has at each index.
class LayeredLog {
 public:
  static constexpr std::uint64_t kBlockCount = 96;

  struct Block {
    LogIndex version = 0;  // Of the last write or trim, or 0.
    bool is_data = false;
  };
  using Content = std::array<Block, kBlockCount>;

  // The log tracks kBlockCount blocks from `first_block` on.
  LayeredLog(std::uint64_t first_block, bool has_parent) : first_block_(first_block) {
    entries_.push_back({.layout = {.has_parent = has_parent}});
  }

  [[nodiscard]] Interval get_range() const { return {first_block_, first_block_ + kBlockCount}; }
  [[nodiscard]] LogIndex get_last_index() const { return entries_.size() - 1; }
  [[nodiscard]] const LayerLayout& get_layout(LogIndex index) const {
    return entries_.at(index).layout;
  }
  [[nodiscard]] const Block& get_block(LogIndex index, std::uint64_t block) const {
    return entries_.at(index).content.at(block - first_block_);
  }
  [[nodiscard]] std::uint64_t count_record_blocks(LogIndex index) const {
    const Entry& entry = entries_.at(index);
    return entry.is_data ? std::max<std::uint64_t>(entry.range.end - entry.range.begin, 1) : 0;
  }
  [[nodiscard]] Record make_record(LogIndex index) const {
    const Interval range = entries_.at(index).range;
    const Interval data_range{range.begin, range.begin + count_record_blocks(index)};
    return {index,
            range.begin,
            range.end - range.begin,
            {},
            entries_.at(index).is_data ? make_test_blocks(data_range, index) : BlockData()};
  }
  // Returns the number of distinct data blocks in all views that exist at `index`.
  [[nodiscard]] std::uint64_t count_visible_blocks(LogIndex index) const {
    std::set<std::pair<std::uint64_t, LogIndex>> blocks;
    for (const LogIndex view_index : get_layout(index).list_views()) {
      const Content& content = entries_.at(std::min(view_index, index)).content;
      for (std::uint64_t block = 0; block < kBlockCount; ++block) {
        if (content[block].is_data) {
          blocks.emplace(block, content[block].version);
        }
      }
    }
    return blocks.size();
  }

  // Only a trim may exceed get_range().
  void add_write(Interval range, bool is_data) {
    Entry entry = entries_.back();
    for (std::uint64_t block = std::max(range.begin, first_block_);
         block < std::min(range.end, get_range().end); ++block) {
      entry.content[block - first_block_] = {entries_.size(), is_data};
    }
    entries_.push_back({range, is_data, entry.layout, entry.content});
  }
  void create_snapshot() {
    Entry& entry = add_layout_record();
    entry.is_data = true;  // The record has a payload.
    entry.layout.snapshot_indexes.push_back(entry.layout.index);
  }
  void delete_snapshot(LogIndex index) {
    std::erase(add_layout_record().layout.snapshot_indexes, index);
  }
  void revert_to_snapshot(LogIndex index) {
    Entry& entry = add_layout_record();
    std::erase_if(entry.layout.snapshot_indexes, [&](LogIndex other) { return other > index; });
    entry.layout.discarded_versions.add({index + 1, entry.layout.index + 1});
    entry.content = entries_.at(index).content;
  }
  void detach_parent() { add_layout_record().layout.has_parent = false; }

 private:
  struct Entry {
    Interval range;
    bool is_data = false;
    LayerLayout layout;
    Content content{};
  };

  Entry& add_layout_record() {
    entries_.push_back({{}, false, entries_.back().layout, entries_.back().content});
    entries_.back().layout.index = get_last_index();
    return entries_.back();
  }

  std::uint64_t first_block_;
  std::vector<Entry> entries_;
};

}  // namespace catena
