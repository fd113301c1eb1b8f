#pragma once

#include <cstdint>
#include <deque>
#include <utility>

#include "flow/latency_batch.h"
#include "flow/load_meter.h"

namespace catena {

// Divides the disk, link and processor of one server or gateway thread among its senders.
//
// Their queues are in devices and sockets that other processes share, so it bounds what enters
// them. Heavy volumes get equal credit, and background work gets its own. Each credit is as high as
// the end-to-end latency of the light volumes allows (docs/fair-sharing.md).
class CreditController {
 public:
  static constexpr std::uint64_t kInitialBackgroundCredit = 32 * kKiB;
  static constexpr std::uint64_t kMaxBackgroundCredit = 16 * kMiB;

  explicit CreditController(TimePoint now) : meter_(now) {}

  void record_request(LoadMeter::VolumeState& volume, LoadReport report, std::uint64_t cost,
                      TimePoint now);
  // Takes the latency of a light volume's small request that has finished at `end_time`.
  void record_latency(Duration latency, TimePoint end_time, TimePoint now);
  // Called whenever background work uses its credit.
  void record_background_work(TimePoint now);

  // Returns the credit as of the last call of record_request.
  [[nodiscard]] FlowCredit get_volume_credit() const { return volume_credit_; }
  // Returns the credit of all background work together, which is 0 or at least one block.
  [[nodiscard]] std::uint64_t get_background_credit(TimePoint now) const;
  // Returns the credit of all backlogs together. It suffices for more than the recent peak rate.
  [[nodiscard]] std::uint64_t get_backlog_credit() const;
  // Returns the p90 of the last light requests, or 0 if there were none.
  [[nodiscard]] Duration get_recent_latency() const { return recent_latency_; }

 private:
  static constexpr double kInitialHeavyCredit = 512 * kKiB;

  [[nodiscard]] double get_bandwidth_delay_product() const;
  void update_volume_credit(TimePoint now);
  void start_calibration_if_due(TimePoint now);
  void update_normal_latency(LatencyQuantiles quantiles, TimePoint now);
  void adjust_credits(TimePoint now);

  LoadMeter meter_;
  double heavy_credit_ = kInitialHeavyCredit;  // Of all heavy volumes together.
  double background_credit_ = kInitialBackgroundCredit;
  FlowCredit volume_credit_;

  LatencyBatch recent_batch_;
  Duration recent_latency_{};
  LatencyBatch normal_batch_;  // Of requests that competed only with light ones.
  std::deque<std::pair<TimePoint, LatencyQuantiles>> normal_quantiles_;
  LatencyQuantiles normal_latency_;  // Their medians.

  // When each kind of load was last seen.
  TimePoint light_time_ = TimePoint::min();
  TimePoint busy_time_ = TimePoint::min();  // Any that is not light.
  TimePoint heavy_time_ = TimePoint::min();
  TimePoint limited_time_ = TimePoint::min();
  TimePoint background_time_ = TimePoint::min();

  // In between, the credits are minimal, so that the normal latency can be measured.
  TimePoint calibration_start_ = TimePoint::min();
  TimePoint calibration_end_ = TimePoint::min();
};

}  // namespace catena
