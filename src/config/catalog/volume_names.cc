#include "config/catalog/volume_names.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/probe.h"
#include "config/catalog/catalog.h"
#include "config/catalog/missed_servers.h"
#include "config/common/admin_operation.h"

namespace catena::config {
namespace {

constexpr Duration kReleaseTimeout = 5s;

}  // namespace

Result<VolumeId> find_volume_id(const VolumeNames& names, const std::string& name) {
  const auto named = names.find(name);
  if (named == names.end()) {
    return make_error(ErrorCode::kNotFound, "volume {} does not exist", quote_text(name));
  }
  return named->second;
}

std::string make_incomplete_name(std::string_view final_name, std::uint64_t request_id) {
  return fmt::format("{}{}{:016x}", final_name, kIncompleteMarker, request_id);
}

std::string make_tenant_history_name(const std::string& tenant) { return "tenant/" + tenant; }

bool is_incomplete_name(std::string_view name) { return name.contains(kIncompleteMarker); }

bool may_be_complete(const Catalog& catalog, const proto::VolumeRecord& record) {
  return record.has_adopted_spec() && !list_missed_servers(catalog).empty();
}

std::map<std::string, std::uint64_t> list_former_names(const MetadataState& committed) {
  std::map<std::string, std::uint64_t> names;
  for (const auto& [name, record] : committed.get_deleted_names()) {
    if (record.rename_revision() != 0) {
      names.emplace(name, record.rename_revision());
    }
  }
  return names;
}

void Catalog::record_name_history(const proto::VolumeSpec& spec, std::uint64_t rename_revision) {
  proto::NameRecord& name = deleted_names_[spec.name()];
  name.set_tenant(spec.tenant());
  name.set_tenant_id(spec.tenant_id());
  *name.mutable_history() = spec.name_history();
  name.set_rename_revision(rename_revision);
  name.set_rebuild_time(get_cluster().rebuild_time());
  committer_.write(make_name_key(spec.name()), name);
}

void Catalog::rename_volume(VolumeId id, const std::string& name) {
  const proto::VolumeSpec former = get_volume(id).volume().spec();
  const std::uint64_t revision = allocate_revision();
  former_names_[former.name()] = revision;
  record_name_history(former, revision);
  change_volume(id, VolumeWrite::kForMembers, [&](proto::VolumeRecord& record) {
    record.mutable_volume()->mutable_spec()->clear_name_history();
    assign_name(*record.mutable_volume()->mutable_spec(), name);
    if (record.has_adopted_spec()) {
      record.mutable_adopted_spec()->set_is_name_updated(true);
    }
  });
  // This raises the credentials revision, which every gateway acknowledges.
  proto::TenantRecord tenant = tenants_.at(former.tenant()).record;
  tenant.set_name(former.tenant());
  write_tenant(tenant);
}

void Catalog::release_former_name(const std::string& name) {
  proto::NameRecord& record = deleted_names_.at(name);
  record.clear_rename_revision();
  committer_.write(make_name_key(name), record);
  former_names_.erase(name);
}

void Catalog::release_hidden_name(VolumeId id) {
  record_name_history(get_volume(id).volume().spec(), 0);
  change_volume(id, VolumeWrite::kForMembers, [id](proto::VolumeRecord& record) {
    proto::VolumeSpec& spec = *record.mutable_volume()->mutable_spec();
    spec.set_name(fmt::format("{}{}{}", spec.name(), kHiddenMarker, id));
  });
}

void Catalog::reserve_name(VolumeId id, const ServerList& last_members) {
  proto::VolumeRecord& record = volumes_.at(id)->record;
  const proto::VolumeSpec& spec = record.volume().spec();
  if (!is_incomplete_name(spec.name())) {
    record_name_history(spec, 0);
  }
  if (record.volume().epoch() == 0) {
    return;
  }
  for (const NodeId server : last_members) {
    record.add_last_members(std::to_underlying(server));
  }
  reserved_names_[spec.name()] = {.volume = id};
}

bool Catalog::may_predecessor_answer() const {
  return term > 1 &&
         get_time() - start_time < kAuthorityDuration * (1 + kMaxClockDrift) / (1 - kMaxClockDrift);
}

Result<bool> Catalog::is_name_released(const std::string& name, TimePoint wait_start_time) {
  // A deposed leader may still answer that `name` is unknown, or has its former volume.
  if (may_predecessor_answer()) {
    return false;
  }
  if (former_names_.contains(name)) {
    if (get_time() - wait_start_time <= kReleaseTimeout) {
      return false;
    }
    return make_error(ErrorCode::kFailedPrecondition,
                      "a gateway may still know a renamed volume as {}; start or remove the "
                      "gateways that `catena status` names, or choose another name",
                      quote_text(name));
  }
  const auto entry = reserved_names_.find(name);
  if (entry == reserved_names_.end()) {
    return true;
  }
  const proto::VolumeRecord& record = get_volume(entry->second.volume);
  std::vector<NodeId> remaining_members;
  for (const std::uint32_t server : record.last_members()) {
    if (has_delete_order(record.volume(), NodeId{server})) {
      remaining_members.push_back(NodeId{server});
    }
  }
  const TimePoint now = get_time();
  TimePoint& release_time = entry->second.release_time;
  if (std::ssize(remaining_members) < record.last_members_size()) {
    // The others serve reads until their leases end. The factor covers clock drift.
    release_time = std::min(release_time, now + (2 * options.lease_duration));
  } else if (now - wait_start_time > kReleaseTimeout) {
    count_probe("config.name_still_reserved");
    return make_error(ErrorCode::kFailedPrecondition,
                      "the deleted volume {} may still be in use, because none of {} has confirmed "
                      "the deletion; start or remove one of them, or choose another name",
                      quote_text(name), fmt::join(remaining_members, ", "));
  }
  return remaining_members.empty() || now >= release_time;
}

// A rebuild may have lost the records of deleted names.
bool Catalog::may_be_reused(const std::string& name) const {
  return deleted_names_.contains(name) || get_cluster().rebuild_time() != 0;
}

void Catalog::assign_name(proto::VolumeSpec& spec, const std::string& name) const {
  spec.set_name(name);
  proto::NameHistory& history = *spec.mutable_name_history();
  const auto entry = deleted_names_.find(spec.name());
  if (entry != deleted_names_.end()) {
    const proto::NameRecord& previous = entry->second;
    history.set_has_other_tenant(previous.history().has_other_tenant() ||
                                 previous.tenant() != spec.tenant() ||
                                 previous.tenant_id() != spec.tenant_id());
  }
}

}  // namespace catena::config
