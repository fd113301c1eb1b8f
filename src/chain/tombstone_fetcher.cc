#include "chain/tombstone_fetcher.h"

#include "base/probe.h"
#include "chain/range_map.h"

namespace catena {
namespace {

constexpr Duration kFetchTimeout = 1s;
constexpr std::uint64_t kMaxUsedPercent = 90;

}  // namespace

BlockQuery make_tombstone_query(const ReplicaLog& log, std::uint64_t first_block) {
  return {.volume = log.get_volume(),
          .range = {first_block, kMaxVolumeBlockCount},
          .versions = log.get_gaps(),
          .include_data = false,
          .include_data_extents = false};
}

void TombstoneFetcher::resume_pass() {
  if (log_.is_full() || is_running_ || next_block_ == kMaxVolumeBlockCount) {
    return;
  }
  const SpaceUsage usage = context_.store.get_space_usage();
  if (usage.used_blocks * 100 > usage.capacity_blocks * kMaxUsedPercent &&
      log_.get_activation().members(0).is_full() &&
      context_.block_client.can_fetch_without_grant(context_.ungranted_bandwidth)) {
    is_running_ = true;
    context_.block_client.fetch(head_, make_tombstone_query(log_, next_block_), kFetchTimeout,
                                lifetime_.guard([this](Result<FetchedBlocks> fetched) {
                                  install_tombstones(std::move(fetched));
                                }));
  }
}

void TombstoneFetcher::install_tombstones(Result<FetchedBlocks> fetched) {
  if (!fetched || log_.is_map_full()) {
    is_running_ = false;
    return;
  }
  count_probe("chain.tombstones_fetched_without_grant");
  lower_version_bounds(fetched->batch, log_.get_gaps());
  context_.store.install(
      log_.get_volume(), std::move(fetched->batch), 0,
      lifetime_.guard([this, next_block = fetched->next_block](const Status& status) {
        is_running_ = false;
        if (status) {
          next_block_ = next_block;
          resume_pass();
        }
      }));
}

}  // namespace catena
