#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <string>

#include "base/error.h"
#include "base/token_bucket.h"

namespace catena {

// Limits the requests of each account, such as a tenant, before they reach the thread of the config
// service. The accounts together leave half of the HTTP server's capacity to the operator.
class RequestLimiter {
 public:
  static constexpr double kQueryCost = 1;
  static constexpr double kChangeCost = 5;  // For each volume.
  static constexpr double kCostPerSecond = 50;
  static constexpr double kMaxBurstCost = 500;
  static constexpr std::size_t kMaxPendingCountPerAccount = 8;
  static constexpr std::size_t kMaxPendingCount = 128;
  // From this total on, only queries from memory are admitted. The others may wait for a chain.
  static constexpr std::size_t kMaxPendingCountForWaits = 96;

  // Fails with kUnavailable. A request that it admits needs a call of finish_request.
  Status admit_request(const std::string& account, double cost, TimePoint now,
                       bool may_wait = false);
  void finish_request(const std::string& account);

 private:
  struct Account {
    TokenBucket budget;
    std::size_t pending_count = 0;
  };

  absl::flat_hash_map<std::string, Account> accounts_;
  std::size_t pending_count_ = 0;
};

}  // namespace catena
