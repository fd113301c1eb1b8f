#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "bench/volume_model.h"
#include "io/socket.h"

namespace catena::bench {

enum class Protocol : std::uint8_t { kNbd, kNvme };

struct ServerAddress {
  Protocol protocol = Protocol::kNbd;
  SocketAddress socket;
};

// Parses nbd://HOST[:PORT], nbd+unix://?socket=PATH or nvme://HOST:PORT.
Result<ServerAddress> parse_server_uri(std::string_view uri);

class BlockClientHandler {
 public:
  virtual ~BlockClientHandler() = default;

  virtual void handle_connected(std::uint64_t export_size) = 0;
  // Returns the payload size of a successful reply, or nullopt if `cookie` is not in flight.
  [[nodiscard]] virtual std::optional<std::size_t> get_reply_size(std::uint64_t cookie) const = 0;
  // The code of a failure is kNoSpace or kIo.
  virtual void handle_reply(std::uint64_t cookie, const Status& status, const Buffer& data) = 0;
  // The code is kCorruption if the server violated the protocol.
  virtual void handle_disconnected(const Error& reason) = 0;
};

// The connections to one export.
class BlockClient {
 public:
  // For NVMe, `export_name` is the subsystem NQN.
  static std::unique_ptr<BlockClient> create(UringLoop& loop, const ServerAddress& server,
                                             std::string export_name, BlockClientHandler& handler);
  virtual ~BlockClient() = default;

  // Starts to connect anew. On success, the handler later learns the outcome.
  virtual Status connect() = 0;
  [[nodiscard]] virtual bool is_connected() const = 0;
  // Requires a connection. A write or trim is durable when it is answered.
  virtual void send_request(std::uint64_t cookie, const Access& access, const Buffer& payload) = 0;
  // Ends the connection in an orderly way. The handler learns when it has closed.
  virtual void disconnect() = 0;
};

}  // namespace catena::bench
