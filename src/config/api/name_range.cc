#include "config/api/name_range.h"

#include "config/common/admin_operation.h"

namespace catena::config {
namespace {

constexpr std::uint64_t kMaxVolumesPerRequest = 100'000;

}  // namespace

Result<NameRange> make_name_range(const std::string& name, std::uint64_t count) {
  if (count > kMaxVolumesPerRequest) {
    return make_error(ErrorCode::kInvalidArgument, "count={} exceeds the limit of {}", count,
                      kMaxVolumesPerRequest);
  }
  if (name.empty() && count != 0) {
    return std::unexpected(validate_name("volume", name).error());
  }
  return NameRange{name, count};
}

std::vector<VolumeId> list_target_volumes(const Catalog& catalog, const RequestTarget& target) {
  const NameRange names{target.name, std::min(target.count, kMaxVolumesPerRequest)};
  std::vector<VolumeId> ids;
  for (std::uint64_t index = 0; index < names.get_size(); ++index) {
    if (const auto named = catalog.get_volume_names().find(names.get_name(index));
        named != catalog.get_volume_names().end()) {
      ids.push_back(named->second);
    }
  }
  return ids;
}

}  // namespace catena::config
