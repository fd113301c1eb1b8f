#include "chain/granted_task.h"

#include "base/probe.h"

namespace catena {
namespace {

constexpr int kMaxFetchAttemptCount = 3;
constexpr Duration kMinFetchTimeout = 1s;
// A repeated request discards the source's scan, so a slow source gets one long attempt instead.
// The short timeout returns after kSlowSourceDuration, so that the other sources are tried again.
constexpr Duration kSlowFetchTimeout = 5s;
constexpr Duration kSlowSourceDuration = 30s;
// The commit that the source has seen reaches a member of a working chain within this time.
constexpr Duration kRestartDelay = 20ms;
constexpr int kMaxRestartCount = 50;

}  // namespace

GrantedTask::GrantedTask(ChainContext& context, ReplicaLog& log, proto::Grant grant,
                         Callback on_end)
    : context_(context),
      log_(log),
      grant_(std::move(grant)),
      on_end_(std::move(on_end)),
      start_time_(context.loop.get_time()),
      account_(context.ledger.get_account(log.get_volume())),
      expiry_timer_(context.loop) {}

void GrantedTask::start() {
  if (grant_.kind() == proto::Grant::BACKFILL &&
      !account_.try_reserve(count_blocks(grant_.reserve_bytes()),
                            count_blocks(grant_.reserve_floor_bytes()))) {
    count_probe("chain.reservation_refused");
    end(proto::GrantReport::OUT_OF_SPACE);
    return;
  }
  context_.transport.set_address(NodeId{grant_.source()}, grant_.source_address());
  renew(grant_);
  if (state_ == proto::GrantReport::RUNNING) {
    run();
  }
}

void GrantedTask::renew(const proto::Grant& grant) {
  const Duration remaining = get_expiry(grant) - context_.loop.get_time();
  if (grant.bytes_per_second() == 0) {
    end(proto::GrantReport::FAILED);
  } else if (state_ == proto::GrantReport::RUNNING) {
    grant_.set_bytes_per_second(grant.bytes_per_second());
    expiry_timer_.start(std::max(remaining, 0ns), [this] {
      count_probe("chain.grant_expired");
      end(proto::GrantReport::FAILED);
    });
  }
}

void GrantedTask::end(State state) {
  if (state_ != proto::GrantReport::RUNNING) {
    return;
  }
  state_ = state;
  lifetime_.reset();
  expiry_timer_.cancel();
  if (grant_.kind() == proto::Grant::BACKFILL) {
    account_.release_reservation();
  }
  handle_end();
  on_end_();
}

void GrantedTask::fetch(BlockQuery query, std::move_only_function<void(FetchedBlocks)> callback,
                        int attempt_count) {
  query.volume = log_.get_volume();
  query.grant_id = grant_.id();
  const bool is_source_slow =
      grant_.has_no_better_source() && context_.loop.get_time() < start_time_ + kSlowSourceDuration;
  const Duration timeout =
      (is_source_slow ? kSlowFetchTimeout : kMinFetchTimeout) +
      from_seconds(2.0 * kBlockSize / static_cast<double>(grant_.bytes_per_second()));
  auto handle_result = [this, query, attempt_count, is_source_slow,
                        callback = std::move(callback)](Result<FetchedBlocks> fetched) mutable {
    if (fetched) {
      context_.metrics.received_recovery_bytes += fetched->batch.blocks.data.size();
      log_.add_snapshot_deletions(fetched->snapshot_deletions);
      if (fetched->has_continuation) {
        continue_query(query, *fetched);
        attempt_count = 1;
      }
      callback(std::move(*fetched));
    } else if (fetched.error().code == ErrorCode::kFailedPrecondition) {
      restart();
    } else if (fetched.error().code == ErrorCode::kTimeout && !is_source_slow &&
               attempt_count < kMaxFetchAttemptCount) {
      fetch(std::move(query), std::move(callback), attempt_count + 1);
    } else {
      count_probe("chain.copy_failed");
      if (grant_.kind() == proto::Grant::REPAIR && fetched.error().code == ErrorCode::kCorruption) {
        log_.add_repair_source(NodeId{grant_.source()});  // It has answered that it has nothing.
      }
      end(proto::GrantReport::FAILED);
    }
  };
  context_.block_client.fetch(NodeId{grant_.source()}, std::move(query), timeout,
                              lifetime_.guard(std::move(handle_result)));
}

void GrantedTask::restart() {
  count_probe("chain.task_restarted_for_layout");
  const LogIndex layout_index = log_.get_layout().index;
  restart_count_ =
      std::exchange(restart_layout_index_, layout_index) == layout_index ? restart_count_ + 1 : 1;
  if (restart_count_ > kMaxRestartCount) {
    end(proto::GrantReport::FAILED);
    return;
  }
  lifetime_.reset();
  handle_restart();
  context_.loop.start_timer(kRestartDelay, lifetime_.guard([this] { run(); }));
}

void GrantedTask::install(BlockBatch batch, Callback callback) {
  const std::uint64_t block_count = batch.blocks.get_block_count();
  if (block_count > context_.ledger.get_available_blocks(SpaceLimit::kPhysical) ||
      !log_.has_map_space_for(batch)) {
    end(proto::GrantReport::OUT_OF_SPACE);
    return;
  }
  context_.store.install(log_.get_volume(), std::move(batch), account_.get_available_blocks(),
                         lifetime_.guard([this, block_count, callback = std::move(callback)](
                                             const Status& status) mutable {
                           if (status) {
                             copied_bytes_ += block_count * kBlockSize;
                             account_.record_growth();
                             callback();
                           } else if (status.error().code == ErrorCode::kNoSpace) {
                             count_probe("chain.copy_stopped_at_reserve");
                             handle_reserve_reached();
                           } else if (status.error().code == ErrorCode::kFailedPrecondition) {
                             restart();
                           } else {
                             end(proto::GrantReport::FAILED);
                           }
                         }));
}

}  // namespace catena
