#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <unistd.h>

#include <csignal>
#include <memory>

#include "base/assign_or_return.h"
#include "base/block.h"
#include "base/file.h"
#include "base/units.h"
#include "cli/commands.h"
#include "cli/progress_bar.h"
#include "cli/volume_access.h"
#include "command/command.h"
#include "deploy/wait_until.h"

// qemu-img does the copying: it knows every image format, skips holes and reconnects.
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
  std::uint64_t size_bytes = 0;
  bool is_forced = false;
  bool is_progress_visible = isatty(STDERR_FILENO) == 1;
};

// Returns the output of qemu-img, without the progress reports, which it passes to `progress`.
Result<std::string> run_qemu_img(const std::vector<std::string>& arguments,
                                 ProgressBar* progress = nullptr) {
  std::string command_line = "exec 2>&1 qemu-img";
  for (const std::string& argument : arguments) {
    command_line += " " + quote_for_shell(argument);
  }
  FILE* pipe = popen(command_line.c_str(), "r");
  if (pipe == nullptr) {
    return make_system_error("cannot run qemu-img");
  }
  // As in system(): Ctrl-C ends only qemu-img, so that the caller can clean up.
  const auto previous_handler = std::signal(SIGINT, SIG_IGN);
  std::string output;
  for (int character = 0; (character = std::fgetc(pipe)) != EOF;) {
    output += static_cast<char>(character);
    if (constexpr std::string_view kSuffix = "/100%)\r"; output.ends_with(kSuffix)) {
      const std::size_t offset = output.rfind('(');
      if (progress != nullptr && offset != std::string::npos) {
        progress->set_fraction(std::strtod(&output[offset + 1], nullptr) / 100);
        output.erase(offset);
      }
    }
  }
  const int status = pclose(pipe);
  std::signal(SIGINT, previous_handler);
  absl::StripAsciiWhitespace(&output);
  if (status != 0) {
    return make_error(
        ErrorCode::kIo, "{}",
        output.empty() ? "qemu-img was interrupted" : output.substr(0, output.find('\n')));
  }
  return output;
}

Result<std::string> get_volume_image_name(const ClusterConfig& cluster,
                                          const ImageOptions& options) {
  CATENA_ASSIGN_OR_RETURN(const GatewayEndpoint gateway, find_gateway(cluster, options.gateway));
  CATENA_ASSIGN_OR_RETURN(const NbdServer server, get_local_server(gateway));
  if (!server.socket_path.empty() && access(server.socket_path.c_str(), W_OK) != 0) {
    return make_system_error(
        fmt::format("cannot use the socket '{}' of {}", server.socket_path, gateway.id));
  }
  const nlohmann::ordered_json image = {
      {"file", make_nbd_options(server, options.volume, kCopyReconnectDelaySeconds)}};
  return "json:" + image.dump();
}

// Returns --format, or else the format that the file's extension implies.
std::string get_image_format(const ImageOptions& options) {
  if (!options.format.empty()) {
    return options.format;
  }
  const std::string extension =
      absl::AsciiStrToLower(std::filesystem::path(options.file).extension().string());
  for (const char* format : {"qcow2", "vdi", "vhdx", "vmdk"}) {
    if (extension == std::string(".") + format) {
      return format;
    }
  }
  return "raw";
}

// Returns the size of the disk in the image. A guest can write any header to a raw image, and a
// header can refer to any file of this host, so the content never selects the format.
Result<std::uint64_t> inspect_image(const std::string& path, const ImageOptions& options) {
  const std::string format = get_image_format(options);
  std::vector<std::string> arguments = {"info", "--output=json", path};
  if (!options.format.empty() || format != "raw") {
    arguments.insert(arguments.end(), {"-f", format});
  }
  CATENA_ASSIGN_OR_RETURN(const std::string output, run_qemu_img(arguments));
  const nlohmann::json image = nlohmann::json::parse(output);
  if (image["format"] != format) {
    return make_error(ErrorCode::kInvalidArgument,
                      "'{0}' looks like a {1} image: pass --format {1}, or --format raw to copy "
                      "its bytes",
                      options.file, image.value("format", ""));
  }
  using Pointer = nlohmann::json::json_pointer;
  const nlohmann::json extents =
      image.value(Pointer("/format-specific/data/extents"), nlohmann::json::array());
  if (image.contains("backing-filename") ||
      image.contains(Pointer("/format-specific/data/data-file")) ||
      std::ranges::any_of(extents,
                          [&path](const auto& extent) { return extent["filename"] != path; })) {
    return make_error(ErrorCode::kInvalidArgument,
                      "'{}' refers to other files: flatten it with `qemu-img convert` first",
                      options.file);
  }
  return image["virtual-size"].get<std::uint64_t>();
}

Status copy_image(std::vector<std::string> arguments, std::uint64_t size_bytes,
                  const ImageOptions& options) {
  ProgressBar progress(size_bytes, options.is_progress_visible);
  arguments.insert(arguments.begin(), {"convert", "-p", "-m", "16"});
  CATENA_RETURN_IF_ERROR(run_qemu_img(arguments, &progress));
  return {};
}

Status import_image(const ClusterConfig& cluster, const ImageOptions& options) {
  const std::string path = std::filesystem::absolute(options.file);
  CATENA_ASSIGN_OR_RETURN(const std::uint64_t image_size, inspect_image(path, options));
  if (options.size_bytes != 0 && options.size_bytes < image_size) {
    return make_error(ErrorCode::kInvalidArgument, "--size {} is below the size of '{}', {}",
                      format_exact_size(options.size_bytes), options.file,
                      format_exact_size(image_size));
  }
  CATENA_ASSIGN_OR_RETURN(const std::string destination, get_volume_image_name(cluster, options));
  CATENA_ASSIGN_OR_RETURN(AdminClient client, AdminClient::create(cluster));
  admin::Request request;
  request.mutable_create_volume()->set_name(options.volume);
  request.mutable_create_volume()->set_tenant(options.tenant);
  request.mutable_create_volume()->set_size_bytes(
      options.size_bytes != 0 ? options.size_bytes : count_blocks(image_size) * kBlockSize);
  CATENA_RETURN_IF_ERROR(client.call(request));

  const Status status = copy_image({"-n", "-W", "--target-is-zero", "-f", get_image_format(options),
                                    "-O", "raw", path, destination},
                                   image_size, options);
  if (!status) {
    request.mutable_delete_volume()->set_name(options.volume);
    request.mutable_delete_volume()->set_force(true);
    return make_error(status.error().code, "{}; the incomplete volume '{}' {}",
                      status.error().message, options.volume,
                      client.call(request) ? "was deleted" : "still exists");
  }
  fmt::print("Imported {} into volume {}\n", format_size(image_size), options.volume);
  return {};
}

Status check_output_file(const std::filesystem::path& path, const ImageOptions& options) {
  if (exists(path) && !is_regular_file(path)) {
    return make_error(ErrorCode::kInvalidArgument, "'{}' is not a regular file", options.file);
  }
  if (exists(path) && !options.is_forced) {
    return make_error(ErrorCode::kAlreadyExists, "'{}' exists: pass --force to replace it",
                      options.file);
  }
  return {};
}

Result<admin::VolumeInfo> get_exportable_volume(AdminClient& client, const ImageOptions& options) {
  Result<admin::VolumeInfo> volume;
  const auto is_decided = [&] {
    volume = get_volume(client, options.volume);
    return !volume || volume->attached_gateways().empty() || volume->read_only() ||
           options.is_forced;
  };
  if (!wait_until(is_decided, kDetachReportTimeout)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume '{}' is attached through {}, so the image may be inconsistent: pass "
                      "--force to export it anyway",
                      volume->name(), volume->attached_gateways(0));
  }
  return volume;
}

Status export_image(const ClusterConfig& cluster, const ImageOptions& options) {
  const std::filesystem::path path = std::filesystem::absolute(options.file);
  CATENA_ASSIGN_OR_RETURN(const std::string source, get_volume_image_name(cluster, options));
  CATENA_ASSIGN_OR_RETURN(AdminClient client, AdminClient::create(cluster));
  CATENA_ASSIGN_OR_RETURN(const admin::VolumeInfo volume, get_exportable_volume(client, options));
  CATENA_RETURN_IF_ERROR(check_output_file(path, options));

  const std::string temporary_path = fmt::format("{}.{}.partial", path.string(), getpid());
  CATENA_RETURN_IF_ERROR(write_file(temporary_path, "", kSecretFileMode));
  const absl::Cleanup remover = [&temporary_path] { unlink(temporary_path.c_str()); };
  CATENA_RETURN_IF_ERROR(
      copy_image({"-f", "raw", "-O", get_image_format(options), source, temporary_path},
                 volume.size_bytes(), options));
  CATENA_RETURN_IF_ERROR(rename_file_durably(temporary_path, path));
  fmt::print("Exported volume {} to {}\n", options.volume, options.file);
  return {};
}

CLI::App& add_image_command(CLI::App& group, const std::string& name,
                            const std::string& description,
                            const std::shared_ptr<ImageOptions>& options,
                            Status (*action)(const ClusterConfig&, const ImageOptions&)) {
  CLI::App& command = *group.add_subcommand(name, description);
  command.add_option("NAME", options->volume, "The volume")->required();
  command.add_option("FILE", options->file, "The image")->required();
  command.add_option("--format", options->format,
                     "raw, qcow2, vdi, vhdx, vmdk, ...; default by extension, else raw");
  command.add_option("--gateway", options->gateway, "Default: the gateway on this host")
      ->type_name("NODE_ID");
  command.add_flag("--progress,!--no-progress", options->is_progress_visible,
                   "Show a progress bar; default on a terminal");
  set_cluster_action(command, [options, action](const ClusterConfig& cluster) {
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
      .add_flag("--force", options->is_forced, "Also if FILE exists or the volume is attached");
}

}  // namespace catena
