#include "flow/credit_controller.h"

#include <gtest/gtest.h>

#include <vector>

namespace catena {
namespace {

// One light volume and some heavy ones on a FIFO device.
class CreditControllerTest : public testing::Test {
 protected:
  static constexpr double kBytesPerSecond = 100 * kMiB;
  static constexpr Duration kStep = 500us;

  [[nodiscard]] std::uint64_t get_heavy_credit() const {
    return controller_.get_volume_credit().heavy_kib * kKiB;
  }

  // Returns the light volume's last latency as a multiple of `base_latency_`.
  double run_for(Duration duration) {
    Duration latency{};
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += kStep) {
      std::uint64_t queued_bytes = heavy_volumes_.size() * get_heavy_credit();
      if (const auto credit = controller_.get_background_credit(now_); has_copy_ && credit != 0) {
        controller_.record_background_work(now_);
        queued_bytes += credit;
      }
      latency = base_latency_ + from_seconds(static_cast<double>(queued_bytes) / kBytesPerSecond);
      for (LoadMeter::VolumeState& volume : heavy_volumes_) {
        controller_.record_request(volume, {.level = LoadLevel::kLimited},
                                   get_heavy_credit() * kStep / latency, now_);
      }
      if (has_light_volume_) {
        controller_.record_request(light_volume_,
                                   {.latency_10us = static_cast<std::uint16_t>(latency / 10us)},
                                   kBlockSize, now_);
      }
    }
    return to_seconds(latency) / to_seconds(base_latency_);
  }

  TimePoint now_{1h};
  CreditController controller_{now_};
  Duration base_latency_ = 2ms;
  bool has_light_volume_ = true;
  bool has_copy_ = false;
  LoadMeter::VolumeState light_volume_;
  std::vector<LoadMeter::VolumeState> heavy_volumes_;
};

TEST_F(CreditControllerTest, HeavyVolumesUseTheSameLatencyAllowanceWhateverTheirNumber) {
  run_for(1s);
  heavy_volumes_.resize(1);
  EXPECT_NEAR(run_for(2s), 1.9, 0.25);
  heavy_volumes_.resize(4);
  EXPECT_NEAR(run_for(1500ms), 1.9, 0.25);
}

TEST_F(CreditControllerTest, LatencyDoesNotDriftUpUnderALongHeavyLoad) {
  run_for(1s);
  heavy_volumes_.resize(1);
  EXPECT_NEAR(run_for(122s), 1.9, 0.25);
}

TEST_F(CreditControllerTest, CreditRecoversWhenLatencyRisesForAnotherReason) {
  run_for(1s);
  heavy_volumes_.resize(1);
  run_for(2s);
  const std::uint64_t earlier_credit = get_heavy_credit();
  base_latency_ *= 5;
  run_for(20s);
  EXPECT_GT(get_heavy_credit(), 4 * earlier_credit);
}

TEST_F(CreditControllerTest, WithoutLightVolumesOnlyTheQueueDelayIsBounded) {
  has_light_volume_ = false;
  heavy_volumes_.resize(100);
  const Duration latency = from_seconds(run_for(10s) * to_seconds(base_latency_));
  EXPECT_GT(latency, 20ms);
  EXPECT_LT(latency, 75ms);
}

TEST_F(CreditControllerTest, BackgroundWorkRaisesLatencyByATenth) {
  run_for(1s);
  has_copy_ = true;
  EXPECT_NEAR(run_for(2s), 1.1, 0.05);
  has_light_volume_ = false;
  run_for(2s);
  EXPECT_EQ(controller_.get_background_credit(now_), CreditController::kMaxBackgroundCredit);
}

}  // namespace
}  // namespace catena
