#include "bench/report.h"

#include <nlohmann/json.hpp>

template <>
struct nlohmann::adl_serializer<catena::Duration> {
  static void to_json(json& output, catena::Duration value) { output = value.count(); }
  static void from_json(const json& input, catena::Duration& value) {
    value = catena::Duration(input.get<catena::Duration::rep>());
  }
};

template <>
struct nlohmann::adl_serializer<catena::TimePoint> {
  static void to_json(json& output, catena::TimePoint value) { output = value.time_since_epoch(); }
  static void from_json(const json& input, catena::TimePoint& value) {
    value = catena::TimePoint(input.get<catena::Duration>());
  }
};

namespace catena::bench {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Histogram, count, maximum, buckets)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Statistics, read_latency, write_latency, read_bytes,
                                   written_bytes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(VolumeReport, name, group, request_count, longest_stall,
                                   longest_stall_start)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Failures, wrong_read_count, error_count, no_space_count,
                                   unanswered_count, messages)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Report, start_time, duration, window, timelines, volumes,
                                   failures, reconnect_count)

void Statistics::merge(const Statistics& other) {
  read_latency.merge(other.read_latency);
  write_latency.merge(other.write_latency);
  read_bytes += other.read_bytes;
  written_bytes += other.written_bytes;
}

Histogram Statistics::get_combined_latency() const {
  Histogram combined = read_latency;
  combined.merge(write_latency);
  return combined;
}

void Failures::merge(const Failures& other) {
  wrong_read_count += other.wrong_read_count;
  error_count += other.error_count;
  no_space_count += other.no_space_count;
  unanswered_count += other.unanswered_count;
  for (const std::string& message : other.messages) {
    add_message(message);
  }
}

void Failures::add_message(std::string message) {
  constexpr std::size_t kMaxMessageCount = 20;
  if (messages.size() < kMaxMessageCount) {
    messages.push_back(std::move(message));
  }
}

void Report::merge(const Report& other) {
  start_time = other.start_time;
  window = other.window;
  duration = std::max(duration, other.duration);
  timelines.resize(std::max(timelines.size(), other.timelines.size()));
  for (std::size_t group = 0; group < other.timelines.size(); ++group) {
    const std::vector<Statistics>& windows = other.timelines[group];
    timelines[group].resize(std::max(timelines[group].size(), windows.size()));
    for (std::size_t index = 0; index < windows.size(); ++index) {
      timelines[group][index].merge(windows[index]);
    }
  }
  volumes.insert(volumes.end(), other.volumes.begin(), other.volumes.end());
  failures.merge(other.failures);
  reconnect_count += other.reconnect_count;
}

Statistics Report::sum_windows(std::optional<std::uint32_t> group, Duration begin,
                               Duration end) const {
  Statistics sum;
  for (std::size_t group_index = 0; group_index < timelines.size(); ++group_index) {
    if (group && *group != group_index) {
      continue;
    }
    Duration window_start{};
    for (const Statistics& statistics : timelines[group_index]) {
      if (window_start >= begin && window_start < end) {
        sum.merge(statistics);
      }
      window_start += window;
    }
  }
  return sum;
}

nlohmann::json encode_report(const Report& report) { return report; }

Report decode_report(const nlohmann::json& json) { return json.get<Report>(); }

}  // namespace catena::bench
