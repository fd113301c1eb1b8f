#pragma once

#include <map>
#include <set>

#include "config/admin_operation.h"
#include "config/zone.h"

namespace catena::config {

// Restores a lost or rolled-back store from the activations that the storage servers keep. It
// adopts each volume's highest one and raises the term, the revision and the volume ids above
// every reported value. It suspends every credential, and deletes only what the store or a server
// knows to be deleted.
class Rebuild {
 public:
  // With `is_forced` it goes ahead without the servers that do not report in time.
  Rebuild(Zone& zone, bool is_forced, std::uint64_t highest_known_revision);

  void handle_registration(NodeId server, const proto::Registration& registration);
  // Returns the result once the rebuild has failed or is committed.
  std::optional<AdminResult> advance();

 private:
  enum class Phase : std::uint8_t { kCollecting, kWriting, kFinished };

  void request_activations();
  [[nodiscard]] std::vector<NodeId> list_missing_servers() const;
  [[nodiscard]] bool is_gone(const proto::Volume& volume) const;
  void mark_deleted(proto::Volume& volume);
  void assign_tenant(proto::VolumeSpec& spec);
  void write_tenants();
  // `previous` is the cluster record before the rebuild.
  void write_volumes(const proto::ClusterRecord& previous);
  void write_state();

  Zone& zone_;
  const bool is_forced_;
  const TimePoint start_time_;
  TimePoint request_time_ = kDistantPast;
  Phase phase_ = Phase::kCollecting;

  std::set<NodeId> reported_servers_;
  std::map<VolumeId, proto::Volume> activations_;
  std::map<VolumeId, std::set<NodeId>> stored_volumes_;  // The servers that reported a replica.
  std::set<VolumeId> deleted_volumes_;                   // According to a server.
  std::uint64_t highest_term_;
  std::uint64_t highest_revision_;
  VolumeId highest_volume_id_ = 0;
  std::uint64_t volume_count_ = 0;
};

}  // namespace catena::config
