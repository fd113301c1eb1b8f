#include <memory>
#include <nlohmann/json.hpp>

#include "base/assign_or_return.h"
#include "base/units.h"
#include "cli/commands.h"
#include "command/command.h"
#include "io/file_disk.h"
#include "store/check.h"

namespace catena {
namespace {

struct FsckOptions {
  std::vector<std::string> paths;
  bool is_json = false;
};

// Accepts a store, a data directory or a node's configuration file.
Result<std::filesystem::path> find_store(const std::filesystem::path& path) {
  if (path.extension() == ".toml") {
    CATENA_ASSIGN_OR_RETURN(const NodeConfig config, load_node_config(path));
    return config.get_store_path();
  }
  return is_directory(path) ? NodeConfig{.data_directory = path}.get_store_path() : path;
}

Result<StoreReport> check_store_file(UringLoop& loop, const std::filesystem::path& path) {
  CATENA_ASSIGN_OR_RETURN(const std::unique_ptr<FileDisk> disk,
                          FileDisk::open(loop, path, {.is_read_only = true}));
  Result<StoreReport> report;
  check_store(loop, *disk, [&](Result<StoreReport> result) {
    report = std::move(result);
    loop.stop();
  });
  loop.run();
  if (!report) {
    return make_error(report.error().code, "store '{}': {}", path.string(), report.error().message);
  }
  std::erase_if(report->replicas, [](const ReplicaReport& replica) { return replica.volume == 0; });
  return report;
}

nlohmann::ordered_json describe_store(const std::filesystem::path& path,
                                      const StoreReport& report) {
  nlohmann::ordered_json replicas = nlohmann::json::array();
  for (const ReplicaReport& replica : report.replicas) {
    replicas.push_back({{"volume_id", std::uint64_t{replica.volume}},
                        {"commit_index", std::uint64_t{replica.commit_index}},
                        {"snapshot_count", replica.snapshot_count},
                        {"used_blocks", replica.used_blocks},
                        {"uncommitted_blocks", replica.uncommitted_blocks},
                        {"damaged_blocks", replica.damaged_blocks},
                        {"damaged_pages", replica.damaged_pages},
                        {"lost_ranges", replica.lost_ranges},
                        {"digest", fmt::format("{:016x}", replica.digest)}});
  }
  return {{"path", path},
          {"server", format_node_id(report.identity.node)},
          {"cluster_id", fmt::format("{:016x}", report.identity.cluster_id)},
          {"clean", report.is_clean()},
          {"capacity_blocks", report.capacity_blocks},
          {"used_blocks", report.used_blocks},
          {"leaked_blocks", report.leaked_blocks},
          {"misallocated_blocks", report.misallocated_blocks},
          {"damaged_blocks", report.damaged_blocks},
          {"damaged_pages", report.damaged_pages},
          {"lost_ranges", report.lost_ranges},
          {"replicas", replicas}};
}

std::string summarize_store(const StoreReport& report) {
  return fmt::format(
      "{}: {} replicas, {} blocks used ({} of {}), {} leaked, {} misallocated, {} damaged, {} "
      "damaged map pages, {} lost ranges",
      report.identity.node, report.replicas.size(), report.used_blocks,
      format_size(report.used_blocks * kBlockSize),
      format_size(report.capacity_blocks * kBlockSize), report.leaked_blocks,
      report.misallocated_blocks, report.damaged_blocks, report.damaged_pages, report.lost_ranges);
}

Status check_stores(const FsckOptions& options) {
  CATENA_ASSIGN_OR_RETURN(const std::unique_ptr<UringLoop> loop, UringLoop::create());
  nlohmann::ordered_json entries = nlohmann::json::array();
  Status status;
  for (const std::string& argument : options.paths) {
    CATENA_ASSIGN_OR_RETURN(const std::filesystem::path path, find_store(argument));
    CATENA_ASSIGN_OR_RETURN(const StoreReport report, check_store_file(*loop, path));
    if (options.is_json) {
      entries.push_back(describe_store(path, report));
    } else {
      fmt::print("{}\n", summarize_store(report));
    }
    if (!report.is_clean() && status) {
      status = make_error(ErrorCode::kCorruption, "store '{}' is not clean: {}", path.string(),
                          summarize_store(report));
    }
  }
  if (options.is_json) {
    fmt::print("{}\n", entries.dump(2));
  }
  return status;
}

}  // namespace

void add_fsck_command(CLI::App& program) {
  const auto options = std::make_shared<FsckOptions>();
  CLI::App& command = *program.add_subcommand(
      "fsck", "Check the stores of stopped servers and report used, leaked and damaged blocks");
  command.add_option("PATH", options->paths, "A data directory, store file, device or node.toml")
      ->required();
  command.add_flag("--json", options->is_json, "Print a JSON list with one entry for each store");
  set_action(command, [options] { return check_stores(*options); });
}

}  // namespace catena
