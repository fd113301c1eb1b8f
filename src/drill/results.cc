#include "drill/results.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/file.h"
#include "drill/html_report.h"
#include "drill/judge.h"
#include "drill/latency_summary.h"

namespace catena::drill {
namespace {

// Returns one entry for each second of the load.
nlohmann::ordered_json describe_timeline(const DrillRecord& record) {
  nlohmann::ordered_json timeline = nlohmann::ordered_json::array();
  const std::vector<StatusSample>& samples = record.observations.statuses;
  for (int second = 0; second + 1 <= to_seconds(record.load.duration); ++second) {
    const Period period{second + 0.0, second + 1.0};
    nlohmann::ordered_json& entry = timeline.emplace_back();
    entry["seconds"] = second;
    entry["p99_ms"] = 1000 * get_latency_seconds(record, period, std::nullopt, 0.99);
    entry["max_ms"] = 1000 * get_latency_seconds(record, period, std::nullopt, 1);
    entry["untouched_p99_ms"] = 1000 * get_untouched_p99_seconds(record, period);
    entry["copied_bytes"] =
        record.observations.traffic.sum_bytes(period.begin_seconds, period.end_seconds);
    const auto sample =
        std::ranges::lower_bound(samples, period.end_seconds, {}, &StatusSample::seconds);
    if (sample != samples.end()) {
      entry["completed_chain_changes"] = sample->status.config().completed_chain_changes();
      entry["running_chain_changes"] = sample->status.config().running_chain_changes();
      entry["granted_bandwidth"] = sample->status.recovery().granted_bandwidth();
      entry["healthy_volumes"] = sample->status.volumes().healthy();
    }
  }
  return timeline;
}

std::string format_json_report(const DrillRecord& record, const std::vector<Check>& checks) {
  nlohmann::ordered_json result{{"scenario", record.scenario},
                                {"description", record.description},
                                {"passed", std::ranges::none_of(checks, &Check::has_failed)}};
  result["peak_zone_budget_fraction"] =
      record.observations.traffic.zone_peak /
      static_cast<double>(record.get_final_status().recovery().zone_bandwidth());
  for (const Check& check : checks) {
    result["checks"][check.key] = {
        {"promise", check.promise},
        {"measured", check.measured},
        {"passed", check.is_applicable ? nlohmann::ordered_json(check.is_passed) : nullptr}};
  }
  result["not_checked"] =
      record.audit ? std::vector<std::string>() : std::vector<std::string>{"leaks"};
  if (record.outage) {
    result["isolated_write_fraction"] = get_isolated_write_fraction(record);
  }
  result["latency"] = describe_latencies(record);
  for (const Event& event : record.events) {
    result["events"].push_back({{"seconds", event.seconds}, {"description", event.description}});
  }
  result["timeline"] = describe_timeline(record);
  return result.dump(2, ' ', false, nlohmann::json::error_handler_t::replace) + "\n";
}

}  // namespace

Status publish_results(const DrillRecord& record, const ReportFiles& files) {
  if (record.observations.statuses.empty()) {
    return make_error(ErrorCode::kUnavailable, "the config service answered no status request");
  }
  fmt::print("{}", format_latencies(record));
  const std::vector<Check> checks = judge_drill(record);
  std::vector<std::string> failed_keys;
  for (const Check& check : checks) {
    fmt::print("{}  {}: {}\n", check.get_verdict(), check.promise, check.measured);
    if (check.has_failed()) {
      failed_keys.push_back(check.key);
    }
  }
  if (!record.audit) {
    fmt::print("not checked  {}\n", kMissingAuditMessage);
  }
  CATENA_RETURN_IF_ERROR(
      write_file(files.html_file, format_html_report(record, checks), kPublicFileMode));
  if (!files.json_file.empty()) {
    CATENA_RETURN_IF_ERROR(
        write_file(files.json_file, format_json_report(record, checks), kPublicFileMode));
  }
  if (!files.picture_file.empty()) {
    CATENA_RETURN_IF_ERROR(write_file(files.picture_file, format_picture(record), kPublicFileMode));
  }
  fmt::print("report: {}\n", files.html_file.string());
  if (!failed_keys.empty()) {
    return make_error(ErrorCode::kFailedPrecondition, "drill '{}' failed: {}", record.scenario,
                      fmt::join(failed_keys, ", "));
  }
  return {};
}

}  // namespace catena::drill
