#include "gateway/zone_sharing.h"

#include <algorithm>

namespace catena {
namespace {

constexpr int kClockDriftDivisor = 5000;  // Two clocks differ by at most 200 ppm.

}  // namespace

void ZoneSharing::record_light_request() {
  has_light_request_ = true;
  if (!std::exchange(has_light_volume_, true)) {
    request_callback_();
  }
}

void ZoneSharing::handle_leader_update(const proto::GatewayUpdate& update, TimePoint now) {
  has_light_volume_ =
      !update.has_sharing() || update.sharing().has_light_volume() || has_light_request_;
  if (!update.has_sharing()) {
    return;
  }
  // The update with the shortest delay gives the highest offset.
  const Duration offset = Duration(update.sharing().clock_ns()) - now.time_since_epoch();
  const Duration drift = (now - std::exchange(update_time_, now)) / kClockDriftDivisor;
  const bool is_same_clock = std::exchange(clock_owner_, update.leader()) == update.leader() &&
                             offset > clock_offset_ - kPeriod;
  clock_offset_ = is_same_clock ? std::max(offset, clock_offset_ - drift) : offset;
}

}  // namespace catena
