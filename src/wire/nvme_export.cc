#include "wire/nvme_export.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <vector>

namespace catena {
namespace {

// With a name of 128 bytes and the largest numbers, a subsystem NQN has 222 bytes.
constexpr std::string_view kNqnPrefix = "nqn.2026-01.internal.catena";

}  // namespace

const proto::NvmeExport* find_export(const proto::VolumeSpec& spec, std::uint32_t number) {
  const auto& exports = spec.export_table().exports();
  const auto entry = std::ranges::find(exports, number, &proto::NvmeExport::number);
  return entry == exports.end() ? nullptr : &*entry;
}

bool is_deleted_export(const proto::VolumeSpec& spec, std::uint32_t process_id) {
  const std::uint32_t number = get_export_number(process_id);
  return is_export_process(process_id) && number <= spec.export_table().last_number() &&
         find_export(spec, number) == nullptr;
}

std::string format_subsystem_nqn(const proto::VolumeSpec& spec, const proto::NvmeExport& entry) {
  return fmt::format("{}:{}:{}:{}:{}", kNqnPrefix, spec.name(), spec.id(), entry.number(),
                     absl::BytesToHexString(entry.uuid()));
}

std::optional<SubsystemName> parse_subsystem_nqn(std::string_view nqn) {
  const std::vector<std::string> parts = absl::StrSplit(std::string(nqn), ':');
  std::uint64_t volume_id = 0;
  std::uint32_t export_number = 0;
  if (parts.size() != 5 || parts[0] != kNqnPrefix || !absl::SimpleAtoi(parts[2], &volume_id) ||
      volume_id == 0 || !absl::SimpleAtoi(parts[3], &export_number)) {
    return std::nullopt;
  }
  return SubsystemName{parts[1], VolumeId{volume_id}, export_number};
}

std::string format_uuid(std::string_view bytes) {
  std::string text = absl::BytesToHexString(std::string(bytes));
  for (const std::size_t position : {8, 13, 18, 23}) {
    text.insert(std::min(position, text.size()), "-");
  }
  return text;
}

}  // namespace catena
