#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "io/socket.h"
#include "io/stream.h"
#include "nbd/protocol.h"

namespace catena::bench {

// Parses nbd://HOST[:PORT] or nbd+unix://?socket=PATH.
Result<SocketAddress> parse_server_uri(std::string_view uri);

class NbdClientHandler {
 public:
  virtual ~NbdClientHandler() = default;

  virtual void handle_connected(std::uint64_t export_size) = 0;
  // Returns the payload size of a successful reply, or nullopt if `cookie` is not in flight.
  [[nodiscard]] virtual std::optional<std::size_t> get_reply_size(std::uint64_t cookie) const = 0;
  virtual void handle_reply(std::uint64_t cookie, nbd::ErrorNumber error, const Buffer& data) = 0;
  // The code is kCorruption if the server violated the protocol.
  virtual void handle_disconnected(const Error& reason) = 0;
};

// One connection to an NBD export, with simple replies.
class NbdClient final : private StreamHandler {
 public:
  NbdClient(UringLoop& loop, const SocketAddress& address, std::string export_name,
            NbdClientHandler& handler);

  // Starts a new connection. On success, the handler later learns the outcome.
  Status connect();
  [[nodiscard]] bool is_connected() const { return stream_ && state_ == State::kTransmission; }
  // Requires a connection. Writes and trims carry the FUA flag if the server supports it.
  void send_request(nbd::Request request, const Buffer& payload);
  // Ends the connection in an orderly way. The handler learns when it has closed.
  void disconnect();

 private:
  enum class State : std::uint8_t { kGreeting, kOptionReplies, kTransmission, kDisconnecting };

  void handle_input() override;
  void handle_close(const Error& reason) override;
  // Each returns whether it consumed a whole message.
  Result<bool> read_message();
  Result<bool> read_greeting();
  Result<bool> read_option_reply();
  Result<bool> read_reply();
  template <typename Header>
  bool read_header(std::optional<Header>& header);

  UringLoop& loop_;
  SocketAddress address_;
  std::string export_name_;
  NbdClientHandler& handler_;
  std::unique_ptr<Stream> stream_;
  State state_ = State::kGreeting;
  nbd::ExportDescription export_;
  std::optional<nbd::OptionReplyHeader> option_reply_;
  std::optional<nbd::SimpleReply> reply_;
};

}  // namespace catena::bench
