#pragma once

#include <cstdint>
#include <memory>
#include <set>
#include <vector>

#include "base/lifetime.h"
#include "sim/checks/volume_checker.h"
#include "sim/cluster/cluster.h"

namespace catena::sim {

// The shares of the operations. The remainder are reads.
struct OperationMix {
  double write_share = 0.5;
  double zero_share = 0.05;
  double sub_block_share = 0.2;  // Of all operations: not aligned to blocks.
  double large_share = 0.01;     // Of all operations: up to the whole volume.
  std::uint64_t queue_depth = 4;
};

// A volume as the guests see it.
struct GuestVolume {
  VolumeChecker checker;
  // The errors that are legitimate in this run. Any other is a violation.
  std::set<IoStatus> expected_errors;
  std::string name;  // In the cluster. A later volume may reuse it.
  VolumeId id = 0;
  ClientNumber client_count = 0;
  bool is_deletion_pending = false;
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
  Guest(World& world, Node& gateway, GuestVolume& volume, const OperationMix& mix);

  [[nodiscard]] NodeId get_gateway() const { return gateway_.id; }
  [[nodiscard]] GuestVolume& get_volume() const { return volume_; }
  OperationMix& get_mix() { return mix_; }
  [[nodiscard]] std::uint64_t get_success_count() const { return success_count_; }
  [[nodiscard]] IoStatus get_last_status() const { return last_status_; }
  // Returns whether it is connected and every operation has completed, or the volume is deleted.
  [[nodiscard]] bool is_idle() const;

  void connect();
  // Drops the connection and its pending operations without telling the gateway.
  void disconnect();
  // Disconnects cleanly, which ends the session, and connects again.
  void reopen();
  // Ends the connection and connects again.
  void reconnect(Disconnect disconnect_kind);
  // Between these calls `volume attach` may unfence any process that the guest has had.
  void start_attach();
  void finish_attach();

  // Adds `count` random operations, which run within the queue depth.
  void queue_operations(std::uint64_t count);
  // The following require a connection.
  void read(Interval sectors);
  void write(Interval sectors);
  void zero(Interval sectors);

 private:
  void run_on_gateway(Duration delay, Callback callback);
  void start_process();
  void leave_session();
  void handle_lookup(const Result<proto::VolumeSpec>& spec);
  void submit_queued_operations();
  Interval draw_sectors();
  Attachment::Completion start_read(Interval sectors);
  Attachment::Completion make_write_completion(Tick write, Interval sectors);
  void finish_operation(Tick tick, Interval sectors, IoStatus status);

  World& world_;
  Node& gateway_;
  GuestVolume& volume_;
  OperationMix mix_;
  ClientNumber client_ = 0;
  std::vector<ClientNumber> clients_;  // Including the killed ones.
  int pending_attach_count_ = 0;
  proto::ClientIdentity identity_;
  // It has used its volume and has not left it, so its export name must keep leading there.
  bool is_bound_ = false;
  // A write has succeeded since the process started or last closed its connection.
  bool has_open_session_ = false;
  // `volume attach` has run before that write, and cannot choose a session that is not open in the
  // chain. Nothing else may cause EPERM for a volume's only guest.
  bool has_missed_attach_ = false;
  std::unique_ptr<Attachment> attachment_;
  bool is_closing_ = false;
  bool is_deleted_ = false;
  std::uint64_t queued_count_ = 0;
  std::uint64_t pending_count_ = 0;
  std::uint64_t success_count_ = 0;
  IoStatus last_status_ = IoStatus::kOk;
  Lifetime connection_lifetime_;
};

}  // namespace catena::sim
