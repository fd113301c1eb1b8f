#include "config/liveness/server_table.h"

#include "wire/codec.h"

namespace catena::config {

// The server answers the policy with a heartbeat, and takes its content from the reply to that.
void ServerTable::poll_server(ServerState& server) {
  server.last_poll_time = get_time();
  if (!std::exchange(server.is_poll_pending, true)) {
    server.poll_time = server.last_poll_time;
  }
  proto::HealthPolicy policy;
  policy.set_term(catalog.term);
  send_protobuf(transport, server.id, Lane::kControl, MessageType::kHealthPolicy, policy);
}

}  // namespace catena::config
