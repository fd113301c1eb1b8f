#include "storage/revocation_relay.h"

#include "wire/codec.h"

namespace catena {

void RevocationRelay::add_revocations(const RevocationLog::Revocations& revocations) {
  const std::uint64_t previous_revision = get_revision();
  log_.add_revocations(revocations);
  if (get_revision() != previous_revision) {
    for (const NodeId gateway : gateways_) {
      send_revocations(gateway, get_revision());
    }
  }
}

void RevocationRelay::handle_gateway_message(NodeId gateway, MessageType type, const Buffer& body) {
  if (gateways_.insert(gateway).second && get_revision() != 0) {
    send_revocations(gateway, get_revision());
  }
  if (type == MessageType::kRevocationExchange) {
    if (const auto request = parse_protobuf<proto::RevocationExchange>(body);
        request && request->revision() < get_revision()) {
      send_revocations(gateway, request->revision());
    }
  }
}

void RevocationRelay::send_revocations(NodeId gateway, std::uint64_t base_revision) {
  proto::RevocationExchange message;
  message.set_revision(get_revision());
  log_.copy_after(base_revision, *message.mutable_revocations());
  send_protobuf(transport_, gateway, Lane::kData, MessageType::kRevocationExchange, message);
}

}  // namespace catena
