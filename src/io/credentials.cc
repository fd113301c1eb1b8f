#include "io/credentials.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>

#include <algorithm>

namespace catena {
namespace {

unsigned char* get_octets(Secret& secret) {
  return reinterpret_cast<unsigned char*>(secret.data());
}

}  // namespace

Secret generate_secret() {
  Secret secret{};
  CATENA_CHECK(RAND_bytes(get_octets(secret), secret.size()) == 1, "RAND_bytes failed");
  return secret;
}

Secret derive_secret(const Secret& parent, std::string_view label) {
  Secret secret{};
  const unsigned char* result = HMAC(EVP_sha256(), parent.data(), static_cast<int>(parent.size()),
                                     reinterpret_cast<const unsigned char*>(label.data()),
                                     label.size(), get_octets(secret), nullptr);
  CATENA_CHECK(result != nullptr, "HMAC failed");
  return secret;
}

bool are_secrets_equal(const Secret& first, const Secret& second) {
  return CRYPTO_memcmp(first.data(), second.data(), first.size()) == 0;
}

std::string format_secret(const Secret& secret) {
  return absl::BytesToHexString(std::string(to_string_view(secret)));
}

Result<Secret> parse_secret(std::string_view text) {
  std::string digits(text);
  absl::StripAsciiWhitespace(&digits);
  Secret secret{};
  if (digits.size() != 2 * secret.size() || !std::ranges::all_of(digits, absl::ascii_isxdigit)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid secret of {} characters: expected {} hexadecimal digits",
                      digits.size(), 2 * secret.size());
  }
  std::ranges::copy(to_bytes(absl::HexStringToBytes(digits)), secret.begin());
  return secret;
}

Secret issue_node_secret(const Secret& cluster_secret, NodeId node) {
  if (holds_cluster_secret(node)) {
    return cluster_secret;
  }
  return derive_secret(cluster_secret, "catena node " + format_node_id(node));
}

}  // namespace catena
