#pragma once

#include "config/api/admin_context.h"
#include "config/api/request_progress.h"
#include "config/common/admin_operation.h"

namespace catena::config {

// If the expected volume of a renaming already has its new name, the result addresses it by that.
admin::Request redirect_repeated_renaming(const Catalog& catalog, admin::Request request);
Result<AdminOperation> start_volume_renaming(const AdminContext& context,
                                             const admin::RenameVolumeRequest& request,
                                             const SharedProgress& progress);
// Returns an operation that ends once a server of volume `id` has stored its new name.
AdminOperation wait_for_stored_name(const AdminContext& context, VolumeId id);

// Releases the former name of a renamed volume once no gateway can know the volume by it.
class FormerNames {
 public:
  explicit FormerNames(const AdminContext& context) : context_(context) {}

  // Call it before each step of a request that may wait for a name.
  void release_names();

 private:
  const AdminContext& context_;
  // At `confirmation_time_`, every gateway had been sent the renamings up to this revision.
  std::uint64_t confirmed_revision_ = 0;
  TimePoint confirmation_time_;
  TimePoint check_time_ = kDistantPast;
};

}  // namespace catena::config
