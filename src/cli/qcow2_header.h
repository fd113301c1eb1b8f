#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>

#include "base/error.h"

namespace catena {

// QEMU keeps the extensions that it does not know when it rewrites a header, but moves them.
enum class Qcow2Extension : std::uint32_t {
  kEnd = 0,
  kBackingFormat = 0xE2792ACA,
  kOverlay = 0x43544E41,       // Catena's own: the file was written as an increment.
  kBackupRecord = 0x43544E42,  // Catena's own; see backup_chain.h.
};

// The variable parts of the header of a qcow2 image of version 2 or 3.
struct Qcow2Header {
  static constexpr std::uint32_t kMagic = 0x514649FB;
  static constexpr std::size_t kMaxBackingNameSize = 1023;
  // The data of kOverlay if the increment holds every allocated block. Otherwise that is empty.
  static constexpr std::string_view kCompleteOverlay = "complete";

  std::string backing_name;
  std::map<Qcow2Extension, std::string> extensions;

  // Returns an empty string if the header lacks that extension.
  [[nodiscard]] std::string get_extension(Qcow2Extension type) const;
};

// Returns nullopt unless the file is readable and starts with a valid header.
std::optional<Qcow2Header> read_qcow2_header(const std::filesystem::path& path);
// Adds the extensions and the backing name of `additions` to an image without a backing file.
Status extend_qcow2_header(const std::filesystem::path& path, Qcow2Header additions);

// Returns whether the file is an increment that needs a backing file, and has neither one nor
// received the data of one, as it does from `qemu-img rebase -b ''` without -u.
bool is_unchained_overlay(const std::filesystem::path& path);

}  // namespace catena
