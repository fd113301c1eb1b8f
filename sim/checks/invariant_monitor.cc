#include "sim/checks/invariant_monitor.h"

#include <algorithm>
#include <bit>

#include "sim/checks/message_body.h"
#include "sim/checks/violation.h"

namespace catena::sim {
namespace {

std::uint64_t get_server_bit(NodeId server) { return std::uint64_t{1} << get_number(server); }

std::uint64_t get_member_bits(const proto::Volume& volume) {
  std::uint64_t members = 0;
  for (const proto::Member& member : volume.members()) {
    members |= get_server_bit(NodeId{member.server()});
  }
  return members;
}

}  // namespace

void InvariantMonitor::handle_process_start(NodeId server) { prepared_epochs_.erase(server); }

void InvariantMonitor::handle_sent_message(const Message& message) {
  if (damage_monitor) {
    damage_monitor->handle_sent_message(message, metadata_);
  }
  switch (message.type) {
    case MessageType::kWriteRequest:
    case MessageType::kVersion2Request:
      if (const auto request = find_write_request(message)) {
        record_write_request(*request);
      }
      break;
    case MessageType::kWriteReply:
    case MessageType::kVersion2Reply:
      if (const auto reply = parse_write_reply(message.type, message.body)) {
        check_write_reply(message.sender, *reply);
      }
      break;
    case MessageType::kReadRequest: {
      const auto request = get_header<ReadRequest>(message);
      read_clients_[request.request_id] = request.client_id;
      break;
    }
    case MessageType::kChainRead:
      record_chain_read(message.sender, get_header<ReadRequest>(message));
      break;
    case MessageType::kLeaseRevocationReply:
      record_lease_revocation(get_header<LeaseRevocation>(message));
      break;
    case MessageType::kReadReply:
      check_read_reply(message.sender, get_header<ReadReply>(message));
      break;
    case MessageType::kAppend:
    case MessageType::kCommit:
    case MessageType::kLeaseGrant: {
      // Each of these messages starts with the volume and the epoch.
      const auto header = get_header<Lease>(message);
      check_prepared(message.sender, header.volume, header.epoch);
      if (Epoch& epoch = volumes_[header.volume].last_io_epoch;
          message.type == MessageType::kAppend) {
        epoch = std::max(epoch, header.epoch);
      }
      break;
    }
    case MessageType::kChangeRequest:
      record_change_request(message.sender, parse_body<proto::ChangeRequest>(message));
      break;
    case MessageType::kChangeReply:
      if (const auto reply = parse_body<proto::ChangeReply>(message);
          reply.step() == proto::ChangeRequest::PREPARE && reply.is_full()) {
        record_full_epoch(message.sender, reply.volume_id(), reply.epoch());
      }
      break;
    case MessageType::kRegistration:
    case MessageType::kServerReports:
      visit_replica_statuses(message, [&](const proto::ReplicaStatus& status) {
        record_status(message.sender, status);
      });
      break;
    default:
      break;
  }
}

void InvariantMonitor::handle_delivered_message(const Message& message) {
  if (damage_monitor) {
    damage_monitor->handle_delivered_message(message);
  }
  if (message.type == MessageType::kServerCommands) {
    const auto commands = parse_body<proto::ServerCommands>(message);
    for (const proto::Prepare& prepare : commands.prepares()) {
      record_prepare(message.receiver, prepare);
    }
  } else if (message.type == MessageType::kLeaseGrant) {
    const auto lease = get_header<Lease>(message);
    lease_grantors_[{message.receiver, lease.client_id, lease.epoch}] |=
        get_server_bit(message.sender);
  } else if (message.type == MessageType::kChangeRequest) {
    if (const auto request = parse_body<proto::ChangeRequest>(message); request.has_prepare()) {
      prepared_epochs_[message.receiver].emplace(request.volume_id(), request.epoch());
      record_log_source(message.receiver, request.prepare());
    }
  }
}

void InvariantMonitor::record_prepare(NodeId server, const proto::Prepare& prepare) {
  prepared_epochs_[server].emplace(prepare.volume_id(), prepare.epoch());
  volumes_[prepare.volume_id()].replicas[server].is_given_up = false;
  record_log_source(server, prepare);
  for (const proto::Rollback& rollback : prepare.rollbacks()) {
    if (rollback.epoch() == prepare.epoch() && rollback.salvaged_server() != 0) {
      volumes_[prepare.volume_id()].salvaged_server = NodeId{rollback.salvaged_server()};
    }
  }
}

void InvariantMonitor::record_log_source(NodeId server, const proto::Prepare& prepare) {
  if (ReplicaState& replica = volumes_[prepare.volume_id()].replicas[server];
      prepare.epoch() > replica.prepared_epoch) {
    replica.prepared_epoch = prepare.epoch();
    replica.log_source = NodeId{prepare.source()};
    replica.is_source_given_up = false;
  }
}

// The head sends itself no messages, so its requests to the others stand for its own steps.
void InvariantMonitor::record_change_request(NodeId head, const proto::ChangeRequest& request) {
  if (request.has_prepare()) {
    prepared_epochs_[head].emplace(request.volume_id(), request.epoch());
  }
  for (const proto::Member& member : request.decision().members()) {
    if (NodeId{member.server()} == head && member.is_full()) {
      record_full_epoch(head, request.volume_id(), request.epoch());
    }
  }
  VolumeState& volume = volumes_[request.volume_id()];
  if (request.decision().is_exclusion() && request.has_activation() &&
      !volume.has_discarded_history && !volume.is_deleted) {
    require(volume.activations.rbegin()->first == request.base_epoch() ||
                volume.activations.contains(request.epoch()),
            "I1: {} activates volume={} epoch={} from base_epoch={}, expected base_epoch={}", head,
            request.volume_id(), request.epoch(), request.base_epoch(),
            volume.activations.rbegin()->first);
  }
  if (request.has_activation() &&
      volume.activations.rbegin()->first == request.decision().previous_epoch()) {
    const ServerSet members = get_member_bits(request.activation());
    require(std::popcount(members) >= 2, "I1: {} activates volume={} epoch={} with members={:#b}",
            head, request.volume_id(), request.epoch(), members);
    volume.activations.emplace(request.epoch(), members);
    volume.uncommitted_epoch = request.epoch();
  }
}

void InvariantMonitor::record_write_request(const WriteRequest& request) {
  RequestState& state =
      requests_
          .try_emplace({request.session_token, request.request_number},
                       RequestState{.first_epoch = request.epoch, .volume = request.volume})
          .first->second;
  state.is_rejected &=
      request.acquire_index == std::exchange(state.acquire_index, request.acquire_index);
  state.last_epoch = std::max(state.last_epoch, request.epoch);
  state.is_fill = request.operation == Operation::kFill;
  state.data_block_count =
      request.operation == Operation::kWrite ? count_blocks(request.length) : 0;
  std::uint64_t& watermark = watermarks_[request.session_token];
  watermark = std::max(watermark, request.watermark);
}

void InvariantMonitor::check_write_reply(NodeId server, const WriteReply& reply) {
  if (reply.status == ReplyStatus::kNoSpace || reply.status == ReplyStatus::kFenced ||
      reply.status == ReplyStatus::kNotOwner) {
    requests_.at({reply.session_token, reply.request_number}).is_rejected = true;
  }
  // The gateway no longer waits for the requests up to its watermark, some of which have failed.
  if (reply.status != ReplyStatus::kOk ||
      reply.request_number <= watermarks_[reply.session_token]) {
    return;
  }
  const RequestState& request = requests_.at({reply.session_token, reply.request_number});
  if (const VolumeState& volume = volumes_[reply.volume]; request.is_fill) {
    require(!volume.model.is_exact || reply.commit_index <= volume.model.get_last_index(),
            "I1: {} acknowledged a fill of volume={} before the commit of index={}", server,
            reply.volume, reply.commit_index);
    return;
  }
  // A duplicate is acknowledged in a later epoch than the one that stored it.
  const bool is_durable =
      std::ranges::any_of(volumes_[reply.volume].activations, [&](const auto& activation) {
        const auto [epoch, members] = activation;
        return epoch >= request.first_epoch && (members & ~request.durable_servers) == 0;
      });
  require(is_durable,
          "I1: {} acknowledged volume={} epoch={} request_number={} with durable_servers={:#b}",
          server, reply.volume, reply.epoch, reply.request_number, request.durable_servers);
}

void InvariantMonitor::record_chain_read(NodeId sender, const ReadRequest& request) {
  if (get_role(sender) == Role::kGateway) {
    read_clients_[request.request_id] = request.client_id;
    const auto& activations = volumes_[request.volume].activations;
    const Epoch last_epoch = activations.empty() ? Epoch{0} : activations.rbegin()->first;
    require(chain_reads_.try_emplace(request.request_id, request.epoch, last_epoch).second,
            "I3: {} sent request_id={:x} along the chain twice", sender, request.request_id);
  } else {
    check_prepared(sender, request.volume, request.epoch);
    chain_reads_.at(request.request_id).forwarders |= get_server_bit(sender);
  }
}

// The read is sent once, so each forwarder has served its epoch after it began.
bool InvariantMonitor::has_passed_every_member(NodeId server, const ReadReply& reply,
                                               ServerSet members) const {
  const auto entry = chain_reads_.find(reply.request_id);
  if (entry == chain_reads_.end() || entry->second.epoch != reply.epoch ||
      (members & ~entry->second.forwarders) != get_server_bit(server)) {
    return false;
  }
  require(reply.epoch >= entry->second.last_epoch,
          "I3: {} answered a read of volume={} in epoch={}, which began in epoch={}", server,
          reply.volume, reply.epoch, entry->second.last_epoch);
  return true;
}

void InvariantMonitor::check_read_reply(NodeId server, const ReadReply& reply) {
  VolumeState& volume = volumes_[reply.volume];
  if (reply.status != ReplyStatus::kOk || volume.is_deleted) {
    return;
  }
  const std::uint64_t client_id = read_clients_.at(reply.request_id);
  const Epoch last_epoch = volume.activations.rbegin()->first;
  const auto activation = volume.activations.find(reply.epoch);
  const ServerSet members = activation == volume.activations.end() ? 0 : activation->second;
  if (!has_passed_every_member(server, reply, members)) {
    require((reply.epoch == last_epoch || reply.epoch <= revoked_epochs_[client_id]) &&
                (members & get_server_bit(server)) != 0,
            "I3: {} answered a read of volume={} in epoch={} with members={:#b}, expected epoch={}",
            server, reply.volume, reply.epoch, members, last_epoch);
    const ServerSet grantors = lease_grantors_[{server, client_id, reply.epoch}];
    require((grantors | get_server_bit(server)) == members,
            "I3: {} answered client_id={:x} in epoch={} with grantors={:#b} of members={:#b}",
            server, client_id, reply.epoch, grantors, members);
  }
  check_prepared(server, reply.volume, reply.epoch);
  volume.last_io_epoch = std::max(volume.last_io_epoch, reply.epoch);
}

void InvariantMonitor::record_lease_revocation(const LeaseRevocation& revocation) {
  Epoch& epoch = revoked_epochs_[revocation.client_id];
  epoch = std::max(epoch, revocation.epoch);
}

void InvariantMonitor::check_prepared(NodeId server, VolumeId volume, Epoch epoch) {
  Epoch& last_served_epoch = volumes_[volume].last_served_epoch;
  last_served_epoch = std::max(last_served_epoch, epoch);
  require(prepared_epochs_[server].contains({volume, epoch}),
          "I4: {} serves volume={} epoch={}, which this process did not prepare", server, volume,
          epoch);
}

void InvariantMonitor::record_status(NodeId server, const proto::ReplicaStatus& status) {
  if (status.gaps().empty()) {
    record_full_epoch(server, status.volume_id(), status.prepared_epoch());
  }
}

void InvariantMonitor::record_full_epoch(NodeId server, VolumeId volume, Epoch epoch) {
  Epoch& last_full_epoch = volumes_[volume].replicas[server].last_full_epoch;
  last_full_epoch = std::max(last_full_epoch, epoch);
}

bool InvariantMonitor::has_reported_full(NodeId server, VolumeId volume, Epoch epoch) const {
  const std::map<NodeId, ReplicaState>& replicas = volumes_.at(volume).replicas;
  return replicas.contains(server) && replicas.at(server).last_full_epoch >= epoch;
}

void InvariantMonitor::handle_metadata_commit(const MetadataBatch& changes) {
  for (const VolumeId volume : metadata_.apply_changes(changes)) {
    if (const proto::VolumeRecord* record = metadata_.find_volume(volume)) {
      record_volume(record->volume());
    } else {
      volumes_[volume].is_deleted = true;
    }
  }
}

void InvariantMonitor::handle_metadata_restore(const MetadataBatch& snapshot) {
  metadata_.load_snapshot(snapshot);
  for (auto& [id, volume] : volumes_) {
    volume.is_rolled_back = true;
  }
}

void InvariantMonitor::give_up_replica(NodeId server, VolumeId volume) {
  for (auto& [id, state] : volumes_) {
    if (volume != 0 && volume != id) {
      continue;
    }
    for (auto& [holder, replica] : state.replicas) {
      replica.is_given_up |= holder == server;
      replica.is_source_given_up |= replica.log_source == server;
    }
  }
}

void InvariantMonitor::discard_history(VolumeId volume) {
  VolumeState& state = volumes_[volume];
  state.has_discarded_history = true;
  state.may_have_lost_writes = true;
  state.committed_checksums.clear();
  state.model.is_exact = false;
  if (const proto::VolumeRecord* record = metadata_.find_volume(volume)) {
    state.activations.erase(state.activations.upper_bound(record->volume().epoch()),
                            state.activations.end());
    state.uncommitted_epoch = 0;
    state.last_served_epoch = 0;
  }
}

void InvariantMonitor::record_volume(const proto::Volume& volume) {
  VolumeState& state = volumes_[volume.spec().id()];
  state.is_deleted |= volume.is_deleted();
  if (state.is_deleted || volume.epoch() == 0) {
    return;
  }
  require(volume.data_loss().cause() != proto::DataLoss::DIVERGENT_REPLICA ||
              state.may_have_lost_writes,
          "volume={} records a loss that {} has revealed, but has lost nothing", volume.spec().id(),
          NodeId{volume.data_loss().server()});
  check_possible_loss(volume);
  for (const proto::Member& member : volume.members()) {
    ReplicaState& replica = state.replicas[NodeId{member.server()}];
    replica.last_member_epoch = volume.epoch();
    replica.has_delete_order = false;
  }
  if (state.is_rolled_back && state.may_have_outdated_record && volume.delete_orders().empty() &&
      volume.epoch() < state.activations.rbegin()->first) {
    return;
  }
  if (std::exchange(state.is_rolled_back, false)) {
    state.may_have_outdated_record = false;
    // A rebuild may lose an activation in which no member has served, like an abandoned proposal.
    state.activations.erase(
        state.activations.upper_bound(
            std::max<Epoch>({volume.epoch(), state.last_served_epoch, state.uncommitted_epoch})),
        state.activations.end());
  }
  check_committed_epoch(volume);
  check_delete_orders(volume);
}

void InvariantMonitor::check_possible_loss(const proto::Volume& volume) {
  VolumeState& state = volumes_[volume.spec().id()];
  const proto::DataLoss& loss = volume.possible_loss();
  if (loss.epoch() > state.possible_loss_epoch) {
    state.possible_loss_epoch = loss.epoch();
    // An abandoned change leaves the uncommitted records of its source on the joining servers.
    const ReplicaState& replica = state.replicas[NodeId{loss.server()}];
    require(replica.is_given_up ||
                (replica.is_source_given_up && !state.activations.contains(replica.prepared_epoch)),
            "volume={} reports a possible loss on {}, whose replica was not given up",
            volume.spec().id(), NodeId{loss.server()});
  }
}

// The committed epoch is the last activation, or the one that a head has just ended.
void InvariantMonitor::check_committed_epoch(const proto::Volume& volume) {
  VolumeState& state = volumes_[volume.spec().id()];
  const ServerSet members = get_member_bits(volume);
  if (state.uncommitted_epoch != 0 && volume.epoch() >= state.uncommitted_epoch) {
    // An epoch that has served no I/O may be skipped, like an abandoned proposal.
    require(
        volume.epoch() == state.uncommitted_epoch || state.last_io_epoch < state.uncommitted_epoch,
        "I1: volume={} committed epoch={} without its predecessor epoch={}", volume.spec().id(),
        volume.epoch(), state.uncommitted_epoch);
    state.uncommitted_epoch = 0;
  }
  const bool is_new = state.activations.try_emplace(volume.epoch(), members).second;
  const auto expected = std::next(state.activations.rbegin(), state.uncommitted_epoch == 0 ? 0 : 1);
  require(std::popcount(members) >= 2 && !(is_new && state.uncommitted_epoch != 0) &&
              *expected == std::pair<const Epoch, ServerSet>(volume.epoch(), members),
          "I1: volume={} committed epoch={} with members={:#b}", volume.spec().id(), volume.epoch(),
          members);
}

// Every committed version of the record is checked, because the leader may send any of its orders.
void InvariantMonitor::check_delete_orders(const proto::Volume& volume) {
  std::map<NodeId, ReplicaState>& replicas = volumes_[volume.spec().id()].replicas;
  const auto full_count = std::ranges::count_if(volume.members(), [&](const proto::Member& member) {
    return member.is_full() && replicas[NodeId{member.server()}].last_full_epoch >= volume.epoch();
  });
  for (const proto::DeleteOrder& order : volume.delete_orders()) {
    ReplicaState& replica = replicas[NodeId{order.server()}];
    require(full_count >= 2 && replica.last_member_epoch < volume.epoch(),
            "I5: volume={} on {} is ordered deleted while {} members of epoch={} are full",
            volume.spec().id(), NodeId{order.server()}, full_count, volume.epoch());
    replica.has_delete_order = true;
  }
}

void InvariantMonitor::check_emptied_replica(NodeId server, VolumeId volume) {
  VolumeState& state = volumes_[volume];
  const proto::Volume& record = metadata_.find_volume(volume)->volume();
  const bool has_full_member =
      std::ranges::any_of(record.members(), [&](const proto::Member& member) {
        const NodeId other{member.server()};
        return other != server && state.replicas[other].last_full_epoch >= record.epoch();
      });
  require(has_full_member ||
              (state.salvaged_server != NodeId::kNone && state.salvaged_server != server),
          "I5: {} emptied volume={} while no other member of epoch={} is full", server, volume,
          record.epoch());
}

void InvariantMonitor::handle_replica_removal(NodeId server, VolumeId volume) {
  VolumeState& state = volumes_[volume];
  if (state.has_discarded_history && !state.is_deleted) {
    check_emptied_replica(server, volume);
    return;
  }
  require(state.is_deleted || state.replicas[server].has_delete_order,
          "I5: {} deleted volume={} without a committed order", server, volume);
  require(
      state.is_deleted || !prepared_epochs_[server].contains({volume, state.uncommitted_epoch}) ||
          (state.activations.rbegin()->second & get_server_bit(server)) == 0,
      "I5: {} deleted volume={} as a member of epoch={}", server, volume, state.uncommitted_epoch);
}

void InvariantMonitor::handle_durable_record(NodeId server, const RecordSummary& record) {
  if (record.tag.is_write()) {
    requests_.at({record.tag.session_token, record.tag.request_number}).durable_servers |=
        get_server_bit(server);
  }
}

void InvariantMonitor::handle_committed_record(NodeId server, VolumeId volume,
                                               const RecordSummary& record) {
  VolumeState& state = volumes_[volume];
  const auto [entry, is_new] = state.committed_checksums.try_emplace(record.index, record.checksum);
  if (is_new) {
    state.model.apply_record(record.index, record.effect);
  }
  require(entry->second == record.checksum,
          "log agreement: {} committed a different record at volume={} index={}", server, volume,
          record.index);
  if (record.tag.is_write()) {
    LogIndex& index =
        requests_.at({record.tag.session_token, record.tag.request_number}).committed_index;
    require(index == 0 || index == record.index,
            "deduplication: volume={} request_number={} committed at index={} and index={}", volume,
            record.tag.request_number, index, record.index);
    index = record.index;
  }
}

std::uint64_t InvariantMonitor::find_largest_waiting_write(VolumeId volume) const {
  const Epoch epoch = metadata_.find_volume(volume)->volume().epoch();
  std::uint64_t block_count = 0;
  for (const auto& [key, request] : requests_) {
    if (request.volume == volume && request.last_epoch == epoch && request.committed_index == 0 &&
        !request.is_rejected) {
      block_count = std::max(block_count, request.data_block_count);
    }
  }
  return block_count;
}

}  // namespace catena::sim
