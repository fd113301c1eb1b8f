#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <optional>
#include <string>
#include <string_view>

#include "config/metadata/records.pb.h"

namespace catena {

// Every token but the admin token starts with this.
inline constexpr std::string_view kTokenTextPrefix = "catena-";

// Returns the SHA-256 of `token` in hexadecimal, which is all that the cluster stores of it.
std::string hash_token(std::string_view token);

// A copy of the committed tokens for the thread of the HTTP server, which uses it to log and to
// limit a request. The config service decides what the token may do. Thread-safe.
class TokenTable {
 public:
  template <typename Records>
  void replace_tokens(const Records& records) {
    absl::flat_hash_map<std::string, proto::TokenRecord> tokens(records.begin(), records.end());
    const std::scoped_lock lock(mutex_);
    tokens_.swap(tokens);
  }

  [[nodiscard]] std::optional<proto::TokenRecord> find_token(const std::string& sha256) const;

 private:
  mutable std::mutex mutex_;
  absl::flat_hash_map<std::string, proto::TokenRecord> tokens_;
};

}  // namespace catena
