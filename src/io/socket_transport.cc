#include "io/socket_transport.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <deque>

#include "base/backoff.h"
#include "base/probe.h"
#include "base/token_bucket.h"
#include "io/address_resolver.h"
#include "io/peer_connection.h"
#include "io/socket.h"

namespace catena {
namespace {

constexpr std::size_t kMaxQueuedBytes = 128 * kMiB;
// Above this, the oldest unauthenticated connection is closed.
constexpr std::size_t kMaxHandshakeCount = 4096;
constexpr Backoff kReconnectBackoff(10ms, 500ms);
constexpr Duration kProbeInterval = 1s;
constexpr double kLogLinesPerSecond = 2;
constexpr double kMaxLogBurst = 20;

using ConnectionPointer = std::shared_ptr<PeerConnection>;

// The state of one lane to one peer. Simultaneous dials leave it with two connections; each node
// then receives on both, and sends on the one that it authenticated first until share_connection.
struct Link {
  Link(UringLoop& loop, NodeId peer, Lane lane) : peer(peer), lane(lane), timer(loop) {}

  [[nodiscard]] std::size_t get_queued_bytes() const {
    return sender != nullptr ? sender->get_stream().get_queued_bytes() : unsent.size();
  }

  void close(ConnectionPointer& connection) {
    if (connection) {
      sender = sender == connection.get() ? nullptr : sender;
      std::exchange(connection, nullptr)->close();
    }
  }

  void close_all() {
    close(outgoing);
    close(incoming);
    unsent = {};
    timer.cancel();
  }

  // Chooses a sender if there is none, and passes the unsent frames to it.
  void select_sender() {
    for (const ConnectionPointer& connection : {incoming, outgoing}) {
      if (sender == nullptr && connection && connection->is_authenticated()) {
        sender = connection.get();
        sender->get_stream().write(unsent.take(unsent.size()));
      }
    }
  }

  // Moves to the connection that the lower node dialed, so that TCP's acknowledgments share packets
  // with the peer's messages. Waits until the peer's kernel has received every earlier message.
  void share_connection(NodeId self) {
    const ConnectionPointer& preferred = self < peer ? outgoing : incoming;
    if (lane != Lane::kBulk && preferred && sender != preferred.get() &&
        preferred->is_authenticated() && get_queued_bytes() == 0 &&
        is_output_acknowledged(sender->get_stream().get_socket())) {
      sender = preferred.get();
    }
  }

  NodeId peer;
  Lane lane;
  ConnectionPointer outgoing;
  ConnectionPointer incoming;        // Always authenticated.
  PeerConnection* sender = nullptr;  // One of the two, authenticated.
  TimePoint next_probe_time;
  ByteQueue unsent;  // Frames that wait for a sender.
  Backoff backoff = kReconnectBackoff;
  TimePoint next_dial_time;
  std::optional<ErrorCode> logged_failure;  // Since the last authenticated connection.
  Timer timer;                              // Runs until the next dial.
};

struct Peer {
  // Returns whether a connection other than `excluded` exists.
  bool probe_connections(const PeerConnection& excluded) {
    bool has_connection = false;
    for (const auto& link : links) {
      if (link && link->sender != nullptr && link->sender != &excluded) {
        count_probe("transport.other_lane_probed");
        link->sender->send_probe();
        has_connection = true;
      }
    }
    return has_connection;
  }

  AddressResolver resolver;
  std::uint64_t incarnation = 0;  // Of the authenticated connections.
  std::uint64_t superseded_incarnation = 0;
  std::array<std::unique_ptr<Link>, kLaneCount> links;
};

// The start time is in the high bits, so that every node can tell the older of two processes.
std::uint64_t generate_incarnation(EventLoop& loop) {
  constexpr unsigned kRandomBitCount = 20;
  const std::uint64_t time = std::chrono::system_clock::now().time_since_epoch() / 1ms;
  return (time << kRandomBitCount) | (loop.get_random() >> (64 - kRandomBitCount));
}

class TcpTransport final : public SocketTransport, private PeerConnectionHandler {
 public:
  TcpTransport(UringLoop& loop, const SocketTransportOptions& options)
      : loop_(loop),
        identity_{.node = options.node,
                  .credentials = options.credentials,
                  .incarnation = generate_incarnation(loop)},
        force_tls_(options.force_tls),
        log_budget_(kLogLinesPerSecond, kMaxLogBurst, TimePoint()),
        report_timer_(loop) {}

  Status bind(const std::string& address) {
    const bool is_listening = holds_cluster_secret(identity_.node);
    if (address.empty() && !is_listening) {
      return {};
    }
    const bool has_port = is_listening || (address.contains(':') && !address.ends_with(']'));
    const auto local_address = SocketAddress::parse_tcp(has_port ? address : address + ":0");
    CATENA_RETURN_IF_ERROR(local_address);
    source_address_ = *local_address;
    if (is_listening) {
      auto listener = Listener::create(
          loop_, *local_address, [this](FileDescriptor socket) { accept(std::move(socket)); });
      CATENA_RETURN_IF_ERROR(listener);
      listener_ = std::move(*listener);
    }
    return {};
  }

  [[nodiscard]] std::string get_listen_address() const override {
    return listener_ ? listener_->get_address().to_string() : "";
  }

  void set_handler(TransportHandler* handler) override { handler_ = handler; }

  void set_address(NodeId peer_id, std::string_view address) override {
    Peer& peer = peers_[peer_id];
    if (peer.resolver.get_text() != address) {
      peer.resolver = AddressResolver(std::string(address));
      reset_backoff(peer);
    }
  }

  void send(NodeId peer, Lane lane, MessageType type, ByteSpan header, const Buffer& first,
            const Buffer& second) override {
    const std::size_t body_size = header.size() + first.size() + second.size();
    const FrameHeader frame{.body_size = static_cast<std::uint32_t>(body_size), .type = type};
    Link& link = get_link(peer, lane);
    if (body_size > kMaxMessageSize) {
      if (has_log_budget()) {
        spdlog::error("dropped a message to {}: type={} body_size={} exceeds the limit of {}", peer,
                      std::to_underlying(type), body_size, kMaxMessageSize);
      }
      close_overflowed_link(link);
    } else if (link.get_queued_bytes() + body_size > kMaxQueuedBytes) {
      close_overflowed_link(link);
    } else if (link.sender != nullptr) {
      link.share_connection(identity_.node);
      Stream& stream = link.sender->get_stream();
      stream.write_copy(get_object_bytes(frame));
      stream.write_copy(header);
      stream.write(first);
      stream.write(second);
    } else if (schedule_dial(link)) {
      link.unsent.append_copy(get_object_bytes(frame));
      link.unsent.append_copy(header);
      link.unsent.append(first);
      link.unsent.append(second);
    }
  }

  bool connect(NodeId peer, Lane lane) override {
    Link& link = get_link(peer, lane);
    if (link.sender == nullptr) {
      schedule_dial(link);
    } else if (const TimePoint now = loop_.get_time(); now >= link.next_probe_time) {
      // After a long pause, the activity may predate a partition in which the peer gave up.
      const bool has_paused =
          now - std::exchange(link.next_probe_time, now + kProbeInterval) > kProbeInterval;
      if (!link.sender->take_activity() || has_paused) {
        link.sender->send_probe();
      }
    }
    return link.sender != nullptr;
  }

  void reset_connection_backoff(NodeId peer) override { reset_backoff(peers_[peer]); }

  void disconnect(NodeId peer) override {
    for (const auto& link : peers_[peer].links) {
      if (link) {
        link->close_all();
      }
    }
  }

  [[nodiscard]] std::size_t get_queued_bytes(NodeId peer, Lane lane) const override {
    const auto entry = links_.find({peer, lane});
    return entry != links_.end() ? entry->second->get_queued_bytes() : 0;
  }

 private:
  Link& get_link(NodeId peer, Lane lane) {
    Link*& link = links_[{peer, lane}];
    if (link == nullptr) {
      auto& owner = peers_[peer].links[std::to_underlying(lane)];
      owner = std::make_unique<Link>(loop_, peer, lane);
      link = owner.get();
    }
    return *link;
  }

  // Returns whether a dial is in progress or scheduled.
  bool schedule_dial(Link& link) {
    if (!link.outgoing && !link.timer.is_running()) {
      if (peers_[link.peer].resolver.get_text().empty()) {
        return false;
      }
      start_dial_timer(link);
    }
    return true;
  }

  void start_dial_timer(Link& link) {
    link.timer.start(link.next_dial_time - loop_.get_time(), [this, &link] {
      if (const Status status = link.sender == nullptr ? dial(link) : Status(); !status) {
        link.unsent = {};
        report_closed(link, status.error());
      }
    });
  }

  void reset_backoff(Peer& peer) {
    for (const auto& link : peer.links) {
      if (link) {
        link->backoff.reset();
        link->next_dial_time = std::min(link->next_dial_time, loop_.get_time() + 10ms);
        if (link->timer.is_running()) {
          start_dial_timer(*link);
        }
      }
    }
  }

  Status dial(Link& link) {
    link.next_dial_time = loop_.get_time() + link.backoff.take_delay(loop_.get_random());
    const auto resolution = peers_[link.peer].resolver.poll_address(loop_.get_time());
    if (!resolution) {
      start_dial_timer(link);
      return {};
    }
    const Result<SocketAddress>& address = *resolution;
    CATENA_RETURN_IF_ERROR(address);
    auto socket = connect_socket(*address, source_address_);
    CATENA_RETURN_IF_ERROR(socket);
    link.outgoing = create_connection(std::move(*socket));
    link.outgoing->start_client(identity_, link.peer, link.lane,
                                force_tls_ || !address->is_local());
    return {};
  }

  void accept(FileDescriptor socket) {
    const auto address = SocketAddress::get_peer(socket);
    if (!address) {
      return;
    }
    if (handshakes_.size() == kMaxHandshakeCount) {
      count_probe("transport.handshake_evicted");
      handshakes_.pop_front();
    }
    handshakes_.push_back(create_connection(std::move(socket)));
    handshakes_.back()->start_server(identity_, force_tls_ || !address->is_local());
  }

  ConnectionPointer create_connection(FileDescriptor socket) {
    return std::make_shared<PeerConnection>(loop_, std::move(socket),
                                            static_cast<PeerConnectionHandler&>(*this));
  }

  // Returns whether `connection` was an unauthenticated incoming connection.
  bool remove_handshake(const PeerConnection& connection) {
    const auto entry = std::ranges::find(handshakes_, &connection, &ConnectionPointer::get);
    if (entry == handshakes_.end()) {
      return false;
    }
    handshakes_.erase(entry);
    return true;
  }

  void handle_authenticated(PeerConnection& connection, const Hello& peer_hello) override {
    Peer& peer = peers_[peer_hello.sender];
    Link& link = get_link(peer_hello.sender, peer_hello.lane);
    // A process that returns after it was superseded has a duplicate. The config leader moves the
    // chains off such a server, but a gateway's guests cannot move, so its older process is kept.
    if (get_role(link.peer) == Role::kGateway &&
        peer_hello.incarnation == peer.superseded_incarnation &&
        peer_hello.incarnation > peer.incarnation && peer.probe_connections(connection)) {
      if (has_log_budget()) {
        spdlog::error("refused a connection: {} already runs as an older process", link.peer);
      }
      connection.close();
      remove_handshake(connection);
      return;
    }
    std::vector<Link*> closed_links;
    if (peer.incarnation != peer_hello.incarnation) {
      peer.superseded_incarnation = std::exchange(peer.incarnation, peer_hello.incarnation);
      closed_links = close_superseded_connections(peer, connection);
    }
    if (remove_handshake(connection)) {
      // A peer dials again only after it has lost its previous connection.
      if (link.incoming) {
        link.close(link.incoming);
        closed_links.push_back(&link);
      }
      link.incoming = connection.shared_from_this();
    }
    link.select_sender();
    link.logged_failure.reset();
    reset_backoff(peer);
    // A new connection may follow a partition in which the peer gave up the others too. But two
    // servers open their bulk lane for a copy, long after their data lane has returned.
    if (link.lane != Lane::kBulk || get_role(link.peer) != Role::kStorage ||
        get_role(identity_.node) != Role::kStorage) {
      peer.probe_connections(connection);
    }
    for (Link* closed_link : closed_links) {
      count_probe("transport.connection_superseded");
      report_closed(*closed_link, {ErrorCode::kUnavailable, "replaced by a new connection"});
    }
  }

  // Closes the connections with the peer's previous process and returns their links.
  static std::vector<Link*> close_superseded_connections(Peer& peer, const PeerConnection& kept) {
    std::vector<Link*> closed_links;
    for (const auto& link : peer.links) {
      if (link && link->sender != nullptr) {
        link->close(link->incoming);
        if (link->outgoing && link->outgoing.get() != &kept && link->outgoing->is_authenticated()) {
          link->close(link->outgoing);
        }
        closed_links.push_back(link.get());
      }
    }
    return closed_links;
  }

  void handle_frame(PeerConnection& connection, Frame frame) override {
    if (handler_ != nullptr) {
      handler_->handle_message(connection.get_peer(), connection.get_lane(), frame.type,
                               std::move(frame.body));
    }
  }

  void handle_failure(PeerConnection& connection, const Error& reason) override {
    if (connection.get_peer() == NodeId::kNone) {
      remove_handshake(connection);
      if (reason.code == ErrorCode::kPermissionDenied && has_log_budget()) {
        spdlog::warn("refused a connection: {}", reason.message);
      }
      return;
    }
    Link& link = get_link(connection.get_peer(), connection.get_lane());
    link.close(link.outgoing.get() == &connection ? link.outgoing : link.incoming);
    link.select_sender();
    if (connection.is_authenticated() || link.sender == nullptr) {
      link.unsent = {};
      report_closed(link, reason);
    }
  }

  // Runs inside `send`, so the handler is told later.
  void close_overflowed_link(Link& link) {
    count_probe("transport.queue_overflow");
    link.close_all();
    overflowed_links_.push_back(&link);
    report_timer_.start(0ns, [this] {
      for (Link* overflowed_link : std::exchange(overflowed_links_, {})) {
        report_closed(*overflowed_link, {ErrorCode::kUnavailable, "the send queue is full"});
      }
    });
  }

  void report_closed(Link& link, const Error& reason) {
    if (link.logged_failure != reason.code && has_log_budget()) {
      link.logged_failure = reason.code;
      spdlog::log(
          reason.code == ErrorCode::kPermissionDenied ? spdlog::level::warn : spdlog::level::info,
          "no connection with {} on lane {}: {}", link.peer, std::to_underlying(link.lane),
          reason.message);
    }
    if (handler_ != nullptr) {
      handler_->handle_connection_closed(link.peer, link.lane);
    }
  }

  bool has_log_budget() { return log_budget_.try_consume(1, loop_.get_time()); }

  UringLoop& loop_;
  NodeIdentity identity_;
  bool force_tls_;
  TransportHandler* handler_ = nullptr;
  std::optional<SocketAddress> source_address_;
  std::unique_ptr<Listener> listener_;
  absl::node_hash_map<NodeId, Peer> peers_;
  absl::flat_hash_map<std::pair<NodeId, Lane>, Link*> links_;  // Those of peers_, for each message.
  std::deque<ConnectionPointer> handshakes_;  // Incoming and unauthenticated, oldest first.
  std::vector<Link*> overflowed_links_;
  TokenBucket log_budget_;
  Timer report_timer_;
};

}  // namespace

Result<std::unique_ptr<SocketTransport>> SocketTransport::create(
    UringLoop& loop, const SocketTransportOptions& options) {
  auto transport = std::make_unique<TcpTransport>(loop, options);
  CATENA_RETURN_IF_ERROR(transport->bind(options.address));
  return transport;
}

}  // namespace catena
