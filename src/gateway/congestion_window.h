#pragma once

#include <cstdint>

#include "base/minimum_latency.h"
#include "wire/contention.h"

namespace catena {

// Makes one volume's large transfers in one direction yield to the small requests of other volumes
// (journal/design/gateway-flow-control.md).
//
// While the servers are shared, the bytes in flight are limited to about twice what the chain needs
// to stay busy. While a disk is congested, the limit falls to one transfer, and then a growing
// pause follows each transfer.
class CongestionWindow {
 public:
  static constexpr std::uint64_t kMinLimit = kMaxTransferBlockCount * kBlockSize;
  static constexpr std::uint64_t kMaxLimit = 4 * kMiB;

  [[nodiscard]] bool has_capacity() const { return !is_enforced_ || sent_bytes_ < limit_; }
  // Returns how long to wait after a finished transfer before the next one starts.
  [[nodiscard]] Duration get_pause() const;

  void add_transfer(std::uint64_t byte_count) { sent_bytes_ += byte_count; }
  void remove_transfer(std::uint64_t byte_count) { sent_bytes_ -= byte_count; }
  // Called for each transfer that has succeeded.
  void handle_feedback(Contention contention, std::uint64_t byte_count, Duration latency,
                       TimePoint now);

 private:
  bool is_enforced_ = false;
  std::uint64_t sent_bytes_ = 0;
  std::uint64_t limit_ = kMinLimit;
  double pause_factor_ = 0;  // Of the minimum latency. Above 0 only at kMinLimit.
  MinimumLatency latency_;
};

}  // namespace catena
