#include "config/api/incomplete_volumes.h"

#include <vector>

#include "base/assign_or_return.h"
#include "config/api/volume_renaming.h"

namespace catena::config {

Status check_name_free(const ZoneView& zone, const std::string& name) {
  if (zone.catalog.get_volume_names().contains(name)) {
    return make_error(ErrorCode::kAlreadyExists, "volume {} already exists", quote_text(name));
  }
  return {};
}

Status prepare_incomplete_volume(const AdminContext& context, const std::string& final_name,
                                 std::uint64_t request_id) {
  const ZoneView& zone = context.zone;
  CATENA_RETURN_IF_ERROR(check_name_free(zone, final_name));
  const std::string prefix = final_name + std::string(kIncompleteMarker);
  std::vector<VolumeId> abandoned_ids;
  for (auto named = zone.catalog.get_volume_names().lower_bound(prefix);
       named != zone.catalog.get_volume_names().end() && named->first.starts_with(prefix);
       ++named) {
    if (named->first != make_incomplete_name(final_name, request_id) &&
        !context.catalog.get_volume(named->second).volume().spec().has_deletion_protection() &&
        zone.gateways.get_attached_gateways(named->second).empty() &&
        !may_be_complete(context.catalog, context.catalog.get_volume(named->second))) {
      abandoned_ids.push_back(named->second);
    }
  }
  for (const VolumeId id : abandoned_ids) {
    context.chains.delete_volume(id);
  }
  return {};
}

Result<AdminOperation> start_volume_completion(const AdminContext& context,
                                               const admin::VolumeName& request) {
  const ZoneView& zone = context.zone;
  const std::string final_name = request.name().substr(0, request.name().find(kIncompleteMarker));
  Result<const VolumeState*> volume = find_named_volume(zone.chains, final_name);
  const bool is_repeated =
      volume &&
      make_incomplete_name(final_name, (*volume)->record.create_request_id()) == request.name();
  if (!is_repeated) {
    CATENA_RETURN_IF_ERROR(volume = find_named_volume(zone.chains, request.name()));
    CATENA_RETURN_IF_ERROR(check_name_free(zone, final_name));
    if (!context.catalog.is_name_released(final_name, zone.get_time()).value_or(false)) {
      return make_error(ErrorCode::kUnavailable,
                        "the members of the deleted volume {} have not confirmed its deletion",
                        quote_text(final_name));
    }
    context.catalog.change_volume(
        (*volume)->id, VolumeWrite::kForMembers, [&](proto::VolumeRecord& record) {
          context.catalog.assign_name(*record.mutable_volume()->mutable_spec(), final_name);
        });
  }
  return wait_for_stored_name(context, (*volume)->id);
}

}  // namespace catena::config
