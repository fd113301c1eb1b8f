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

bool is_intact(const StoreReport& report) {
  return report.is_clean() && report.damaged_superblock_copies == 0;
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
          {"clean", is_intact(report)},
          {"capacity_blocks", report.capacity_blocks},
          {"used_blocks", report.used_blocks},
          {"leaked_blocks", report.leaked_blocks},
          {"misallocated_blocks", report.misallocated_blocks},
          {"damaged_blocks", report.damaged_blocks},
          {"damaged_pages", report.damaged_pages},
          {"lost_ranges", report.lost_ranges},
          {"damaged_superblock_copies", report.damaged_superblock_copies},
          {"replicas", replicas}};
}

nlohmann::ordered_json describe_failure(const std::filesystem::path& path, const Error& error) {
  return {{"path", path}, {"clean", false}, {"error", error.message}};
}

std::string summarize_store(const StoreReport& report) {
  return fmt::format(
      "{}: {} replicas, {} blocks used ({} of {}), {} leaked, {} misallocated, {} damaged, {} "
      "damaged map pages, {} lost ranges{}",
      report.identity.node, report.replicas.size(), report.used_blocks,
      format_size(report.used_blocks * kBlockSize),
      format_size(report.capacity_blocks * kBlockSize), report.leaked_blocks,
      report.misallocated_blocks, report.damaged_blocks, report.damaged_pages, report.lost_ranges,
      report.damaged_superblock_copies == 0
          ? ""
          : fmt::format("; {} of the 2 copies of the superblock in block 0 are damaged, which the "
                        "next start repairs",
                        report.damaged_superblock_copies));
}

Status check_stores(const FsckOptions& options) {
  CATENA_ASSIGN_OR_RETURN(const std::unique_ptr<UringLoop> loop, UringLoop::create());
  nlohmann::ordered_json entries = nlohmann::json::array();
  Status status;
  for (const std::string& argument : options.paths) {
    const Result<std::filesystem::path> store_path = find_store(argument);
    const std::filesystem::path path = store_path.value_or(argument);
    const Result<StoreReport> report =
        store_path ? check_store_file(*loop, path) : std::unexpected(store_path.error());
    if (options.is_json) {
      entries.push_back(report ? describe_store(path, *report)
                               : describe_failure(path, report.error()));
    } else if (report || options.paths.size() > 1) {
      fmt::print("{}\n", report ? summarize_store(*report) : report.error().message);
    }
    if (status && !report) {
      status = std::unexpected(report.error());
    } else if (status && !is_intact(*report)) {
      status = make_error(ErrorCode::kCorruption, "store '{}' is not clean: {}", path.string(),
                          summarize_store(*report));
    }
  }
  if (options.is_json) {
    fmt::print("{}\n", entries.dump(2, ' ', false, nlohmann::json::error_handler_t::replace));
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
