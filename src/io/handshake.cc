#include "io/handshake.h"

#include <algorithm>
#include <string>

namespace catena {

Handshake::Handshake(const NodeIdentity& identity, bool is_client, bool requires_tls)
    : is_client_(is_client),
      secret_(identity.credentials.secret),
      alternate_secret_(identity.credentials.alternate_secret),
      hello_{.max_version = identity.versions.maximum,
             .requires_tls = static_cast<std::uint8_t>(requires_tls),
             .min_version = identity.versions.minimum,
             .sender = identity.node,
             .cluster_id = identity.credentials.cluster_id,
             .incarnation = identity.incarnation,
             .nonce = generate_secret()} {}

Handshake Handshake::start_client(const NodeIdentity& identity, NodeId server, Lane lane,
                                  bool requires_tls, ByteQueue& output) {
  Handshake handshake(identity, /*is_client=*/true, requires_tls);
  handshake.hello_.lane = lane;
  handshake.hello_.receiver = server;
  output.append_copy(get_object_bytes(handshake.hello_));
  return handshake;
}

Handshake Handshake::start_server(const NodeIdentity& identity, bool requires_tls) {
  return {identity, /*is_client=*/false, requires_tls};
}

std::size_t Handshake::get_expected_size() const {
  if (state_ == State::kAwaitingHello) {
    return sizeof(Hello);
  }
  return state_ == State::kAwaitingProof ? sizeof(Secret) : 0;
}

Status Handshake::handle_input(Buffer input, ByteQueue& output) {
  if (state_ == State::kAwaitingHello) {
    peer_hello_ = input.take_value<Hello>().value_or(Hello{});
    if (!is_client_) {
      hello_.lane = peer_hello_.lane;
      hello_.receiver = peer_hello_.sender;
    }
    CATENA_RETURN_IF_ERROR(check_peer_hello());
    secret_ = derive_session_secret(secret_);
    if (!is_client_) {
      output.append_copy(get_object_bytes(hello_));
      output.append_copy(compute_proof(/*of_client=*/false));
    }
    state_ = State::kAwaitingProof;
    return {};
  }

  const Secret proof = input.take_value<Secret>().value_or(Secret{});
  if (is_client_ && alternate_secret_ && !are_secrets_equal(proof, compute_proof(!is_client_))) {
    secret_ = derive_session_secret(*alternate_secret_);
  }
  if (!are_secrets_equal(proof, compute_proof(!is_client_))) {
    return make_error(ErrorCode::kPermissionDenied,
                      "authentication failed: the secrets of {} and {} do not match", hello_.sender,
                      peer_hello_.sender);
  }
  if (is_client_) {
    output.append_copy(compute_proof(/*of_client=*/true));
  }
  state_ = State::kAuthenticated;
  return {};
}

std::uint32_t Handshake::get_version() const {
  return std::min(hello_.max_version, peer_hello_.max_version);
}

std::optional<Secret> Handshake::get_tls_key() const {
  if (hello_.requires_tls == 0 && peer_hello_.requires_tls == 0) {
    return std::nullopt;
  }
  return derive_secret(secret_, "tls");
}

Status Handshake::check_peer_hello() const {
  const Hello& peer = peer_hello_;
  constexpr ErrorCode kCode = ErrorCode::kPermissionDenied;
  if (peer.magic != Hello::kMagic) {
    return make_error(kCode, "the peer is not a Catena node: magic={:#x}", peer.magic);
  }
  if (get_version() < std::max(hello_.min_version, peer.min_version)) {
    return make_error(kCode, "{} supports wire format {} to {}, but {} supports {} to {}",
                      peer.sender, std::max<std::uint16_t>(peer.min_version, 1), peer.max_version,
                      hello_.sender, hello_.min_version, hello_.max_version);
  }
  if (peer.cluster_id != hello_.cluster_id) {
    return make_error(kCode, "{} belongs to cluster {:016x}, expected {:016x}", peer.sender,
                      peer.cluster_id, hello_.cluster_id);
  }
  if (peer.receiver != hello_.sender || peer.sender != hello_.receiver) {
    return make_error(kCode, "the Hello is from {} to {}, expected from {} to {}", peer.sender,
                      peer.receiver, hello_.receiver, hello_.sender);
  }
  const Role role = get_role(peer.sender);
  if (peer.lane != hello_.lane || std::to_underlying(peer.lane) >= kLaneCount ||
      role == Role::kNone || role > Role::kOperator) {
    return make_error(kCode, "invalid Hello: sender={} lane={}", peer.sender,
                      std::to_underlying(peer.lane));
  }
  return {};
}

Secret Handshake::derive_session_secret(const Secret& node_secret) const {
  const Hello& client = is_client_ ? hello_ : peer_hello_;
  const Hello& server = is_client_ ? peer_hello_ : hello_;
  std::string label = "catena connection ";
  label += to_string_view(get_object_bytes(client));
  label += to_string_view(get_object_bytes(server));
  return derive_secret(is_client_ ? node_secret : issue_node_secret(node_secret, client.sender),
                       label);
}

Secret Handshake::compute_proof(bool of_client) const {
  return derive_secret(secret_, of_client ? "client proof" : "server proof");
}

}  // namespace catena
