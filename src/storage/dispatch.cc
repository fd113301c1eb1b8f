#include "storage/dispatch.h"

#include "chain/replies.h"
#include "storage/probe_handler.h"
#include "wire/codec.h"
#include "wire/write_codec.h"

namespace catena {
namespace {

// The chain and the gateway that a message concerns.
struct Route {
  VolumeId volume = 0;
  Epoch epoch = 0;
  NodeId gateway = NodeId::kNone;
};

template <typename Message>
Route get_route(const Message& message) {
  if constexpr (std::derived_from<Message, google::protobuf::MessageLite>) {
    return {message.volume_id(), message.epoch(), NodeId{message.gateway()}};
  } else {
    return {message.volume, message.epoch, message.gateway};
  }
}

// Calls `handler` with the replica and the Header at the start of `body`, if both exist.
template <typename Header, typename Handler>
void dispatch_to_replica(ReplicaTable& table, Buffer& body, Handler handler) {
  if (const auto header = body.take_value<Header>()) {
    if (Replica* replica = table.find_replica(header->volume)) {
      handler(*replica, *header);
    }
  }
}

template <typename Header>
ChainMember* find_member(const ReplicaTable& table, const Header& header) {
  const Replica* replica = table.find_replica(header.volume);
  return replica == nullptr ? nullptr : replica->find_member(header.epoch);
}

// Like dispatch_to_replica, for the member that serves the header's epoch.
template <typename Header, typename Handler>
void dispatch_to_member(ReplicaTable& table, Buffer& body, Handler handler) {
  if (const auto header = body.take_value<Header>()) {
    if (ChainMember* member = find_member(table, *header)) {
      handler(*member, *header);
    }
  }
}

// Returns the status for a request that this server does not serve. Tells the gateway the newer
// chain if there is one, so that it does not depend on the config service.
ReplyStatus refuse_request(ReplicaTable& table, NodeId sender, VolumeId volume, Epoch epoch) {
  Replica* replica = table.find_replica(volume);
  if (replica == nullptr || replica->find_log() == nullptr) {
    return ReplyStatus::kRetryLater;
  }
  const proto::Volume& activation = replica->find_log()->get_activation();
  if (activation.epoch() == epoch) {
    replica->record_refusal();
  }
  if (activation.epoch() <= epoch) {
    return ReplyStatus::kRetryLater;
  }
  if (get_role(sender) == Role::kGateway) {
    send_protobuf(table.get_context().transport, sender, Lane::kData, MessageType::kChainUpdate,
                  activation);
  }
  return ReplyStatus::kStaleEpoch;
}

// Runs `handler` with the member once it is active. Returns false unless the replica is about to
// serve the request's epoch and can hold the request.
template <typename Request, typename Handler>
bool try_hold_request(const ReplicaTable& table, const Request& request,
                      const HeldRequests::Key& key, std::uint64_t payload_bytes, Handler handler) {
  Replica* replica = table.find_replica(request.volume);
  return replica != nullptr && replica->try_hold_request(request.epoch, key, payload_bytes,
                                                         [replica, epoch = request.epoch, handler] {
                                                           handler(*replica->find_member(epoch));
                                                         });
}

// Runs `handler` with the member that serves the request's epoch, or refuses the request. A gateway
// may send only its own requests.
template <typename Request, typename Handler>
void dispatch_request(ReplicaTable& table, NodeId sender, const Request& request,
                      const Route& route, const HeldRequests::Key& key, std::uint64_t payload_bytes,
                      Handler handler) {
  if (get_role(sender) == Role::kGateway && route.gateway != sender) {
    return;
  }
  if (ChainMember* member = find_member(table, route)) {
    handler(*member);
  } else if (!try_hold_request(table, route, key, payload_bytes, std::move(handler))) {
    send_refusal(table.get_context().transport, sender, request,
                 refuse_request(table, sender, route.volume, route.epoch));
  }
}

void dispatch_write(ReplicaTable& table, NodeId sender, MessageType type, Buffer body) {
  if (const auto request = take_write_request(type, body)) {
    const std::uint64_t payload_bytes = body.size();
    dispatch_request(table, sender, *request, get_route(*request),
                     {MessageType::kWriteRequest, request->session_token, request->request_number},
                     payload_bytes,
                     [sender, request = *request, body = std::move(body)](ChainMember& member) {
                       member.handle_write(sender, request, body);
                     });
  } else if (const auto session = parse_session_request(type, body)) {
    dispatch_request(
        table, sender, *session, get_route(*session), {type, session->session_token, 0}, 0,
        [=](ChainMember& member) { member.handle_ownership_request(sender, *session); });
  }
}

void dispatch_ownership_request(ReplicaTable& table, NodeId sender, const Buffer& body) {
  if (const auto request = parse_protobuf<proto::OwnershipRequest>(body)) {
    dispatch_request(
        table, sender, *request, get_route(*request),
        {MessageType::kOwnershipRequest, request->gateway(), request->request_id()}, 0,
        [=](ChainMember& member) { member.handle_ownership_request(sender, *request); });
  }
}

void dispatch_owner_answer(ReplicaTable& table, NodeId sender, const Buffer& body) {
  const auto answer = parse_protobuf<proto::OwnerQuery>(body);
  if (!answer ||
      (get_role(sender) == Role::kGateway && strip_shard(sender) != NodeId{answer->gateway()})) {
    return;
  }
  if (ChainMember* member = find_member(table, get_route(*answer))) {
    member->handle_owner_answer(*answer);
  }
}

// A closed member serves those who have opened a snapshot, such as clones, and admits no others.
ChainMember* find_reading_member(const Replica& replica, const ReadRequest& request,
                                 std::optional<ReadView> view) {
  return view && view->snapshot_id != 0 && request.kind != ReadKind::kSnapshotTable
             ? replica.find_snapshot_member(request.epoch)
             : replica.find_member(request.epoch);
}

// Runs `handler` with the member that serves the read's epoch, or refuses the read.
template <typename Handler>
void dispatch_read(ReplicaTable& table, NodeId gateway, const ReadRequest& request,
                   std::optional<ReadView> view, Handler handler) {
  Replica* replica = table.find_replica(request.volume);
  if (replica != nullptr && request.kind == ReadKind::kSnapshotTable) {
    replica->record_snapshot_lookup(gateway);
  }
  if (ChainMember* member =
          replica == nullptr ? nullptr : find_reading_member(*replica, request, view)) {
    // A hidden volume is reverted, so a gateway that is cut off must not use its live blocks.
    if (const proto::Volume& record = replica->find_log()->get_activation();
        request.max_interval_count == kRecordQuery ||
        (record.spec().is_hidden() && view.value_or(ReadView()).snapshot_id == 0)) {
      send_protobuf(table.get_context().transport, gateway, Lane::kData, MessageType::kChainUpdate,
                    record);
    }
    handler(*member);
  } else if (!try_hold_request(table, request,
                               {MessageType::kReadRequest, request.client_id, request.request_id},
                               0, handler)) {
    send_read_reply(table.get_context().transport, gateway, request,
                    refuse_request(table, gateway, request.volume, request.epoch));
  }
}

void dispatch_direct_read(ReplicaTable& table, NodeId sender, Buffer body) {
  if (const auto request = body.take_value<ReadRequest>()) {
    const auto view = body.take_value<ReadView>();
    dispatch_read(table, sender, *request, view,
                  [=](ChainMember& member) { member.handle_read(sender, *request, view); });
  }
}

void dispatch_chain_read(ReplicaTable& table, NodeId sender, Buffer body) {
  const auto read = body.take_value<ChainRead>();
  if (read && get_role(read->gateway) == Role::kGateway &&
      (get_role(sender) == Role::kStorage || sender == read->gateway)) {
    const auto view = body.take_value<ReadView>();
    dispatch_read(table, read->gateway, read->request, view,
                  [=](ChainMember& member) { member.handle_chain_read(sender, *read, view); });
  }
}

template <typename Reply>
void relay_reply(ReplicaTable& table, const std::optional<Reply>& reply) {
  if (!reply || get_role(get_route(*reply).gateway) != Role::kGateway) {
    return;
  }
  if (ChainMember* member = find_member(table, get_route(*reply))) {
    member->handle_relayed_reply();
  }
  send_reply(table.get_context().transport, get_route(*reply).gateway, *reply);
}

// The first Commit of an epoch is unrequested, and may precede this member's activation.
void dispatch_commit(ReplicaTable& table, NodeId sender, Buffer& body) {
  const auto commit = body.take_value<Commit>();
  if (!commit) {
    return;
  }
  if (ChainMember* member = find_member(table, *commit)) {
    member->handle_commit(sender, *commit);
  } else {
    try_hold_request(table, *commit, {MessageType::kCommit, std::to_underlying(sender), 0}, 0,
                     [=](ChainMember& activated) { activated.handle_commit(sender, *commit); });
  }
}

void dispatch_change_reply(ReplicaTable& table, NodeId sender, const Buffer& body) {
  if (const auto reply = parse_protobuf<proto::ChangeReply>(body)) {
    if (Replica* replica = table.find_replica(reply->volume_id())) {
      replica->handle_change_reply(sender, *reply);
    }
  }
}

void dispatch_exclusion_message(ReplicaTable& table, NodeId gateway, MessageType type,
                                Buffer body) {
  if (type == MessageType::kExclusionRequest) {
    if (const auto request = body.take_value<ExclusionRequest>()) {
      table.get_exclusion().handle_gateway_request(gateway, *request);
    }
  } else if (type == MessageType::kLeaseRevocationReply) {
    dispatch_to_replica<LeaseRevocation>(table, body,
                                         std::mem_fn(&Replica::handle_lease_revocation_reply));
  }
}

void dispatch_peer_message(ReplicaTable& table, NodeId sender, MessageType type, Buffer body) {
  switch (type) {
    case MessageType::kAppend:
    case MessageType::kProgress:
      dispatch_to_member<Progress>(table, body, [&](ChainMember& member, const Progress& progress) {
        member.handle_progress(sender, progress, take_record(body));
      });
      break;
    case MessageType::kCommit:
      dispatch_commit(table, sender, body);
      break;
    case MessageType::kLeaseRequest:
      dispatch_to_replica<Lease>(table, body, [&](Replica& replica, const Lease& lease) {
        replica.handle_lease_request(sender, lease);
      });
      break;
    case MessageType::kLeaseGrant:
      dispatch_to_replica<Lease>(table, body, [&](const Replica& replica, const Lease& lease) {
        if (ChainMember* member = replica.find_snapshot_member(lease.epoch)) {
          member->handle_lease_grant(sender, lease);
        }
      });
      break;
    case MessageType::kLogRequest:
      dispatch_to_replica<LogRequest>(table, body,
                                      [&](Replica& replica, const LogRequest& request) {
                                        replica.handle_log_request(sender, request);
                                      });
      break;
    case MessageType::kLogReply:
      dispatch_to_replica<LogReply>(table, body, [&](Replica& replica, const LogReply& reply) {
        replica.handle_log_reply(sender, reply, std::move(body));
      });
      break;
    case MessageType::kBlockRequest:
      if (auto request = parse_protobuf<proto::BlockRequest>(body)) {
        table.get_block_server().handle_request(sender, std::move(*request));
      }
      break;
    case MessageType::kBlockReply:
      table.get_context().block_client.handle_reply(sender, std::move(body));
      break;
    case MessageType::kChangeRequest:
      if (const auto request = parse_protobuf<proto::ChangeRequest>(body)) {
        table.handle_change_request(sender, *request);
      }
      break;
    case MessageType::kChangeReply:
      dispatch_change_reply(table, sender, body);
      break;
    case MessageType::kBackfillProbe:
    case MessageType::kBackfillProbeReply:
      table.get_block_server().get_window().handle_message(sender, type, body);
      break;
    case MessageType::kWriteReply:
    case MessageType::kVersion2Reply:
      relay_reply(table, parse_write_reply(type, body));
      relay_reply(table, parse_session_reply(type, body));
      break;
    case MessageType::kOwnershipReply:
      relay_reply(table, parse_protobuf<proto::OwnershipReply>(body));
      break;
    case MessageType::kOwnerQuery:
      if (const auto query = parse_protobuf<proto::OwnerQuery>(body)) {
        send_owner_query(table.get_context().transport, *query);
      }
      break;
    default:
      break;
  }
}

}  // namespace

void dispatch_message(ReplicaTable& table, NodeId sender, Lane lane, MessageType type,
                      Buffer body) {
  const Role role = get_role(sender);
  if (role != Role::kGateway && role != Role::kStorage) {
    return;
  }
  if (lane == Lane::kData) {
    table.get_peer_monitor().handle_message(sender, type, body);
  }
  if (type == MessageType::kWriteRequest || type == MessageType::kVersion2Request) {
    dispatch_write(table, sender, type, std::move(body));
  } else if (type == MessageType::kOwnershipRequest) {
    dispatch_ownership_request(table, sender, body);
  } else if (type == MessageType::kOwnerQueryReply) {
    dispatch_owner_answer(table, sender, body);
  } else if (type == MessageType::kReadRequest) {
    dispatch_direct_read(table, sender, std::move(body));
  } else if (type == MessageType::kChainRead) {
    dispatch_chain_read(table, sender, std::move(body));
  } else if (type == MessageType::kPing) {
    answer_probe(table, sender, body);
  } else if (type == MessageType::kProbeRequest) {
    probe_members(table, sender, std::move(body));
  } else if (role == Role::kGateway) {
    dispatch_exclusion_message(table, sender, type, std::move(body));
  } else {
    dispatch_peer_message(table, sender, type, std::move(body));
  }
}

}  // namespace catena
