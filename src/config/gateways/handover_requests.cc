#include "config/gateways/handover_requests.h"

#include "wire/codec.h"

namespace catena::config {

std::shared_ptr<const HandoverRequests::Reply> HandoverRequests::send_request(
    NodeId gateway, proto::Handover request) {
  std::erase_if(replies_, [](const auto& entry) { return entry.second.expired(); });
  const std::optional<NodeId> shard = directory_.find_client_shard(gateway, request.volume_id());
  if (!shard) {
    return nullptr;
  }
  request.set_request_id(loop_.get_random());
  send_protobuf(transport_, *shard, Lane::kBulk, MessageType::kHandover, request);
  const auto reply = std::make_shared<Reply>();
  replies_[request.request_id()] = reply;
  return reply;
}

void HandoverRequests::handle_reply(const proto::Handover& reply) {
  if (const auto entry = replies_.extract(reply.request_id())) {
    if (const auto destination = entry.mapped().lock()) {
      *destination = reply;
    }
  }
}

}  // namespace catena::config
