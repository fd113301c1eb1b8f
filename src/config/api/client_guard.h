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

  // Closes the volume to new clients unless it fails check_volume. See volume_closure.h.
  void close_volume(VolumeId id);
  // Like check_volume, but the result true also holds for the future, until the volume is reopened.
  // Returns false while the closure may yet be confirmed.
  Result<bool> check_closed_volume(VolumeId id);

 private:
  // Fails if clones read the volume, and the chain change that ends a closure may be impossible.
  [[nodiscard]] Status check_reopening(const VolumeState& volume) const;
  // Returns null if the volume is deleted or hidden.
  [[nodiscard]] const VolumeState* find_live_volume(VolumeId id) const;

  const AdminContext& context_;
  std::vector<VolumeId> ids_;
  std::size_t passed_count_ = 0;
  TimePoint query_time_;
  TimePoint progress_time_;
  TimePoint closure_deadline_ = kNever;
};

}  // namespace catena::config
