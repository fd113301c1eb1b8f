#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "base/interval_set.h"
#include "config/chains/chain_table.h"
#include "config/common/task.h"
#include "config/liveness/stamp_table.h"
#include "io/transport.h"

namespace catena::config {

// Sends each server one ServerCommands for each iteration of the event loop, with the commands that
// were queued in it. It sends nothing unless the leader is active.
class CommandSender {
 public:
  CommandSender(EventLoop& loop, Transport& transport, const ChainTable& chains,
                const StampTable& stamps)
      : transport_(transport),
        chains_(chains),
        stamps_(stamps),
        send_task_(loop, [this] { send_commands(); }),
        deletion_task_(loop, kDeletionAnnouncementInterval, [this] { announce_deleted_ids(); }) {}

  // See ChainActions for both.
  void queue_commands(NodeId server, const proto::ServerCommands& commands);
  void queue_command(NodeId server, int field_number, const google::protobuf::MessageLite& command);
  // Drops the queued commands, which were meant for an earlier process of `server`.
  void handle_new_process(NodeId server) { recipients_[server].commands.clear(); }
  void handle_registration(NodeId server) {
    recipients_[server].sent_server_numbers = {};
    recipients_[server].sent_deleted_ids.reset();
  }
  // Sends the committed revision to the commandable servers that lack it. Any majority of the
  // servers then proves a rollback, also those that took part in no change.
  void announce_revision();
  // Does that if the committed list of removed gateways has changed since the last call.
  void announce_removed_gateways();

  // Returns the revision in the last commands of this leader, or 0 before the first.
  [[nodiscard]] std::uint64_t get_sent_revision(NodeId server) const;

 private:
  static constexpr Duration kDeletionAnnouncementInterval = 2s;

  struct Recipient {
    std::string commands;  // A serialized ServerCommands that is not sent yet.
    bool is_queued = false;
    std::uint64_t sent_revision = 0;
    IntervalSet sent_server_numbers;  // To its current process.
    google::protobuf::RepeatedField<std::uint32_t> sent_removed_gateways;
    std::optional<proto::DeletedIdShare> sent_deleted_ids;
  };

  std::string& get_command_bytes(NodeId server);
  void send_commands();
  // Sends each commandable server its share of the deleted ids, if that has changed.
  void announce_deleted_ids();

  Transport& transport_;
  const ChainTable& chains_;
  const StampTable& stamps_;
  absl::flat_hash_map<NodeId, Recipient> recipients_;
  std::vector<NodeId> queued_servers_;
  google::protobuf::RepeatedField<std::uint32_t> announced_gateways_;
  std::map<NodeId, proto::DeletedIdShare> deleted_id_shares_;
  // What they were made from: the counts of live volumes and id ranges, the last id, the servers.
  std::tuple<std::size_t, std::size_t, VolumeId, IntervalSet> share_inputs_;
  Task send_task_;
  PeriodicTask deletion_task_;
};

}  // namespace catena::config
