#pragma once

#include <vector>

#include "config/api/admin_context.h"

namespace catena::config {

// Shows that volumes have no client, from reports that the leader receives after the construction.
// Earlier ones do not suffice: a chain serves new clients without the config service.
class ClientGuard {
 public:
  ClientGuard(const AdminContext& context, std::vector<VolumeId> ids);

  // Returns true once every volume has passed check_volume. Returns false while a gateway or member
  // may have yet to report, and then the error of the first volume that has not passed.
  Result<bool> check_volumes();
  // Fails if the volume has a client, or may have one.
  [[nodiscard]] Status check_volume(VolumeId id) const;

 private:
  const AdminContext& context_;
  std::vector<VolumeId> ids_;
  std::size_t passed_count_ = 0;
  TimePoint query_time_;
  TimePoint progress_time_;
};

}  // namespace catena::config
