#pragma once

#include <optional>
#include <span>
#include <string>

#include "io/stream.h"
#include "nvme/protocol.h"

namespace catena::nvme {

// The header of a received PDU. Its data is the next input of the stream.
struct Pdu {
  PduType type{};
  std::uint32_t data_length = 0;  // At most kMaxTransferSize.
  Buffer header;                  // Without the CommonHeader.

  // `Header` must be that of `type`.
  template <typename Header>
  [[nodiscard]] Header get_header() const {
    return Buffer(header).take_value<Header>().value();
  }
};

// One TCP connection of either side, as a sequence of PDUs.
class PduStream {
 public:
  enum class Side : std::uint8_t { kHost, kController };

  PduStream(UringLoop& loop, DetachedStream connection, StreamHandler& handler, Side side)
      : stream_(loop, std::move(connection), handler), side_(side) {}

  // Returns nullopt if it needs more input, or if the stream is closing. A malformed header
  // terminates the connection.
  std::optional<Pdu> read_header();

  template <typename Header>
  void send_pdu(PduType type, const Header& header, std::span<const Buffer> data = {},
                std::uint8_t flags = 0) {
    send_bytes(type, get_object_bytes(header), data, flags);
  }
  // Tells the peer of a fatal transport error, and closes.
  void terminate(FatalError error, std::string cause);
  // The handler learns when the queued output has been sent. Later output is dropped.
  void close();

  [[nodiscard]] bool is_closing() const { return is_closing_; }
  // Is empty unless the connection was terminated by either side.
  [[nodiscard]] const std::string& get_termination_cause() const { return termination_cause_; }
  Stream& get_stream() { return stream_; }
  [[nodiscard]] const Stream& get_stream() const { return stream_; }

 private:
  bool check_common_header(const CommonHeader& header);
  void send_bytes(PduType type, ByteSpan header, std::span<const Buffer> data, std::uint8_t flags);

  Stream stream_;
  Side side_;
  std::optional<CommonHeader> common_header_;  // Until the rest of the header has arrived.
  bool is_closing_ = false;
  std::string termination_cause_;
};

}  // namespace catena::nvme
