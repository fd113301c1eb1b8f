#include "admin/token_table.h"

#include <fmt/format.h>
#include <openssl/sha.h>

#include <array>

namespace catena {

std::string hash_token(std::string_view token) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(token.data()), token.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

std::optional<proto::TokenRecord> TokenTable::find_token(const std::string& sha256) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = tokens_.find(sha256);
  return entry == tokens_.end() ? std::nullopt : std::optional(entry->second);
}

}  // namespace catena
