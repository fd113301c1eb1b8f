#pragma once

#include <memory>
#include <optional>

#include "io/frame.h"
#include "io/handshake.h"
#include "io/stream.h"

namespace catena {

class PeerConnection;

// Called from the event loop. Each function may close the connection and drop its reference.
class PeerConnectionHandler {
 public:
  virtual ~PeerConnectionHandler() = default;

  virtual void handle_authenticated(PeerConnection& connection, const Hello& peer_hello) = 0;
  virtual void handle_frame(PeerConnection& connection, Frame frame) = 0;
  // The connection is already closed.
  virtual void handle_failure(PeerConnection& connection, const Error& reason) = 0;
};

// One TCP connection between two nodes: the handshake, TLS if either side requires it, and frames.
class PeerConnection final : public std::enable_shared_from_this<PeerConnection>,
                             private StreamHandler {
 public:
  PeerConnection(UringLoop& loop, FileDescriptor socket, PeerConnectionHandler& handler);

  void start_client(const NodeIdentity& identity, NodeId server, Lane lane, bool requires_tls);
  void start_server(const NodeIdentity& identity, bool requires_tls);
  // Closes the socket. The handler is not called again.
  void close();

  // Makes the connection fail soon if the peer closed it during a partition, which an idle
  // connection would otherwise not notice. Requires an open, authenticated connection.
  void send_probe();
  // Returns whether a frame has arrived since the previous call.
  bool take_activity() { return std::exchange(has_activity_, false); }

  // Writes to it must be whole frames. Requires an open, authenticated connection.
  [[nodiscard]] Stream& get_stream() { return *stream_; }
  [[nodiscard]] bool is_authenticated() const { return !handshake_; }
  // On the server, these are kNone and meaningless until the peer is authenticated.
  [[nodiscard]] NodeId get_peer() const { return peer_; }
  [[nodiscard]] Lane get_lane() const { return lane_; }

 private:
  void handle_input() override;
  void handle_close(const Error& reason) override;
  void check_connected();
  void start_handshake_timer();
  Status read_handshake();
  Status finish_handshake();
  Status read_frames();
  Status start_tls(bool is_client);

  PeerConnectionHandler& handler_;
  std::unique_ptr<Handshake> handshake_;
  FrameReader frame_reader_;
  NodeId peer_ = NodeId::kNone;
  Lane lane_ = Lane::kControl;
  bool has_activity_ = true;
  std::optional<Stream> stream_;  // Empty once closed.
  Timer timer_;
  Secret tls_key_{};
};

}  // namespace catena
