#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "bench/block_client.h"
#include "io/stream.h"
#include "nbd/protocol.h"

namespace catena::bench {

// One connection to an NBD export, with simple replies.
class NbdClient final : public BlockClient, private StreamHandler {
 public:
  NbdClient(UringLoop& loop, const SocketAddress& address, std::string export_name,
            BlockClientHandler& handler);

  Status connect() override;
  [[nodiscard]] bool is_connected() const override {
    return stream_ && state_ == State::kTransmission;
  }
  void send_request(std::uint64_t cookie, const Access& access, const Buffer& payload) override;
  void disconnect() override;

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
  BlockClientHandler& handler_;
  std::unique_ptr<Stream> stream_;
  State state_ = State::kGreeting;
  nbd::ExportDescription export_;
  std::optional<nbd::OptionReplyHeader> option_reply_;
  std::optional<nbd::SimpleReply> reply_;
};

}  // namespace catena::bench
