#pragma once

#include <absl/container/btree_set.h>

#include "io/transport.h"
#include "wire/revocation_log.h"

namespace catena {

// Passes the config leader's revocations on to the gateways that use this server, so that one that
// is cut off from the config service applies them too. See proto::RevocationExchange.
class RevocationRelay {
 public:
  explicit RevocationRelay(Transport& transport) : transport_(transport) {}

  void add_revocations(const RevocationLog::Revocations& revocations);
  // To be called for every message of a gateway on the data lane.
  void handle_gateway_message(NodeId gateway, MessageType type, const Buffer& body);
  void handle_connection_closed(NodeId peer) { gateways_.erase(peer); }

  [[nodiscard]] std::uint64_t get_revision() const { return log_.get_highest_revision(); }
  [[nodiscard]] const RevocationLog& get_log() const { return log_; }

 private:
  void send_revocations(NodeId gateway, std::uint64_t base_revision);

  Transport& transport_;
  RevocationLog log_;
  absl::btree_set<NodeId> gateways_;  // Each was sent the revision on its current connection.
};

}  // namespace catena
