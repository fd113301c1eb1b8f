#pragma once

#include <cstdint>
#include <memory>
#include <set>
#include <vector>

#include "base/lifetime.h"
#include "sim/checks/volume_checker.h"
#include "sim/cluster/cluster.h"

namespace catena::sim {

class Guest;

// The shares of the operations. The remainder are reads.
struct OperationMix {
  double write_share = 0.5;
  double zero_share = 0.05;
  double sub_block_share = 0.2;  // Of all operations: not aligned to blocks.
  double large_share = 0.01;     // Of all operations: up to the whole volume.
  std::uint64_t queue_depth = 4;
  double unidentified_share = 0;  // Of the guest's processes: the gateway cannot see them.
  double restart_share = 0;       // Of the bursts that follow a refusal or a rollback.
  // A guest whose write waits makes the volume's other guests write or leave, as a migration's
  // source does. Otherwise it waits for as long as the owner is idle.
  bool disturbs_owner = false;
};

// A volume as the guests see it.
struct GuestVolume {
  VolumeChecker checker;
  // The errors that are legitimate in this run. Any other is a violation, unless the checker or a
  // recorded loss explains it.
  std::set<IoStatus> expected_errors;
  std::string name;  // In the cluster. A later volume may reuse it.
  VolumeId id = 0;
  ClientNumber client_count = 0;
  bool is_deletion_pending = false;
  std::vector<Guest*> guests;
};

// How a guest's connection ends.
enum class Disconnect : std::uint8_t {
  kClean,        // NBD_CMD_DISC.
  kInterrupted,  // The gateway or the network ends it.
  kSocketClosed,
  kProcessKilled,  // The guest continues as a new process.
};

// One NBD client of one volume. It reconnects whenever its gateway runs.
class Guest {
 public:
  Guest(Cluster& cluster, NodeId gateway, GuestVolume& volume, const OperationMix& mix);

  [[nodiscard]] NodeId get_gateway() const { return gateway_.id; }
  [[nodiscard]] GuestVolume& get_volume() const { return volume_; }
  OperationMix& get_mix() { return mix_; }
  [[nodiscard]] std::uint64_t get_success_count() const { return success_count_; }
  [[nodiscard]] std::uint64_t get_refusal_count() const { return refusal_count_; }
  [[nodiscard]] IoStatus get_last_status() const { return last_status_; }
  [[nodiscard]] bool has_exited() const { return has_exited_; }
  [[nodiscard]] bool has_started_write() const { return has_started_write_; }
  // Returns whether it is connected and every operation has completed, or the volume is deleted,
  // or it has exited.
  [[nodiscard]] bool is_idle() const;

  void connect();
  // Drops the connection and its pending operations without telling the gateway.
  void disconnect();
  // Disconnects cleanly, which may end the client, and connects again.
  void reopen();
  // Ends the connection and connects again. An unidentified guest then is a new process.
  void reconnect(Disconnect disconnect_kind);
  // Kills the process at once, also while its gateway is stopped.
  void exit();
  // The same, and starts a new process.
  void restart(bool is_identified = true);
  // Between these calls `volume handover` may choose any process that the guest has had. So may
  // `volume attach` if that has a session of version 2.
  void start_handover();
  void finish_handover();
  [[nodiscard]] bool has_had_session() const { return has_had_session_; }

  // Adds `count` random operations, which run within the queue depth.
  void queue_operations(std::uint64_t count);
  // The following require a connection.
  void read(Interval sectors);
  void write(Interval sectors);
  void zero(Interval sectors);

 private:
  void run_on_gateway(Duration delay, Callback callback);
  void start_process(bool is_identified);
  void end_process();
  void handle_lookup(const Result<proto::VolumeSpec>& spec);
  void handle_open();
  void submit_queued_operations();
  Interval draw_sectors();
  Attachment::Completion start_read(Interval sectors);
  Attachment::Completion make_write_completion(Tick write, Interval sectors);
  void disturb_owner();
  [[nodiscard]] bool is_explained(Tick tick, Interval sectors, IoStatus status) const;
  void finish_operation(Tick tick, Interval sectors, IoStatus status);
  [[nodiscard]] const proto::Volume* find_record() const;
  [[nodiscard]] OwnershipChecker& get_ownership() const { return volume_.checker.get_ownership(); }

  Cluster& cluster_;
  Random& random_;
  Node& gateway_;
  GuestVolume& volume_;
  OperationMix mix_;
  ClientNumber client_ = 0;
  std::vector<ClientNumber> clients_;  // Including the killed ones.
  int pending_handover_count_ = 0;
  bool has_had_session_ = false;
  bool has_started_write_ = false;  // In any process.

  // Of the process.
  proto::ClientIdentity identity_;
  bool has_exited_ = false;
  bool has_connected_ = false;
  bool was_refused_ = false;
  Epoch start_epoch_ = 0;  // Of the volume.
  // It has used its volume and has not left it, so its export name must keep leading there.
  bool is_bound_ = false;
  bool may_own_ = false;  // It has started a write since it last closed a connection.

  std::unique_ptr<Attachment> attachment_;
  bool is_open_ = false;
  bool is_closing_ = false;
  bool is_deleted_ = false;
  bool is_disturbance_scheduled_ = false;
  std::uint64_t queued_count_ = 0;
  std::uint64_t pending_count_ = 0;
  std::uint64_t pending_write_count_ = 0;
  std::uint64_t success_count_ = 0;
  std::uint64_t refusal_count_ = 0;
  IoStatus last_status_ = IoStatus::kOk;
  Lifetime connection_lifetime_;
};

}  // namespace catena::sim
