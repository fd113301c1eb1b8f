#include "drill/traffic.h"

#include <gtest/gtest.h>

namespace catena::drill {
namespace {

admin::ServerInfo make_reading(const std::string& id, Duration clock, std::uint64_t sent_bytes) {
  admin::ServerInfo server;
  server.set_id(id);
  server.set_rack(id);
  server.set_clock_ns(clock.count());
  server.set_sent_recovery_bytes(sent_bytes);
  return server;
}

TEST(TrafficTest, FindsAPeakThatSpansTwoWholeSecondsOnUnrelatedClocks) {
  TrafficRecorder recorder;
  for (int step = 0; step <= 8; ++step) {
    const Duration time = step * 500ms;
    recorder.add_reading(make_reading("a", 1h + time, time >= 2s ? 1000 : 0), to_seconds(time));
    recorder.add_reading(make_reading("b", 9h + time, time >= 2500ms ? 700 : 0), to_seconds(time));
  }
  const Traffic traffic = recorder.summarize();
  EXPECT_NEAR(traffic.zone_peak, 1700, 1);
  EXPECT_NEAR(traffic.server_peak, 1000, 1);
  EXPECT_NEAR(traffic.sum_bytes(0, 4), 1700, 1);
}

TEST(TrafficTest, CountsTheBytesOfARestartedServerFromZero) {
  TrafficRecorder recorder;
  recorder.add_reading(make_reading("a", 1s, 5000), 0);
  recorder.add_reading(make_reading("a", 2s, 5100), 1);
  recorder.add_reading(make_reading("a", 3s, 30), 2);
  EXPECT_NEAR(recorder.summarize().sum_bytes(0, 3), 130, 1);
}

TEST(TrafficTest, CapturedPeaksCoverEveryWindowOfOneSecond) {
  admin::ClusterStatus status;
  for (const auto& [address, rack] :
       {std::pair{"1.0.0.0:7500", "a"}, {"2.0.0.0:7500", "a"}, {"3.0.0.0:7500", "b"}}) {
    admin::ServerInfo& server = *status.add_server_list();
    server.set_address(address);
    server.set_rack(rack);
  }
  Traffic traffic;
  set_captured_peaks(traffic,
                     {{900ms, 1, 3, 100}, {1500ms, 3, 2, 7}, {1899ms, 2, 1, 20}, {1900ms, 1, 3, 1}},
                     status);
  EXPECT_EQ(traffic.zone_peak, 127);
  EXPECT_EQ(traffic.rack_peak, 120);
  EXPECT_EQ(traffic.server_peak, 100);
  EXPECT_EQ(traffic.captured_bytes, 128);
}

}  // namespace
}  // namespace catena::drill
