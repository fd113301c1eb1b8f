#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "base/block.h"
#include "base/clock.h"
#include "bench/workload.h"

namespace catena::drill {

using NodeNames = std::vector<std::string>;

struct ReportFiles {
  std::filesystem::path html_file = "drill-report.html";
  std::filesystem::path json_file;     // Optional.
  std::filesystem::path picture_file;  // Optional.
};

inline constexpr double kDefaultUsage = 0.85;

inline constexpr double kDefaultRate = 1000;

inline bench::Workload make_default_workload(double rate = kDefaultRate) {
  return {.rate = rate, .read_fraction = 0.2, .volume_skew = 0.99, .block_skew = 0.99};
}

// The options of a drill on a local cluster.
struct DrillOptions {
  std::string scenario;
  std::uint64_t seed = 1;

  std::filesystem::path directory;  // Empty for a new one in /dev/shm.
  std::uint32_t server_count = 30;
  std::uint32_t rack_count = 10;
  std::uint32_t gateway_count = 0;  // 0 means at least 4, and one for every 7,500 volumes.
  std::uint64_t capacity_bytes = 64 * kMiB;
  bool keeps_directory = false;

  NodeNames targets;                       // The servers that may fail; empty means all.
  std::vector<std::string> server_faults;  // For `slow-server`; empty means all.

  std::uint64_t volume_count = 0;           // 0 means 200 replicas for each server.
  std::uint64_t snapshot_volume_count = 0;  // See SnapshotLoad.
  double usage = kDefaultUsage;
  bench::Workload workload = make_default_workload(0);  // A rate of 0 means the scenario's.
  Duration warmup_duration{};                           // 0 means a quarter of the baseline.
  Duration baseline_duration = 15s;
  Duration fault_duration{};  // 0 means the scenario's default.
  Duration tail_duration = 5s;
  Duration heal_timeout = 10min;
  std::vector<std::string> settings;  // "KEY=VALUE"; they override the scenario's.

  ReportFiles report_files;
};

inline std::uint64_t get_volume_count(const DrillOptions& options, std::uint64_t server_count) {
  return options.volume_count != 0 ? options.volume_count : server_count * 200 / 3;
}

}  // namespace catena::drill
