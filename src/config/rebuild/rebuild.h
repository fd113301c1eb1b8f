#pragma once

#include <map>
#include <set>

#include "config/catalog/catalog.h"
#include "config/common/admin_operation.h"
#include "config/liveness/server_health.h"

namespace catena::config {

// Makes `server` register again, with what a rebuild needs.
void send_activation_request(Transport& transport, const ServerState& server);

// Restores a lost or rolled-back store from the activations that the storage servers keep. It
// adopts each volume's highest one and raises the term, the revision and the volume ids above
// every reported value. It suspends every credential, and deletes only what the store or a server
// knows to be deleted.
class Rebuild {
 public:
  // With `is_forced` it goes ahead without the servers that do not report in time.
  Rebuild(Catalog& catalog, const ServerHealth& health, Transport& transport, bool is_forced,
          std::uint64_t highest_known_revision);

  void handle_registration(NodeId server, const proto::Registration& registration);
  // Returns a result once the rebuild is refused or can go ahead. It commits nothing.
  std::optional<AdminResult> collect_reports();
  // Requires a zone that is marked as rolled back, with no commit in flight.
  void write_state();
  // Returns the result once the state is committed.
  [[nodiscard]] std::optional<AdminResult> get_result() const;

 private:
  // The zone's servers, as one of them last heard.
  struct ServerSet {
    std::uint64_t revision = 0;
    IntervalSet numbers;
  };

  void merge_removed_gateways(const proto::Registration& registration);
  void request_activations();
  void update_zone_servers();
  [[nodiscard]] std::vector<NodeId> list_missing_servers() const;
  [[nodiscard]] bool is_gone(const proto::Volume& volume, bool has_missing_servers) const;
  void add_shared_deletions();
  void judge_deletion(proto::Volume& volume, std::uint64_t term);
  void mark_deleted(proto::Volume& volume);
  void assign_tenant(proto::VolumeSpec& spec);
  [[nodiscard]] bool has_lost_revocations() const;
  void restore_revocations();
  void write_tenants();
  void write_cluster();
  void find_replaced_disks();
  void write_servers();
  void write_gateways();
  void restore_volume(proto::VolumeRecord& record);
  void write_volumes();
  void write_id_ranges();

  Catalog& catalog_;
  const ServerHealth& health_;
  Transport& transport_;
  const bool is_forced_;
  const bool is_store_current_;  // It only lacks what an earlier rebuild has missed.
  const TimePoint start_time_;
  TimePoint request_time_ = kDistantPast;
  bool is_committed_ = false;

  std::set<NodeId> reported_servers_;
  std::set<NodeId> blank_servers_;  // Those of them that cannot tell what their earlier disk held.
  std::set<std::uint32_t> session_gateways_;
  // The store's if it is current, or those on which the servers with the highest revision agree.
  google::protobuf::RepeatedField<std::uint32_t> removed_gateways_ =
      catalog_.committed.get_cluster().removed_gateways();
  std::uint64_t removal_revision_ = is_store_current_ ? UINT64_MAX : 0;
  std::map<NodeId, ServerSet> server_sets_;
  IntervalSet zone_servers_;  // Derived from `server_sets_`.
  std::set<std::string> revoked_identities_;
  IntervalSet revocation_revisions_;  // Those of which `revoked_identities_` lacks none.
  IntervalSet tracked_ids_;           // See volume_ids.h.
  std::map<VolumeId, proto::Volume> activations_;
  std::map<VolumeId, std::set<NodeId>> stored_volumes_;  // The servers that reported a replica.
  std::map<NodeId, proto::DeletedIdShare> deleted_id_shares_;
  std::vector<Interval> deleted_ranges_;              // Of those shares, without the known volumes.
  std::map<VolumeId, std::uint64_t> deletion_terms_;  // The highest of a server that remembers it.
  std::set<VolumeId> deleted_volumes_;                // Those that the rebuild takes for deleted.
  TenantStates tenants_;                              // The catalog's, until write_tenants.
  std::uint64_t highest_term_;
  std::uint64_t highest_revision_;
  VolumeId highest_volume_id_ = 0;
  Format highest_format_ = Format::k2;
  std::uint64_t volume_count_ = 0;
};

}  // namespace catena::config
