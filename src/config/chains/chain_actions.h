#pragma once

#include <string>

#include "base/buffer.h"
#include "base/ids.h"
#include "wire/message_type.h"
#include "wire/server.pb.h"

namespace catena::config {

// Everything that ChainController does outside of the catalog. Any message may be lost.
class ChainActions {
 public:
  virtual ~ChainActions() = default;

  virtual void queue_commands(NodeId server, const proto::ServerCommands& commands) = 0;
  // The same for one element of the field of ServerCommands with `field_number`, without a copy.
  virtual void queue_command(NodeId server, int field_number,
                             const google::protobuf::MessageLite& command) = 0;
  virtual void send_to_gateway(NodeId gateway, MessageType type, ByteSpan body) = 0;

  // Evidence for ServerHealth, whose state reflects it when the call returns.
  virtual void report_link_failure(NodeId reporter, NodeId peer) = 0;
  // As report_link_failure, for a chain that has been stalled since `start_time`.
  virtual void report_stalled_link(NodeId reporter, NodeId peer, TimePoint start_time) = 0;
  virtual void report_working_link(NodeId reporter, NodeId peer) = 0;
  virtual void evict_server(NodeId server, std::string reason) = 0;
};

}  // namespace catena::config
