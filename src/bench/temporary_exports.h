#pragma once

#include <vector>

#include "admin/admin_client.h"
#include "bench/workload.h"

namespace catena::bench {

// The NVMe exports of one run, which it deletes when it is destroyed.
class TemporaryExports {
 public:
  explicit TemporaryExports(AdminClient client) : client_(std::move(client)) {}
  TemporaryExports(const TemporaryExports&) = delete;
  TemporaryExports& operator=(const TemporaryExports&) = delete;
  ~TemporaryExports();

  // Sets the target's subsystem NQN. It replaces the export of a run that was killed.
  Status add_export(VolumeTarget& target);

 private:
  Status delete_export(const std::string& volume_name);

  AdminClient client_;
  std::vector<std::string> volume_names_;
};

}  // namespace catena::bench
