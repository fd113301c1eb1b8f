#pragma once

#include <cstdint>
#include <fstream>
#include <string>

// Reads and encodes the fields of a disk image file.
namespace catena {

// Bytes beyond the end of the file are zero.
inline std::string read_bytes(std::ifstream& file, std::uint64_t offset, std::size_t length) {
  std::string bytes(length, '\0');
  file.clear();
  file.seekg(static_cast<std::streamoff>(offset)).read(bytes.data(), std::ssize(bytes));
  return bytes;
}

inline std::uint64_t read_big_endian(std::ifstream& file, std::uint64_t offset,
                                     std::size_t length) {
  std::uint64_t value = 0;
  for (const char byte : read_bytes(file, offset, length)) {
    value = (value << 8U) | static_cast<unsigned char>(byte);
  }
  return value;
}

inline void append_big_endian(std::string& bytes, std::uint64_t value, std::size_t length) {
  while (length-- > 0) {
    bytes += static_cast<char>(value >> (8 * length));
  }
}

inline std::uint64_t get_file_size(std::ifstream& file) {
  file.clear();
  return static_cast<std::uint64_t>(file.seekg(0, std::ios::end).tellg());
}

enum class VhdType : std::uint8_t { kNone = 0, kFixed = 2, kDynamic = 3, kDifferencing = 4 };

// Returns the disk type in the VHD footer that ends the file, or kNone if there is no footer.
inline VhdType read_vhd_type(std::ifstream& file) {
  constexpr std::uint64_t kFooterSize = 512;
  constexpr std::uint64_t kTypeOffset = 63;
  const std::uint64_t size = get_file_size(file);
  return size >= kFooterSize && read_bytes(file, size - kFooterSize, 8) == "conectix"
             ? static_cast<VhdType>(read_big_endian(file, size - kFooterSize + kTypeOffset, 1))
             : VhdType::kNone;
}

}  // namespace catena
