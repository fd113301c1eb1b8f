#include "drill/judge.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <functional>

#include "drill/html_report.h"

namespace catena::drill {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::size_t kFaultSecond = 10;
constexpr std::size_t kHealSecond = 20;
constexpr std::size_t kEndSecond = 100;
constexpr std::uint64_t kBudget = 1000;

StatusSample make_sample(double seconds) {
  StatusSample sample{.seconds = seconds};
  sample.status.set_time(seconds);
  sample.status.mutable_servers()->set_total(3);
  sample.status.mutable_volumes()->mutable_by_copy_count()->Resize(kCopyCount + 1, 0);
  admin::ClusterStatus::Recovery& recovery = *sample.status.mutable_recovery();
  recovery.set_zone_bandwidth(kBudget);
  recovery.set_rack_bandwidth(kBudget);
  recovery.set_server_bandwidth(kBudget);
  recovery.set_heal_deadline(90);
  return sample;
}

// Returns a run that meets every target, most of them exactly.
DrillRecord make_record(FaultKind kind) {
  DrillRecord record{.baseline = {0, kFaultSecond},
                     .storm = Period{kFaultSecond, kEndSecond},
                     .heals = {{.period = {kHealSecond, kHealSecond + 10}, .is_finished = true}},
                     .is_budget_binding = true,
                     .outage = Outage{kind, {kFaultSecond, kHealSecond}, 160'000, 8000, 5, 5}};
  record.load.timelines.assign(1, std::vector<bench::Statistics>(kEndSecond));
  record.load.timelines[kUntouched][0].write_latency.record(10ms);
  record.load.timelines[kUntouched][kFaultSecond - 1].write_latency.record(10ms);
  for (std::size_t second = kFaultSecond; second < kEndSecond; ++second) {
    record.load.timelines[kUntouched][second].write_latency.record(11900us);
  }
  record.load.duration = kEndSecond * 1s;
  record.load.volumes.assign(200, {.group = kTouched, .request_count = 1, .longest_stall = 500ms});
  record.load.volumes[0].longest_stall = 1s;
  record.load.volumes.back() = {.group = kUntouched, .request_count = 1};
  record.load.volumes[1] = {.group = kIsolated, .request_count = 1, .longest_stall = 10s};
  Observations& observed = record.observations;
  for (std::size_t second = 0; second < kEndSecond; ++second) {
    observed.statuses.push_back(make_sample(static_cast<double>(second)));
    observed.probes.insert(observed.probes.end(), 2, {static_cast<double>(second), 0.2, true});
  }
  observed.probes[0].latency_seconds = 2;
  observed.traffic = {std::vector<double>(10 * kHealSecond), kBudget, kBudget, kBudget};
  observed.traffic.zone_bytes.resize(10 * (kHealSecond + 10), 95);
  observed.lowest_free_fraction = 0.05;
  observed.request_count = 1000;
  observed.shed_request_count = 9;
  record.initial_chains = {{1, {"storage-1", "storage-2", "storage-3"}}};
  record.final_chains = {{1, {"storage-3", "storage-1", "storage-2"}}};
  record.audit = StoreAudit{.store_count = 3};
  return record;
}

std::vector<std::string> list_failed_keys(const DrillRecord& record) {
  std::vector<std::string> keys;
  for (const Check& check : judge_drill(record)) {
    if (check.has_failed()) {
      keys.push_back(check.key);
    }
  }
  return keys;
}

void set_deadlines(DrillRecord& record, std::size_t first_second, std::optional<double> deadline) {
  for (StatusSample& sample : std::span(record.observations.statuses).subspan(first_second)) {
    sample.status.mutable_recovery()->clear_heal_deadline();
    if (deadline) {
      sample.status.mutable_recovery()->set_heal_deadline(*deadline);
    }
  }
}

admin::ClusterStatus& get_last_status(DrillRecord& record) {
  return record.observations.statuses.back().status;
}

// Delays one request of `second`, which is too few for the p99 of the whole storm.
void add_spike(DrillRecord& record, std::size_t second) {
  for (int index = 0; index < 1000; ++index) {
    record.load.timelines[kUntouched][kEndSecond - 1].write_latency.record(10ms);
  }
  record.load.timelines[kUntouched][second].write_latency.record(12100us);
}

std::string get_verdict(const DrillRecord& record, std::string_view key) {
  const std::vector<Check> checks = judge_drill(record);
  const auto check = std::ranges::find(checks, key, &Check::key);
  return check == checks.end() ? "absent" : check->get_verdict();
}

// Volume 0 has waited since before the command, and resumes `delay` after it.
void add_skip(DrillRecord& record, Duration delay) {
  record.outage.reset();
  record.skip_seconds = 15;
  record.load.volumes[0].longest_stall_start = 10s;
  record.load.volumes[0].longest_stall = 5s + delay;
}

TEST(JudgeTest, SkipCountsFromTheCommandOrALaterRequest) {
  DrillRecord record = make_record(FaultKind::kRestart);
  add_skip(record, 2s);
  record.load.volumes[2].longest_stall_start = 17s;
  EXPECT_THAT(list_failed_keys(record), IsEmpty());
  record.load.volumes[2].longest_stall = 2001ms;
  EXPECT_THAT(list_failed_keys(record), ElementsAre("skip"));
}

struct Violation {
  const char* key;
  std::function<void(DrillRecord&)> apply;
  FaultKind kind = FaultKind::kPartition;
};

std::vector<Violation> list_violations() {
  return {
      {"completed",
       [](auto& record) { record.error = make_error(ErrorCode::kIo, "crash").error(); }},
      {"correctness", [](auto& record) { record.failures.wrong_read_count = 1; }},
      {"correctness", [](auto& record) { record.failures.error_count = 1; }},
      {"correctness", [](auto& record) { record.failures.no_space_count = 1; }},
      {"correctness", [](auto& record) { record.failures.unanswered_count = 1; }},
      {"correctness", [](auto& record) { record.load.volumes.clear(); }, FaultKind::kRestart},
      {"untouched_latency",
       [](auto& record) { record.load.timelines[0][50].read_latency.record(12100us); }},
      {"untouched_latency", [](auto& record) { record.load.timelines[0].resize(kFaultSecond); }},
      {"untouched_latency", [](auto& record) { add_spike(record, kFaultSecond + 4); }},
      {"untouched_latency", [](auto& record) { add_spike(record, kFaultSecond + 5); }},
      {"untouched_latency", [](auto& record) { add_spike(record, kHealSecond + 9); }},
      {"resume", [](auto& record) { record.load.volumes[0].longest_stall = 1001ms; }},
      {"resume", [](auto& record) { record.load.volumes[0].longest_stall = 2501ms; },
       FaultKind::kLeaderPartition},
      {"resume",
       [](auto& record) { std::fill_n(record.load.volumes.begin(), 4, record.load.volumes[0]); }},
      {"resume", [](auto& record) { record.load.volumes = {record.load.volumes[1]}; }},
      {"skip", [](auto& record) { add_skip(record, 2001ms); }},
      {"skip", [](auto& record) { add_skip(record, -1s); }},
      {"new_copies", [](auto& record) { record.observations.new_copy_count = 1; }},
      {"new_copies", [](auto& record) { record.final_chains[1][0] = "storage-4"; }},
      {"copied_bytes", [](auto& record) { record.outage->missed_bytes = 7900; }},
      {"copied_bytes", [](auto& record) { record.outage->missed_bytes = 0; }},
      {"heal_time",
       [](auto& record) {
         record.is_budget_binding = false;
         record.heals[0].period.end_seconds = kHealSecond + 61;
         record.outage->missed_bytes = 21 * kBudget;
         record.outage->target_bytes = 20 * record.outage->missed_bytes;
       }},
      {"fast_heal",
       [](auto& record) {
         record.is_budget_binding = false;
         record.heals[0].period.end_seconds = kHealSecond + 21;
       }},
      {"registration", [](auto& record) { record.outage->registration_seconds = 5.1; },
       FaultKind::kRestart},
      {"deadline", [](auto& record) { set_deadlines(record, 0, kHealSecond + 9); }},
      {"deadline", [](auto& record) { set_deadlines(record, 0, std::nullopt); }},
      {"deadline",
       [](auto& record) {  // The leader postpones a deadline that it would miss.
         set_deadlines(record, 0, kHealSecond + 9);
         set_deadlines(record, kHealSecond + 5, 90);
       }},
      {"deadline", [](auto& record) { set_deadlines(record, kHealSecond + 5, kHealSecond + 9); }},
      {"budget", [](auto& record) { ++record.observations.traffic.zone_peak; }},
      {"budget", [](auto& record) { ++record.observations.traffic.rack_peak; }},
      {"budget", [](auto& record) { ++record.observations.traffic.server_peak; }},
      {"budget",
       [](auto& record) {
         record.observations.traffic.received_bytes = 9500;
         record.observations.traffic.captured_bytes = 9499;
       }},
      {"budget_use", [](auto& record) { record.heals[0].period.end_seconds += 1; }},
      {"free_space", [](auto& record) { record.observations.lowest_free_fraction = 0.049; }},
      {"free_space", [](auto& record) { record.audit->lowest_free_fraction = 0.049; }},
      {"free_space",
       [](auto& record) {
         record.is_filling = true;
         record.observations.lowest_free_fraction_after_copy = 0.049;
       }},
      {"config_latency", [](auto& record) { record.observations.probes[0].latency_seconds = 2.1; }},
      {"config_latency", [](auto& record) { record.observations.probes[9].is_answered = false; }},
      {"config_latency",
       [](auto& record) { record.observations.probes.resize(204, {50, 0.21, true}); }},
      {"config_latency", [](auto& record) { record.observations.probes[9].is_stale = true; }},
      {"config_latency", [](auto& record) { record.observations.probes.clear(); }},
      {"retry_afters", [](auto& record) { ++record.observations.shed_request_count; }},
      {"retry_afters",
       [](auto& record) { record.observations.probes.resize(203, {50, 0.1, true, true}); }},
      {"settled",
       [](auto& record) { get_last_status(record).mutable_space()->set_reserved_bytes(1); }},
      {"settled", [](auto& record) { get_last_status(record).mutable_volumes()->set_total(1); }},
      {"settled",
       [](auto& record) { get_last_status(record).mutable_volumes()->set_pending_deletions(1); }},
      {"leaks", [](auto& record) { --record.audit->store_count; }},
      {"leaks", [](auto& record) { record.audit->leaked_block_count = 1; }},
      {"leaks", [](auto& record) { record.audit->damaged_block_count = 1; }},
      {"leaks", [](auto& record) { record.audit->leaked_replica_count = 1; }},
      {"leaks", [](auto& record) { record.audit->missing_replica_count = 1; }},
      {"leaks", [](auto& record) { record.audit->diverged_volume_count = 1; }},
  };
}

TEST(JudgeTest, PassesRunThatMeetsEveryTargetAndHasViolationForEachCheck) {
  const std::vector<Violation> violations = list_violations();
  for (const FaultKind kind : {FaultKind::kPartition, FaultKind::kRestart}) {
    for (const Check& check : judge_drill(make_record(kind))) {
      EXPECT_TRUE(check.is_passed) << check.key << ": " << check.measured;
      EXPECT_GT(std::ranges::count(violations, check.key, &Violation::key), 0) << check.key;
    }
  }
}

TEST(JudgeTest, EachViolationFailsOnlyItsCheck) {
  std::size_t index = 0;
  for (const Violation& violation : list_violations()) {
    DrillRecord record = make_record(violation.kind);
    violation.apply(record);
    EXPECT_THAT(list_failed_keys(record), ElementsAre(violation.key)) << "violation " << index;
    ++index;
  }
}

TEST(JudgeTest, AppliesOnlyTheDeadlineIfOverFivePercentWasMissed) {
  DrillRecord record = make_record(FaultKind::kPartition);
  record.is_budget_binding = false;
  record.heals[0].period.end_seconds = kHealSecond + 61;
  record.outage.value().missed_bytes = 21 * kBudget;
  record.outage.value().target_bytes = (20 * 21 * kBudget) - 1;
  EXPECT_THAT(list_failed_keys(record), IsEmpty());
  EXPECT_EQ(get_verdict(record, "heal_time"), "not applicable");
  EXPECT_EQ(get_verdict(record, "fast_heal"), "not applicable");
}

TEST(JudgeTest, UntouchedLatencyIsNotApplicableWithoutUntouchedVolumes) {
  DrillRecord record = make_record(FaultKind::kPartition);
  record.load.volumes.pop_back();
  record.load.timelines.clear();
  EXPECT_EQ(get_verdict(record, "untouched_latency"), "not applicable");
}

TEST(JudgeTest, UnsteadyBaselineGivesNoPass) {
  for (const std::size_t slow_second : {std::size_t{0}, kFaultSecond - 1}) {
    DrillRecord record = make_record(FaultKind::kPartition);
    bench::Histogram& latency = record.load.timelines[kUntouched][slow_second].write_latency;
    latency.record(14ms);
    EXPECT_EQ(get_verdict(record, "untouched_latency"), "pass");
    latency.record(16ms);
    EXPECT_EQ(get_verdict(record, "untouched_latency"), "not applicable");
  }
}

TEST(JudgeTest, PhaseFailsAgainstTheSlowerHalfOfAnUnsteadyBaseline) {
  DrillRecord record = make_record(FaultKind::kPartition);
  record.load.timelines[kUntouched][0].write_latency.record(100ms);
  record.load.timelines[kUntouched][kFaultSecond].write_latency.record(125ms);
  EXPECT_EQ(get_verdict(record, "untouched_latency"), "FAIL");
}

TEST(JudgeTest, AcceptsAStaleAnswerIfTheScenarioRemovesTheLeader) {
  DrillRecord record = make_record(FaultKind::kLeaderPartition);
  record.is_leader_removed = true;
  record.observations.probes[9].is_stale = true;
  EXPECT_THAT(list_failed_keys(record), IsEmpty());
}

TEST(HtmlReportTest, StartsWithTheVerdictAndNamesAnUnfinishedHeal) {
  DrillRecord record = make_record(FaultKind::kPartition);
  const auto get_text_before_title = [&record] {
    const std::string page = format_html_report(record, judge_drill(record));
    return page.substr(0, page.find("<h1>"));
  };
  EXPECT_THAT(get_text_before_title(), testing::HasSubstr("PASSED all"));
  record.heals[0].is_finished = false;
  EXPECT_THAT(get_text_before_title(),
              testing::AllOf(testing::HasSubstr("FAILED"), testing::HasSubstr("never finished")));
}

TEST(JudgeTest, MissedBlocksAreUnknownOnlyAfterAnElectionThatFollowsTheFault) {
  for (const std::size_t election_second : {kHealSecond - 1, kHealSecond + 5}) {
    DrillRecord record = make_record(FaultKind::kPartition);
    record.outage->missed_bytes = 100;
    for (std::size_t second = 0; second < kEndSecond; ++second) {
      record.observations.statuses[second].status.mutable_config()->set_term(
          second < election_second ? 1 : 2);
    }
    const std::vector<Check> checks = judge_drill(record);
    const Check& check = *std::ranges::find(checks, "copied_bytes", &Check::key);
    EXPECT_FALSE(check.is_passed);
    EXPECT_EQ(check.is_applicable, election_second < kHealSecond);
  }
}

}  // namespace
}  // namespace catena::drill
