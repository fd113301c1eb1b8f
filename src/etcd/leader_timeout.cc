#include "etcd/leader_timeout.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace catena {
namespace {

constexpr Duration kMinTimeout = 800ms;
constexpr Duration kMaxTimeout = 2s;
constexpr Duration kSuspectedTimeout = 400ms;
constexpr int kSilenceFactor = 2;
constexpr Duration kSilenceWindow = 1min;
// A request to etcd may delay a check by 200 ms.
constexpr Duration kMinPause = 3 * LeaderTimeout::kCheckInterval;

}  // namespace

void LeaderTimeout::record_new_leader(TimePoint now) {
  *this = {};
  contact_time_ = check_time_ = now;
}

void LeaderTimeout::record_contact(TimePoint now) {
  record_check(now);
  const Duration silence = now - std::exchange(contact_time_, now);
  const double decay = std::exp(-to_seconds(silence) / to_seconds(kSilenceWindow));
  peak_silence_ = std::max(std::min(silence, kMaxTimeout / kSilenceFactor),
                           from_seconds(to_seconds(peak_silence_) * decay));
  is_leader_suspected_ = false;
}

void LeaderTimeout::record_check(TimePoint now) {
  if (const Duration elapsed = now - std::exchange(check_time_, now); elapsed > kMinPause) {
    contact_time_ += elapsed;
  }
}

TimePoint LeaderTimeout::get_deadline() const {
  return contact_time_ + (is_leader_suspected_
                              ? kSuspectedTimeout
                              : std::max(kMinTimeout, kSilenceFactor * peak_silence_));
}

}  // namespace catena
