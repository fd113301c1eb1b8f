#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "wire/volume.pb.h"

// The names of a volume's NVMe exports, and their identity as writers.
namespace catena {

inline constexpr std::size_t kMaxNqnLength = 223;
inline constexpr std::size_t kUuidSize = 16;

// An export writes under a process id that has this bit and its number. No process has such an id.
inline constexpr std::uint32_t kExportProcessBit = 1U << 31U;

constexpr bool is_export_process(std::uint64_t process_id) {
  return (process_id & kExportProcessBit) != 0;
}
constexpr std::uint32_t get_export_number(std::uint64_t process_id) {
  return process_id & (kExportProcessBit - 1);
}

// Returns null if `spec` lists no export with this number.
const proto::NvmeExport* find_export(const proto::VolumeSpec& spec, std::uint32_t number);
// Returns whether `process_id` is an export that `spec` knows to be deleted. An export that is
// newer than `spec` is not.
bool is_deleted_export(const proto::VolumeSpec& spec, std::uint32_t process_id);

struct SubsystemName {
  std::string volume_name;
  VolumeId volume_id = 0;
  std::uint32_t export_number = 0;
};

std::string format_subsystem_nqn(const proto::VolumeSpec& spec, const proto::NvmeExport& entry);
// Does not check the random part, so compare `nqn` with that of the export.
std::optional<SubsystemName> parse_subsystem_nqn(std::string_view nqn);
// Takes NvmeExport::uuid.
std::string format_uuid(std::string_view bytes);

}  // namespace catena
