#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "bench/report.h"
#include "settings/cluster_config.h"

namespace catena::drill {

struct SnapshotLoadOptions {
  std::uint64_t volume_count = 0;
  std::vector<std::string> nbd_uris;
  Duration timeout{};  // Of each request, which may wait for the end of a fault.
};

struct SnapshotLoadReport {
  std::uint64_t round_count = 0;
  bench::Failures failures;
};

class SnapshotWorker;

// Snapshots and clones beside a drill's main load. A thread for each source volume repeats a round:
// it takes a snapshot, clones it, overwrites the source and part of the clone, verifies all three,
// and deletes the previous round's snapshot and clone. The last ones remain for fsck.
class SnapshotLoad {
 public:
  // Creates and prefills the source volumes, and starts the rounds.
  static Result<std::unique_ptr<SnapshotLoad>> start(const ClusterConfig& cluster,
                                                     const SnapshotLoadOptions& options);
  ~SnapshotLoad();

  // Waits for the running rounds, of which each source volume begins at least one.
  SnapshotLoadReport stop();

 private:
  SnapshotLoad();

  std::vector<std::unique_ptr<SnapshotWorker>> workers_;
};

}  // namespace catena::drill
