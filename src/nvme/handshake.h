#pragma once

#include <optional>

#include "base/lifetime.h"
#include "nvme/queue.h"

namespace catena::nvme {

// A connection until its Connect command is accepted.
class Handshake final : private StreamHandler {
 public:
  // Each function may destroy the handshake.
  class Handler {
   public:
    virtual ~Handler() = default;
    virtual void handle_connect(Handshake& handshake, const ConnectRequest& request) = 0;
    virtual void remove_handshake(Handshake& handshake) = 0;
  };

  // With `request`, it continues a handshake whose Connect command another thread has read.
  Handshake(ServerContext& context, Handler& handler, DetachedStream connection,
            const std::optional<ConnectRequest>& request = std::nullopt);

  // Answers the Connect command, logs `cause` and closes the connection.
  void refuse(StatusCode code, std::string_view cause, std::uint64_t result = 0);
  // The same, and names the subsystem NQN as the invalid parameter.
  void refuse_subsystem(std::string_view cause);
  // Only destruction may follow.
  DetachedStream detach() { return queue_.get_stream().detach(); }
  // Returns a callback that runs `function` unless the connection has closed.
  template <typename Function>
  auto guard(Function function) {
    return lifetime_.guard(std::move(function));
  }

 private:
  enum class Phase : std::uint8_t { kConnectionRequest, kCommand, kData, kDecision };

  void handle_input() override;
  void handle_close(const Error& reason) override;
  void read_connection_request();
  void read_command();
  void read_connect_data();

  ServerContext& context_;
  Handler& handler_;
  Queue queue_;
  Phase phase_;
  Command command_;
  Timer deadline_timer_;
  Lifetime lifetime_;
};

}  // namespace catena::nvme
