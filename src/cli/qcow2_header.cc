#include "cli/qcow2_header.h"

#include <fstream>

#include "base/file.h"
#include "cli/image_bytes.h"

namespace catena {
namespace {

constexpr std::uint64_t kVersionOffset = 4;
constexpr std::uint64_t kBackingNameOffset = 8;
constexpr std::uint64_t kBackingNameSizeOffset = 16;
constexpr std::uint64_t kClusterBitsOffset = 20;
constexpr std::uint64_t kCountTableOffset = 48;
constexpr std::uint64_t kCountTableClustersOffset = 56;
constexpr std::uint64_t kVersion2HeaderSize = 72;
constexpr std::uint64_t kHeaderSizeOffset = 100;
constexpr std::uint64_t kMaxClusterBits = 21;
constexpr std::uint64_t kExtensionHeaderSize = 8;

std::uint64_t read_cluster_size(std::ifstream& file) {
  const std::uint64_t cluster_bits = read_big_endian(file, kClusterBitsOffset, 4);
  return cluster_bits <= kMaxClusterBits ? std::uint64_t{1} << cluster_bits : 0;
}

std::uint64_t read_extensions_offset(std::ifstream& file) {
  return read_big_endian(file, kVersionOffset, 4) == 2
             ? kVersion2HeaderSize
             : read_big_endian(file, kHeaderSizeOffset, 4);
}

std::uint64_t pad_extension_size(std::uint64_t size) { return (size + 7) / 8 * 8; }

void append_extension(std::string& bytes, Qcow2Extension type, const std::string& data) {
  append_big_endian(bytes, std::to_underlying(type), 4);
  append_big_endian(bytes, data.size(), 4);
  bytes.append(data).append(pad_extension_size(data.size()) - data.size(), '\0');
}

}  // namespace

std::string Qcow2Header::get_extension(Qcow2Extension type) const {
  const auto entry = extensions.find(type);
  return entry == extensions.end() ? "" : entry->second;
}

std::optional<Qcow2Header> read_qcow2_header(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  const std::uint64_t name_offset = read_big_endian(file, kBackingNameOffset, 8);
  const std::uint64_t name_size = read_big_endian(file, kBackingNameSizeOffset, 4);
  const std::uint64_t cluster_size = read_cluster_size(file);
  if (read_big_endian(file, 0, 4) != Qcow2Header::kMagic || name_offset > cluster_size ||
      name_size > Qcow2Header::kMaxBackingNameSize) {
    return std::nullopt;
  }
  Qcow2Header header{.backing_name =
                         read_bytes(file, name_offset, name_offset == 0 ? 0 : name_size)};
  const std::uint64_t end = name_offset == 0 ? cluster_size : name_offset;
  for (std::uint64_t offset = read_extensions_offset(file); offset < end;) {
    const auto type = static_cast<Qcow2Extension>(read_big_endian(file, offset, 4));
    const std::uint64_t size = read_big_endian(file, offset + 4, 4);
    offset += kExtensionHeaderSize;
    if (type == Qcow2Extension::kEnd) {
      break;
    }
    if (offset + size > end) {
      return std::nullopt;
    }
    header.extensions[type] = read_bytes(file, offset, size);
    offset += pad_extension_size(size);
  }
  return header;
}

Status extend_qcow2_header(const std::filesystem::path& path, Qcow2Header additions) {
  std::optional<Qcow2Header> header = read_qcow2_header(path);
  if (!header) {
    return make_error(ErrorCode::kCorruption, "'{}' has no valid qcow2 header", path.string());
  }
  additions.extensions.merge(header->extensions);
  std::ifstream input(path, std::ios::binary);
  std::string bytes = read_bytes(input, 0, read_extensions_offset(input));
  for (const auto& [type, data] : additions.extensions) {
    append_extension(bytes, type, data);
  }
  append_extension(bytes, Qcow2Extension::kEnd, "");
  std::string name_location;
  append_big_endian(name_location, additions.backing_name.empty() ? 0 : bytes.size(), 8);
  append_big_endian(name_location, additions.backing_name.size(), 4);
  bytes.replace(kBackingNameOffset, name_location.size(), name_location);
  bytes += additions.backing_name;
  if (bytes.size() > read_cluster_size(input)) {
    return make_error(ErrorCode::kInvalidArgument, "a header of {} bytes does not fit into '{}'",
                      bytes.size(), path.string());
  }
  std::ofstream output(path, std::ios::binary | std::ios::in);
  output << bytes;
  output.close();
  return output.fail() ? make_file_error("write", path) : Status();
}

// Qcow2Writer ends a file with the reference count table, and QEMU appends what it copies.
bool is_unchained_overlay(const std::filesystem::path& path) {
  const std::optional<Qcow2Header> header = read_qcow2_header(path);
  if (!header || !header->extensions.contains(Qcow2Extension::kOverlay) ||
      header->get_extension(Qcow2Extension::kOverlay) == Qcow2Header::kCompleteOverlay ||
      !header->backing_name.empty()) {
    return false;
  }
  std::ifstream file(path, std::ios::binary);
  return get_file_size(file) ==
         read_big_endian(file, kCountTableOffset, 8) +
             (read_big_endian(file, kCountTableClustersOffset, 4) * read_cluster_size(file));
}

}  // namespace catena
