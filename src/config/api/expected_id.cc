#include "config/api/expected_id.h"

#include "base/units.h"
#include "config/api/name_range.h"
#include "config/api/request_target.h"
#include "config/common/admin_operation.h"

namespace catena::config {
namespace {

Status check_holder(const Catalog& catalog, const admin::Request& request,
                    const RequestTarget& target, const std::string& name, std::uint64_t id) {
  const std::string_view kind = target.is_tenant ? "tenant" : "volume";
  if (request.has_expected_id()) {
    if (target.count == 0 ? id != request.expected_id() : id > request.expected_id()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the name {} has passed to the {} with id={}, expected id={}",
                        quote_text(name), kind, id, request.expected_id());
    }
  } else if (catalog.may_be_reused(target.is_tenant ? make_tenant_history_name(name) : name)) {
    return make_error(ErrorCode::kIdRequired,
                      "the name {} may have belonged to an earlier {}; send the id of the intended "
                      "one in the header Catena-Expected-Id",
                      quote_text(name), kind);
  }
  return {};
}

Status check_tenant(const Catalog& catalog, const admin::Request& request,
                    const RequestTarget& target) {
  const auto tenant = catalog.get_tenants().find(target.name);
  if (tenant == catalog.get_tenants().end()) {
    if (request.has_set_tenant() && request.has_expected_id()) {
      return make_error(ErrorCode::kNotFound, "tenant {} does not exist", quote_text(target.name));
    }
    return {};
  }
  // The repetition of a tenant's creation has no id, and changes nothing.
  const proto::TenantRecord& record = tenant->second.record;
  const bool is_unchanged = request.has_set_tenant() && !request.has_expected_id() &&
                            request.set_tenant().quota_bytes() == record.quota_bytes();
  if (!is_unchanged && target.name != kDefaultTenant) {
    CATENA_RETURN_IF_ERROR(check_holder(catalog, request, target, target.name, record.id()));
  }
  return {};
}

}  // namespace

Status check_expected_id(const Catalog& catalog, const admin::Request& request) {
  const std::optional<RequestTarget> target = find_request_target(request);
  if (!target) {
    return {};
  }
  if (target->is_tenant) {
    return check_tenant(catalog, request, *target);
  }
  // An attachment checks its own volume_id.
  const std::uint64_t volume_id =
      std::max(request.attach_volume().volume_id(), request.hand_over_volume().volume_id());
  if (request.has_expected_id() || volume_id == 0) {
    for (const VolumeId id : list_target_volumes(catalog, *target)) {
      CATENA_RETURN_IF_ERROR(check_holder(catalog, request, *target,
                                          catalog.get_volume(id).volume().spec().name(), id));
    }
  }
  return {};
}

}  // namespace catena::config
