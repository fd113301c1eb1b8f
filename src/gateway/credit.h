// The units and the control law that all credits share (journal/design/backlog-drain.md).
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "base/block.h"

namespace catena {

// A message costs its bytes, and one block for itself.
constexpr std::uint64_t get_message_cost(std::uint64_t byte_count) {
  return byte_count + kBlockSize;
}

// A small request overtakes waiting large ones.
constexpr bool is_small_transfer(std::uint64_t byte_count) { return byte_count <= 32 * kKiB; }

// The cost that one sender may have in flight.
class Credit {
 public:
  static constexpr std::uint64_t kMin = 32 * kKiB;
  static constexpr std::uint64_t kMax = 4 * kMiB;

  // Returns the credit for a `latency_ratio`, which is the latency divided by the one at which the
  // credit is `nominal_credit`. Senders that share a queue see the same ratio, so their credits are
  // equal, and 16 times as many senders only double the latency.
  static double get_target(double nominal_credit, double latency_ratio) {
    return nominal_credit / std::pow(latency_ratio, 4);
  }

  explicit Credit(double value) : value_(std::clamp<double>(value, kMin, kMax)) {}

  [[nodiscard]] std::uint64_t get_value() const { return static_cast<std::uint64_t>(value_); }

  // Called for each answer, so that the credit follows the geometric mean of the targets.
  // `cost_in_flight` includes the message's `cost`.
  void approach_target(double target, std::uint64_t cost, std::uint64_t cost_in_flight) {
    const double round_trips =
        static_cast<double>(cost) / static_cast<double>(std::max(cost_in_flight, cost));
    const double step = std::clamp(kGain * std::log(target / value_), -kMaxStep, kMaxStep);
    *this = Credit(value_ * std::exp(step * round_trips));
  }

 private:
  // Both apply to the logarithm, per round trip. One stall must not collapse the credit.
  static constexpr double kGain = 0.125;
  static constexpr double kMaxStep = 0.7;

  double value_;
};

}  // namespace catena
