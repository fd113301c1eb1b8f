#pragma once

#include <cstdint>
#include <optional>

#include "base/buffer.h"
#include "base/error.h"
#include "io/byte_queue.h"
#include "io/credentials.h"
#include "io/transport.h"

namespace catena {

// A wire format version covers the frames and the messages. The layout of Hello never changes.
struct VersionRange {
  std::uint16_t minimum = 0;
  std::uint16_t maximum = 0;
};

// A release that can be installed node by node keeps the previous release's maximum in its range.
inline constexpr VersionRange kWireVersions{.minimum = 2, .maximum = 3};

// The first bytes in each direction of a connection. Little-endian.
struct Hello {
  static constexpr std::uint64_t kMagic = 0x0a0d414e45544143;  // "CATENA\r\n"

  std::uint64_t magic = kMagic;
  std::uint32_t max_version = 0;
  Lane lane = Lane::kControl;
  std::uint8_t requires_tls = 0;
  std::uint16_t min_version = 0;
  NodeId sender = NodeId::kNone;
  NodeId receiver = NodeId::kNone;
  std::uint64_t cluster_id = 0;
  std::uint64_t incarnation = 0;  // Differs after the sender restarts.
  Secret nonce{};
};
static_assert(sizeof(Hello) == 72);

struct NodeIdentity {
  NodeId node = NodeId::kNone;
  Credentials credentials;
  std::uint64_t incarnation = 0;
  VersionRange versions = kWireVersions;
};

// Mutual authentication by challenge and response, without I/O:
//
//   client -> server   Hello
//   server -> client   Hello, server proof
//   client -> server   client proof
//
// The proofs and the TLS key are derived from the client's node secret and both Hellos.
class Handshake {
 public:
  // Appends the client's Hello to `output`.
  static Handshake start_client(const NodeIdentity& identity, NodeId server, Lane lane,
                                bool requires_tls, ByteQueue& output);
  static Handshake start_server(const NodeIdentity& identity, bool requires_tls);

  // Returns the size of the next input, or 0 once the peer is authenticated.
  [[nodiscard]] std::size_t get_expected_size() const;
  // `input` has the expected size. Appends the reply to `output`. An error is final.
  Status handle_input(Buffer input, ByteQueue& output);

  [[nodiscard]] bool is_client() const { return is_client_; }
  // These require an authenticated peer.
  [[nodiscard]] const Hello& get_peer_hello() const { return peer_hello_; }
  // Returns the highest wire format version that both sides support.
  [[nodiscard]] std::uint32_t get_version() const;
  // Returns nullopt if neither side requires TLS.
  [[nodiscard]] std::optional<Secret> get_tls_key() const;

 private:
  enum class State : std::uint8_t { kAwaitingHello, kAwaitingProof, kAuthenticated };

  Handshake(const NodeIdentity& identity, bool is_client, bool requires_tls);

  [[nodiscard]] Status check_peer_hello() const;
  [[nodiscard]] Secret derive_session_secret(const Secret& node_secret) const;
  [[nodiscard]] Secret compute_proof(bool of_client) const;

  bool is_client_;
  State state_ = State::kAwaitingHello;
  Secret secret_;  // This node's secret, and after the Hellos the connection's.
  std::optional<Secret> alternate_secret_;
  Hello hello_;
  Hello peer_hello_;
};

}  // namespace catena
