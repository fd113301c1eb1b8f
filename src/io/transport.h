#pragma once

#include <cstdint>
#include <string_view>

#include "base/block.h"
#include "base/buffer.h"
#include "base/clock.h"
#include "base/ids.h"

namespace catena {

// Each lane to a peer has its own connection, so that one never queues behind another.
enum class Lane : std::uint8_t {
  kControl,  // Heartbeats, pings and leases.
  kData,     // Guest I/O and replication.
  kBulk,     // Backfill, and the commands and reports of the config service.
};
inline constexpr std::size_t kLaneCount = 3;

// The values are defined in wire/message_type.h.
enum class MessageType : std::uint16_t;

// Holds 8 KiB for each replica of a server, and 4 KiB for each open volume of a gateway's thread.
inline constexpr std::size_t kMaxMessageSize = 64 * kMiB;

class TransportHandler {
 public:
  virtual ~TransportHandler() = default;

  // `sender` is authenticated as that node of this cluster. `body` has no particular alignment.
  virtual void handle_message(NodeId sender, Lane lane, MessageType type, Buffer body) = 0;
  // Reports that a connection was closed, timed out or could not be established. Messages that
  // were sent on it may be lost. Not called for Transport::disconnect.
  virtual void handle_connection_closed(NodeId peer, Lane lane) = 0;
};

// Authenticated messages between the nodes of one cluster.
//
// Messages to one peer on one lane arrive at most once, and in order while the connection lasts.
// A message from an old connection may arrive after messages from its successor. A connection
// carries both directions, so a node that does not listen (a gateway) can be answered once it has
// connected. Connection attempts to one peer are rate-limited with a backoff of at most one second.
class Transport {
 public:
  virtual ~Transport() = default;

  virtual void set_handler(TransportHandler* handler) = 0;
  // Sets the "host:port" at which `peer` listens. Cheap if the address is unchanged.
  virtual void set_address(NodeId peer, std::string_view address) = 0;

  // Queues a message whose body is `header`, `first` and `second` concatenated, and connects if
  // necessary. Copies `header`. Drops the message if there is neither a connection nor an address.
  // Drops it and closes the connection if it exceeds kMaxMessageSize or the bounded queue is full.
  virtual void send(NodeId peer, Lane lane, MessageType type, ByteSpan header,
                    const Buffer& first = {}, const Buffer& second = {}) = 0;

  // Starts to connect unless a connection exists. Returns whether one is established. Repeated
  // calls also detect within seconds that the peer no longer has an idle connection.
  virtual bool connect(NodeId peer, Lane lane) = 0;
  // Reports that `peer` is known to run again, so the next connection attempt is due within 10 ms.
  virtual void reset_connection_backoff(NodeId /*peer*/) {}
  // Closes every connection with `peer` and drops the queued messages.
  virtual void disconnect(NodeId peer) = 0;
  // Returns the bytes that are queued for `peer` and not yet accepted by the network.
  [[nodiscard]] virtual std::size_t get_queued_bytes(NodeId peer, Lane lane) const = 0;
  // Returns how long received messages currently wait outside of the caller's event loop.
  virtual Duration measure_receive_delay() { return 0ns; }
  // For `duration`, allows the transport to drop the messages of a flooding `peer` that arrive
  // while `max_bytes` of its earlier ones wait outside of the caller's event loop.
  virtual void limit_input(NodeId /*peer*/, Lane /*lane*/, std::size_t /*max_bytes*/,
                           Duration /*duration*/) {}
};

}  // namespace catena
