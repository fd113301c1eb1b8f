#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "base/block.h"
#include "base/clock.h"
#include "bench/workload.h"

namespace catena::drill {

struct DrillOptions {
  std::string scenario;
  std::uint64_t seed = 1;

  // For a local cluster.
  std::filesystem::path directory;  // Empty for a new one in /dev/shm.
  std::uint32_t server_count = 30;
  std::uint32_t rack_count = 10;
  std::uint32_t gateway_count = 0;  // 0 means at least 4, and one for every 7,500 volumes.
  std::uint64_t capacity_bytes = 64 * kMiB;
  bool keeps_directory = false;

  // For an existing cluster, in which the operator injects the faults.
  std::filesystem::path cluster_file;
  std::vector<std::string> nbd_uris;  // Empty means the gateways of the cluster file.
  std::vector<std::string> victims;   // Empty means a random choice.

  std::uint64_t volume_count = 0;  // 0 means 200 replicas for each server.
  double usage = 0.85;
  bench::Workload workload{
      .rate = 1000, .read_fraction = 0.2, .volume_skew = 0.99, .block_skew = 0.99};
  Duration baseline_duration = 15s;
  Duration fault_duration{};  // 0 means the scenario's default.
  Duration tail_duration = 5s;
  Duration heal_timeout = 10min;
  std::vector<std::string> settings;  // "KEY=VALUE"; they override the scenario's.

  std::filesystem::path report_file = "drill-report.html";
  std::filesystem::path json_file;
};

inline std::uint64_t get_volume_count(const DrillOptions& options, std::uint64_t server_count) {
  return options.volume_count != 0 ? options.volume_count : server_count * 200 / 3;
}

}  // namespace catena::drill
