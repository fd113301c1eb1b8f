#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <cstdint>
#include <memory>
#include <vector>

#include "store/layer_layout.h"

namespace catena {

// The memory that the layer indexes of one store share.
struct IndexMemory {
  std::uint64_t max_bytes = 0;
  std::uint64_t used_bytes = 0;
};

// For each block of a replica, an upper bound of the first version of the highest map that has an
// entry for it. A read starts at that map. It is in memory only. Without memory it gives a range of
// blocks their highest bound, which costs time but no correctness.
class LayerIndex {
 public:
  static constexpr std::uint64_t kChunkBlocks = 4096;

  // Each block starts with the bound 1, which is that of the base map.
  explicit LayerIndex(std::shared_ptr<IndexMemory> memory) : memory_(std::move(memory)) {}
  LayerIndex(const LayerIndex&) = delete;
  LayerIndex& operator=(const LayerIndex&) = delete;
  ~LayerIndex() { clear(); }

  [[nodiscard]] LogIndex get_bound(std::uint64_t block) const;
  // Makes every bound in `range` at least `first_version`.
  void raise_bounds(Interval range, LogIndex first_version);
  // Replaces the bound `previous` by `next`, for the blocks in `range` where that needs no memory.
  void lower_bounds(Interval range, LogIndex previous, LogIndex next);
  // Sets the bounds in `range` to 1, as far as the memory allows.
  void reset_bounds(Interval range);
  // Declares that the map with `first_version` is gone, so that a later map may take its code.
  void release_code(LogIndex first_version);
  // Sets every bound to 1 and frees all memory.
  void clear();

 private:
  using Code = std::uint8_t;  // An index into `codes_`.
  using BlockCodes = std::array<Code, kChunkBlocks>;

  struct CodeValue {
    LogIndex first_version;
    bool is_released = false;
  };
  // Consecutive chunks with one code, or one chunk with a code for each block.
  struct Run {
    Code code = 0;
    std::unique_ptr<BlockCodes> block_codes;
  };
  using Runs = absl::btree_map<std::uint32_t, Run>;  // By first chunk, from 0.

  [[nodiscard]] LogIndex get_value(Code code) const { return codes_[code].first_version; }
  Code assign_code(LogIndex first_version);
  Runs::iterator find_run(std::uint64_t block);
  [[nodiscard]] Interval get_run_range(Runs::const_iterator run) const;
  void split_runs(Interval range);
  void split_run(std::uint64_t chunk);
  bool add_block_codes(Runs::iterator run);
  void set_uniform_code(Run& run, Code code);
  static std::span<Code> get_block_codes(Runs::iterator run, Interval range);

  std::shared_ptr<IndexMemory> memory_;  // A pending callback may keep an index after its store.
  std::vector<CodeValue> codes_;         // Empty together with `runs_`.
  Runs runs_;
  Code last_code_ = 0;
  LogIndex max_bound_ = 1;
};

}  // namespace catena
