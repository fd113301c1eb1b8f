#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <deque>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "config/common/types.h"
#include "config/gateways/guest_load.h"
#include "wire/volume.pb.h"

namespace catena::config {

enum class LoadMetric : std::uint8_t { kIops, kBandwidth, kLatency, kErrors, kThrottled };
using LoadMetrics = std::array<float, 5>;  // Indexed by LoadMetric.

LoadMetrics get_load_metrics(const admin::IoStatistics& io);

// What the gateways have reported about their guests to this leader. A report updates the sums of
// its tenant, its servers and the zone, so that no query has to add up all volumes.
class GuestMonitor {
 public:
  // Errors are shown for at least this long after their last report.
  static constexpr Duration kIncidentLifetime = 30s;

  struct RequestTotals {
    std::uint64_t read_count = 0;
    std::uint64_t write_count = 0;
    std::uint64_t read_bytes = 0;
    std::uint64_t written_bytes = 0;
  };
  struct Tenant {
    GuestLoad load;
    RequestTotals unbilled;  // Not yet added to its usage record.
    double usage_time = 0;   // Of the last usage record that this leader has queued.
  };
  struct Report {
    NodeId gateway = NodeId::kNone;
    TimePoint expiry_time;
    proto::VolumeActivity activity;
    Tenant* tenant = nullptr;
    ServerList servers;
  };
  struct Volume {
    LoadMetrics metrics{};
    TimePoint expiry_time;        // The earliest of `reports`.
    std::vector<Report> reports;  // One for each gateway.
  };
  struct Incident {
    NodeId gateway = NodeId::kNone;
    TimePoint time;
    std::uint64_t count = 0;
  };
  using Incidents = absl::btree_map<VolumeId, Incident>;
  struct ShardReport {
    TimePoint time;
    google::protobuf::RepeatedPtrField<proto::CredentialUse> credential_uses;
  };
  struct Gateway {
    TimePoint contact_time = kDistantPast;
    std::map<NodeId, ShardReport> reported_shards;  // Not every contact includes a report.
    std::string host;
    std::string version;
    double certificate_expiry_time = 0;
    std::map<std::string, TimePoint> refusal_times;  // By identity, within kIncidentLifetime.
    absl::btree_set<VolumeId> interrupted_volumes;   // Were active when it fell silent.
  };

  void record_contact(NodeId gateway, const proto::GuestReport& report, TimePoint now);
  void add_activity(NodeId gateway, const proto::Volume& volume, proto::VolumeActivity activity,
                    TimePoint now);
  // Call it once a second.
  void expire_reports(TimePoint now);
  void add_sample(double unix_time, double copy_bandwidth);

  // Returns how often a gateway should report a volume, so that the zone's rate stays bounded.
  [[nodiscard]] Duration get_report_interval() const;
  [[nodiscard]] GuestLoad get_volume_load(VolumeId id) const;

  // No result depends on the order of the hash maps.
  absl::flat_hash_map<VolumeId, Volume> volumes;
  absl::node_hash_map<std::string, Tenant> tenants;
  absl::node_hash_map<NodeId, GuestLoad> servers;
  std::map<NodeId, Gateway> gateways;  // Without their shards.
  GuestLoad zone;
  Incidents no_space_errors;
  Incidents io_errors;
  Incidents fenced_errors;
  Incidents stalls;  // `count` is the wait in seconds. Ends with the next report without one.
  Incidents holds;   // The same for the writes that wait for another owner.
  std::deque<admin::ActivitySample> history;  // One for each second of the last hour.

 private:
  void apply_report(const Report& report, int sign);
  void update_volume(VolumeId id, Volume& volume) const;
};

}  // namespace catena::config
