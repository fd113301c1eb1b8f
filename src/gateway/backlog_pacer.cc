#include "gateway/backlog_pacer.h"

#include <algorithm>
#include <cmath>

#include "base/block.h"

namespace catena {
namespace {

// Rates are in blocks per second, of which each request has at least one.
constexpr double kRateFactor = 1.5;  // For all volumes together, of their usual rate.
constexpr double kMinRate = 200;
constexpr Duration kBurstDuration = 10ms;
// Bounds how long one volume's large backlog delays the turns of the others.
constexpr Duration kMaxDebtDuration = 50ms;
constexpr Duration kPeriod = 100ms;
constexpr Duration kRateMemory = 4s;

double get_cost(std::uint64_t byte_count) {
  return static_cast<double>(std::max<std::uint64_t>(count_blocks(byte_count), 1));
}

}  // namespace

BacklogPacer::BacklogPacer(EventLoop& loop)
    : loop_(loop),
      period_start_(loop.get_time()),
      rate_(kMinRate),
      bucket_(rate_, rate_ * to_seconds(kBurstDuration), period_start_),
      timer_(loop) {}

void BacklogPacer::record_request(std::uint64_t byte_count, bool is_paced, TimePoint now) {
  const double cost = get_cost(byte_count);
  period_cost_ += cost;
  unpaced_cost_ += is_paced ? 0 : cost;
  if (now < period_start_ + kPeriod) {
    return;
  }
  const double seconds = to_seconds(now - std::exchange(period_start_, now));
  usual_rate_ = std::lerp(std::exchange(period_cost_, 0) / seconds, usual_rate_,
                          std::exp(-seconds / to_seconds(kRateMemory)));
  const double unpaced_rate = std::min(std::exchange(unpaced_cost_, 0) / seconds, usual_rate_);
  rate_ = std::max((kRateFactor * usual_rate_) - unpaced_rate, kMinRate);
  bucket_.set_rate(rate_, rate_ * to_seconds(kBurstDuration), now);
}

void BacklogPacer::request_turn(Callback turn) {
  turns_.push_back(std::move(turn));
  schedule_turns();
}

void BacklogPacer::record_message(std::uint64_t byte_count, TimePoint now) {
  if (bucket_.get_delay(1, now) < kMaxDebtDuration) {
    bucket_.consume(std::min(get_cost(byte_count), rate_ * to_seconds(kMaxDebtDuration)), now);
  }
}

void BacklogPacer::schedule_turns() {
  if (!turns_.empty() && !timer_.is_running()) {
    timer_.start(bucket_.get_delay(1, loop_.get_time()), [this] { run_turns(); });
  }
}

void BacklogPacer::run_turns() {
  while (!turns_.empty() && bucket_.get_tokens(loop_.get_time()) >= 1) {
    Callback turn = std::move(turns_.front());
    turns_.pop_front();
    turn();
  }
  schedule_turns();
}

}  // namespace catena
