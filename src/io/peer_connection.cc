#include "io/peer_connection.h"

#include <algorithm>

#include "io/socket.h"

namespace catena {
namespace {

// The kernel repeats the SYN after 1 s, so a healed partition is noticed within a second.
constexpr Duration kConnectTimeout = 2s;
// Long, because a peer whose kernel accepted the connection is alive and may only be overloaded.
constexpr Duration kHandshakeTimeout = 10s;
// A client that awaits the server's hello sends nothing, so it would miss that the server gave up.
constexpr Duration kHandshakeKeepaliveDelay = 1s;
// Short, because TCP's retransmission backoff would otherwise outlast a healed partition.
constexpr Duration kDeadPeerTimeout = 3s;

constexpr std::string_view kPskIdentity = "catena";

unsigned copy_psk(SSL* ssl, unsigned char* destination, unsigned capacity) {
  const Secret& key = *static_cast<const Secret*>(SSL_get_app_data(ssl));
  if (capacity < key.size()) {
    return 0;
  }
  std::memcpy(destination, key.data(), key.size());
  return key.size();
}

// TLS 1.3 with a pre-shared key and ephemeral Diffie-Hellman, which is OpenSSL's default mode.
SSL_CTX* get_tls_context() {
  static SSL_CTX* const kContext = [] {
    SSL_CTX* context = SSL_CTX_new(TLS_method());
    CATENA_CHECK(context != nullptr, "{}", make_tls_error("SSL_CTX_new").error().message);
    SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
    SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256");
    SSL_CTX_set_num_tickets(context, 0);
    SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
    SSL_CTX_set_psk_server_callback(
        context, [](SSL* ssl, const char* /*identity*/, unsigned char* key, unsigned capacity) {
          return copy_psk(ssl, key, capacity);
        });
    SSL_CTX_set_psk_client_callback(
        context, [](SSL* ssl, const char* /*hint*/, char* identity, unsigned identity_capacity,
                    unsigned char* key, unsigned capacity) {
          identity[kPskIdentity.copy(identity, identity_capacity - 1)] = '\0';
          return copy_psk(ssl, key, capacity);
        });
    return context;
  }();
  return kContext;
}

}  // namespace

PeerConnection::PeerConnection(UringLoop& loop, FileDescriptor socket,
                               PeerConnectionHandler& handler)
    : handler_(handler),
      stream_(std::in_place, loop, std::move(socket), static_cast<StreamHandler&>(*this)),
      timer_(loop) {
  set_dead_peer_timeout(stream_->get_socket(), kDeadPeerTimeout);
}

void PeerConnection::start_client(const NodeIdentity& identity, NodeId server, Lane lane,
                                  bool requires_tls) {
  peer_ = server;
  lane_ = lane;
  set_keepalive_delay(stream_->get_socket(), kHandshakeKeepaliveDelay);
  ByteQueue output;
  handshake_ = std::make_unique<Handshake>(
      Handshake::start_client(identity, server, lane, requires_tls, output));
  stream_->write(output.take(output.size()));
  timer_.start(kConnectTimeout, [this] { check_connected(); });
}

void PeerConnection::start_server(const NodeIdentity& identity, bool requires_tls) {
  handshake_ = std::make_unique<Handshake>(Handshake::start_server(identity, requires_tls));
  start_handshake_timer();
}

void PeerConnection::close() {
  timer_.cancel();
  stream_.reset();
}

void PeerConnection::send_probe() {
  stream_->write_copy(get_object_bytes(FrameHeader{.type = kProbeFrameType}));
}

void PeerConnection::check_connected() {
  if (SocketAddress::get_peer(stream_->get_socket())) {
    start_handshake_timer();
  } else {
    handle_close({ErrorCode::kTimeout, "connecting timed out"});
  }
}

void PeerConnection::start_handshake_timer() {
  timer_.start(kHandshakeTimeout,
               [this] { handle_close({ErrorCode::kTimeout, "the handshake timed out"}); });
}

void PeerConnection::handle_input() {
  const auto self = shared_from_this();
  Status status = is_authenticated() ? Status() : read_handshake();
  if (status && is_authenticated()) {
    status = read_frames();
  }
  if (!status) {
    handle_close(status.error());
  }
}

void PeerConnection::handle_close(const Error& reason) {
  const auto self = shared_from_this();
  close();
  handler_.handle_failure(*this, reason);
}

Status PeerConnection::read_handshake() {
  while (const std::size_t size = handshake_->get_expected_size()) {
    std::optional<Buffer> input = stream_->read(size);
    if (!input) {
      return {};
    }
    ByteQueue output;
    CATENA_RETURN_IF_ERROR(handshake_->handle_input(std::move(*input), output));
    stream_->write(output.take(output.size()));
  }
  return finish_handshake();
}

Status PeerConnection::finish_handshake() {
  if (const std::optional<Secret> key = handshake_->get_tls_key()) {
    tls_key_ = *key;
    CATENA_RETURN_IF_ERROR(start_tls(handshake_->is_client()));
  }
  const Hello peer_hello = std::exchange(handshake_, nullptr)->get_peer_hello();
  peer_ = peer_hello.sender;
  lane_ = peer_hello.lane;
  // Between storage servers, this lane carries only backfill, scrub and repair.
  if (lane_ == Lane::kBulk && get_role(peer_) == Role::kStorage &&
      get_role(peer_hello.receiver) == Role::kStorage) {
    set_background_priority(stream_->get_socket());
  }
  set_keepalive_delay(stream_->get_socket(), kIdleKeepaliveDelay);
  timer_.cancel();
  handler_.handle_authenticated(*this, peer_hello);
  return {};
}

Status PeerConnection::start_tls(bool is_client) {
  SslPointer ssl(SSL_new(get_tls_context()));
  if (!ssl) {
    return make_tls_error("SSL_new");
  }
  SSL_set_app_data(ssl.get(), &tls_key_);
  if (is_client) {
    // No authority is trusted, so a server that presents a certificate instead is refused.
    SSL_set_verify(ssl.get(), SSL_VERIFY_PEER, nullptr);
    SSL_set_connect_state(ssl.get());
  } else {
    SSL_set_accept_state(ssl.get());
  }
  stream_->start_tls(std::move(ssl));
  // A connection without TLS is on loopback, where a packet costs about as much as this option.
  stream_->delay_acknowledgments();
  return {};
}

Status PeerConnection::read_frames() {
  while (stream_) {
    auto frame = frame_reader_.read_frame(*stream_);
    CATENA_RETURN_IF_ERROR(frame);
    std::optional<Frame>& complete_frame = *frame;
    if (!complete_frame) {
      break;
    }
    if (complete_frame->type != kProbeFrameType) {
      has_activity_ = true;
      handler_.handle_frame(*this, std::move(*complete_frame));
    }
  }
  return {};
}

}  // namespace catena
