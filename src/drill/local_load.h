#pragma once

#include <memory>
#include <string>
#include <vector>

#include "admin/admin_client.h"
#include "drill/load_pool.h"
#include "drill/record.h"
#include "drill/snapshot_load.h"
#include "drill/zone.h"

namespace catena::drill {

// Volumes besides those that the main load overwrites.
enum class ExtraVolumes : std::uint8_t {
  kNone,
  kIdle,     // Prefilled and detached, so that the scenario can delete them.
  kFilling,  // Empty at first, and written at a low rate.
};

// The volumes of a local drill, and the load on them.
class LocalLoad {
 public:
  LocalLoad(const DrillOptions& options, const ClusterConfig& cluster, AdminClient& client);

  // Creates and prefills the volumes, and describes them in `record`.
  Status prepare(ExtraVolumes extra_volumes, DrillRecord& record);
  Status start(TimePoint origin);
  // Both add their results to `record`.
  Status stop(DrillRecord& record);
  Status read_back(DrillRecord& record);

  // Moves the volumes of `servers` out of the untouched group.
  Status mark_targets(const NodeNames& servers);
  // Returns a third of the gateways, and moves their volumes to the isolated group.
  Result<NodeNames> choose_gateways();
  Status delete_extra_volumes();

  // Returns the mean of the prefilled bytes on a server.
  [[nodiscard]] std::uint64_t get_server_bytes() const { return server_bytes_; }

 private:
  Result<std::unique_ptr<LoadPool>> create_pool(const VolumeSet& volumes,
                                                const bench::Workload& workload, bool is_prefilled);
  Status prepare_extra_volumes(ExtraVolumes extra_volumes);

  const DrillOptions& options_;
  const ClusterConfig& cluster_;
  AdminClient& client_;
  VolumeSet volumes_;
  VolumeSet extra_volumes_;
  std::uint64_t server_bytes_ = 0;
  std::vector<bench::VolumeLabel> labels_;
  std::unique_ptr<LoadPool> pool_;
  std::unique_ptr<LoadPool> filling_pool_;
  std::unique_ptr<SnapshotLoad> snapshot_load_;
};

}  // namespace catena::drill
