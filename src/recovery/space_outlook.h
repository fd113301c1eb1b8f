#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <vector>

#include "recovery/zone.h"

namespace catena::recovery {

// Returns the bytes on `server` that recovery will free: those of replicas whose moves have started
// or that are being deleted, and of temporary members whose volumes are regaining their copies.
std::uint64_t count_leaving_bytes(const Zone& zone, const Server& server);

// Decides whether a write that finds a server full should wait or fail. ENOSPC pauses a VM until an
// operator resumes it, so it needs evidence that recovery will free no space there
// (journal/bugs/enospc-after-a-pause-in-a-fast-fill.md).
class SpaceOutlook {
 public:
  explicit SpaceOutlook(Zone& zone) : zone_(zone) {}

  // Sets Server::is_space_expected. Does a bounded amount of work, and continues with the next
  // server in the next call.
  void update_servers();

 private:
  bool is_space_expected(const Server& server);
  bool has_movable_replica(const Server& server);

  Zone& zone_;
  std::size_t server_cursor_ = 0;
  // For each server inside the reserve, the time since which nothing has been leaving it.
  absl::flat_hash_map<ServerIndex, TimePoint> idle_times_;
  std::vector<const Server*> emptiest_servers_;  // As of this call; empty until they are needed.
};

}  // namespace catena::recovery
