#pragma once

#include <cstdint>

#include "io/event_loop.h"
#include "wire/gateway.pb.h"

namespace catena {

// What the gateways of a zone agree on through the config leader: whether any light volume has
// requests, and when the heavy volumes measure their base latency. See VolumeCredit.
class ZoneSharing {
 public:
  static constexpr Duration kPeriod = 500ms;

  // `request_callback` asks for a request to the leader before the next keep-alive.
  explicit ZoneSharing(Callback request_callback)
      : request_callback_(std::move(request_callback)) {}

  // Without a light volume, credits would cost bandwidth and gain nothing.
  [[nodiscard]] bool has_light_volume() const { return has_light_volume_; }
  // The number rises at the same moment in all gateways, once per kPeriod.
  [[nodiscard]] std::int64_t get_period_number(TimePoint now) const {
    return (now.time_since_epoch() + clock_offset_) / kPeriod;
  }

  void record_light_request();
  // Returns whether record_light_request was called since the last call.
  bool take_light_request() { return std::exchange(has_light_request_, false); }
  void handle_leader_update(const proto::GatewayUpdate& update, TimePoint now);

 private:
  Callback request_callback_;
  bool has_light_volume_ = true;  // Also under a leader that does not say.
  bool has_light_request_ = false;
  Duration clock_offset_{};
  std::uint32_t clock_owner_ = 0;
  TimePoint update_time_;
};

}  // namespace catena
