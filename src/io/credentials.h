#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/buffer.h"
#include "base/error.h"
#include "base/ids.h"

namespace catena {

// A certificate is valid from this long before its issue, for hosts whose clocks are behind.
inline constexpr int kCertificateBackdatedDays = 2;

using Secret = std::array<std::byte, 32>;

// Returns bytes from the cryptographic random number generator.
Secret generate_secret();
// Returns HMAC-SHA256(`parent`, `label`). The result reveals nothing about `parent`.
Secret derive_secret(const Secret& parent, std::string_view label);
// Compares in constant time.
bool are_secrets_equal(const Secret& first, const Secret& second);

// The text form is 64 hexadecimal digits. Parsing ignores surrounding white space, and its error
// does not repeat the text.
std::string format_secret(const Secret& secret);
Result<Secret> parse_secret(std::string_view text);

// What one node needs to authenticate its connections.
struct Credentials {
  std::uint64_t cluster_id = 0;
  // The result of issue_node_secret for this node.
  Secret secret{};
  // Set during a key rotation. This node also connects to servers that use the cluster secret from
  // which this one was issued, but accepts connections only with `secret`.
  std::optional<Secret> alternate_secret;
};

// Returns whether `node` holds the cluster secret. Only such nodes accept connections.
constexpr bool holds_cluster_secret(NodeId node) {
  return get_role(node) == Role::kStorage || get_role(node) == Role::kConfig;
}

// Returns the secret to install on `node`: `cluster_secret` for a storage or config node, and for a
// gateway or operator a key that authenticates only that node id, with any shard.
Secret issue_node_secret(const Secret& cluster_secret, NodeId node);

}  // namespace catena
