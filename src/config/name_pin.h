#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "config/admin_operation.h"
#include "config/zone.h"

namespace catena::config {

// Resolves the names in a change as of one revision, so that a retried or delayed request neither
// reaches a later object of the same name nor recreates one that has been deleted since.
class NamePin {
 public:
  // A request without as_of_revision is pinned on arrival.
  NamePin(const Zone& zone, const admin::Request& request);

  // Checks the names in `request`, except those of the volumes that it creates or deletes.
  [[nodiscard]] Status check_request(const Zone& zone, const admin::Request& request) const;
  // Returns whether `volume` was created by the pinned revision.
  [[nodiscard]] bool includes_volume(const VolumeState& volume) const;
  [[nodiscard]] Status check_volume(const Zone& zone, const std::string& name) const;
  [[nodiscard]] Status check_volume_creation(const Zone& zone, const std::string& name) const;
  [[nodiscard]] Status check_tenant(const Zone& zone, const std::string& name) const;

 private:
  [[nodiscard]] Status check_tenant_setting(const Zone& zone,
                                            const admin::SetTenantRequest& request) const;
  [[nodiscard]] Status check_server(const Zone& zone, const std::string& name) const;
  [[nodiscard]] Status check_creation_revision(std::string_view kind, std::string_view name,
                                               std::uint64_t creation_revision) const;
  [[nodiscard]] Status check_deletion_revision(const Zone& zone, std::string_view kind,
                                               std::string_view name,
                                               const std::string& record_name) const;

  std::uint64_t revision_;
};

// Commits `record` for the deleted volume `name`, with the revision of the deletion.
void record_deleted_name(Zone& zone, const std::string& name, proto::NameRecord record);
void record_deleted_tenant(Zone& zone, std::string_view tenant);

}  // namespace catena::config
