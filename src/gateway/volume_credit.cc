#include "gateway/volume_credit.h"

#include <bit>

namespace catena {
namespace {

constexpr std::uint64_t kMaxFragmentSize = kMaxTransferBlockCount * kBlockSize;
constexpr std::uint64_t kMinFragmentSize = 64 * kKiB;
static_assert(!is_small_transfer(kMinFragmentSize));

// Small requests are never limited below this cost, which is 128 single blocks.
constexpr std::uint64_t kSmallAllowance = kMiB;
constexpr Duration kMaxBurstDuration = 50ms;

// The credit is 1 MiB at kNominalSlowdown times the base latency plus kHopAllowance for each
// server. The allowance covers the processing of a full fragment, which a single block does not
// show.
constexpr double kNominalSlowdown = 2;
constexpr Duration kHopAllowance = 270us;

// After a large message with this latency, a volume has one full fragment in flight, because
// another volume's first write crosses the queue three times (journal/bugs/saturated-links.md). A
// request that has waited for kMaxSaturatedWait is exempt, or a burst would take a round trip per
// fragment.
constexpr Duration kSaturatedLatency = 250ms;
constexpr Duration kMaxSaturatedWait = 3s;

}  // namespace

bool VolumeCredit::has_capacity(std::uint64_t byte_count, TimePoint arrival_time) const {
  const bool is_small = is_small_transfer(byte_count);
  if (is_small && small_cost_ < kSmallAllowance) {
    return true;
  }
  if (refused_cost_ >= Credit::kMax) {
    return false;
  }
  if (base_.is_measuring()) {
    return get_cost() == 0;
  }
  if (is_link_saturated_ && !is_small && large_cost_ > kMaxFragmentSize &&
      arrival_time > update_time_ - kMaxSaturatedWait) {
    return false;
  }
  // One large fragment is always admitted, or small requests could starve it.
  return get_cost() < credit_.get_value() || (!is_small && large_cost_ == 0);
}

// Two fragments keep the next server busy while the first one receives.
std::uint64_t VolumeCredit::get_fragment_size() const {
  return base_.is_measuring() ? kBlockSize
                              : std::clamp(std::bit_floor(credit_.get_value() / 2),
                                           kMinFragmentSize, kMaxFragmentSize);
}

void VolumeCredit::add_message(std::uint64_t byte_count, TimePoint now) {
  advance_time(now);
  (is_small_transfer(byte_count) ? small_cost_ : large_cost_) += get_message_cost(byte_count);
}

void VolumeCredit::remove_message(std::uint64_t byte_count, TimePoint now) {
  advance_time(now);
  (is_small_transfer(byte_count) ? small_cost_ : large_cost_) -= get_message_cost(byte_count);
}

void VolumeCredit::set_refused(std::uint64_t byte_count, bool is_refused, TimePoint now) {
  if (is_refused) {
    remove_message(byte_count, now);
    refused_cost_ += get_message_cost(byte_count);
  } else {
    add_message(byte_count, now);
    refused_cost_ -= get_message_cost(byte_count);
  }
}

void VolumeCredit::record_answer(std::uint64_t byte_count, TimePoint send_time, TimePoint now) {
  advance_time(now);
  const Duration latency = std::max(now - send_time, 1ns);
  if (!is_small_transfer(byte_count)) {
    is_link_saturated_ = latency > kSaturatedLatency;
  }
  if (base_.is_measuring()) {
    base_.add_sample(send_time, now);
    if (!base_.is_measuring()) {  // All heavy volumes now send their whole credit at once.
      credit_ = Credit(0.75 * static_cast<double>(credit_.get_value()));
    }
  } else if (is_limited_) {
    const double nominal_seconds =
        (kNominalSlowdown * base_.get_seconds()) + to_seconds(hop_count_ * kHopAllowance);
    credit_.approach_target(Credit::get_target(kMiB, to_seconds(latency) / nominal_seconds),
                            get_message_cost(byte_count), get_cost());
  } else if (byte_count != 0 && busy_time_ == 0ns && heavy_time_ < now - ZoneSharing::kPeriod) {
    zone_.record_light_request();
  }
}

void VolumeCredit::set_waiting(bool is_waiting, TimePoint now) {
  advance_time(now);
  is_waiting_ = is_waiting;
}

Duration VolumeCredit::take_wait_time(TimePoint now) {
  advance_time(now);
  return std::exchange(wait_time_, 0ns);
}

void VolumeCredit::advance_time(TimePoint now) {
  const Duration elapsed = now - std::exchange(update_time_, now);
  const bool is_busy =
      is_waiting_ || large_cost_ > kMaxFragmentSize || small_cost_ > kSmallAllowance;
  busy_time_ = std::clamp(busy_time_ + (is_busy ? elapsed : -elapsed), 0ns, 2 * kMaxBurstDuration);
  if (is_waiting_ && (is_link_saturated_ || credit_.get_value() < Credit::kMax)) {
    wait_time_ += elapsed;
    base_.record_wait();
  }
  const bool is_heavy = busy_time_ > kMaxBurstDuration;
  heavy_time_ = is_heavy ? now : heavy_time_;
  const bool was_limited = std::exchange(is_limited_, is_heavy && zone_.has_light_volume());
  if (is_limited_ != was_limited) {
    // A full window would spoil the measurements of the volumes that start at the same time.
    credit_ = Credit(is_limited_ ? kMaxFragmentSize : Credit::kMax);
    base_.cancel_schedule();
  }
  if (is_limited_) {
    base_.update_schedule(zone_.get_period_number(now), now);
  }
}

}  // namespace catena
