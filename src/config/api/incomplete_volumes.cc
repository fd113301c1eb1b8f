#include "config/catalog/incomplete_volumes.h"

#include <vector>

#include "base/assign_or_return.h"
#include "config/chains/attachments.h"
#include "config/chains/rebuild_blocker.h"
#include "config/chains/volume_controller.h"
#include "config/status/admin_reports.h"

namespace catena::config {
namespace {

constexpr std::string_view kIncompleteMarker = "+incomplete-";

Status check_name_free(const Zone& zone, const std::string& name) {
  if (zone.volume_names.contains(name)) {
    return make_error(ErrorCode::kAlreadyExists, "volume {} already exists", quote_text(name));
  }
  return {};
}

}  // namespace

std::string make_incomplete_name(std::string_view final_name, std::uint64_t request_id) {
  return fmt::format("{}{}{:016x}", final_name, kIncompleteMarker, request_id);
}

bool is_incomplete_name(std::string_view name) { return name.contains(kIncompleteMarker); }

Status prepare_incomplete_volume(Zone& zone, const std::string& final_name,
                                 std::uint64_t request_id) {
  CATENA_RETURN_IF_ERROR(check_name_free(zone, final_name));
  const std::string prefix = final_name + std::string(kIncompleteMarker);
  std::vector<VolumeId> abandoned_ids;
  for (auto named = zone.volume_names.lower_bound(prefix);
       named != zone.volume_names.end() && named->first.starts_with(prefix); ++named) {
    if (named->first != make_incomplete_name(final_name, request_id) &&
        zone.gateways.get_attached_gateways(named->second).empty() &&
        !may_be_complete(zone, zone.get_volume(named->second))) {
      abandoned_ids.push_back(named->second);
    }
  }
  for (const VolumeId id : abandoned_ids) {
    delete_volume(zone, zone.get_volume(id));
  }
  return {};
}

bool may_be_complete(const Zone& zone, const VolumeState& volume) {
  return volume.record.has_adopted_spec() && !list_missed_servers(zone).empty();
}

void set_final_name(Zone& zone, VolumeState& volume, const std::string& final_name) {
  proto::VolumeSpec& spec = *volume.record.mutable_volume()->mutable_spec();
  zone.incomplete_volumes.erase(volume.id);
  zone.volume_names.erase(spec.name());
  zone.volume_names[final_name] = volume.id;
  spec.set_name(final_name);
  take_name_history(zone, spec);
}

AdminResult complete_volume(Zone& zone, const admin::VolumeName& request) {
  const std::string final_name = request.name().substr(0, request.name().find(kIncompleteMarker));
  Result<VolumeState*> volume = find_named_volume(zone, final_name);
  const bool is_repeated =
      volume &&
      make_incomplete_name(final_name, (*volume)->record.create_request_id()) == request.name();
  if (!is_repeated) {
    CATENA_RETURN_IF_ERROR(volume = find_named_volume(zone, request.name()));
    CATENA_RETURN_IF_ERROR(check_name_free(zone, final_name));
    if (!is_name_released(zone, final_name, zone.get_time()).value_or(false)) {
      return make_error(ErrorCode::kUnavailable,
                        "the members of the deleted volume {} have not confirmed its deletion",
                        quote_text(final_name));
    }
    set_final_name(zone, **volume, final_name);
    zone.write_volume_for_members(**volume);
  }
  admin::Response response;
  *response.mutable_volume() = describe_volume(zone, **volume);
  return response;
}

}  // namespace catena::config
