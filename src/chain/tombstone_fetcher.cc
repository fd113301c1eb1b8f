#include "chain/tombstone_fetcher.h"

#include "base/probe.h"
#include "chain/range_map.h"

namespace catena {
namespace {

constexpr Duration kFetchTimeout = 1s;
constexpr std::uint64_t kMaxUsedPercent = 90;

}  // namespace

std::optional<BlockQuery> make_tombstone_query(const ReplicaLog& log, LayerCursor cursor) {
  const IntervalSet gaps = log.get_gaps().intersect({{cursor.version, kVersionRange.end}});
  if (gaps.empty()) {
    return std::nullopt;
  }
  const Layer layer = log.get_layer(gaps.get_intervals().front().begin);
  return BlockQuery{.volume = log.get_volume(),
                    .range = {layer.versions.contains(cursor.version) ? cursor.next_block : 0,
                              kMaxVolumeBlockCount},
                    .versions = log.get_gaps().intersect(layer.versions),
                    .layer = layer,
                    .include_data = false,
                    .include_data_extents = false};
}

LayerCursor prepare_tombstone_batch(const ReplicaLog& log, FetchedBlocks& fetched) {
  const Layer layer = get_layer(fetched.batch);
  lower_version_bounds(fetched.batch, log.get_gaps().intersect(layer.versions));
  return fetched.next_block == kMaxVolumeBlockCount
             ? LayerCursor{layer.get_end_version(), 0}
             : LayerCursor{layer.get_first_version(), fetched.next_block};
}

void TombstoneFetcher::resume_pass() {
  if (log_.is_full() || is_running_) {
    return;
  }
  const SpaceUsage usage = context_.store.get_space_usage();
  if (usage.used_blocks * 100 <= usage.capacity_blocks * kMaxUsedPercent) {
    return;
  }
  if (auto query = make_tombstone_query(log_, cursor_);
      query && log_.get_activation().members(0).is_full() &&
      context_.block_client.can_fetch_without_grant(context_.ungranted_bandwidth)) {
    is_running_ = true;
    context_.block_client.fetch(head_, std::move(*query), kFetchTimeout,
                                lifetime_.guard([this](Result<FetchedBlocks> fetched) {
                                  install_tombstones(std::move(fetched));
                                }));
  }
}

void TombstoneFetcher::install_tombstones(Result<FetchedBlocks> fetched) {
  if (!fetched || !log_.has_map_space_for(fetched->batch)) {
    is_running_ = false;
    return;
  }
  count_probe("chain.tombstones_fetched_without_grant");
  log_.add_snapshot_deletions(fetched->snapshot_deletions);
  const LayerCursor cursor = prepare_tombstone_batch(log_, *fetched);
  context_.store.install(log_.get_volume(), std::move(fetched->batch), 0,
                         lifetime_.guard([this, cursor](const Status& status) {
                           is_running_ = false;
                           if (status) {
                             cursor_ = cursor;
                             resume_pass();
                           }
                         }));
}

}  // namespace catena
