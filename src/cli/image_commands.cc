#include <absl/cleanup/cleanup.h>
#include <absl/random/random.h>
#include <absl/strings/str_split.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdlib>
#include <memory>

#include "admin/snapshot_commands.h"
#include "base/assign_or_return.h"
#include "base/block.h"
#include "base/file.h"
#include "base/units.h"
#include "cli/backup_chain.h"
#include "cli/commands.h"
#include "cli/image_file.h"
#include "cli/incremental_export.h"
#include "cli/progress_bar.h"
#include "cli/qemu_img.h"
#include "cli/sparse_transfer.h"
#include "cli/volume_access.h"
#include "command/command.h"
#include "config/catalog/volume_names.h"
#include "deploy/wait_until.h"
#include "wire/export_name.h"

// qemu-img does the copying: it knows every image format, skips holes and reconnects.
// SparseTransfer replaces it for a volume on which it would mostly wait.
namespace catena {
namespace {

constexpr int kCopyReconnectDelaySeconds = 120;
// A gateway reports a closed connection to the config service asynchronously.
constexpr Duration kDetachReportTimeout = 3s;

struct ImageOptions {
  std::string volume;
  std::string file;
  std::string format;
  std::string gateway;
  std::string tenant;
  std::string older_snapshot;
  std::string backing_file;
  std::uint64_t size_bytes = 0;
  bool is_forced = false;
  bool is_progress_visible = isatty(STDERR_FILENO) == 1;
};

Result<NbdServer> find_server(const ClusterConfig& cluster, const ImageOptions& options) {
  CATENA_ASSIGN_OR_RETURN(const GatewayEndpoint gateway, find_gateway(cluster, options.gateway));
  CATENA_ASSIGN_OR_RETURN(NbdServer server, get_local_server(gateway));
  if (!server.socket_path.empty() && access(server.socket_path.c_str(), W_OK) != 0) {
    return make_system_error(
        fmt::format("cannot use the socket '{}' of {}", server.socket_path, gateway.id));
  }
  if (!server.socket_path.empty()) {
    CATENA_RETURN_IF_ERROR(check_socket_owner(cluster, gateway));
  }
  return server;
}

Result<std::string> get_volume_image_name(const ClusterConfig& cluster, const ImageOptions& options,
                                          const std::string& export_name) {
  CATENA_ASSIGN_OR_RETURN(const NbdServer server, find_server(cluster, options));
  const nlohmann::ordered_json image = {
      {"file", make_nbd_options(server, export_name, kCopyReconnectDelaySeconds)}};
  return "json:" + image.dump();
}

// Makes qemu-img wait for a gateway that restarts between two steps of a command. The first step
// does not, so that a stopped gateway is reported at once.
std::string add_open_timeout(const std::string& volume_image_name) {
  constexpr std::string_view kPrefix = "json:";
  auto image = nlohmann::ordered_json::parse(volume_image_name.substr(kPrefix.size()));
  image["file"]["open-timeout"] = kCopyReconnectDelaySeconds;
  return std::string(kPrefix) + image.dump();
}

// A volume or snapshot whose gateway has answered once, and is awaited if it restarts.
struct VolumeSource {
  std::string image_name;  // For qemu-img.
  SocketAddress address;
  std::string export_name;
  std::uint64_t size_bytes = 0;

  [[nodiscard]] SparseTransfer make_transfer() const {
    NbdReader reader(address, export_name, std::string(nbd::kAllocationContext),
                     std::chrono::seconds(kCopyReconnectDelaySeconds));
    reader.expect_gateway();
    return {std::move(reader), size_bytes};
  }
};

Result<VolumeSource> make_volume_source(const ClusterConfig& cluster, const ImageOptions& options,
                                        const std::string& export_name, std::uint64_t size_bytes) {
  CATENA_ASSIGN_OR_RETURN(const NbdServer server, find_server(cluster, options));
  CATENA_ASSIGN_OR_RETURN(const SocketAddress address, server.resolve_address());
  CATENA_ASSIGN_OR_RETURN(const std::string image_name,
                          get_volume_image_name(cluster, options, export_name));
  return VolumeSource{add_open_timeout(image_name), address, export_name, size_bytes};
}

Status copy_image(std::vector<std::string> arguments, std::uint64_t size_bytes,
                  const ImageOptions& options) {
  ProgressBar progress(size_bytes, options.is_progress_visible);
  arguments.insert(arguments.begin(), {"convert", "-p", "-m", "16"});
  CATENA_ASSIGN_OR_RETURN(const std::string output, run_qemu_img(arguments, &progress));
  // qemu-img exits with 0 after an error that occurs while it closes the target.
  const std::vector<std::string> lines = absl::StrSplit(output, '\n', absl::SkipWhitespace());
  for (const std::string& line : lines) {
    if (!line.contains("warning: ")) {
      return make_error(ErrorCode::kIo, "{}", line);
    }
  }
  return {};
}

// For other formats, `qemu-img compare` takes time in proportion to the provisioned size.
bool has_sparse_comparison(const std::string& format) {
  return format == "raw" || format == "qcow2";
}

Result<bool> compare_with_qemu_img(const std::filesystem::path& path, const std::string& format,
                                   const VolumeSource& volume, ProgressBar& progress) {
  constexpr int kDifferentStatus = 1;
  // A mounted file system writes past the page cache of its device.
  const std::string cache_mode = is_block_file(path) ? "none" : "writeback";
  CATENA_ASSIGN_OR_RETURN(const QemuImgOutput output,
                          capture_qemu_img({"compare", "-p", "-T", cache_mode, "-f", format, "-F",
                                            "raw", get_image_name(path, format), volume.image_name},
                                           &progress));
  if (output.exit_status != 0 && output.exit_status != kDifferentStatus) {
    return make_error(ErrorCode::kIo, "cannot verify the copy: {}",
                      output.text.substr(output.text.rfind('\n') + 1));
  }
  return output.exit_status == 0;
}

// Reads both again. The larger one must end with zeroes. `paths` are the image and then its backing
// files.
Result<bool> is_image_equal(std::span<const std::filesystem::path> paths, const std::string& format,
                            const VolumeSource& volume, bool is_sparse,
                            const ImageOptions& options) {
  ProgressBar progress(volume.size_bytes, options.is_progress_visible);
  std::optional<bool> is_equal;
  if (is_sparse) {
    CATENA_ASSIGN_OR_RETURN(is_equal,
                            volume.make_transfer().compare_image(paths, format, progress));
  }
  return is_equal ? *is_equal : compare_with_qemu_img(paths.front(), format, volume, progress);
}

// `cause` explains a difference.
Status compare_image(const std::filesystem::path& path, const std::string& format,
                     const VolumeSource& volume, bool is_sparse, const ImageOptions& options,
                     std::string_view cause) {
  CATENA_ASSIGN_OR_RETURN(const bool is_equal,
                          is_image_equal({&path, 1}, format, volume, is_sparse, options));
  if (!is_equal) {
    return make_error(ErrorCode::kFailedPrecondition, "the image differs from the volume: {}",
                      cause);
  }
  return {};
}

// Changes when the file at `path` is written, replaced or removed, except through a mapping or a
// mounted file system.
using FileVersion = std::tuple<ino_t, std::time_t, long>;

FileVersion get_file_version(const std::filesystem::path& path) {
  struct stat status{};
  stat(path.c_str(), &status);
  const timespec time = S_ISREG(status.st_mode) ? status.st_ctim : status.st_mtim;
  return {status.st_ino, time.tv_sec, time.tv_nsec};
}

// Copies the image into the incomplete volume of `options`.
Status fill_volume(const ClusterConfig& cluster, const ImageOptions& options,
                   std::uint64_t image_size, const FileVersion& inspected_version) {
  const std::filesystem::path path = std::filesystem::absolute(options.file);
  const std::string format = get_image_format(path, options.format);
  const std::string modified = fmt::format("'{}' was modified during the import", options.file);
  CATENA_ASSIGN_OR_RETURN(const std::string destination,
                          get_volume_image_name(cluster, options, options.volume));
  CATENA_ASSIGN_OR_RETURN(const VolumeSource volume,
                          make_volume_source(cluster, options, options.volume,
                                             std::max(options.size_bytes, image_size)));
  CATENA_RETURN_IF_ERROR(copy_image({"-n", "-W", "--target-is-zero", "-f", format, "-O", "raw",
                                     get_image_name(path, format), destination},
                                    image_size, options));
  bool is_sparse = false;
  if (has_sparse_comparison(format) && !is_block_file(path)) {
    CATENA_ASSIGN_OR_RETURN(is_sparse, volume.make_transfer().is_faster_than_qemu_img(format));
  }
  const Status status = has_sparse_comparison(format) || is_block_file(path)
                            ? compare_image(path, format, volume, is_sparse, options, modified)
                            : Status();
  if (get_file_version(path) != inspected_version) {
    return make_error(ErrorCode::kFailedPrecondition, "{}", modified);
  }
  return status;
}

Status import_image(const ClusterConfig& cluster, const ImageOptions& options) {
  const std::filesystem::path path = std::filesystem::absolute(options.file);
  const FileVersion version = get_file_version(path);
  CATENA_ASSIGN_OR_RETURN(const std::uint64_t image_size, inspect_image(path, options.format));
  if (options.size_bytes != 0 && options.size_bytes < image_size) {
    return make_error(ErrorCode::kInvalidArgument, "--size {} is below the size of '{}', {}",
                      format_exact_size(options.size_bytes), options.file,
                      format_exact_size(image_size));
  }
  CATENA_ASSIGN_OR_RETURN(AdminClient client, AdminClient::create(cluster));
  admin::Request request;
  admin::CreateVolumeRequest& creation = *request.mutable_create_volume();
  creation.set_name(options.volume);
  creation.set_tenant(options.tenant);
  creation.set_size_bytes(options.size_bytes != 0 ? options.size_bytes : image_size);
  creation.set_incomplete(true);
  creation.set_request_id(absl::Uniform<std::uint64_t>(absl::BitGen()) | 1U);
  ImageOptions incomplete = options;
  incomplete.volume = config::make_incomplete_name(options.volume, creation.request_id());
  // A creation that fails may have left the volume too.
  const Result<admin::Response> created = client.call(request);
  Status status = created ? fill_volume(cluster, incomplete, image_size, version)
                          : std::unexpected(created.error());
  if (status) {
    request.mutable_complete_volume()->set_name(incomplete.volume);
    if (const Result<admin::Response> completed = client.call(request); !completed) {
      status = std::unexpected(completed.error());
      if (completed.error().code == ErrorCode::kPending) {
        return status;  // The volume has its name.
      }
    }
  }
  if (!status) {
    request.mutable_delete_volume()->set_name(incomplete.volume);
    request.mutable_delete_volume()->set_force(true);
    const Result<admin::Response> deleted = client.call(request);
    if (!created && !deleted && !is_retryable(deleted) && !may_have_effect(deleted.error())) {
      return status;
    }
    return make_error(status.error().code, "{}; the incomplete volume '{}' {}",
                      status.error().message, incomplete.volume,
                      deleted ? "was deleted" : "may still exist");
  }
  fmt::print("Imported {} into volume {}\n", format_size(image_size), options.volume);
  return {};
}

Status check_output_file(const std::filesystem::path& path, const ImageOptions& options) {
  CATENA_RETURN_IF_ERROR(check_output_name(options.file, options.format));
  if (exists(path) && !is_regular_file(path)) {
    return make_error(ErrorCode::kInvalidArgument, "'{}' is not a regular file", options.file);
  }
  if (exists(path) && !options.is_forced) {
    return make_error(ErrorCode::kAlreadyExists, "'{}' exists: pass --force to replace it",
                      options.file);
  }
  return {};
}

bool may_have_writer(const admin::VolumeInfo& volume) {
  return !volume.attached_gateways().empty() && !volume.read_only();
}

Result<admin::VolumeInfo> get_exportable_volume(AdminClient& client, const ImageOptions& options) {
  Result<admin::VolumeInfo> volume;
  const auto is_decided = [&] {
    volume = get_volume(client, options.volume);
    return !volume || !may_have_writer(*volume) || options.is_forced;
  };
  if (!wait_until(is_decided, kDetachReportTimeout)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume '{}' is attached through {}: export a snapshot, or pass --force if "
                      "its client does not write",
                      volume->name(), volume->attached_gateways(0));
  }
  return volume;
}

// A gateway that is cut off from the config service may not know of a resize.
Status check_exported_size(const std::string& source, const admin::VolumeInfo& volume) {
  CATENA_ASSIGN_OR_RETURN(const std::string output,
                          run_qemu_img({"info", "--output=json", "-f", "raw", source}));
  if (const std::uint64_t size_bytes = nlohmann::json::parse(output)["virtual-size"];
      size_bytes < volume.size_bytes()) {
    return make_error(
        ErrorCode::kUnavailable,
        "the gateway exports {} of volume '{}', which has {}: check its connection to "
        "the config service",
        format_exact_size(size_bytes), volume.name(), format_exact_size(volume.size_bytes()));
  }
  return {};
}

Status write_image(const std::string& source, const std::string& source_format,
                   const std::filesystem::path& path, const std::string& format,
                   std::uint64_t size_bytes, const ImageOptions& options) {
  CATENA_RETURN_IF_ERROR(write_file(path, "", kSecretFileMode));
  std::vector<std::string> arguments = {"-f", source_format, "-O", format, source, path};
  if (format == "vpc") {
    arguments.insert(arguments.begin(), {"-o", "force_size=on"});
  }
  return copy_image(std::move(arguments), size_bytes, options);
}

// Detects a damaged file, and a client that wrote during the copy. May leave another file beside
// `path`.
Status write_volume_image(const VolumeSource& source, const std::filesystem::path& path,
                          const std::string& format, const ImageOptions& options) {
  const std::string first_format = has_sparse_comparison(format) ? format : "qcow2";
  CATENA_ASSIGN_OR_RETURN(const bool is_sparse,
                          source.make_transfer().is_faster_than_qemu_img(first_format));
  const bool is_direct = first_format == format;
  const std::string first_path = path.string() + (is_direct ? "" : ".qcow2");
  if (is_sparse) {
    ProgressBar progress(source.size_bytes, options.is_progress_visible);
    CATENA_RETURN_IF_ERROR(write_file(first_path, "", kSecretFileMode));
    CATENA_RETURN_IF_ERROR(source.make_transfer().write_image(first_path, first_format, progress));
  } else {
    CATENA_RETURN_IF_ERROR(write_image(source.image_name, "raw", first_path, first_format,
                                       source.size_bytes, options));
  }
  CATENA_RETURN_IF_ERROR(compare_image(first_path, first_format, source, is_sparse, options,
                                       "a client wrote during the export, or the file is damaged"));
  return is_direct
             ? Status()
             : write_image(first_path, first_format, path, format, source.size_bytes, options);
}

Result<admin::WritePosition> get_write_position(AdminClient& client,
                                                const admin::VolumeInfo& volume) {
  admin::Request request;
  request.mutable_get_write_position()->set_name(volume.name());
  CATENA_ASSIGN_OR_RETURN(const admin::Response response, client.call(request));
  if (response.write_position().volume_id() != volume.id()) {
    return make_error(ErrorCode::kNotFound, "the volume with id={} was deleted", volume.id());
  }
  return response.write_position();
}

// Before format 4 the version is the number of bytes, or empty from a leader of version 0.3.0.
bool has_same_content(const admin::WritePosition& first, const admin::WritePosition& last) {
  const bool has_log_indexes =
      first.content_version().contains('-') && last.content_version().contains('-');
  return has_log_indexes ? first.content_version() == last.content_version()
                         : first.written_bytes() == last.written_bytes();
}

// The comparison misses a change that is undone in between.
Status write_consistent_image(AdminClient& client, const admin::VolumeInfo& volume,
                              const VolumeSource& source, const std::filesystem::path& path,
                              const ImageOptions& options) {
  const std::string format = get_image_format(options.file, options.format);
  const bool is_check_optional = options.is_forced && !may_have_writer(volume);
  const Result<admin::WritePosition> first_position = get_write_position(client, volume);
  if (!first_position && !is_check_optional) {
    return make_error(first_position.error().code,
                      "cannot check for writes during the export, which --force waives for a "
                      "detached volume: {}",
                      first_position.error().message);
  }
  CATENA_RETURN_IF_ERROR(write_volume_image(source, path, format, options));
  if (!first_position) {
    return {};
  }
  const Result<admin::WritePosition> last_position = get_write_position(client, volume);
  if (!last_position) {
    return is_check_optional ? Status() : std::unexpected(last_position.error());
  }
  if (!has_same_content(*first_position, *last_position)) {
    return make_error(ErrorCode::kFailedPrecondition, "volume '{}' was written during the export",
                      volume.name());
  }
  return {};
}

// Gives the file its name only once `write_content` has written all of it.
Status write_output_file(const std::filesystem::path& path, const ImageOptions& options,
                         const std::function<Status(const std::filesystem::path&)>& write_content) {
  // A vmdk file records its own name, so the temporary file has the final one.
  std::string directory = path.string() + ".partial-XXXXXX";
  if (mkdtemp(directory.data()) == nullptr) {
    return make_file_error("create a directory beside", path);
  }
  const std::filesystem::path temporary_path = directory / path.filename();
  const absl::Cleanup remover = [&] {
    std::error_code ignored;
    std::filesystem::remove_all(directory, ignored);
  };
  CATENA_RETURN_IF_ERROR(write_content(temporary_path));
  return options.is_forced ? rename_file_durably(temporary_path, path)
                           : rename_to_new_file_durably(temporary_path, path);
}

Result<const admin::SnapshotInfo*> find_intact_snapshot(const admin::SnapshotList& list,
                                                        const SnapshotName& name) {
  CATENA_ASSIGN_OR_RETURN(const admin::SnapshotInfo* snapshot, find_listed_snapshot(list, name));
  if (snapshot->state() != "available") {
    return make_error(ErrorCode::kFailedPrecondition, "a salvage has lost writes of snapshot {}",
                      format_snapshot_name(name.volume, name.snapshot));
  }
  return snapshot;
}

Status export_image(const ClusterConfig& cluster, const ImageOptions& options) {
  CATENA_ASSIGN_OR_RETURN(const std::filesystem::path path,
                          follow_symlinks(std::filesystem::absolute(options.file)));
  CATENA_ASSIGN_OR_RETURN(AdminClient client, AdminClient::create(cluster));
  CATENA_ASSIGN_OR_RETURN(const admin::VolumeInfo volume, get_exportable_volume(client, options));
  CATENA_RETURN_IF_ERROR(check_output_file(path, options));
  CATENA_RETURN_IF_ERROR(
      check_no_dependent_increment(std::filesystem::absolute(options.file), path, "", ""));
  const std::string export_name = format_export_name(volume.name(), volume.id());
  CATENA_ASSIGN_OR_RETURN(const std::string image_name,
                          get_volume_image_name(cluster, options, export_name));
  CATENA_RETURN_IF_ERROR(check_exported_size(image_name, volume));
  CATENA_ASSIGN_OR_RETURN(const VolumeSource source,
                          make_volume_source(cluster, options, export_name, volume.size_bytes()));
  CATENA_RETURN_IF_ERROR(
      write_output_file(path, options, [&](const std::filesystem::path& temporary_path) -> Status {
        CATENA_RETURN_IF_ERROR(
            write_consistent_image(client, volume, source, temporary_path, options));
        // A client may have attached during the copy.
        CATENA_RETURN_IF_ERROR(get_exportable_volume(client, options));
        return {};
      }));
  fmt::print("Exported volume {} to {}\n", options.volume, options.file);
  return {};
}

// Fails at once if the gateway does not run.
Result<VolumeSource> open_snapshot(const ClusterConfig& cluster, const ImageOptions& options,
                                   const admin::SnapshotInfo& snapshot) {
  const std::string export_name = get_pinned_name(snapshot);
  CATENA_ASSIGN_OR_RETURN(const std::string image_name,
                          get_volume_image_name(cluster, options, export_name));
  CATENA_RETURN_IF_ERROR(run_qemu_img({"info", "-f", "raw", image_name}));
  return make_volume_source(cluster, options, export_name, snapshot.size_bytes());
}

Result<bool> is_image_of_snapshot(const ClusterConfig& cluster, const ImageOptions& options,
                                  std::span<const ChainFile> chain,
                                  const admin::SnapshotInfo& snapshot) {
  if (is_recorded_image(chain, format_snapshot_identity(cluster.cluster_id, snapshot))) {
    return true;
  }
  CATENA_ASSIGN_OR_RETURN(const VolumeSource source, open_snapshot(cluster, options, snapshot));
  const std::string& format = chain.front().format;
  bool is_sparse = false;
  if (has_sparse_comparison(chain.back().format)) {
    CATENA_ASSIGN_OR_RETURN(is_sparse, source.make_transfer().is_faster_than_qemu_img(format));
  }
  std::vector<std::filesystem::path> paths;
  std::ranges::transform(chain, std::back_inserter(paths), &ChainFile::path);
  return is_image_equal(paths, format, source, is_sparse, options);
}

// Returns the chain of `backing_path` in the format in which it is the image of `older`.
Result<std::vector<ChainFile>> verify_base(const ClusterConfig& cluster,
                                           const ImageOptions& options,
                                           const std::filesystem::path& path,
                                           const std::filesystem::path& backing_path,
                                           const admin::SnapshotInfo& older) {
  CATENA_ASSIGN_OR_RETURN(const std::vector<std::string> formats,
                          list_possible_formats(backing_path, older.size_bytes()));
  for (const std::string& format : formats) {
    CATENA_ASSIGN_OR_RETURN(std::vector<ChainFile> chain,
                            list_chain_files(backing_path, format, path));
    CATENA_ASSIGN_OR_RETURN(const bool is_image,
                            is_image_of_snapshot(cluster, options, chain, older));
    if (is_image) {
      return chain;
    }
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "--backing '{}' differs from snapshot {}: name the image of that snapshot, or "
                    "export a full image",
                    backing_path.string(), format_snapshot_name(older.volume(), older.name()));
}

Status export_changes(const ClusterConfig& cluster, const ImageOptions& options,
                      const std::filesystem::path& path, const admin::SnapshotInfo& older,
                      const admin::SnapshotInfo& newer) {
  if (const std::string format = get_image_format(options.file, options.format);
      format != "qcow2" && (format != "raw" || !options.format.empty())) {
    return make_error(ErrorCode::kInvalidArgument, "--since writes qcow2, not {}", format);
  }
  const std::string identity = format_snapshot_identity(cluster.cluster_id, newer);
  std::string backing_name;
  std::vector<ChainFile> base;
  if (!options.backing_file.empty()) {
    CATENA_ASSIGN_OR_RETURN(
        backing_name,
        resolve_backing_name(std::filesystem::absolute(options.file), path, options.backing_file));
    CATENA_ASSIGN_OR_RETURN(
        base, verify_base(cluster, options, path, path.parent_path() / backing_name, older));
  }
  CATENA_RETURN_IF_ERROR(check_no_dependent_increment(std::filesystem::absolute(options.file), path,
                                                      base.empty() ? "" : identity, "qcow2"));
  CATENA_ASSIGN_OR_RETURN(const NbdServer server, find_server(cluster, options));
  CATENA_ASSIGN_OR_RETURN(const SocketAddress address, server.resolve_address());
  const IncrementalExport source{address, older, newer,
                                 std::chrono::seconds(kCopyReconnectDelaySeconds)};
  std::uint64_t byte_count = 0;
  CATENA_RETURN_IF_ERROR(
      write_output_file(path, options, [&](const std::filesystem::path& temporary_path) -> Status {
        ProgressBar progress(newer.size_bytes(), options.is_progress_visible);
        CATENA_RETURN_IF_ERROR(write_file(temporary_path, "", kSecretFileMode));
        CATENA_ASSIGN_OR_RETURN(byte_count,
                                write_incremental_image(source, temporary_path, progress));
        if (base.empty()) {
          return {};
        }
        CATENA_ASSIGN_OR_RETURN(const std::vector<ChainFile> current_base,
                                list_chain_files(base.front().path, base.front().format, path));
        if (current_base != base) {
          return make_error(ErrorCode::kFailedPrecondition,
                            "'{}' or one of its backing files was modified during the export",
                            base.front().path.string());
        }
        return write_backup_record(temporary_path, identity, base,
                                   format_snapshot_identity(cluster.cluster_id, older),
                                   backing_name);
      }));
  fmt::print("Exported {} that changed between {} and {} to {}\n", format_size(byte_count),
             older.name(), options.volume, options.file);
  if (options.backing_file.empty()) {
    fmt::print("Chain it to the image of {} with `qemu-img rebase -u -b OLDER_FILE -F FORMAT`\n",
               older.name());
  }
  return {};
}

Status export_snapshot(const ClusterConfig& cluster, const ImageOptions& options) {
  CATENA_ASSIGN_OR_RETURN(const std::filesystem::path path,
                          follow_symlinks(std::filesystem::absolute(options.file)));
  CATENA_RETURN_IF_ERROR(check_output_file(path, options));
  CATENA_ASSIGN_OR_RETURN(AdminClient client, AdminClient::create(cluster));
  CATENA_ASSIGN_OR_RETURN(const SnapshotName name, parse_snapshot_argument(options.volume));
  CATENA_ASSIGN_OR_RETURN(const admin::SnapshotList list, list_snapshots(client, name.volume));
  CATENA_ASSIGN_OR_RETURN(const admin::SnapshotInfo* snapshot, find_intact_snapshot(list, name));
  if (!options.older_snapshot.empty()) {
    const SnapshotName older_name = is_snapshot_name(options.older_snapshot)
                                        ? parse_snapshot_name(options.older_snapshot)
                                        : SnapshotName{name.volume, options.older_snapshot};
    CATENA_ASSIGN_OR_RETURN(const admin::SnapshotInfo* older,
                            find_intact_snapshot(list, older_name));
    const auto get_position = [&](const admin::SnapshotInfo* entry) {
      return std::ranges::find(list.snapshots(), entry->id(), &admin::SnapshotInfo::id);
    };
    if (get_position(older) >= get_position(snapshot)) {
      return make_error(ErrorCode::kInvalidArgument, "--since {} is not older than {}",
                        older->name(), options.volume);
    }
    return export_changes(cluster, options, path, *older, *snapshot);
  }
  const std::string identity = format_snapshot_identity(cluster.cluster_id, *snapshot);
  const std::string format = get_image_format(options.file, options.format);
  CATENA_RETURN_IF_ERROR(check_no_dependent_increment(std::filesystem::absolute(options.file), path,
                                                      identity, format));
  CATENA_ASSIGN_OR_RETURN(const VolumeSource source, open_snapshot(cluster, options, *snapshot));
  CATENA_RETURN_IF_ERROR(
      write_output_file(path, options, [&](const std::filesystem::path& temporary_path) -> Status {
        CATENA_RETURN_IF_ERROR(write_volume_image(source, temporary_path, format, options));
        return format == "qcow2" ? write_backup_record(temporary_path, identity) : Status();
      }));
  fmt::print("Exported snapshot {} to {}\n", options.volume, options.file);
  return {};
}

CLI::App& add_image_command(CLI::App& group, const std::string& name,
                            const std::string& description,
                            const std::shared_ptr<ImageOptions>& options,
                            Status (*action)(const ClusterConfig&, const ImageOptions&)) {
  CLI::App& command = *group.add_subcommand(name, description);
  command
      .add_option(group.get_name() == "volume" ? "NAME" : "VOLUME@NAME", options->volume,
                  "The " + group.get_name())
      ->required();
  command.add_option("FILE", options->file, "The image")->required();
  command.add_option("--format", options->format,
                     "raw, qcow2, vdi, vhdx, vmdk, ...; default by extension, else raw");
  command.add_option("--gateway", options->gateway, "Default: the gateway on this host")
      ->type_name("NODE_ID");
  command.add_flag("--progress,!--no-progress", options->is_progress_visible,
                   "Show a progress bar; default on a terminal");
  set_cluster_action(command, [options, action](const ClusterConfig& cluster) {
    forward_termination_signals();
    return action(cluster, *options);
  });
  return command;
}

}  // namespace

void add_image_commands(CLI::App& program) {
  const auto options = std::make_shared<ImageOptions>();
  CLI::App& group = get_command_group(program, "volume", "");
  CLI::App& import_command = add_image_command(group, "import", "Create a volume from a disk image",
                                               options, import_image);
  import_command.add_option("--tenant", options->tenant, "Owner; \"default\" if omitted");
  add_size_option(import_command, "--size", options->size_bytes, "Default: the image's size");
  add_image_command(group, "export", "Copy a volume to a disk image", options, export_image)
      .add_flag("--force", options->is_forced,
                "Also if FILE exists, or a client that does not write is attached");
  CLI::App& snapshot_command = add_image_command(
      get_command_group(program, "snapshot", ""), "export",
      "Copy a snapshot, or what has changed in it, to a disk image", options, export_snapshot);
  snapshot_command.add_flag("--force", options->is_forced, "Also if FILE exists");
  CLI::Option* since =
      snapshot_command
          .add_option("--since", options->older_snapshot,
                      "Write only what has changed since this snapshot, as a qcow2 overlay")
          ->type_name("OLDER_NAME");
  snapshot_command
      .add_option("--backing", options->backing_file,
                  "The image of OLDER_NAME, relative to the directory of FILE")
      ->type_name("OLDER_FILE")
      ->needs(since);
}

}  // namespace catena
