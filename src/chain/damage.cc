#include "chain/damage.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "chain/range_map.h"

namespace catena {

void record_damage(ChainContext& context, ReplicaLog& log, const IntervalSet& blocks) {
  if (!log.add_damaged_blocks(blocks)) {
    return;
  }
  count_probe("chain.damage_recorded");
  spdlog::error("the replica of volume={} has damaged blocks between offset={} and offset={}",
                log.get_volume(), blocks.get_intervals().front().begin * kBlockSize,
                blocks.get_intervals().back().end * kBlockSize);
  context.host.report_status(log.get_volume());
}

void request_damage_check(ChainContext& context, ReplicaLog& log) {
  if (!log.get_damaged_blocks().empty()) {
    log.clear_repair_sources();
    context.host.report_status(log.get_volume());
  }
}

BlockQuery make_repair_query(const ReplicaLog& log, Interval range) {
  return {.volume = log.get_volume(),
          .range = range,
          .versions = get_all_versions(),
          .is_repair = true,
          .rollbacks = log.get_activation().rollbacks(),
          .retained = log.get_activation().retained()};
}

BlockBatch make_repair_batch(std::uint64_t first_block, FetchedBlocks& fetched,
                             LogIndex commit_index) {
  BlockBatch batch{.blocks = fetched.batch.blocks,
                   .covered_versions = fetched.covered_versions,
                   .is_repair = true};
  const auto add_unwritten_blocks = [&](std::uint64_t end_block) {
    if (first_block < end_block) {
      batch.extents.push_back({first_block, end_block - first_block, 0, ExtentKind::kTombstone});
    }
  };
  for (const Extent& extent : fetched.batch.extents) {
    add_unwritten_blocks(extent.first_block);
    first_block = extent.get_range().end;
    if (extent.version > commit_index && !extent.has_version_bound()) {
      fetched.next_block = first_block;
      break;
    }
    batch.extents.push_back(extent);
  }
  add_unwritten_blocks(fetched.next_block);
  truncate_batch(batch, batch.extents.size());
  lower_version_bounds(batch, {{0, commit_index + 1}});
  return batch;
}

}  // namespace catena
