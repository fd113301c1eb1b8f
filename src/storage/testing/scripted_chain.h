#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "sim/runtime/process.h"
#include "storage/storage_server.h"
#include "store/open.h"
#include "store/testing/memory_disk.h"
#include "wire/ownership.pb.h"
#include "wire/session_messages.h"
#include "wire/snapshot.pb.h"

namespace catena {

// Storage servers on simulated disks, with one volume. The test plays the config leader and the
// gateway. Servers are named by their numbers. Each function runs the simulation until its answer
// arrives; an optional result is empty if none arrives within two seconds.
class ScriptedChain {
 public:
  static constexpr VolumeId kVolume = 1;
  static constexpr std::uint64_t kCapacityBlocks = 1000;
  static constexpr std::uint64_t kSessionToken = 77;

  explicit ScriptedChain(std::uint32_t server_count, std::uint64_t max_replica_count = 16);

  sim::World& get_world() { return world_; }
  sim::Network& get_network() { return network_; }
  static NodeId get_node(std::uint32_t server) { return make_node_id(Role::kStorage, server); }
  Store& get_store(std::uint32_t server) { return *servers_.at(server).store; }
  MemoryDisk& get_disk(std::uint32_t server) { return *servers_.at(server).disk; }
  [[nodiscard]] const DiskImage& get_image(std::uint32_t server) const {
    return servers_.at(server).image;
  }
  // Cuts the power and starts the server again, on `image` if that is given.
  void restart(std::uint32_t server, const DiskImage* image = nullptr);
  // The first step of a shutdown, after which the store still runs.
  void destroy_server(std::uint32_t server) { servers_.at(server).server.reset(); }
  // Flips a bit in every disk block that is filled with `fill`.
  void corrupt_block(std::uint32_t server, char fill);

  // Runs a whole chain change, in which only `members` are sealed.
  void change_chain(const std::vector<std::uint32_t>& members);
  // The same, without the activations.
  void prepare_chain(const std::vector<std::uint32_t>& members);
  void prepare_abandoned_epoch(std::uint32_t server);
  void activate(std::uint32_t server);
  // Makes the prepared epoch a rollback to `last_index` of `previous_epoch`.
  void add_rollback(Epoch previous_epoch, LogIndex last_index);
  proto::SealReport seal(std::uint32_t server, Epoch epoch);
  proto::ReplicaStatus get_status(std::uint32_t server);
  // Returns the stamp that the server echoes a second later.
  proto::DiskStamp offer_stamp(std::uint32_t server, const proto::DiskStamp& recorded,
                               std::uint64_t next_value);
  // `record_epoch` defaults to `epoch`.
  void delete_replica(std::uint32_t server, Epoch epoch, std::optional<Epoch> record_epoch = {});
  // Sends a grant with a new id and waits for the destination to report its end.
  proto::GrantReport run_grant(std::uint32_t source, std::uint32_t destination,
                               std::uint64_t bytes_per_second, Duration duration,
                               proto::Grant::Kind kind = proto::Grant::BACKFILL,
                               std::uint64_t optional_bytes_per_second = 0);
  // Makes later scrubs repeat what the earlier ones have read.
  void require_new_scrub_pass() { min_scrub_grant_id_ = grant_count_ + 1; }
  // Lets later grants copy `blocks` as lost.
  void declare_unrepairable(IntervalSet blocks) { unrepairable_blocks_ = std::move(blocks); }
  [[nodiscard]] Epoch get_epoch() const { return epoch_; }

  // Each sends `request` in the current epoch.
  std::optional<proto::OwnershipReply> send_ownership_request(proto::OwnershipRequest request,
                                                              std::uint32_t server);
  std::optional<SessionReply> send_session_request(SessionRequest request, std::uint32_t server);
  // Makes a new client the owner, whose writes make_request then returns.
  void acquire_volume();
  // Returns the next query that `server` has sent to the gateway.
  std::optional<proto::OwnerQuery> receive_owner_query(std::uint32_t server);
  void send_owner_answer(const proto::OwnerQuery& answer, std::uint32_t server);
  // Returns a request with the next number.
  WriteRequest make_request(Operation operation, std::uint64_t offset, std::uint64_t length);
  // Sends `request` in the current epoch, with a payload that is filled with `fill`.
  std::optional<ReplyStatus> send_write(WriteRequest request, char fill, std::uint32_t server);
  std::optional<ReplyStatus> write_block(std::uint64_t block, char fill);
  // Returns the content of the block, or else the status.
  std::optional<std::expected<std::string, ReplyStatus>> read_block(std::uint32_t server,
                                                                    std::uint64_t block,
                                                                    Epoch epoch = 0);
  void send_read(std::uint32_t server, std::uint64_t block, Epoch epoch = 0);

  struct ViewResult {
    ReplyStatus status = ReplyStatus::kOk;
    ViewReply reply;
    Buffer payload;
  };
  ViewResult read_view(std::uint32_t server, ReadView view, ReadKind kind, Interval blocks);
  // Sends `request` to the head, with the next id unless it has one.
  std::optional<proto::SnapshotReport> send_snapshot_request(proto::SnapshotRequest request);
  // These take effect with the next chain change.
  void enable_format_3() { zone_format_ = Format::k3; }
  void enable_format_4() { zone_format_ = Format::k4; }
  void make_clone() { is_clone_ = true; }

  void send_probe(std::uint32_t server);
  [[nodiscard]] std::size_t count_probe_replies(std::uint32_t server) {
    return mailbox_.messages[{get_node(server), MessageType::kPong}].size();
  }
  [[nodiscard]] bool has_read_reply(std::uint32_t server) {
    return !mailbox_.messages[{get_node(server), MessageType::kReadReply}].empty();
  }

 private:
  struct Server {
    DiskImage image;
    std::unique_ptr<sim::Process> process;
    std::unique_ptr<MemoryDisk> disk;
    std::unique_ptr<Store> store;
    std::unique_ptr<StorageServer> server;
  };

  struct Mailbox final : TransportHandler {
    void handle_message(NodeId sender, Lane lane, MessageType type, Buffer body) override;
    void handle_connection_closed(NodeId /*peer*/, Lane /*lane*/) override {}

    std::map<std::pair<NodeId, MessageType>, std::vector<Buffer>> messages;
  };

  void start(std::uint32_t server, bool should_format);
  // Returns the first message after the last call of send_commands or of a gateway function.
  std::optional<Buffer> receive(std::uint32_t server, MessageType type, Duration timeout = 2s);
  void send_commands(std::uint32_t server, proto::ServerCommands commands);
  // Waits for the first reports that satisfy `is_expected`.
  proto::ServerReports wait_for_reports(
      std::uint32_t server, const std::function<bool(const proto::ServerReports&)>& is_expected);
  void prepare(const std::vector<std::uint32_t>& members, Epoch previous_epoch);

  StoreGeometry geometry_;
  sim::World world_{1};
  sim::Network network_{world_};
  Mailbox mailbox_;
  sim::Process leader_;
  sim::Process gateway_;
  std::map<std::uint32_t, Server> servers_;

  Epoch epoch_ = 0;
  std::vector<std::uint32_t> members_;
  std::map<std::uint32_t, proto::RetainedReplica> retained_;
  Rollbacks rollbacks_;
  LogIndex acquire_index_ = 0;
  std::uint64_t request_count_ = 0;
  std::uint64_t ownership_request_count_ = 0;
  std::uint64_t grant_count_ = 0;
  std::uint64_t min_scrub_grant_id_ = 0;
  IntervalSet unrepairable_blocks_;
  std::uint64_t read_count_ = 0;
  std::uint64_t snapshot_request_count_ = 0;
  Format zone_format_ = Format::k2;
  bool is_clone_ = false;
};

}  // namespace catena
