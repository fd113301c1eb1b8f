#pragma once

#include <future>
#include <optional>
#include <string>

#include "io/socket.h"

namespace catena {

// Resolves one "host:port" without blocking the caller, and keeps the first successful result.
class AddressResolver {
 public:
  AddressResolver() = default;
  explicit AddressResolver(std::string text) : text_(std::move(text)) {}

  [[nodiscard]] const std::string& get_text() const { return text_; }
  // Starts a lookup if none is in progress. Returns nullopt at first while one is, then kTimeout.
  std::optional<Result<SocketAddress>> poll_address(TimePoint now);

 private:
  std::string text_;
  std::optional<SocketAddress> address_;
  std::future<Result<SocketAddress>> lookup_;
  TimePoint lookup_deadline_;
};

}  // namespace catena
