#include "gateway/volume_credit.h"

#include <bit>

namespace catena {
namespace {

constexpr std::uint64_t kMaxFragmentSize = kMaxTransferBlockCount * kBlockSize;
constexpr std::uint64_t kMinFragmentSize = 64 * kKiB;
static_assert(!is_small_transfer(kMinFragmentSize));

// A queue is deep above the cost of 32 single blocks.
constexpr std::uint64_t kDeepQueueCost = 256 * kKiB;
constexpr Duration kMaxBurstDuration = 50ms;
// Cost per second of small requests that is never limited: 4,096 single blocks. On a slow chain
// they form a deep queue although they load nothing.
constexpr double kGuaranteedRate = 32 * kMiB;

// The credit is 1 MiB at this multiple of the base latency.
constexpr double kNominalSlowdown = 3;

}  // namespace

bool VolumeCredit::check_admission(std::uint64_t byte_count, TimePoint now) {
  advance_time(now);
  is_waiting_ = !has_capacity(byte_count);
  if (is_waiting_) {
    base_.record_wait();
  }
  return !is_waiting_;
}

bool VolumeCredit::is_within_guaranteed_rate() const { return excess_small_cost_ < Credit::kMax; }

bool VolumeCredit::has_small_allowance() const {
  return small_cost_ < (is_within_guaranteed_rate() ? Credit::kMax : Credit::kMin);
}

bool VolumeCredit::has_capacity(std::uint64_t byte_count) const {
  const bool is_small = is_small_transfer(byte_count);
  if (is_small && has_small_allowance()) {
    return true;
  }
  if (base_.is_measuring()) {
    return small_cost_ + large_cost_ == 0;
  }
  // One large fragment is always admitted, or small requests could starve it.
  return transfer_bytes_ < Credit::kMax &&
         (!is_limited_ || small_cost_ + large_cost_ < credit_.get_value() ||
          (!is_small && large_cost_ == 0));
}

std::uint64_t VolumeCredit::get_fragment_size() const {
  return base_.is_measuring()
             ? kBlockSize
             : std::clamp(std::bit_floor(credit_.get_value() / static_cast<int>(KNOB(DIVISOR, 1))), kMinFragmentSize, kMaxFragmentSize);
}

void VolumeCredit::add_message(std::uint64_t byte_count, TimePoint now) {
  advance_time(now);
  const std::uint64_t cost = get_message_cost(byte_count);
  transfer_bytes_ += byte_count;
  (is_small_transfer(byte_count) ? small_cost_ : large_cost_) += cost;
  if (is_small_transfer(byte_count)) {
    excess_small_cost_ =
        std::min(excess_small_cost_ + static_cast<double>(cost), 2.0 * Credit::kMax);
  }
}

void VolumeCredit::remove_message(std::uint64_t byte_count, TimePoint now) {
  advance_time(now);
  is_waiting_ = false;
  transfer_bytes_ -= byte_count;
  (is_small_transfer(byte_count) ? small_cost_ : large_cost_) -= get_message_cost(byte_count);
}

void VolumeCredit::record_answer(std::uint64_t byte_count, TimePoint send_time, TimePoint now) {
  advance_time(now);
  if (base_.is_measuring()) {
    base_.add_sample(send_time, now);
  } else if (is_limited_) {
    const double size_factor = 1 + (KNOB(SIZE_WEIGHT, 0) * byte_count / kMaxFragmentSize);
    const double slowdown = to_seconds(std::max(now - send_time, 1ns)) / base_.get_seconds() / size_factor;
    credit_.approach_target(Credit::get_target(kMiB, slowdown / KNOB(SLOWDOWN, kNominalSlowdown)),
                            get_message_cost(byte_count), small_cost_ + large_cost_);
  } else if (byte_count != 0 && busy_time_ == 0ns && heavy_time_ < now - ZoneSharing::kPeriod) {
    zone_.record_light_request();
  }
}

Duration VolumeCredit::take_wait_time(TimePoint now) {
  advance_time(now);
  return std::exchange(wait_time_, 0ns);
}

void VolumeCredit::advance_time(TimePoint now) {
  const Duration elapsed = now - std::exchange(update_time_, now);
  const bool is_busy = is_waiting_ || (small_cost_ + large_cost_ > kDeepQueueCost &&
                                       (large_cost_ != 0 || !is_within_guaranteed_rate()));
  busy_time_ = std::clamp(busy_time_ + (is_busy ? elapsed : -elapsed), 0ns, 2 * kMaxBurstDuration);
  excess_small_cost_ = std::max(excess_small_cost_ - (kGuaranteedRate * to_seconds(elapsed)), 0.0);
  if (is_waiting_ && credit_.get_value() < Credit::kMax) {
    wait_time_ += elapsed;
  }
  const bool is_heavy = busy_time_ > kMaxBurstDuration;
  heavy_time_ = is_heavy ? now : heavy_time_;
  is_limited_ = is_heavy && zone_.is_enforced() && KNOB(ENFORCE, 1) != 0;
  if (is_limited_) {
    base_.update_schedule(zone_.get_period_number(now), now);
  } else {
    base_.cancel_schedule();
    credit_ = Credit(Credit::kMax);
  }
}

}  // namespace catena
