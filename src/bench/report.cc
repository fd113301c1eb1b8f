#include "bench/report.h"

#include <algorithm>

namespace catena::bench {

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

}  // namespace catena::bench
