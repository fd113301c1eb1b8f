// The steps that each client machine runs in a drill on an existing zone.
#pragma once

#include <filesystem>

#include "base/error.h"
#include "drill/options.h"
#include "settings/cluster_config.h"

namespace catena::drill {

struct PrepareOptions {
  std::filesystem::path state_file;
  std::uint32_t shard = 0;
  std::uint32_t shard_count = 1;
  std::uint64_t volume_count = 0;  // Of all shards.
  double usage = kDefaultUsage;
  std::vector<std::string> nbd_uris;
};

struct RecordOptions {
  std::filesystem::path state_file;
  std::filesystem::path output_file;
  NodeNames targets;  // Servers or racks.
  bench::Workload workload = make_default_workload();
  Duration duration = 24h;
  Duration timeout = 60s;
  std::uint32_t thread_count = 1;
};

// Creates and prefills one shard of the volumes. It may be repeated with the same state file.
Status prepare_volumes(const PrepareOptions& options, const ClusterConfig& cluster);
// Runs the load until the duration ends or a signal arrives, and reads every block back.
Status record_load(const RecordOptions& options, const ClusterConfig& cluster);

}  // namespace catena::drill
