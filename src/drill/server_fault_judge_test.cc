#include "drill/server_fault_judge.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "recovery/types.h"

namespace catena::drill {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The fault lasts from 9.9 to 19.9 s, and its heal until 24 s. Every request takes 10 ms.
class ServerFaultJudgeTest : public testing::Test {
 protected:
  ServerFaultJudgeTest() {
    record.load.duration = 30s;
    record.load.timelines.resize(1);
    for (int second = 0; second < 30; ++second) {
      record.load.timelines[0].emplace_back().write_latency.record(10ms);
      StatusSample& sample = record.observations.statuses.emplace_back();
      sample.seconds = second;
      admin::ClusterStatus::Volumes& volumes = *sample.status.mutable_volumes();
      volumes.set_total(1);
      volumes.mutable_by_copy_count()->Resize(kCopyCount + 1, 0);
      volumes.set_by_copy_count(second >= 10 && second < 24 ? 2 : kCopyCount, 1);
    }
  }

  // Judges the fault `name`, with one more request of `latency` in `second`.
  std::vector<std::string> list_failed_keys(const char* name, int second, Duration latency) const {
    DrillRecord copy = record;
    copy.server_faults = {{name, {"storage-1"}, {9.9, 19.9}}};
    copy.load.timelines[0][second].read_latency.record(latency);
    std::vector<Check> checks;
    check_server_faults(copy, checks);
    std::vector<std::string> keys;
    for (const Check& check : checks) {
      if (check.has_failed()) {
        keys.push_back(check.key);
      }
    }
    return keys;
  }

  DrillRecord record;
};

TEST_F(ServerFaultJudgeTest, LimitsTheLongestRequestByTheClassOfTheFault) {
  for (const auto& [name, limit] :
       {std::pair{"crash", 50ms}, {"hang", 100ms}, {"delay", 500ms}, {"leader-cut", 3000ms}}) {
    EXPECT_THAT(list_failed_keys(name, 9, limit), IsEmpty());
    EXPECT_THAT(list_failed_keys(name, 9, limit + 1ms), ElementsAre(name));
  }
}

TEST_F(ServerFaultJudgeTest, LimitsAStallOnSeparateMachinesToEightTimesTheFaultFreeP99) {
  record.has_separate_machines = true;
  EXPECT_THAT(list_failed_keys("hang", 9, 80ms), IsEmpty());
  EXPECT_THAT(list_failed_keys("hang", 9, 81ms), ElementsAre("hang"));
}

TEST_F(ServerFaultJudgeTest, JudgesThePercentileOfAPartialFaultFromTwoSecondsAfterItsOnset) {
  EXPECT_THAT(list_failed_keys("delay", 11, 16ms), IsEmpty());
  EXPECT_THAT(list_failed_keys("delay", 12, 14ms), IsEmpty());
  EXPECT_THAT(list_failed_keys("delay", 12, 16ms), ElementsAre("delay"));
}

TEST_F(ServerFaultJudgeTest, JudgesEachSecondOfTheReturn) {
  EXPECT_THAT(list_failed_keys("crash", 23, 16ms), ElementsAre("crash_return"));
  EXPECT_THAT(list_failed_keys("crash", 24, 16ms), IsEmpty());
}

TEST_F(ServerFaultJudgeTest, BacklogOfAnEarlierFaultDoesNotRaiseTheFaultFreeP99) {
  record.server_faults = {{"crash", {"storage-1"}, {5.9, 8.9}},
                          {"delay", {"storage-2"}, {19.9, 25.9}}};
  for (int second = 9; second < 26; ++second) {
    record.load.timelines[0][second].read_latency.record(100ms);
  }
  std::vector<Check> checks;
  check_server_faults(record, checks);
  EXPECT_TRUE(std::ranges::find(checks, "delay", &Check::key)->has_failed());
}

TEST_F(ServerFaultJudgeTest, FailsIfAHealthyServerLeftAChain) {
  record.rejoins = {{"storage-1", 21}, {"storage-2", 3}};
  EXPECT_THAT(list_failed_keys("cut", 0, 10ms), IsEmpty());
  record.rejoins.push_back({"storage-2", 15});
  EXPECT_THAT(list_failed_keys("cut", 0, 10ms), ElementsAre("cut_members"));
}

}  // namespace
}  // namespace catena::drill
