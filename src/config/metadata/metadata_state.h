#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/node_hash_map.h>

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/interval_set.h"
#include "config/activity.pb.h"
#include "config/metadata/metadata_store.h"
#include "config/metadata/records.pb.h"
#include "wire/revocation_log.h"
#include "wire/zone_format.h"

namespace catena {

inline constexpr std::string_view kClusterKey = "cluster";
inline constexpr std::string_view kStampsKey = "stamps";
inline constexpr std::string_view kExclusionKey = "exclusion";
inline constexpr std::string_view kTenantPrefix = "tenant/";
inline constexpr std::string_view kTokenPrefix = "token/";

std::string make_server_key(NodeId server);
std::string make_volume_key(VolumeId volume);
std::string make_id_range_key(VolumeId first_id);
std::string make_name_key(std::string_view volume_name);
std::string make_tenant_key(std::string_view name);
std::string make_revocation_key(std::string_view identity);
std::string make_gateway_key(NodeId gateway);
std::string make_request_key(std::string_view name);
std::string make_usage_key(std::string_view tenant);

// Returns what the volume counts against its tenant's quota.
inline std::uint64_t get_provisioned_bytes(const proto::VolumeRecord& record) {
  const proto::VolumeSpec& spec = record.volume().spec();
  return spec.is_hidden() ? 0 : std::max(spec.size_bytes(), record.pending_size_bytes());
}

// Returns 0 unless `key` is that of a volume.
VolumeId parse_volume_key(std::string_view key);

// Every commit includes the cluster record, with a term of at least 1.
inline bool is_store_empty(const proto::ClusterRecord& cluster) { return cluster.term() == 0; }

inline constexpr const char* kEmptyStoreMessage =
    "the config store is empty; run `catena config bootstrap` in a new deployment, or start the "
    "servers and run `catena config rebuild` if the store was lost";

using TokenRecords = std::map<std::string, proto::TokenRecord>;  // By their SHA-256.

struct TenantUsage {
  std::uint64_t provisioned_bytes = 0;
  std::uint64_t volume_count = 0;
  absl::btree_map<std::string, VolumeId> volume_names;
};

// The committed content of the metadata store, parsed. Every config replica has one.
class MetadataState {
 public:
  // Both return the ids of the volumes whose records were changed or removed.
  std::vector<VolumeId> load_snapshot(const MetadataBatch& entries);
  std::vector<VolumeId> apply_changes(const MetadataBatch& changes);

  [[nodiscard]] const proto::ClusterRecord& get_cluster() const { return cluster_; }
  // Metadata of format 1 is a subset of format 2.
  [[nodiscard]] Format get_format() const { return to_format(cluster_.format_version()); }
  [[nodiscard]] const auto& get_servers() const { return servers_; }
  // Of the servers that may hold replicas.
  [[nodiscard]] const IntervalSet& get_server_numbers() const { return server_numbers_; }
  [[nodiscard]] const proto::StampsRecord& get_stamps() const { return stamps_; }
  // Its epoch is 0 if there is none.
  [[nodiscard]] const proto::ExclusionRecord& get_exclusion() const { return exclusion_; }
  [[nodiscard]] const auto& get_id_ranges() const { return id_ranges_; }
  [[nodiscard]] const auto& get_tenants() const { return tenants_; }
  [[nodiscard]] const auto& get_revocations() const { return revocations_; }
  [[nodiscard]] const auto& get_requests() const { return requests_; }
  [[nodiscard]] const TokenRecords& get_tokens() const { return tokens_; }
  [[nodiscard]] const auto& get_deleted_names() const { return deleted_names_; }
  [[nodiscard]] const RevocationLog& get_revocation_log() const { return revocation_log_; }
  [[nodiscard]] const auto& get_gateways() const { return gateways_; }
  [[nodiscard]] const auto& get_usage_records() const { return usage_records_; }
  // Returns the tenants that have changed since the cluster record had `credentials_revision`, or
  // nullopt if that is too long ago or was never its value.
  [[nodiscard]] std::optional<std::set<std::string>> list_changed_tenants(
      std::uint64_t credentials_revision) const;
  // In no particular order.
  [[nodiscard]] const auto& get_volumes() const { return volumes_; }
  // Excludes deleted volumes.
  [[nodiscard]] const auto& get_volume_names() const { return volume_names_; }
  // Of the tenants that have volumes.
  [[nodiscard]] const auto& get_tenant_usages() const { return tenant_usages_; }
  [[nodiscard]] const proto::VolumeRecord* find_volume(VolumeId volume) const;
  void prefetch_volumes(std::span<const VolumeId> volumes) const;
  // Returns whether `volume` has a record here unless it has been deleted. See volume_ids.h.
  [[nodiscard]] bool is_tracked_id(VolumeId volume) const;
  // Returns whether `volume`, which has no record, is known to have been deleted.
  [[nodiscard]] bool is_purged(VolumeId volume) const;

 private:
  void apply_change(const MetadataChange& change, std::vector<VolumeId>& changed);
  void apply_server_change(NodeId server, const MetadataChange& change);
  void apply_volume_change(VolumeId volume, const MetadataChange& change);

  proto::ClusterRecord cluster_;
  std::map<NodeId, proto::ServerRecord> servers_;
  IntervalSet server_numbers_;
  proto::StampsRecord stamps_;
  proto::ExclusionRecord exclusion_;
  std::map<VolumeId, proto::IdRangeRecord> id_ranges_;  // By the first id.
  std::map<std::string, proto::TenantRecord, std::less<>> tenants_;
  std::map<std::string, proto::RevocationRecord> revocations_;
  std::map<std::string, proto::RequestRecord> requests_;
  TokenRecords tokens_;
  std::map<std::string, proto::NameRecord> deleted_names_;
  RevocationLog revocation_log_;
  std::map<NodeId, proto::GatewayRecord> gateways_;
  std::map<std::string, admin::TenantUsage> usage_records_;
  // The latest changes of tenants, oldest first, each with the credentials_revision before it.
  std::deque<std::pair<std::uint64_t, std::string>> tenant_changes_;
  std::uint64_t base_credentials_revision_ = 0;  // Before the batch that is being applied.
  absl::node_hash_map<VolumeId, proto::VolumeRecord> volumes_;
  absl::btree_map<std::string, VolumeId> volume_names_;
  std::map<std::string, TenantUsage> tenant_usages_;
};

}  // namespace catena
