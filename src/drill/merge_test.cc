#include "drill/merge.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace catena::drill {
namespace {

using testing::HasSubstr;

constexpr std::int64_t kOrigin = 1'800'000'000;

// Two targets fail in seconds 20 and 22 and return in seconds 40 and 42. The zone appears healed in
// second 42, and heals in second 50.
ZoneRecord make_zone(const std::string& scenario) {
  ZoneRecord zone{.scenario = scenario, .targets = {"rack-1"}, .origin = kOrigin};
  for (int second = 0; second < 60; ++second) {
    StatusSample sample{.seconds = static_cast<double>(second)};
    sample.unreachable_target_count =
        (second >= 20 && second < 40 ? 1 : 0) + (second >= 22 && second < 42 ? 1 : 0);
    sample.down_count = sample.unreachable_target_count;
    sample.status.mutable_config()->set_running_chain_changes(second == 43 ? 1 : 0);
    admin::ClusterStatus::Volumes& volumes = *sample.status.mutable_volumes();
    volumes.set_total(1);
    volumes.mutable_by_copy_count()->Resize(kCopyCount + 1, 0);
    volumes.set_by_copy_count(second >= 20 && second < 50 && second != 42 ? 2 : kCopyCount, 1);
    zone.observations.statuses.push_back(sample);
  }
  return zone;
}

// Writes a new block every second until second 60, with a latency of that second's number in ms. A
// replica misses those before second 44.
LoadRecord make_load(std::uint32_t shard, int first_second) {
  LoadRecord load{.shard = shard,
                  .shard_count = 2,
                  .targets = {"rack-1"},
                  .origin = kOrigin + first_second,
                  .has_history = true,
                  .is_read_back = true};
  load.report.timelines.resize(1);
  for (int second = first_second; second < 60; ++second) {
    load.report.timelines[0].emplace_back().write_latency.record(second * 1ms);
    if (second < 44) {
      load.missed_blocks.record(load.report.duration);
    }
    load.report.duration += 1s;
  }
  return load;
}

RunFiles make_files(const std::string& scenario) {
  return {.zones = {make_zone(scenario)}, .loads = {make_load(0, -4), make_load(1, 5)}};
}

std::string get_run_error(RunFiles files) {
  const Result<DrillRecord> record = merge_run_files(std::move(files), {});
  return record ? record->error.value_or(Error()).message : record.error().message;
}

TEST(MergeTest, AlignsRecordersThatStartedAtDifferentTimes) {
  const DrillRecord record = merge_run_files(make_files("steady"), {}).value();
  EXPECT_EQ(record.baseline.begin_seconds, 8);
  EXPECT_EQ(record.baseline.end_seconds, 60);
  const bench::Histogram latency = record.load.sum_windows(kUntouched, 30s, 31s).write_latency;
  EXPECT_EQ(latency.count, 2);
  EXPECT_GT(latency.get_quantile(0), 29ms);
  EXPECT_EQ(latency.maximum, 30ms);
}

TEST(MergeTest, DerivesOutageFromObservations) {
  const DrillRecord record = merge_run_files(make_files("restart"), {}).value();
  EXPECT_FALSE(record.error);
  EXPECT_EQ(record.baseline.end_seconds, 17);
  const Outage outage = record.outage.value_or(Outage());
  EXPECT_EQ(outage.period.begin_seconds, 19);
  EXPECT_EQ(outage.period.end_seconds, 39);
  EXPECT_EQ(outage.registration_seconds, 3);
  EXPECT_EQ(outage.rejoin_seconds, 5);
  EXPECT_EQ(outage.missed_bytes, kBlockSize * 2 * 25);
  EXPECT_EQ(record.heals.at(0).period.get_seconds(), 11);
}

TEST(MergeTest, PrefersTheOperatorsTimes) {
  const DrillRecord record =
      merge_run_files(make_files("restart"), {kOrigin + 18.5, kOrigin + 41.5}).value();
  EXPECT_EQ(record.baseline.end_seconds, 18);
  EXPECT_EQ(record.outage.value_or(Outage()).registration_seconds, 0.5);
}

TEST(MergeTest, HealOfLossStartsAtLastChangeOfServers) {
  const DrillRecord record = merge_run_files(make_files("return"), {}).value();
  EXPECT_FALSE(record.outage);
  EXPECT_EQ(record.heals.at(0).period.begin_seconds, 42);
}

TEST(MergeTest, ReportsIncompleteAndMismatchedRuns) {
  const std::vector<std::pair<std::function<void(RunFiles&)>, std::string>> cases = {
      {[](auto& files) { files.loads.pop_back(); }, "of 2 recorders, 1 read"},
      {[](auto& files) { files.loads[0].has_history = false; }, "1 knew the writes"},
      {[](auto& files) { files.loads[0].shard = 1; }, "two files of shard 1"},
      {[](auto& files) { files.loads[0].targets.clear(); }, "different --targets"},
      {[](auto& files) { files.loads[0].origin -= 100; }, "did not run together"},
      {[](auto& files) { files.loads[0].report.duration = 45s; }, "the load ended before"},
      {[](auto& files) { files.loads[1] = make_load(1, 16); }, "had a baseline"},
      {[](auto& files) { files.zones[0].observations.statuses.resize(15); }, "no target"},
      {[](auto& files) { files.zones[0].observations.statuses.resize(48); }, "had healed"},
      {[](auto& files) { files.zones.clear(); }, "0 files of observers"},
      {[](auto& files) { files.stores.emplace_back(1); }, "not output of"},
  };
  for (const auto& [modify, expected] : cases) {
    RunFiles files = make_files("partition");
    modify(files);
    EXPECT_THAT(get_run_error(std::move(files)), HasSubstr(expected));
  }
}

}  // namespace
}  // namespace catena::drill
