#include "chain/replicator.h"

#include <algorithm>
#include <bit>
#include <limits>

#include "base/arithmetic.h"
#include "base/probe.h"
#include "chain/replies.h"

namespace catena {
namespace {

constexpr std::uint64_t kMaxCreditDemand = 1U << 15U;
// Bounds the memory that delayed commits pin, and the work of applying them at once.
constexpr std::uint64_t kMaxDelayedBlockCount = 32;
// Credit that runs low twice within this time is doubled. Idle credit is released after as long.
constexpr Duration kCreditGrowthInterval = 1s;
// A slower writer would soon release the credit again, which costs more messages than it has saved.
constexpr Duration kMaxGrowthIntervalPerBlock = 250ms;

struct AppendHeader {
  Progress progress;
  RecordHeader record;
};

}  // namespace

Replicator::Replicator(ChainContext& context, const ChainPosition& position, ReplicaLog& log,
                       Callback on_progress)
    : context_(context),
      position_(position),
      log_(log),
      on_progress_(std::move(on_progress)),
      forwarded_index_(log.get_last_index()),
      syncing_index_(log.get_last_index()),
      local_durable_index_(log.get_last_index()),
      predecessor_durable_index_(position.is_head() ? LogIndex{std::numeric_limits<LogIndex>::max()}
                                                    : log.get_last_index()),
      sent_durable_index_(log.get_last_index()),
      account_(context.ledger.get_account(position.volume)),
      credit_(account_),
      tombstone_fetcher_(context, log, position.members.front()),
      refill_timer_(context.loop) {
  if (log.get_activation().members(static_cast<int>(position.index)).is_temporary()) {
    account_.set_missing_blocks(RecoveryAccount::kUnlimited);
  }
  schedule_flush();
}

void Replicator::handle_progress(const Progress& progress, std::optional<Record> record) {
  if (progress.credit_round > credit_round_) {
    start_credit_round(progress.credit_round);
  }
  if (progress.credit_round == credit_round_) {
    credit_demand_ = std::max(credit_demand_, progress.credit_demand);
    credit_minimum_ = progress.credit_minimum;
  }
  probe_number_ = std::max(probe_number_, progress.probe_number);
  predecessor_durable_index_ = std::max(predecessor_durable_index_, progress.durable_index);
  awaited_index_ = std::max(awaited_index_, progress.awaited_index);

  if (record && record->index == log_.get_last_index() + 1 && has_record_space()) {
    append(std::move(*record));
    tombstone_fetcher_.resume_pass();
  }
  if (progress.last_index > log_.get_last_index()) {
    count_probe("chain.record_missing");
    missing_record_resend_count_ = progress.resend_count;
    request_commit_message(true);
  }
  if (progress.needs_reply == kSingleHop) {
    commit_need_ = std::max(commit_need_, CommitNeed::kSample);
  } else if (progress.needs_reply != 0) {
    must_probe_successor_ = true;
    request_commit_message(true);
  }
  schedule_flush();
}

void Replicator::handle_commit(const Commit& commit) {
  if (commit.commit_index > forwarded_index_) {
    return;
  }
  if (sample_time_ && commit.is_urgent != 0) {
    context_.forwarding.record_round_trip(context_.loop.get_time() - *sample_time_);
    sample_time_.reset();
  }
  commit_through(commit.commit_index);
  if (commit.credit_round == credit_round_ &&
      (!successor_state_ || (commit.credit_limit >= successor_state_->credit_limit &&
                             commit.probe_number >= successor_state_->probe_number))) {
    successor_state_ = commit;
    has_overwrite_credit_ |= commit.may_allocate == 0;
  }
  // Every message that was in flight behind a lost one asks for a resend. Only the first is obeyed.
  if (commit.resend_index != 0 && commit.resend_count == resend_count_) {
    count_probe("chain.records_resent");
    ++resend_count_;
    for (const Record& record : log_.get_records()) {
      if (record.index >= commit.resend_index && record.index <= forwarded_index_) {
        forward(record);
      }
    }
  }
  request_commit_message(commit.is_urgent != 0 && commit.is_urgent != kSingleHop);
  schedule_flush();
}

void Replicator::probe_chain() {
  must_probe_successor_ = true;
  schedule_flush();
}

void Replicator::wait_for_commit(LogIndex index, Callback callback) {
  if (index <= log_.get_commit_index()) {
    callback();
  } else {
    CATENA_CHECK(index <= log_.get_last_index(), "volume={} awaits index={} beyond last_index={}",
                 position_.volume, index, log_.get_last_index());
    commit_waiters_.emplace(index, std::move(callback));
    await_commit(index);
  }
}

bool Replicator::has_record_space() const {
  return context_.ledger.has_record_space(log_.get_records().empty() ? RecordLimit::kFirst
                                                                     : RecordLimit::kPipelined);
}

void Replicator::append(Record record) {
  CATENA_CHECK(!position_.is_head() || has_credit(record.blocks.get_block_count()),
               "volume={} index={} block_count={} exceeds remaining_credit={}", position_.volume,
               record.index, record.blocks.get_block_count(), get_remaining_credit());
  ++context_.metrics.appended_record_count;
  context_.metrics.appended_bytes += record.blocks.data.size();
  credit_.consume(record.blocks.get_block_count());
  // The minimum that reaches another member with a record is already that of the next write.
  if (position_.is_head()) {
    credit_minimum_ = 0;
  }
  log_.append(std::move(record));
  if (position_.is_head() && needs_prompt_commit(log_.get_records().back())) {
    awaited_index_ = log_.get_last_index();
    grow_credit_window();
  }
  schedule_flush();
}

bool Replicator::has_credit(std::uint64_t block_count) const {
  return successor_state_ && block_count <= (needs_new_credit_round() ? 0 : get_remaining_credit());
}

void Replicator::request_credit(std::uint64_t block_count, std::uint64_t queued_blocks) {
  if (needs_new_credit_round() && log_.get_records().empty()) {
    count_probe("chain.overwrite_credit_released");
    release_credit();
  }
  // A member that is short of credit grants no more than the minimum.
  if (std::exchange(credit_minimum_, block_count) != block_count) {
    probe_chain();
  }
  const std::uint64_t blocks = log_.get_uncommitted_blocks() + queued_blocks;
  const auto demand =
      static_cast<std::uint16_t>(std::min(kMaxCreditDemand, std::bit_ceil(2 * blocks)));
  if (demand > credit_demand_) {
    credit_demand_ = demand;
    ++probe_number_;
    probe_chain();
  }
  await_commit(log_.get_last_index());
}

void Replicator::release_credit() {
  CATENA_CHECK(position_.is_head() && log_.get_records().empty(),
               "volume={} member_index={} releases credit with uncommitted_record_count={}",
               position_.volume, position_.index, log_.get_records().size());
  count_probe("chain.credit_released");
  start_credit_round(credit_round_ + 1);
  schedule_flush();
}

bool Replicator::may_allocate() const {
  return may_allocate_locally() && may_successors_allocate();
}

bool Replicator::is_credit_above_reserve() const {
  return context_.ledger.is_credit_above_reserve() &&
         (!successor_state_ || successor_state_->may_allocate == 1);
}

bool Replicator::refuses_shrinking_trims() const {
  return !context_.store.has_map_space(position_.volume, MapDemand::kRecord) ||
         (successor_state_ && successor_state_->refuses_trims == 1);
}

// A member that lacks blocks leaves its chain at the reserve, so guests never see its ENOSPC.
bool Replicator::may_allocate_locally() const {
  return context_.ledger.may_allocate() || account_.has_missing_blocks();
}

bool Replicator::is_space_expected() const {
  return !may_allocate() && (may_allocate_locally() || context_.ledger.is_space_expected()) &&
         (may_successors_allocate() || successor_state_->is_space_expected != 0);
}

bool Replicator::is_space_known(std::uint32_t probe_number) {
  if (probe_number > probe_number_) {
    probe_number_ = probe_number;
    probe_chain();
  }
  return successor_state_ && successor_state_->probe_number >= probe_number;
}

Progress Replicator::make_progress() const {
  return {.volume = position_.volume,
          .epoch = position_.epoch,
          .last_index = forwarded_index_,
          .durable_index = std::min(local_durable_index_, predecessor_durable_index_),
          .awaited_index = awaited_index_,
          .credit_round = credit_round_,
          .credit_demand = credit_demand_,
          .credit_minimum = credit_minimum_,
          .probe_number = probe_number_,
          .resend_count = resend_count_};
}

std::uint64_t Replicator::get_remaining_credit() const {
  return subtract_saturating(
      successor_state_ ? std::min(credit_.get_limit(), successor_state_->credit_limit) : 0,
      credit_.get_consumed());
}

// New blocks must not spend the credit of a full store, which has the space for overwrites.
bool Replicator::needs_new_credit_round() const { return has_overwrite_credit_ && may_allocate(); }

bool Replicator::is_credit_low() const {
  return log_.get_uncommitted_blocks() >= get_remaining_credit();
}

// Only the tail has to learn promptly that an ordinary write is committed. The other members need a
// commit to answer the gateway, to release trimmed space, or to renew credit before it runs out.
bool Replicator::needs_prompt_commit(const Record& record) const {
  return get_tag(record).reply_server != position_.members.back() || record.blocks.data.empty() ||
         log_.get_uncommitted_blocks() >= kMaxDelayedBlockCount || is_credit_low();
}

// The standing credit of a small store lasts for few writes, so most would need a prompt commit.
// The new demand travels with the record.
void Replicator::grow_credit_window() {
  const std::uint64_t window = log_.get_uncommitted_blocks() + get_remaining_credit();
  if (!is_credit_low() || window >= 2 * kMaxDelayedBlockCount) {
    return;
  }
  const TimePoint now = context_.loop.get_time();
  const Duration interval = std::min<Duration>(
      kMaxGrowthIntervalPerBlock * static_cast<std::int64_t>(window), kCreditGrowthInterval);
  if (std::exchange(low_credit_time_, now) > now - interval && may_allocate() &&
      !context_.ledger.is_credit_scarce()) {
    count_probe("chain.credit_window_grown");
    credit_demand_ =
        std::max(credit_demand_, static_cast<std::uint16_t>(std::bit_floor(2 * window)));
  }
}

void Replicator::await_commit(LogIndex index) {
  if (index > std::max(awaited_index_, log_.get_commit_index()) && !position_.is_tail()) {
    count_probe("chain.delayed_commit_requested");
    awaited_index_ = index;
    probe_chain();
  }
}

void Replicator::start_credit_round(std::uint32_t round) {
  credit_round_ = round;
  credit_demand_ = 0;
  has_overwrite_credit_ = false;
  credit_.start_round();
  successor_state_.reset();
  must_probe_successor_ = true;
  request_commit_message(true);
}

void Replicator::start_sync() {
  syncing_index_ = log_.get_last_index();
  const TimePoint start_time = context_.loop.get_time();
  context_.store.sync_volume(position_.volume,
                             lifetime_.guard([this, index = syncing_index_, start_time] {
                               const TimePoint now = context_.loop.get_time();
                               context_.metrics.sync_latencies.add_latency(now - start_time);
                               context_.forwarding.record_sync(now - start_time);
                               local_durable_index_ = index;
                               schedule_flush();
                             }));
}

bool Replicator::forward_new_records() {
  const LogIndex last_index =
      context_.forwarding.forwards_after_sync(log_.get_last_index() - forwarded_index_)
          ? local_durable_index_
          : log_.get_last_index();
  if (forwarded_index_ >= last_index) {
    return false;
  }
  for (; forwarded_index_ < last_index; ++forwarded_index_) {
    forward(log_.get_records()[forwarded_index_ - log_.get_commit_index()]);
  }
  context_.commit_queue.flush(position_.get_successor());
  return true;
}

void Replicator::forward(const Record& record) {
  AppendHeader header{make_progress(), make_record_header(record)};
  header.progress.last_index = record.index;
  sent_durable_index_ = header.progress.durable_index;
  context_.transport.send(position_.get_successor(), Lane::kData, MessageType::kAppend,
                          get_object_bytes(header), record.blocks.checksums, record.blocks.data);
}

void Replicator::commit_through(LogIndex index) {
  if (index <= log_.get_commit_index()) {
    return;
  }
  for (const Record& record : log_.get_records()) {
    if (record.index > index) {
      break;
    }
    if (get_tag(record).reply_server == context_.self) {
      acknowledge_record(context_.transport, position_.volume, position_.epoch, record);
    }
  }
  request_commit_message(log_.get_commit_index() < awaited_index_ ||
                         missing_record_resend_count_.has_value());
  log_.commit_through(index);
  while (!commit_waiters_.empty() && commit_waiters_.begin()->first <= index) {
    commit_waiters_.extract(commit_waiters_.begin()).mapped()();
  }
}

void Replicator::refill_credit() {
  if (log_.is_full() && account_.has_missing_blocks()) {
    account_.set_missing_blocks(0);
  }
  account_.record_growth();
  SpaceLimit limit = SpaceLimit::kAllocation;
  if (account_.is_limited()) {
    limit = SpaceLimit::kRecovery;
  } else if (log_.is_full() && !context_.ledger.may_allocate()) {
    limit = SpaceLimit::kOverwrite;
    has_overwrite_credit_ = true;
  }
  if (credit_.refill(credit_demand_, credit_minimum_, log_.get_uncommitted_blocks(), limit) ||
      credit_demand_ == 0) {
    refill_timer_.cancel();
    refill_backoff_.reset();
  } else if (!refill_timer_.is_running()) {
    count_probe("chain.credit_short");
    refill_timer_.start(refill_backoff_.take_delay(context_.loop.get_random()), [this] {
      request_commit_message(true);
      flush();
    });
  }
}

void Replicator::request_commit_message(bool is_urgent) {
  commit_need_ = std::max(commit_need_, is_urgent ? CommitNeed::kUrgent : CommitNeed::kDelayable);
}

void Replicator::schedule_flush() {
  if (!std::exchange(is_flush_scheduled_, true)) {
    context_.loop.defer(lifetime_.guard([this] {
      is_flush_scheduled_ = false;
      flush();
    }));
  }
}

void Replicator::flush() {
  if (is_stopped_) {
    return;
  }
  CATENA_CHECK(local_durable_index_ <= syncing_index_ && syncing_index_ <= log_.get_last_index() &&
                   forwarded_index_ <= log_.get_last_index() &&
                   log_.get_commit_index() <=
                       (position_.is_tail() ? local_durable_index_ : forwarded_index_),
               "volume={} commit_index={} local_durable_index={} syncing_index={} "
               "forwarded_index={} last_index={}",
               position_.volume, log_.get_commit_index(), local_durable_index_, syncing_index_,
               forwarded_index_, log_.get_last_index());
  if (position_.is_tail()) {
    commit_through(std::min(local_durable_index_, predecessor_durable_index_));
  }
  if (commit_need_ != CommitNeed::kNone || must_probe_successor_) {
    refill_credit();
    on_progress_();
  }
  if (const CommitNeed need = std::exchange(commit_need_, CommitNeed::kNone);
      need != CommitNeed::kNone && !position_.is_head()) {
    send_commit(may_allocate() ? need : CommitNeed::kUrgent);
  }
  if (syncing_index_ < log_.get_last_index()) {
    start_sync();
  }
  std::uint8_t needs_reply = std::exchange(must_probe_successor_, false) ? 1 : 0;
  if (position_.is_tail()) {
    return;
  }
  if (forward_new_records() && context_.forwarding.take_sample(context_.loop.get_time())) {
    sample_time_ = context_.loop.get_time();
    needs_reply = needs_reply == 0 ? kSingleHop : needs_reply;
  }
  send_progress(needs_reply);
}

void Replicator::send_progress(std::uint8_t needs_reply) {
  Progress progress = make_progress();
  progress.needs_reply = needs_reply;
  if (needs_reply != 0 || progress.durable_index > sent_durable_index_) {
    sent_durable_index_ = progress.durable_index;
    context_.transport.send(position_.get_successor(), Lane::kData, MessageType::kProgress,
                            get_object_bytes(progress));
  }
}

void Replicator::send_commit(CommitNeed need) {
  // Silence until the successor has answered tells the head that the chain is not yet complete.
  if (!position_.is_tail() && !successor_state_) {
    return;
  }
  Commit commit{.volume = position_.volume,
                .epoch = position_.epoch,
                .commit_index = log_.get_commit_index(),
                .credit_limit = credit_.get_limit(),
                .credit_round = credit_round_,
                .probe_number = probe_number_,
                .may_allocate = static_cast<std::uint8_t>(may_allocate()),
                .refuses_trims = static_cast<std::uint8_t>(refuses_trims()),
                .is_urgent = need == CommitNeed::kSample
                                 ? kSingleHop
                                 : static_cast<std::uint8_t>(need == CommitNeed::kUrgent),
                .is_space_expected = static_cast<std::uint8_t>(is_space_expected())};
  if (commit.may_allocate != 0 && !is_credit_above_reserve()) {
    commit.may_allocate = kOnlyInReserve;
  }
  if (commit.refuses_trims != 0 && !refuses_shrinking_trims()) {
    commit.refuses_trims = kExceptShrinking;
  }
  if (successor_state_) {
    commit.credit_limit = std::min(commit.credit_limit, successor_state_->credit_limit);
    commit.probe_number = successor_state_->probe_number;
  }
  if (missing_record_resend_count_ && has_record_space()) {
    commit.resend_index = log_.get_last_index() + 1;
    commit.resend_count = *std::exchange(missing_record_resend_count_, std::nullopt);
  }
  const auto hop_count = std::ssize(position_.members) - 1;
  context_.commit_queue.add(position_.get_predecessor(), commit,
                            need == CommitNeed::kDelayable ? kMaxCommitDelay / hop_count : 0ns);
}

}  // namespace catena
