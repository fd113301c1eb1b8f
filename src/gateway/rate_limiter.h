#pragma once

#include <cstdint>
#include <optional>

#include "base/token_bucket.h"
#include "wire/volume.pb.h"

namespace catena {

// The IOPS and bandwidth limits of one volume. A request may start whenever no bucket is in debt,
// so one that is larger than the burst allowance is delayed and never refused.
class RateLimiter {
 public:
  void set_limits(const proto::VolumeSpec& spec, TimePoint now);

  [[nodiscard]] Duration get_delay(TimePoint now) const;
  void consume(std::uint64_t request_count, std::uint64_t byte_count, TimePoint now);

 private:
  std::optional<TokenBucket> requests_;
  std::optional<TokenBucket> bytes_;
};

}  // namespace catena
