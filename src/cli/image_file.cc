#include "cli/image_file.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <nlohmann/json.hpp>

#include "base/assign_or_return.h"
#include "base/file.h"
#include "cli/image_bytes.h"
#include "cli/image_truncation.h"
#include "cli/qcow2_header.h"
#include "cli/qemu_img.h"
#include "command/output_path.h"

namespace catena {
namespace {

using std::string_view_literals::operator""sv;

struct ContainerType {
  std::string_view name;
  std::size_t magic_offset;
  std::string_view magic;
};

constexpr auto kContainerTypes = std::to_array<ContainerType>({
    {"gzip", 0, "\x1f\x8b\x08"},
    {"compress", 0, "\x1f\x9d"},
    {"xz", 0, "\3757zXZ\0"sv},
    {"lzma", 0, "\x5d\0\0"sv},
    {"zstd", 0, "\x28\xb5\x2f\xfd"},
    {"zstd", 0, "\x50\x2a\x4d\x18"},  // pzstd starts with a skippable frame.
    {"bzip2", 0, "BZh"},
    {"lz4", 0, "\x04\x22\x4d\x18"},
    {"lzip", 0, "LZIP"},
    {"lzop", 0, "\x89LZO"},
    {"zip", 0, "PK\3\4"},
    {"7z", 0, "7z\xbc\xaf\x27\x1c"},
    {"rar", 0, "Rar!\x1a\x07"},
    {"vma", 0, "VMA\0"sv},
    {"tar", 257, "ustar"},
});

constexpr auto kContainerExtensions = std::to_array<std::string_view>(
    {".7z",  ".box", ".br",  ".bz2", ".gz",  ".lz",  ".lz4", ".lzma", ".lzo", ".ova", ".ovf",
     ".rar", ".tar", ".tgz", ".txz", ".vma", ".xva", ".xz",  ".z",    ".zip", ".zst", ".zstd"});

// These select no format, and do not suggest a raw image either.
constexpr auto kOtherFormatExtensions = std::to_array<std::string_view>(
    {".avhd", ".avhdx", ".dmg", ".hdd", ".hds", ".qcow", ".qcow3", ".qed", ".vhd", ".vpc"});

std::string get_extension(const std::filesystem::path& path) {
  return absl::AsciiStrToLower(path.extension().string());
}

bool has_container_extension(const std::filesystem::path& path) {
  return std::ranges::count(kContainerExtensions, get_extension(path)) != 0;
}

// A guest may write any magic to its disk, and a disk may have any name. So --format overrides
// either sign of a container, but not both.
Status check_not_container(std::ifstream& file, const std::filesystem::path& path,
                           const std::string& format) {
  const auto* type = std::ranges::find_if(kContainerTypes, [&](const ContainerType& entry) {
    return read_bytes(file, entry.magic_offset, entry.magic.size()) == entry.magic;
  });
  const bool has_magic = type != kContainerTypes.end();
  const bool has_extension = has_container_extension(path);
  if (format.empty() ? has_magic || has_extension : has_magic && has_extension) {
    return make_error(ErrorCode::kInvalidArgument,
                      "'{}' is a compressed file or an archive ({}): extract the disk image and "
                      "import that{}",
                      path.string(), has_magic ? std::string(type->name) : get_extension(path),
                      has_magic && has_extension ? "" : ", or pass --format raw to copy its bytes");
  }
  return {};
}

// QEMU opens no other extent for such a file. With a capacity of 0 it follows the descriptor.
bool is_sparse_vmdk_extent(std::ifstream& file) {
  constexpr std::uint64_t kCapacityOffset = 12;
  return read_bytes(file, 0, 4) == "KDMV" && read_big_endian(file, kCapacityOffset, 8) != 0;
}

Status check_self_contained(const nlohmann::json& image, std::ifstream& file,
                            const std::filesystem::path& path) {
  using Pointer = nlohmann::json::json_pointer;
  const nlohmann::json extents =
      image.value(Pointer("/format-specific/data/extents"), nlohmann::json::array());
  // qemu-img replaces the bytes of a name that are not UTF-8, so that name equals no path.
  const auto is_other_file = [&path](const auto& extent) {
    return extent["filename"] != path.string();
  };
  if (image.contains("backing-filename") ||
      image.contains(Pointer("/format-specific/data/data-file")) ||
      (!is_sparse_vmdk_extent(file) && std::ranges::any_of(extents, is_other_file))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "'{}' refers to other files: flatten it with `qemu-img convert` first",
                      path.string());
  }
  return {};
}

}  // namespace

std::string get_image_format(const std::filesystem::path& path, const std::string& format) {
  if (!format.empty()) {
    return format;
  }
  const std::string extension = get_extension(path);
  for (const char* candidate : {"qcow2", "vdi", "vhdx", "vmdk"}) {
    if (extension == std::string(".") + candidate) {
      return candidate;
    }
  }
  return "raw";
}

Status check_output_name(const std::filesystem::path& path, const std::string& format) {
  CATENA_RETURN_IF_ERROR(check_not_standard_output(path));
  if (format.empty() && has_container_extension(path)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "'{}' is named like a compressed file or an archive, but an export is "
                      "neither: choose another name, or pass --format",
                      path.string());
  }
  if (format.empty() && std::ranges::count(kOtherFormatExtensions, get_extension(path)) != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the extension of '{}' selects no format: pass --format, which is vpc for a "
                      "VHD",
                      path.string());
  }
  return {};
}

// A guest can write any header to a raw image, and a header can refer to any file of this host, so
// the content never selects the format.
Result<std::uint64_t> inspect_image(const std::filesystem::path& path, const std::string& format) {
  if (exists(path) && !is_regular_file(path) && !is_block_file(path)) {
    return make_error(ErrorCode::kInvalidArgument, "'{}' is not a regular file or block device",
                      path.string());
  }
  std::ifstream file(path, std::ios::binary);
  if (!file) {
    return make_file_error("open", path);
  }
  CATENA_RETURN_IF_ERROR(check_not_container(file, path, format));
  const std::string expected_format = get_image_format(path, format);
  std::vector<std::string> arguments = {"info", "--output=json", get_image_name(path, format)};
  if (!format.empty() || expected_format != "raw") {
    arguments.insert(arguments.end(), {"-f", expected_format});
  }
  CATENA_ASSIGN_OR_RETURN(const std::string output, run_qemu_img(arguments));
  const nlohmann::json image = nlohmann::json::parse(output);
  // qemu-img takes a fixed VHD, which has only a footer, for a raw image.
  const VhdType vhd_type = read_vhd_type(file);
  const bool is_fixed_vhd =
      format.empty() && image["format"] == "raw" && vhd_type == VhdType::kFixed;
  if (const std::string actual_format = is_fixed_vhd ? "vpc" : image.value("format", "");
      actual_format != expected_format) {
    return make_error(ErrorCode::kInvalidArgument,
                      "'{0}' looks like a {1} image: pass --format {1}, or --format raw to copy "
                      "its bytes",
                      path.string(), actual_format);
  }
  if (format.empty() && get_extension(path) == ".vhd") {
    return make_error(ErrorCode::kInvalidArgument,
                      "'{}' has no VHD footer, so it is truncated or no VHD: pass --format raw to "
                      "copy its bytes",
                      path.string());
  }
  // qemu-img ignores the parent, and reads its sectors as zeroes.
  if (expected_format == "vpc" && vhd_type == VhdType::kDifferencing) {
    return make_error(ErrorCode::kInvalidArgument,
                      "'{}' is a differencing VHD: merge it with its parent first", path.string());
  }
  CATENA_RETURN_IF_ERROR(check_self_contained(image, file, path));
  if (expected_format == "qcow2" && is_unchained_overlay(path)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "'{}' holds only the changes since an earlier snapshot: chain it with "
                      "`qemu-img rebase -u`, and flatten it with `qemu-img convert`; if `qemu-img "
                      "rebase -b ''` without -u has made it a full image, only convert it",
                      path.string());
  }
  if (const Status status =
          expected_format == "raw" ? Status() : check_complete(file, path, expected_format);
      !status) {
    return make_error(status.error().code, "'{}' is truncated or damaged: {}", path.string(),
                      status.error().message);
  }
  return image["virtual-size"].get<std::uint64_t>();
}

}  // namespace catena
