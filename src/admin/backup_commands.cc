#include <absl/cleanup/cleanup.h>

#include <cstdio>
#include <filesystem>

#include "admin/command_support.h"
#include "base/assign_or_return.h"
#include "base/file.h"
#include "command/output_path.h"

namespace catena {
namespace {

constexpr const char* kBackupFormat = "catena-metadata-1";

std::string format_cluster_id(const ClusterConfig& cluster) {
  return fmt::format("{:016x}", cluster.cluster_id);
}

void report_counts(const CommandContext& context, const Json& counts, const std::string& text) {
  context.is_json ? print_json(counts) : fmt::print("{}\n", text);
}

// A backup of a rebuilt store would lack what the previous file has, so that is never replaced.
Status write_backup(const CommandContext& context, const std::filesystem::path& path) {
  CATENA_RETURN_IF_ERROR(check_not_standard_output(path));
  if (std::error_code ignored; exists(std::filesystem::symlink_status(path, ignored))) {
    return make_error(ErrorCode::kAlreadyExists, "{} already exists", path.string());
  }
  Json records = Json::array();
  admin::Request request;
  admin::BackupRequest& page = *request.mutable_get_backup();
  do {
    CATENA_ASSIGN_OR_RETURN(const admin::Response response, context.client.call(request));
    for (const admin::RestoreRequest& record : response.backup().records()) {
      records.push_back(convert_to_json(record));
    }
    page.set_after_key(response.backup().next_after_key());
  } while (!page.after_key().empty());
  const Json backup{{"format", kBackupFormat},
                    {"cluster_id", format_cluster_id(context.cluster)},
                    {"records", records}};
  CATENA_RETURN_IF_ERROR(write_file_durably(path, format_json(backup, 1) + "\n", kSecretFileMode));
  report_counts(context, {{"record_count", records.size()}},
                fmt::format("Wrote {} to {}, which holds the pre-shared keys",
                            format_count(records.size(), "record"), path.string()));
  return {};
}

Result<std::vector<admin::Request>> load_backup(const ClusterConfig& cluster,
                                                const std::filesystem::path& path) {
  // A backup has no size limit, unlike the files of `read_file`.
  std::FILE* const file = std::fopen(path.c_str(), "re");
  if (file == nullptr) {
    return make_file_error("open", path);
  }
  const absl::Cleanup closer = [file] { static_cast<void>(std::fclose(file)); };
  std::vector<admin::Request> requests;
  try {
    const Json backup = Json::parse(file);
    if (backup.at("format") != kBackupFormat ||
        backup.at("cluster_id") != format_cluster_id(cluster)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} has format={} cluster_id={}, expected {} and {}", path.string(),
                        format_json(backup["format"]), format_json(backup.value("cluster_id", "")),
                        kBackupFormat, format_cluster_id(cluster));
    }
    for (const Json& entry : backup.at("records")) {
      admin::RestoreRequest& record = *requests.emplace_back().mutable_restore_record();
      record.set_key(entry.at("key").get<std::string>());
      record.set_value(entry.at("value").get<std::string>());
    }
  } catch (const Json::exception&) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is not a complete file of `catena config backup`", path.string());
  }
  return requests;
}

Status restore_backup(const CommandContext& context, const std::filesystem::path& path) {
  CATENA_ASSIGN_OR_RETURN(const std::vector<admin::Request> requests,
                          load_backup(context.cluster, path));
  std::uint64_t changed_count = 0;
  for (const admin::Request& request : requests) {
    CATENA_ASSIGN_OR_RETURN(const admin::Response response, context.client.call(request));
    changed_count += response.restored().is_changed() ? 1 : 0;
  }
  report_counts(context, {{"record_count", requests.size()}, {"restored_count", changed_count}},
                fmt::format("Restored {} of {}. Restored credentials are suspended until `catena "
                            "credential resume`",
                            changed_count, format_count(requests.size(), "record")));
  return {};
}

void add_file_command(CLI::App& group, const std::string& name, const std::string& description,
                      Status (*action)(const CommandContext&, const std::filesystem::path&)) {
  const AdminCommand command(group, name, description);
  const auto path = std::make_shared<std::string>();
  command.add_argument("FILE", path.get(), "The backup");
  command.set_action(
      [=](const CommandContext& context, admin::Request&) { return action(context, *path); });
}

}  // namespace

void add_backup_commands(CLI::App& program) {
  CLI::App& group = get_command_group(program, "config", "");
  add_file_command(group, "backup", "Save the tenants, credentials, labels and settings",
                   write_backup);
  add_file_command(group, "restore", "After a rebuild, add what the store lacks from a backup",
                   restore_backup);
}

}  // namespace catena
