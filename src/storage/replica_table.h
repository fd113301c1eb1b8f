#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <optional>
#include <set>

#include "chain/block_server.h"
#include "chain/replica.h"
#include "health/observer_limit.h"
#include "health/peer_monitor.h"
#include "storage/config_link.h"
#include "storage/disk_stamper.h"
#include "storage/exclusion_participant.h"
#include "storage/live_block_counter.h"
#include "storage/status_batch.h"
#include "storage/storage_options.h"
#include "wire/revocation_log.h"

namespace catena {

// The replicas on one working store: it passes the config leader's commands to them, and reports
// their state and their stalls.
class ReplicaTable final : public ReplicaHost, private DiskStamper::Host {
 public:
  ReplicaTable(EventLoop& loop, Transport& transport, Store& store, const StorageOptions& options,
               ConfigLink& config_link);

  // Creates the replicas that the store holds. Fails if their metadata is malformed.
  Status load();

  void handle_commands(NodeId sender, const proto::ServerCommands& commands);
  void handle_change_request(NodeId sender, const proto::ChangeRequest& request);
  void handle_snapshot_request(NodeId sender, proto::SnapshotRequest request);
  void handle_connection_closed(NodeId peer, Lane lane);
  // Stores the latest of them for a rebuild of the config store.
  void store_revocations(const RevocationLog::Revocations& revocations);
  // Does nothing unless `format` is above the known one.
  void raise_zone_format(Format format);
  void handle_stamp_offer(std::uint64_t term, const proto::StampOffer& offer);
  void fill_heartbeat(proto::Heartbeat& heartbeat);
  // Adds the inventory and sends `registration` once that is durable.
  void send_registration(proto::Registration registration, bool include_activations);
  // Runs `callback` after a write and a sync like those of a small request.
  void exercise_disk(Callback callback);

  // Returns null for an unknown volume.
  [[nodiscard]] Replica* find_replica(VolumeId volume) const;
  [[nodiscard]] bool has_active_replica() const;
  [[nodiscard]] ChainContext& get_context() { return context_; }
  [[nodiscard]] BlockServer& get_block_server() { return block_server_; }
  [[nodiscard]] ObserverLimit& get_observer_limit() { return observer_limit_; }
  [[nodiscard]] ExclusionParticipant& get_exclusion() { return exclusion_; }

  void start_ticks(VolumeId volume) override;
  proto::ServerReports& get_reports() override;
  void report_status(VolumeId volume) override;
  void report_background_status(VolumeId volume) override;
  PeerMonitor& get_peer_monitor() override { return peer_monitor_; }

 private:
  void lower_freshness(proto::Freshness verdict) override;
  void store_stamp(const proto::DiskStamp& stamp, Callback on_durable) override;

  Replica& get_or_add_replica(VolumeId volume);
  void add_replica(VolumeId volume, std::optional<ReplicaLog> log);
  void update_inventory(VolumeId volume);
  void apply_change_request(NodeId sender, const proto::ChangeRequest& request);
  void record_deleted_volume(VolumeId volume, bool is_partly_deleted);
  void handle_grant(const proto::Grant& grant);
  void add_stall_reports(proto::Heartbeat& heartbeat, TimePoint now);
  proto::ServerReports& get_pending_reports();
  void send_reports();
  void handle_tick();
  void store_metadata();
  void run_maintenance();
  void report_usage();
  void measure_disk_delay();
  [[nodiscard]] proto::SpaceStatus make_space_status() const;

  ChainContext context_;
  ConfigLink& config_link_;
  PeerMonitor peer_monitor_;
  ObserverLimit observer_limit_;
  BlockServer block_server_;

  std::map<VolumeId, std::unique_ptr<Replica>> owned_replicas_;
  absl::flat_hash_map<VolumeId, Replica*> replicas_;  // The same objects, for the data path.
  std::set<VolumeId> stored_volumes_;
  ExclusionParticipant exclusion_{context_, owned_replicas_,
                                  std::bind_front(&ReplicaTable::apply_change_request, this)};
  LiveBlockCounter live_block_counter_{context_, owned_replicas_};
  std::uint64_t inventory_digest_ = 0;
  proto::ServerMetadata metadata_;
  bool is_metadata_dirty_ = false;
  std::unique_ptr<DiskStamper> stamper_;  // Created by load.
  bool may_have_lost_reports_ = false;
  std::uint64_t reported_used_blocks_ = 0;  // Of the store, at the last report_usage.
  std::optional<proto::ServerReports> reports_;
  bool are_reports_urgent_ = false;
  StatusBatch status_batch_{context_.loop, config_link_};

  std::set<VolumeId> ticking_volumes_;
  bool has_stalls_ = false;
  std::size_t unreachable_peer_count_ = 0;  // Of the stalled chains.
  VolumeId last_reported_stall_ = 0;
  Timer tick_timer_;
  Timer maintenance_timer_;
  std::optional<TimePoint> disk_probe_time_;  // Set while the probing sync is unfinished.
  TimePoint probe_write_time_ = context_.start_time;
  Lifetime lifetime_;
};

}  // namespace catena
