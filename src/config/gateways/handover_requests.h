#pragma once

#include <map>
#include <memory>
#include <optional>

#include "config/gateways/gateway_directory.h"

namespace catena::config {

// Relays `volume handover` to a gateway, which alone knows its clients and stores the handover.
class HandoverRequests {
 public:
  using Reply = std::optional<proto::Handover>;

  HandoverRequests(EventLoop& loop, Transport& transport, const GatewayDirectory& directory)
      : loop_(loop), transport_(transport), directory_(directory) {}

  // Returns where the reply will be stored. Returns null, and sends nothing, if `gateway` has
  // reported no client of the volume.
  std::shared_ptr<const Reply> send_request(NodeId gateway, proto::Handover request);
  void handle_reply(const proto::Handover& reply);

 private:
  EventLoop& loop_;
  Transport& transport_;
  const GatewayDirectory& directory_;
  std::map<std::uint64_t, std::weak_ptr<Reply>> replies_;  // By request id.
};

}  // namespace catena::config
