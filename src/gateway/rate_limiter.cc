#include "gateway/rate_limiter.h"

#include <algorithm>

namespace catena {
namespace {

// Without any allowance, every late timer would lower the achieved rate.
constexpr double kMinBurstSeconds = 0.05;

void set_limit(std::optional<TokenBucket>& bucket, std::uint64_t limit, std::uint64_t burst_seconds,
               TimePoint now) {
  const auto rate = static_cast<double>(limit);
  const double capacity = rate * std::max(static_cast<double>(burst_seconds), kMinBurstSeconds);
  if (limit == 0) {
    bucket.reset();
  } else if (bucket) {
    bucket->set_rate(rate, capacity, now);
  } else {
    bucket.emplace(rate, capacity, now).fill();
  }
}

}  // namespace

void RateLimiter::set_limits(const proto::VolumeSpec& spec, TimePoint now) {
  set_limit(requests_, spec.iops_limit(), spec.burst_seconds(), now);
  set_limit(bytes_, spec.bandwidth_limit(), spec.burst_seconds(), now);
}

Duration RateLimiter::get_delay(TimePoint now) const {
  return std::max(requests_ ? requests_->get_delay(0, now) : 0ns,
                  bytes_ ? bytes_->get_delay(0, now) : 0ns);
}

void RateLimiter::consume(std::uint64_t request_count, std::uint64_t byte_count, TimePoint now) {
  if (requests_) {
    requests_->consume(static_cast<double>(request_count), now);
  }
  if (bytes_) {
    bytes_->consume(static_cast<double>(byte_count), now);
  }
}

}  // namespace catena
