#include "store/layer_index.h"

#include <algorithm>

#include "base/block.h"
#include "base/probe.h"

namespace catena {
namespace {

constexpr std::uint64_t kChunkCount = kMaxVolumeBlockCount / LayerIndex::kChunkBlocks;
constexpr std::uint64_t kRunBytes = 32;  // With the B-tree's overhead.
constexpr std::size_t kMaxCodeCount = 256;
// This share of the memory is kept for runs, which serve far more blocks than a chunk's codes.
constexpr std::uint64_t kRunShareDivisor = 16;

bool contains_range(Interval outer, Interval inner) {
  return outer.begin <= inner.begin && inner.end <= outer.end;
}

}  // namespace

LogIndex LayerIndex::get_bound(std::uint64_t block) const {
  if (runs_.empty()) {
    return 1;
  }
  const Run& run = std::prev(runs_.upper_bound(block / kChunkBlocks))->second;
  return get_value(run.block_codes ? (*run.block_codes)[block % kChunkBlocks] : run.code);
}

void LayerIndex::raise_bounds(Interval range, LogIndex first_version) {
  if (first_version <= 1 || range.begin >= range.end) {
    return;
  }
  if (runs_.empty()) {
    codes_ = {{1}, {kLiveView}};
    runs_.try_emplace(0);
  }
  const Code code = assign_code(first_version);
  max_bound_ = std::max(max_bound_, first_version);
  auto run = find_run(range.begin);
  if (!run->second.block_codes || range.end > get_run_range(run).end) {
    split_runs(range);
    run = find_run(range.begin);
  }
  for (; run != runs_.end() && run->first * kChunkBlocks < range.end; ++run) {
    const bool is_covered = contains_range(range, get_run_range(run));
    if (!run->second.block_codes && get_value(run->second.code) >= first_version) {
      continue;
    }
    if (run->second.block_codes ? is_covered && first_version == max_bound_
                                : is_covered || !add_block_codes(run)) {
      set_uniform_code(run->second, code);
      continue;
    }
    for (Code& block_code : get_block_codes(run, range)) {
      block_code = get_value(block_code) < first_version ? code : block_code;
    }
  }
}

void LayerIndex::lower_bounds(Interval range, LogIndex previous, LogIndex next) {
  if (runs_.empty()) {
    return;
  }
  const Code code = assign_code(next);
  for (auto run = find_run(range.begin);
       run != runs_.end() && run->first * kChunkBlocks < range.end; ++run) {
    if (run->second.block_codes) {
      for (Code& block_code : get_block_codes(run, range)) {
        block_code = get_value(block_code) == previous ? code : block_code;
      }
    } else if (get_value(run->second.code) == previous &&
               contains_range(range, get_run_range(run))) {
      run->second.code = code;
    }
  }
}

void LayerIndex::reset_bounds(Interval range) {
  if (runs_.empty()) {
    return;
  }
  split_runs(range);
  for (auto run = find_run(range.begin);
       run != runs_.end() && run->first * kChunkBlocks < range.end; ++run) {
    if (contains_range(range, get_run_range(run))) {
      set_uniform_code(run->second, 0);
    } else if (run->second.block_codes || (run->second.code != 0 && add_block_codes(run))) {
      std::ranges::fill(get_block_codes(run, range), 0);
    }
  }
}

void LayerIndex::release_code(LogIndex first_version) {
  if (const auto value = std::ranges::find(codes_, first_version, &CodeValue::first_version);
      value != codes_.end()) {
    value->is_released = true;
  }
}

void LayerIndex::clear() {
  for (auto& [chunk, run] : runs_) {
    set_uniform_code(run, 0);
    memory_->used_bytes -= chunk == 0 ? 0 : kRunBytes;
  }
  runs_.clear();
  codes_ = {};
  last_code_ = 0;
  max_bound_ = 1;
}

// Returns a code with a value of at least `first_version`. Blocks may still have a released code,
// so its value only ever rises.
LayerIndex::Code LayerIndex::assign_code(LogIndex first_version) {
  if (get_value(last_code_) == first_version) {
    return last_code_;
  }
  auto value = std::ranges::find(codes_, first_version, &CodeValue::first_version);
  if (value == codes_.end() && codes_.size() < kMaxCodeCount) {
    value = codes_.insert(value, {first_version});
  } else if (value == codes_.end()) {
    value = std::ranges::min_element(codes_, {}, [&](const CodeValue& candidate) {
      const bool is_usable = candidate.is_released || candidate.first_version > first_version;
      return std::pair(!is_usable, candidate.first_version);
    });
    if (value->first_version < first_version) {
      count_probe("store.index_code_reused");
      *value = {first_version};
    }
  }
  last_code_ = static_cast<Code>(value - codes_.begin());
  return last_code_;
}

LayerIndex::Runs::iterator LayerIndex::find_run(std::uint64_t block) {
  return std::prev(runs_.upper_bound(block / kChunkBlocks));
}

Interval LayerIndex::get_run_range(Runs::const_iterator run) const {
  const auto next = std::next(run);
  return {run->first * kChunkBlocks,
          (next == runs_.end() ? kChunkCount : next->first) * kChunkBlocks};
}

// Makes each end of `range` the end of a run, or else gives its chunk a run of its own.
void LayerIndex::split_runs(Interval range) {
  for (const std::uint64_t block : {range.begin, range.end}) {
    split_run(block / kChunkBlocks);
    split_run((block + kChunkBlocks - 1) / kChunkBlocks);
  }
}

void LayerIndex::split_run(std::uint64_t chunk) {
  if (chunk < kChunkCount && memory_->used_bytes + kRunBytes <= memory_->max_bytes &&
      runs_.try_emplace(chunk, Run{find_run(chunk * kChunkBlocks)->second.code, nullptr}).second) {
    memory_->used_bytes += kRunBytes;
  }
}

bool LayerIndex::add_block_codes(Runs::iterator run) {
  const Interval range = get_run_range(run);
  if (range.end - range.begin != kChunkBlocks ||
      memory_->used_bytes + sizeof(BlockCodes) >
          memory_->max_bytes - (memory_->max_bytes / kRunShareDivisor)) {
    count_probe("store.index_without_memory");
    return false;
  }
  memory_->used_bytes += sizeof(BlockCodes);
  run->second.block_codes = std::make_unique<BlockCodes>();
  run->second.block_codes->fill(run->second.code);
  return true;
}

void LayerIndex::set_uniform_code(Run& run, Code code) {
  memory_->used_bytes -= run.block_codes ? sizeof(BlockCodes) : 0;
  run = {code, nullptr};
}

std::span<LayerIndex::Code> LayerIndex::get_block_codes(Runs::iterator run, Interval range) {
  const std::uint64_t first_block = run->first * kChunkBlocks;
  const std::uint64_t begin = std::max(range.begin, first_block) - first_block;
  const std::uint64_t end = std::min(range.end - first_block, kChunkBlocks);
  return std::span(*run->second.block_codes).subspan(begin, end - begin);
}

}  // namespace catena
