#include "chain/damage.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "chain/range_map.h"

namespace catena {

void record_damage(ChainContext& context, ReplicaLog& log, LogIndex version,
                   const IntervalSet& blocks) {
  if (!log.add_damaged_blocks(version, blocks)) {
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

BlockQuery make_repair_query(const ReplicaLog& log, Layer layer, Interval range) {
  return {
      .volume = log.get_volume(),
      .range = range,
      .versions = layer.versions,
      .layer = std::move(layer),
      .is_repair = true,
      .rollbacks = log.get_activation().rollbacks(),
      .retained = log.get_activation().retained(),
      .forgotten_revert_index = log.get_snapshot_table().get_message().forgotten_revert_index()};
}

BlockBatch make_repair_batch(std::uint64_t first_block, FetchedBlocks& fetched,
                             LogIndex commit_index) {
  BlockBatch batch{.blocks = fetched.batch.blocks,
                   .covered_versions = fetched.covered_versions,
                   .is_repair = true,
                   .layer_versions = fetched.batch.layer_versions,
                   .layout_index = fetched.batch.layout_index};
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
  IntervalSet committed_versions = batch.layer_versions.intersect({{0, commit_index + 1}});
  committed_versions.add({0, 1});
  lower_version_bounds(batch, committed_versions);
  return batch;
}

}  // namespace catena
