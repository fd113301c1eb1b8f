#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "base/error.h"
#include "io/credentials.h"
#include "io/transport.h"
#include "io/uring_loop.h"

namespace catena {

struct SocketTransportOptions {
  NodeId node = NodeId::kNone;  // With its shard.
  Credentials credentials;
  // "host:port". Storage and config nodes listen on it (port 0 selects a free port); other nodes
  // may give only the host, or nothing. Outgoing connections originate from the host.
  std::string address;
  // Encrypts loopback connections too. Off because they never leave the machine and TLS costs CPU
  // per byte. Turn it on to measure or test TLS on one machine
  // (journal/design/node-authentication.md).
  bool force_tls = false;
};

// The production Transport, over TCP.
class SocketTransport : public Transport {
 public:
  // Fails if the address is invalid or in use.
  static Result<std::unique_ptr<SocketTransport>> create(UringLoop& loop,
                                                         const SocketTransportOptions& options);

  // Returns the "host:port" on which this node listens, or an empty string.
  [[nodiscard]] virtual std::string get_listen_address() const = 0;
};

}  // namespace catena
