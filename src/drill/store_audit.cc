#include "drill/store_audit.h"

#include <algorithm>
#include <fstream>
#include <nlohmann/json.hpp>
#include <set>
#include <thread>

#include "base/assign_or_return.h"
#include "base/file.h"
#include "deploy/process.h"
#include "drill/interruption.h"

namespace catena::drill {
namespace {

using nlohmann::json;

constexpr Duration kFsckTimeout = 1h;

// An error message may replace the JSON array or follow it.
Result<json> read_fsck_output(const std::filesystem::path& path) {
  std::ifstream output(path);
  if (output.peek() != '[') {
    std::string line;
    std::getline(output, line);
    return make_error(ErrorCode::kCorruption, "fsck failed: {}", line);
  }
  try {
    json entries;
    output >> entries;
    for (const json& entry : entries) {
      if (entry.contains("error")) {
        return make_error(ErrorCode::kCorruption, "fsck failed: {}",
                          entry["error"].get<std::string>());
      }
    }
    return entries;
  } catch (const json::exception& error) {
    return make_error(ErrorCode::kCorruption, "the output of fsck in '{}' is incomplete: {}",
                      path.string(), error.what());
  }
}

}  // namespace

Result<std::vector<json>> run_fsck(std::span<const LocalNode> servers,
                                   const std::filesystem::path& directory) {
  CATENA_RETURN_IF_ERROR(create_private_directory(directory));
  const std::size_t process_count =
      std::min<std::size_t>(servers.size(), 1 + (std::thread::hardware_concurrency() / 2));
  const auto get_file = [&](std::size_t process, const char* extension) {
    return directory / fmt::format("{}.{}", process, extension);
  };
  for (std::size_t process = 0; process < process_count; ++process) {
    std::vector<std::string> arguments{"fsck", "--json"};
    for (std::size_t index = process; index < servers.size(); index += process_count) {
      arguments.push_back(servers[index].config_file);
    }
    CATENA_RETURN_IF_ERROR(
        spawn_process(arguments, get_file(process, "json"), get_file(process, "pid")));
  }
  std::vector<json> stores;
  for (std::size_t process = 0; process < process_count; ++process) {
    CATENA_RETURN_IF_ERROR(wait_for_condition(
        [&] { return !find_process(get_file(process, "pid")); }, kFsckTimeout, "fsck has ended"));
    CATENA_ASSIGN_OR_RETURN(json entries, read_fsck_output(get_file(process, "json")));
    std::ranges::move(entries, std::back_inserter(stores));
  }
  return stores;
}

StoreAudit audit_stores(const std::vector<json>& stores, const ChainMap& chains) {
  StoreAudit audit{.store_count = stores.size()};
  for (const auto& [id, chain] : chains) {
    audit.missing_replica_count += chain.size();
  }
  std::map<VolumeId, std::string> digests;
  std::set<VolumeId> diverged_volumes;
  for (const json& store : stores) {
    const auto get_count = [&](const char* key) { return store.at(key).get<std::uint64_t>(); };
    audit.leaked_block_count += get_count("leaked_blocks") + get_count("misallocated_blocks");
    audit.damaged_block_count +=
        get_count("damaged_blocks") + get_count("damaged_pages") + get_count("lost_ranges");
    audit.lowest_free_fraction = std::min(audit.lowest_free_fraction,
                                          1 - (static_cast<double>(get_count("used_blocks")) /
                                               static_cast<double>(get_count("capacity_blocks"))));
    for (const json& replica : store.at("replicas")) {
      const VolumeId id = replica.at("volume_id").get<std::uint64_t>();
      const auto chain = chains.find(id);
      if (chain == chains.end() ||
          std::ranges::count(chain->second, store.at("server").get<std::string>()) == 0) {
        ++audit.leaked_replica_count;
        continue;
      }
      --audit.missing_replica_count;
      const std::string digest = replica.at("digest");
      if (digests.try_emplace(id, digest).first->second != digest) {
        diverged_volumes.insert(id);
      }
    }
  }
  audit.diverged_volume_count = diverged_volumes.size();
  return audit;
}

}  // namespace catena::drill
