#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <tuple>
#include <utility>
#include <vector>

#include "chain/record.h"
#include "config/metadata/metadata_state.h"
#include "sim/checks/damage_monitor.h"
#include "sim/checks/log_model.h"
#include "sim/runtime/network.h"
#include "wire/chain.pb.h"

namespace catena::sim {

struct RecordSummary {
  LogIndex index = 0;
  RecordTag tag;
  std::uint32_t checksum = 0;  // Of the tag and the data.
  RecordEffect effect;
};

// Checks invariants I1, I3, I4 and I5 and the agreement of the logs, from what crosses the
// interfaces of the processes: messages, store calls and metadata commits.
class InvariantMonitor {
 public:
  void handle_process_start(NodeId server);
  void handle_sent_message(const Message& message);
  void handle_delivered_message(const Message& message);
  void handle_metadata_commit(const MetadataBatch& changes);
  void handle_metadata_restore(const MetadataBatch& snapshot);
  void handle_durable_record(NodeId server, const RecordSummary& record);
  void handle_committed_record(NodeId server, VolumeId volume, const RecordSummary& record);
  void handle_replica_removal(NodeId server, VolumeId volume);
  // The operator is about to accept the loss of committed records of `volume`. Their indexes may
  // then be reused, and a replica may be emptied beside a full member or in a salvage.
  void discard_history(VolumeId volume);
  // A restarted chain may continue without `server`, until that next prepares an epoch of it. Only
  // such a replica, or one that has copied its log in an abandoned change, may then return with a
  // possible loss. A `volume` of 0 selects all.
  void give_up_replica(NodeId server, VolumeId volume = 0);
  // Lets a forced rebuild commit an earlier epoch of `volume`, whose history must still survive.
  void allow_outdated_record(VolumeId volume) { volumes_[volume].may_have_outdated_record = true; }
  // No disk holds those records any more, so no further replica may be emptied.
  void finish_rollback(VolumeId volume) { volumes_[volume].has_discarded_history = false; }

  // Returns the committed state of the config service.
  [[nodiscard]] const MetadataState& get_metadata() const { return metadata_; }
  // Returns whether `server` has sent a report that it has no gaps in `epoch` of `volume`.
  [[nodiscard]] bool has_reported_full(NodeId server, VolumeId volume, Epoch epoch) const;
  [[nodiscard]] std::size_t count_activations(VolumeId volume) const {
    return volumes_.at(volume).activations.size();
  }
  // Returns the result of every record that has been committed.
  LogModel& get_model(VolumeId volume) { return volumes_[volume].model; }
  // Returns the block count of the largest write that waits in the volume's last epoch, or 0.
  [[nodiscard]] std::uint64_t find_largest_waiting_write(VolumeId volume) const;

  // Gets the messages from the time at which it is set.
  std::optional<DamageMonitor> damage_monitor;

 private:
  using ServerSet = std::uint64_t;                             // One bit for each server number.
  using RequestKey = std::pair<std::uint64_t, std::uint64_t>;  // Session token and request number.

  struct ChainReadState {
    Epoch epoch = 0;
    Epoch last_epoch = 0;  // The last activation when the gateway sent it.
    ServerSet forwarders = 0;
  };
  struct RequestState {
    Epoch first_epoch = 0;
    ServerSet durable_servers = 0;
    LogIndex committed_index = 0;
    VolumeId volume = 0;
    Epoch last_epoch = 0;
    std::uint64_t data_block_count = 0;
    bool is_rejected = false;
    bool is_fill = false;        // It may have any number of records.
    LogIndex acquire_index = 0;  // With which it was last sent.
  };
  struct ReplicaState {
    Epoch last_member_epoch = 0;
    Epoch last_full_epoch = 0;  // The highest prepared epoch that it reported without gaps.
    bool has_delete_order = false;
    bool is_given_up = false;
    // The epoch and the source of the last Prepare that it has received.
    Epoch prepared_epoch = 0;
    NodeId log_source = NodeId::kNone;
    bool is_source_given_up = false;  // Since that Prepare.
  };
  struct VolumeState {
    std::map<Epoch, ServerSet> activations;
    std::map<NodeId, ReplicaState> replicas;
    absl::flat_hash_map<LogIndex, std::uint32_t> committed_checksums;
    LogModel model;
    Epoch last_served_epoch = 0;
    Epoch possible_loss_epoch = 0;  // Of the last that was checked.
    // The last activation if a head has made it and the config service has not committed it yet.
    Epoch uncommitted_epoch = 0;
    Epoch last_io_epoch = 0;  // In which a record was appended or a read was answered.
    bool is_deleted = false;
    bool has_discarded_history = false;
    bool may_have_lost_writes = false;  // It has ever had a discarded history.
    bool may_have_outdated_record = false;
    NodeId salvaged_server = NodeId::kNone;
    bool is_rolled_back = false;  // Until its record is next committed.
  };

  void record_prepare(NodeId server, const proto::Prepare& prepare);
  void check_emptied_replica(NodeId server, VolumeId volume);
  void record_write_request(const WriteRequest& request);
  void check_write_reply(NodeId server, const WriteReply& reply);
  void record_chain_read(NodeId sender, const ReadRequest& request);
  // Returns whether `reply` answers a ChainRead that each of the other `members` has forwarded.
  [[nodiscard]] bool has_passed_every_member(NodeId server, const ReadReply& reply,
                                             ServerSet members) const;
  void check_read_reply(NodeId server, const ReadReply& reply);
  void record_lease_revocation(const LeaseRevocation& revocation);
  void check_prepared(NodeId server, VolumeId volume, Epoch epoch);
  void check_delete_orders(const proto::Volume& volume);
  void record_status(NodeId server, const proto::ReplicaStatus& status);
  void record_log_source(NodeId server, const proto::Prepare& prepare);
  void record_change_request(NodeId head, const proto::ChangeRequest& request);
  void record_full_epoch(NodeId server, VolumeId volume, Epoch epoch);
  void check_possible_loss(const proto::Volume& volume);
  void check_committed_epoch(const proto::Volume& volume);
  void record_volume(const proto::Volume& volume);

  MetadataState metadata_;
  std::map<VolumeId, VolumeState> volumes_;
  absl::flat_hash_map<RequestKey, RequestState> requests_;
  absl::flat_hash_map<std::uint64_t, std::uint64_t> watermarks_;    // By session token.
  absl::flat_hash_map<std::uint64_t, std::uint64_t> read_clients_;  // By request id.
  absl::flat_hash_map<std::uint64_t, ChainReadState> chain_reads_;  // The same.
  absl::flat_hash_map<std::uint64_t, Epoch> revoked_epochs_;        // As confirmed, by client id.
  // The servers from which a reader has received a lease, by reader, client id and epoch.
  absl::flat_hash_map<std::tuple<NodeId, std::uint64_t, Epoch>, ServerSet> lease_grantors_;
  // The Prepare commands that the current process of each server has received.
  std::map<NodeId, std::set<std::pair<VolumeId, Epoch>>> prepared_epochs_;
};

}  // namespace catena::sim
