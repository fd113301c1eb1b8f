#include "config/command_sender.h"

#include <algorithm>

#include "base/probe.h"
#include "config/rebuild/deleted_ids.h"
#include "wire/codec.h"
#include "wire/server_set.h"

namespace catena::config {
namespace {

// Commands to a server that has not accepted this much are dropped, and repeated later.
constexpr std::size_t kMaxQueuedCommandBytes = 4 * kMiB;

}  // namespace

// Concatenated Protobuf messages parse as one, with their repeated fields joined.
void CommandSender::queue_commands(NodeId server, const proto::ServerCommands& commands) {
  commands.AppendToString(&get_command_bytes(server));
}

void CommandSender::queue_command(NodeId server, int field_number,
                                  const google::protobuf::MessageLite& command) {
  append_message_field(get_command_bytes(server), field_number, command);
}

void CommandSender::announce_revision() {
  const std::uint64_t revision = chains_.catalog.committed.get_cluster().revision();
  for (const auto& [id, server] : chains_.health.get_servers()) {
    if (is_commandable(server) && get_sent_revision(id) < revision) {
      queue_commands(id, {});
    }
  }
}

void CommandSender::announce_removed_gateways() {
  if (const auto& gateways = chains_.catalog.committed.get_cluster().removed_gateways();
      !std::ranges::equal(gateways, announced_gateways_)) {
    announced_gateways_ = gateways;
    announce_revision();
  }
}

void CommandSender::announce_deleted_ids() {
  if (chains_.catalog.get_phase() != LeaderPhase::kActive || chains_.queue.is_backlogged()) {
    return;
  }
  const MetadataState& committed = chains_.catalog.committed;
  if (const decltype(share_inputs_) inputs(
          committed.get_volume_names().size(), committed.get_id_ranges().size(),
          committed.get_cluster().last_volume_id(), committed.get_server_numbers());
      std::exchange(share_inputs_, inputs) != inputs) {
    deleted_id_shares_ = make_deleted_id_shares(committed);
  }
  for (const auto& [id, share] : deleted_id_shares_) {
    std::optional<proto::DeletedIdShare>& sent = recipients_[id].sent_deleted_ids;
    if (is_commandable(chains_.get_server(id)) &&
        (!sent || !std::ranges::equal(sent->bounds(), share.bounds()))) {
      sent = share;
      sent->set_term(chains_.catalog.term);
      queue_command(id, proto::ServerCommands::kDeletedIdShareFieldNumber, *sent);
    }
  }
}

std::uint64_t CommandSender::get_sent_revision(NodeId server) const {
  const auto entry = recipients_.find(server);
  return entry == recipients_.end() ? 0 : entry->second.sent_revision;
}

std::string& CommandSender::get_command_bytes(NodeId server) {
  Recipient& recipient = recipients_[server];
  if (!std::exchange(recipient.is_queued, true)) {
    queued_servers_.push_back(server);
    send_task_.schedule();
  }
  return recipient.commands;
}

void CommandSender::send_commands() {
  const Catalog& catalog = chains_.catalog;
  const MetadataState& committed = catalog.committed;
  proto::ServerCommands header;
  header.set_term(catalog.term);
  header.set_zone_format(to_number(committed.get_format()));
  header.set_are_deletions_complete(chains_.count_delete_orders() == 0);
  header.set_revision(committed.get_cluster().revision());
  for (const NodeId id : std::exchange(queued_servers_, {})) {
    Recipient& recipient = recipients_.at(id);
    if (transport_.get_queued_bytes(id, Lane::kBulk) > kMaxQueuedCommandBytes) {
      count_probe("config.commands_dropped");
      recipient.sent_deleted_ids.reset();
    } else if (catalog.get_phase() == LeaderPhase::kActive) {
      header.set_incarnation(chains_.get_server(id).heartbeat.incarnation());
      *header.mutable_stamp_offer() =
          stamps_.make_offer(id, catalog.get_time(), catalog.is_format_3_enabled());
      header.clear_zone_servers();
      header.clear_removed_gateways();
      if (const auto& gateways = committed.get_cluster().removed_gateways();
          recipient.sent_server_numbers != committed.get_server_numbers() ||
          !std::ranges::equal(recipient.sent_removed_gateways, gateways)) {
        *header.mutable_removed_gateways() = recipient.sent_removed_gateways = gateways;
        recipient.sent_server_numbers = committed.get_server_numbers();
        header.set_zone_servers(encode_server_set(recipient.sent_server_numbers));
      }
      header.AppendToString(&recipient.commands);
      transport_.send(id, Lane::kBulk, MessageType::kServerCommands, to_bytes(recipient.commands));
      recipient.sent_revision = header.revision();
    }
    recipient.commands.clear();
    recipient.is_queued = false;
  }
}

}  // namespace catena::config
