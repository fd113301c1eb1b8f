#pragma once

#include <algorithm>

#include "sim/runtime/network.h"
#include "wire/codec.h"
#include "wire/message_type.h"
#include "wire/server.pb.h"
#include "wire/write_codec.h"

namespace catena::sim {

// Returns the structure at the start of a message that the production code has sent.
template <typename Header>
Header get_header(const Message& message) {
  return Buffer(message.body).take_value<Header>().value();
}

// Returns nullopt unless `message` is a write of either wire version.
inline std::optional<WriteRequest> find_write_request(const Message& message) {
  Buffer body = message.body;
  return take_write_request(message.type, body);
}

template <typename Body>
Body parse_body(const Message& message) {
  return parse_protobuf<Body>(message.body).value();
}

// Calls `visitor` for each ReplicaStatus that `message` takes to the config service.
template <typename Visitor>
void visit_replica_statuses(const Message& message, const Visitor& visitor) {
  if (message.type == MessageType::kRegistration) {
    const auto registration = parse_body<proto::Registration>(message);
    std::ranges::for_each(registration.replicas(), visitor);
  } else if (message.type == MessageType::kServerReports) {
    const auto reports = parse_body<proto::ServerReports>(message);
    std::ranges::for_each(reports.seals(), visitor, &proto::SealReport::status);
    std::ranges::for_each(reports.prepares(), visitor, &proto::PrepareReport::status);
    std::ranges::for_each(reports.grants(), visitor, &proto::GrantReport::status);
    std::ranges::for_each(reports.statuses(), visitor);
  }
}

}  // namespace catena::sim
