#include "config/name_pin.h"

#include <utility>

#include "base/probe.h"

namespace catena::config {

NamePin::NamePin(const Zone& zone, const admin::Request& request)
    : revision_(request.has_as_of_revision() ? request.as_of_revision()
                                             : zone.committer.get_cluster().revision()) {}

// The identity of a credential and the name of an incomplete volume are never reused.
Status NamePin::check_request(const Zone& zone, const admin::Request& request) const {
  // A rebuild renames objects, and loses the revisions of their creation.
  if (revision_ < zone.committer.get_cluster().rebuild_revision()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the config store was rebuilt after the request's revision={}", revision_);
  }
  switch (request.operation_case()) {
    case admin::Request::kCreateVolume:
      return check_tenant(zone, request.create_volume().tenant());
    case admin::Request::kUpdateVolume:
      return check_volume(zone, request.update_volume().name());
    case admin::Request::kAttachVolume:
      return check_volume(zone, request.attach_volume().name());
    case admin::Request::kConfirmWitness:
      return check_volume(zone, request.confirm_witness().name());
    case admin::Request::kSalvageVolume:
      return check_volume(zone, request.salvage_volume().name());
    case admin::Request::kSetTenant:
      return check_tenant_setting(zone, request.set_tenant());
    case admin::Request::kDeleteTenant:
      return check_tenant(zone, request.delete_tenant().name());
    case admin::Request::kAddCredential:
      return check_tenant(zone, request.add_credential().tenant());
    case admin::Request::kDrainServer:
      return check_server(zone, request.drain_server().server());
    case admin::Request::kRemoveServer:
      return check_server(zone, request.remove_server().server());
    case admin::Request::kSetMaintenance:
      return check_server(zone, request.set_maintenance().server());
    default:
      return {};
  }
}

bool NamePin::includes_volume(const VolumeState& volume) const {
  return volume.record.creation_revision() <= revision_;
}

Status NamePin::check_volume(const Zone& zone, const std::string& name) const {
  const auto entry = zone.volume_names.find(name);
  if (entry == zone.volume_names.end()) {
    return {};
  }
  return check_creation_revision("volume", name,
                                 zone.get_volume(entry->second).record.creation_revision());
}

Status NamePin::check_volume_creation(const Zone& zone, const std::string& name) const {
  return check_deletion_revision(zone, "volume", name, name);
}

Status NamePin::check_tenant(const Zone& zone, const std::string& name) const {
  const auto entry = zone.tenants.find(name);
  if (entry == zone.tenants.end()) {
    return {};
  }
  return check_creation_revision("tenant", name, entry->second.record.id());
}

Status NamePin::check_tenant_setting(const Zone& zone,
                                     const admin::SetTenantRequest& request) const {
  const auto entry = zone.tenants.find(request.name());
  if (entry == zone.tenants.end()) {
    return check_deletion_revision(zone, "tenant", request.name(), make_tenant_key(request.name()));
  }
  // An earlier attempt may have created the tenant, and then this one changes nothing.
  return entry->second.record.quota_bytes() == request.quota_bytes()
             ? Status()
             : check_tenant(zone, request.name());
}

Status NamePin::check_server(const Zone& zone, const std::string& name) const {
  const auto entry = zone.servers.find(parse_node_id(name).value_or(NodeId::kNone));
  if (entry == zone.servers.end()) {
    return {};
  }
  return check_creation_revision("server", name, entry->second.record.readmission_revision());
}

Status NamePin::check_creation_revision(std::string_view kind, std::string_view name,
                                        std::uint64_t creation_revision) const {
  if (creation_revision <= revision_) {
    return {};
  }
  count_probe("config.later_object_spared");
  return make_error(ErrorCode::kNotFound,
                    "{} {} was added at revision={}, after the request's revision={}", kind,
                    quote_text(name), creation_revision, revision_);
}

Status NamePin::check_deletion_revision(const Zone& zone, std::string_view kind,
                                        std::string_view name,
                                        const std::string& record_name) const {
  const auto entry = zone.deleted_names.find(record_name);
  if (entry == zone.deleted_names.end() || entry->second.deletion_revision() <= revision_) {
    return {};
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "{} {} was deleted at revision={}, after the request's revision={}", kind,
                    quote_text(name), entry->second.deletion_revision(), revision_);
}

void record_deleted_name(Zone& zone, const std::string& name, proto::NameRecord record) {
  record.set_deletion_revision(zone.committer.allocate_revision());
  zone.committer.write(make_name_key(name), record);
  zone.deleted_names[name] = std::move(record);
}

void record_deleted_tenant(Zone& zone, std::string_view tenant) {
  record_deleted_name(zone, make_tenant_key(tenant), {});
}

}  // namespace catena::config
