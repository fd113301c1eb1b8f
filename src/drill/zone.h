// The admin requests and the sizing that all drills share.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "admin/admin_client.h"
#include "bench/report.h"
#include "drill/options.h"
#include "recovery/types.h"

namespace catena::drill {

// The name of every volume of a drill starts with this.
inline constexpr const char* kLoadPrefix = "drill-";

// The servers of each volume's chain, by volume id.
using ChainMap = std::map<VolumeId, NodeNames>;

// A replica returned to its chain.
struct Rejoin {
  std::string server;
  double seconds = 0;
};

// The volumes `prefix`0 to `prefix`<count-1>. One request creates at most 100,000 volumes, so the
// names of later batches continue with `prefix`1-0.
struct VolumeSet {
  [[nodiscard]] std::vector<bench::VolumeTarget> list_targets() const;

  std::string prefix;
  std::uint64_t count = 0;
  std::uint64_t working_set_size = 0;
  std::vector<std::string> nbd_uris;  // Volume i uses element i % size.
  std::uint64_t request_id = 0;       // If nonzero, their creation may be repeated.
};

// Returns the index of the volume `name` in the VolumeSet with `prefix`.
std::optional<std::uint64_t> parse_volume_index(std::string_view name, std::string_view prefix);

// Includes the list of servers.
Result<admin::ClusterStatus> get_status(AdminClient& client);
// Returns the volumes whose names start with `prefix`.
Result<std::vector<admin::VolumeInfo>> list_volumes(AdminClient& client,
                                                    const std::string& prefix = "");
ChainMap list_chains(const std::vector<admin::VolumeInfo>& volumes);
Result<ChainMap> list_chains(AdminClient& client);
// Returns the last rejoin of each member that has had one. Its time counts from Unix time `origin`.
std::vector<Rejoin> list_rejoins(const std::vector<admin::VolumeInfo>& volumes,
                                 std::int64_t origin);
Status create_volumes(AdminClient& client, const VolumeSet& volumes);
Status delete_volumes(AdminClient& client, const std::string& prefix, std::uint64_t count);
Status set_settings(AdminClient& client, const SettingMap& settings);

// Returns the bytes to write in each of `volume_count` volumes to fill the fraction `usage`.
std::uint64_t compute_working_set_size(const admin::ClusterStatus& status, double usage,
                                       std::uint64_t volume_count);
// Returns budgets with which copying `target_bytes` takes ten times `fault_duration`.
SettingMap compute_budgets(const admin::ClusterStatus& status, std::uint64_t target_bytes,
                           Duration fault_duration);
Status check_prefill(const bench::Failures& failures);
std::string describe_zone(const admin::ClusterStatus& status, std::size_t gateway_count,
                          std::uint64_t volume_count, std::uint64_t working_set_size,
                          const bench::Workload& workload);

}  // namespace catena::drill
