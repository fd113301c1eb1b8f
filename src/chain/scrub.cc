#include "chain/scrub.h"

#include <algorithm>

#include "base/probe.h"

namespace catena {

void Scrub::compare_from(std::uint64_t first_block) {
  comparable_versions_ = get_log().get_coverage();
  if (first_block == kMaxVolumeBlockCount || comparable_versions_.empty()) {
    end(proto::GrantReport::FINISHED);
    return;
  }
  fetch({.range = {first_block, kMaxVolumeBlockCount},
         .versions = comparable_versions_,
         .include_data = false},
        [this, first_block](FetchedBlocks fetched) {
          range_ = {first_block, fetched.next_block};
          source_map_ = {std::move(fetched.batch.extents)};
          local_map_ = {};
          verify_local_blocks(range_);
        });
}

void Scrub::verify_local_blocks(Interval remaining) {
  get_context().store.scan(
      get_log().get_volume(), make_full_scan(remaining, true),
      get_lifetime().guard([this, remaining](const Result<ScanResult>& result) {
        if (!result) {
          end(proto::GrantReport::FAILED);
          return;
        }
        std::ranges::copy(result->batch.extents, std::back_inserter(local_map_.extents));
        std::ranges::copy(result->damaged_blocks, std::back_inserter(blocks_to_repair_));
        if (result->next_block < remaining.end) {
          verify_local_blocks({result->next_block, remaining.end});
        } else {
          find_outdated_blocks();
          repair_next_block();
        }
      }));
}

void Scrub::find_outdated_blocks() {
  for (const RangeMap* map : {&source_map_, &local_map_}) {
    const IntervalSet blocks = map->get_allocated_blocks();
    for (const Interval interval : blocks.get_intervals()) {
      for (std::uint64_t block = interval.begin; block < interval.end; ++block) {
        const LogIndex source_version = source_map_.get_version(block);
        if (local_map_.get_version(block) < source_version &&
            comparable_versions_.contains(source_version) &&
            std::ranges::find(blocks_to_repair_, block) == blocks_to_repair_.end()) {
          count_probe("chain.scrub_found_outdated_block");
          blocks_to_repair_.push_back(block);
        }
      }
    }
  }
}

void Scrub::repair_next_block() {
  if (blocks_to_repair_.empty()) {
    compare_from(range_.end);
    return;
  }
  const std::uint64_t block = blocks_to_repair_.back();
  blocks_to_repair_.pop_back();
  fetch({.range = {block, block + 1}, .versions = get_log().get_coverage()},
        [this](FetchedBlocks fetched) {
          if (fetched.batch.extents.empty()) {
            repair_next_block();
            return;
          }
          install(std::move(fetched.batch), [this] {
            count_probe("chain.scrub_repaired_block");
            ++get_context().metrics.repaired_block_count;
            repair_next_block();
          });
        });
}

}  // namespace catena
