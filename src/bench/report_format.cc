#include "bench/report_format.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/block.h"

namespace catena::bench {
namespace {

using Json = nlohmann::ordered_json;

double to_microseconds(Duration duration) { return static_cast<double>(duration.count()) / 1e3; }

Json summarize_latency(const Histogram& latency, std::uint64_t byte_count, Duration duration) {
  return {{"count", latency.count},
          {"per_second", static_cast<double>(latency.count) / to_seconds(duration)},
          {"mib_per_second", static_cast<double>(byte_count) / kMiB / to_seconds(duration)},
          {"p50_us", to_microseconds(latency.get_quantile(0.5))},
          {"p99_us", to_microseconds(latency.get_quantile(0.99))},
          {"p999_us", to_microseconds(latency.get_quantile(0.999))},
          {"max_us", to_microseconds(latency.maximum)}};
}

Json summarize_statistics(const Statistics& sum, Duration duration) {
  return {{"all", summarize_latency(sum.get_combined_latency(), sum.read_bytes + sum.written_bytes,
                                    duration)},
          {"read", summarize_latency(sum.read_latency, sum.read_bytes, duration)},
          {"write", summarize_latency(sum.write_latency, sum.written_bytes, duration)}};
}

Json summarize_group(const Report& report, std::optional<std::uint32_t> group) {
  Json summary = summarize_statistics(report.sum_windows(group), report.duration);
  Json& windows = summary["windows"] = Json::array();
  for (Duration start{}; start < report.duration; start += report.window) {
    windows.push_back(summarize_statistics(report.sum_windows(group, start, start + report.window),
                                           std::min(report.window, report.duration - start)));
    windows.back()["start_seconds"] = to_seconds(start);
  }
  return summary;
}

std::string format_rows(std::string_view label, const Json& summary) {
  std::string text;
  for (const char* operation : {"read", "write"}) {
    const Json& row = summary[operation];
    if (row["count"] > 0) {
      text += fmt::format("{:<10}{:<6}{:>11.0f}{:>9.1f}{:>10.0f}{:>10.0f}{:>10.0f}{:>10.0f}\n",
                          label, operation, row["per_second"].get<double>(),
                          row["mib_per_second"].get<double>(), row["p50_us"].get<double>(),
                          row["p99_us"].get<double>(), row["p999_us"].get<double>(),
                          row["max_us"].get<double>());
    }
  }
  return text;
}

}  // namespace

Json summarize_report(const Report& report) {
  Json summary = {{"duration_seconds", to_seconds(report.duration)},
                  {"wrong_reads", report.failures.wrong_read_count},
                  {"errors", report.failures.error_count},
                  {"no_space_errors", report.failures.no_space_count},
                  {"unanswered", report.failures.unanswered_count},
                  {"failure_messages", report.failures.messages},
                  {"reconnects", report.reconnect_count},
                  {"total", summarize_group(report, std::nullopt)},
                  {"groups", Json::array()},
                  {"volumes", Json::array()}};
  for (std::uint32_t group = 0; group < report.timelines.size(); ++group) {
    summary["groups"].push_back(summarize_group(report, group));
  }
  for (const VolumeReport& volume : report.volumes) {
    summary["volumes"].push_back(
        {{"name", volume.name},
         {"group", volume.group},
         {"requests", volume.request_count},
         {"longest_stall_seconds", to_seconds(volume.longest_stall)},
         {"longest_stall_start_seconds", to_seconds(volume.longest_stall_start)}});
  }
  return summary;
}

std::string format_report(const Report& report, bool shows_timeline) {
  const Json summary = summarize_report(report);
  std::string text = fmt::format("{:<16}{:>11}{:>9}{:>10}{:>10}{:>10}{:>10}\n", "", "requests/s",
                                 "MiB/s", "p50 us", "p99 us", "p99.9 us", "max us");
  for (const Json& window : shows_timeline ? summary["total"]["windows"] : Json::array()) {
    text += format_rows(fmt::format("{:g} s", window["start_seconds"].get<double>()), window);
  }
  const Json& groups = summary["groups"];
  for (std::size_t group = 0; groups.size() > 1 && group < groups.size(); ++group) {
    text += format_rows(fmt::format("group {}", group), groups[group]);
  }
  text += format_rows("total", summary["total"]);

  const auto slowest = std::ranges::max_element(report.volumes, {}, &VolumeReport::longest_stall);
  if (slowest != report.volumes.end()) {
    text += fmt::format("longest stall: {:.3f} s on volume '{}', from {:.3f} s\n",
                        to_seconds(slowest->longest_stall), slowest->name,
                        to_seconds(slowest->longest_stall_start));
  }
  const Failures& failures = report.failures;
  text += fmt::format("wrong reads: {}, errors: {}, ENOSPC: {}, unanswered: {}, reconnects: {}\n",
                      failures.wrong_read_count, failures.error_count, failures.no_space_count,
                      failures.unanswered_count, report.reconnect_count);
  for (const std::string& message : failures.messages) {
    text += message + "\n";
  }
  return text;
}

}  // namespace catena::bench
