#include "cli/backup_chain.h"

#include <absl/strings/str_split.h>
#include <unistd.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "base/assign_or_return.h"
#include "base/checksum.h"
#include "base/file.h"
#include "cli/image_file.h"
#include "cli/qcow2_header.h"
#include "cli/qemu_img.h"

namespace catena {
namespace {

bool is_same_file(const std::filesystem::path& left, const std::filesystem::path& right) {
  std::error_code ignored;
  return equivalent(left, right, ignored);
}

Result<ChainFile> inspect_chain_file(const std::filesystem::path& path, const std::string& format) {
  std::error_code error;
  ChainFile file{.path = path, .format = format, .size_bytes = file_size(path, error)};
  if (!error) {
    file.modification_time = last_write_time(path, error);
  }
  if (error || access(path.c_str(), R_OK) != 0) {
    return make_file_error("read the backing file", path, error ? error.value() : errno);
  }
  return file;
}

// The record of `image` itself is not an input.
std::string format_record(const ChainFile& image, std::span<const ChainFile> base,
                          const std::string& identity, const std::string& base_identity) {
  const auto describe_file = [](const ChainFile& file) {
    return fmt::format("{} {} {} ", file.format, file.size_bytes,
                       file.modification_time.time_since_epoch().count());
  };
  std::string text = describe_file(image);
  for (const ChainFile& file : base) {
    text += describe_file(file) + file.record;
  }
  return fmt::format("{}\n{}\n{:08x}", identity, base_identity, compute_crc32c(to_bytes(text)));
}

std::string get_base_identity(const std::string& record) {
  const std::vector<std::string> lines = absl::StrSplit(record, '\n');
  return lines.size() > 1 ? lines[1] : "";
}

}  // namespace

std::string format_snapshot_identity(std::uint64_t cluster_id,
                                     const admin::SnapshotInfo& snapshot) {
  return fmt::format("{:016x} {} {} {}", cluster_id, snapshot.volume(), snapshot.id(),
                     snapshot.creation_time());
}

// QEMU resolves a relative name from the directory through which it has opened the increment.
Result<std::string> resolve_backing_name(const std::filesystem::path& link_path,
                                         const std::filesystem::path& path,
                                         const std::string& backing_file) {
  std::filesystem::path name = backing_file;
  const std::filesystem::path backing_path = path.parent_path() / name;
  std::error_code error;
  if (!is_regular_file(backing_path, error) || is_same_file(backing_path, path)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--backing names '{}', expected an existing file other than FILE",
                      backing_path.string());
  }
  // A link such as `latest`, in any component, leads to another image after the next backup.
  name = name.is_absolute() ? canonical(backing_path, error)
                            : relative(backing_path, path.parent_path(), error);
  if (error) {
    return make_file_error("follow", backing_path, error.value());
  }
  if (!is_same_file(link_path.parent_path() / name, backing_path)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "'{}' is a link into another directory: pass --backing as an absolute path",
                      link_path.string());
  }
  // QEMU takes what precedes a colon for a protocol.
  if (name.begin()->string().contains(':')) {
    name = "." / name;
  }
  if (name.string().size() > Qcow2Header::kMaxBackingNameSize) {
    return make_error(ErrorCode::kInvalidArgument, "--backing has {} bytes, and the limit is {}",
                      name.string().size(), Qcow2Header::kMaxBackingNameSize);
  }
  return name.string();
}

// A guest can write any header to its disk, so the content of a file that has the size of a raw
// image selects no format.
Result<std::vector<std::string>> list_possible_formats(const std::filesystem::path& path,
                                                       std::uint64_t size_bytes) {
  CATENA_ASSIGN_OR_RETURN(const ChainFile file, inspect_chain_file(path, "raw"));
  if (file.size_bytes == size_bytes) {
    const std::string named_format = get_image_format(path, "");
    return named_format == "raw" ? std::vector{file.format}
                                 : std::vector{file.format, named_format};
  }
  if (read_qcow2_header(path)) {
    return std::vector<std::string>{"qcow2"};
  }
  CATENA_ASSIGN_OR_RETURN(const std::string output, run_qemu_img({"info", "--output=json", path}));
  return std::vector{nlohmann::json::parse(output).at("format").get<std::string>()};
}

Result<std::vector<ChainFile>> list_chain_files(const std::filesystem::path& path,
                                                const std::string& format,
                                                const std::filesystem::path& output_path) {
  std::vector<ChainFile> chain;
  for (ChainFile next{.path = path, .format = format};;) {
    if (is_same_file(next.path, output_path)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "'{}' is a backing file of '{}', so the increment would replace its own "
                        "base: choose another name",
                        output_path.string(), path.string());
    }
    if (std::ranges::any_of(
            chain, [&](const ChainFile& file) { return is_same_file(file.path, next.path); })) {
      return make_error(ErrorCode::kCorruption, "the backing files of '{}' form a loop at '{}'",
                        path.string(), next.path.string());
    }
    CATENA_ASSIGN_OR_RETURN(chain.emplace_back(), inspect_chain_file(next.path, next.format));
    if (next.format != "qcow2") {
      if (next.format != "raw") {  // It must not refer to further files.
        CATENA_RETURN_IF_ERROR(inspect_image(next.path, next.format));
      }
      return chain;
    }
    const std::optional<Qcow2Header> header = read_qcow2_header(next.path);
    if (!header) {
      return make_error(ErrorCode::kCorruption, "'{}' is no qcow2 image", next.path.string());
    }
    chain.back().record = header->get_extension(Qcow2Extension::kBackupRecord);
    if (header->backing_name.empty()) {
      return chain;
    }
    next.format = header->get_extension(Qcow2Extension::kBackingFormat);
    if (next.format.empty()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "'{}' lacks the format of its backing file: add it with `qemu-img rebase "
                        "-u -F`",
                        next.path.string());
    }
    next.path = next.path.parent_path() / header->backing_name;
  }
}

bool is_recorded_image(std::span<const ChainFile> chain, const std::string& identity) {
  const ChainFile& image = chain.front();
  return image.record ==
         format_record(image, chain.subspan(1), identity, get_base_identity(image.record));
}

Status write_backup_record(const std::filesystem::path& path, const std::string& identity,
                           std::span<const ChainFile> base, const std::string& base_identity,
                           const std::string& backing_name) {
  CATENA_ASSIGN_OR_RETURN(const ChainFile image, inspect_chain_file(path, "qcow2"));
  Qcow2Header header{.backing_name = backing_name};
  header.extensions[Qcow2Extension::kBackupRecord] =
      format_record(image, base, identity, base_identity);
  if (!base.empty()) {
    header.extensions[Qcow2Extension::kBackingFormat] = base.front().format;
  }
  CATENA_RETURN_IF_ERROR(extend_qcow2_header(path, std::move(header)));
  // Where the time cannot be set, the record is invalid, and the next increment compares its base.
  std::error_code ignored;
  last_write_time(path, image.modification_time, ignored);
  return {};
}

Status check_no_dependent_increment(const std::filesystem::path& link_path,
                                    const std::filesystem::path& path, const std::string& identity,
                                    const std::string& format) {
  std::error_code ignored;
  const std::filesystem::path canonical_path = weakly_canonical(path, ignored);
  const auto is_broken_by_export = [&](const std::filesystem::directory_entry& entry) {
    const std::optional<Qcow2Header> header =
        entry.is_regular_file(ignored) ? read_qcow2_header(entry) : std::nullopt;
    return header && header->extensions.contains(Qcow2Extension::kOverlay) &&
           !is_same_file(entry, path) &&
           weakly_canonical(
               follow_symlinks(entry.path().parent_path() / header->backing_name).value_or(""),
               ignored) == canonical_path &&
           (identity.empty() || header->get_extension(Qcow2Extension::kBackingFormat) != format ||
            get_base_identity(header->get_extension(Qcow2Extension::kBackupRecord)) != identity);
  };
  for (const std::filesystem::path& directory :
       std::set{link_path.parent_path(), path.parent_path()}) {
    std::error_code error;
    for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
         entry.increment(error)) {
      if (is_broken_by_export(*entry)) {
        return make_error(ErrorCode::kFailedPrecondition,
                          "'{}' is the backing file of '{}', which would then restore wrong data: "
                          "choose another name, or delete the increments that depend on it",
                          path.string(), entry->path().string());
      }
    }
    // A directory that may only be written takes new files.
    if (error && exists(path, ignored)) {
      return make_file_error("list", directory, error.value());
    }
  }
  return {};
}

}  // namespace catena
