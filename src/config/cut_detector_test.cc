#include "config/cut_detector.h"

#include <gtest/gtest.h>

#include <functional>
#include <optional>

#include "config/zone_fixture.h"

namespace catena::config {
namespace {

constexpr std::uint32_t kServerCount = 40;
constexpr std::uint32_t kCutSize = 12;
constexpr Duration kNoAnswer = Duration::max();

class CutDetectorTest : public ZoneFixture {
 protected:
  // The heartbeats of kCutSize servers are overdue.
  CutDetectorTest() {
    for (std::uint32_t number = 0; number < kServerCount; ++number) {
      ServerState& server = zone_.get_server(make_node_id(Role::kStorage, number));
      server.liveness = Liveness::kReachable;
      server.heartbeat_time = zone_.get_time() + (number < kCutSize ? -300ms : 3000ms);
    }
  }

  // Returns the time from the poll to the verdict, if there is one within the failure timeout.
  std::optional<Duration> run_poll(const std::function<Duration(std::uint32_t)>& get_answer_delay,
                                   Duration leader_delay = 0ns) {
    for (Duration time = 0ns; time < 1s; time += kScheduleInterval) {
      cut_off_servers_ = detector_.find_cut_off_servers(leader_delay);
      if (!cut_off_servers_.empty()) {
        return time;
      }
      for (auto& [id, server] : zone_.servers) {
        if (time >= get_answer_delay(get_number(id))) {
          server.heartbeat_time = zone_.get_time();
          detector_.handle_heartbeat(id);
        }
      }
      world_.run_for(kScheduleInterval);
    }
    return std::nullopt;
  }

  static Duration get_delay_in_cut(std::uint32_t number) {
    return number < kCutSize ? kNoAnswer : 0ns;
  }

  CutDetector detector_{zone_};
  std::vector<NodeId> cut_off_servers_;
};

TEST_F(CutDetectorTest, NamesTheSilentServersSoonAfterTheLastAnswer) {
  EXPECT_LT(run_poll(get_delay_in_cut).value_or(kNoAnswer), 150ms);
  ASSERT_EQ(cut_off_servers_.size(), kCutSize);
  EXPECT_EQ(get_number(cut_off_servers_.back()), kCutSize - 1);
}

TEST_F(CutDetectorTest, WaitsForTheLeadersOwnDelay) {
  EXPECT_GT(run_poll(get_delay_in_cut, 400ms).value_or(0ns), 500ms);
}

TEST_F(CutDetectorTest, NamesNoServerWhileLateAnswersArrive) {
  EXPECT_FALSE(
      run_poll([](std::uint32_t number) { return number < kCutSize ? (number + 1) * 80ms : 0ms; }));
}

TEST_F(CutDetectorTest, NamesNoServerIfHardlyAnyAnswers) {
  EXPECT_FALSE(
      run_poll([](std::uint32_t number) { return number + 2 < kServerCount ? kNoAnswer : 0ns; }));
}

}  // namespace
}  // namespace catena::config
