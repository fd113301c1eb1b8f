// The files through which the machines of a drill on an existing zone pass their data. Each is a
// CBOR map with a kind and a version, compressed with gzip.
#pragma once

#include <cstdint>
#include <filesystem>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "bench/report.h"
#include "drill/monitor.h"
#include "drill/written_blocks.h"
#include "drill/zone.h"

namespace catena::drill {

// What a client machine keeps between runs.
struct ClientState {
  std::uint64_t cluster_id = 0;
  std::uint32_t shard = 0;
  std::uint32_t shard_count = 0;
  VolumeSet volumes;
  // Empty while a process writes the volumes, and so after one that was killed.
  std::vector<bench::VolumeState> models;
};

// What one recorder measured.
struct LoadRecord {
  std::uint32_t shard = 0;
  std::uint32_t shard_count = 0;
  VolumeSet volumes;
  NodeNames targets;  // As given by the operator.
  double rate = 0;
  double read_fraction = 0;
  std::int64_t origin = 0;   // The Unix time in seconds from which `report` counts.
  bool has_history = false;  // Reads were checked against the writes of all earlier runs.
  bool is_read_back = false;
  bench::Report report;
  WrittenBlocks missed_blocks;
};

// What the observer measured.
struct ZoneRecord {
  std::string scenario;
  NodeNames targets;  // As given by the operator.
  std::uint64_t target_bytes = 0;
  std::int64_t origin = 0;  // The Unix time in seconds from which `observations` count.
  admin::ClusterStatus initial_status;
  ChainMap initial_chains;
  Observations observations;
  // At the end:
  NodeNames removed_servers;
  ChainMap chains;
  std::vector<Rejoin> rejoins;
};

struct RunFiles {
  std::vector<ZoneRecord> zones;
  std::vector<LoadRecord> loads;
  std::vector<nlohmann::json> stores;  // Entries of `catena fsck --json`.
};

Status save_file(const std::filesystem::path& path, const ClientState& state);
Status save_file(const std::filesystem::path& path, const LoadRecord& record);
Status save_file(const std::filesystem::path& path, const ZoneRecord& record);
Result<ClientState> load_client_state(const std::filesystem::path& path);
// Adds a LoadRecord, a ZoneRecord, or the plain or compressed output of `catena fsck --json`.
Status load_run_file(const std::filesystem::path& path, RunFiles& files);

// The start of the current second of the wall clock. Machines that count from such an origin have
// aligned windows, and a later jump of the wall clock does not affect them.
struct Origin {
  std::int64_t unix_seconds = 0;
  TimePoint time;
};
Origin get_origin();

}  // namespace catena::drill
