#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <string>

#include "base/clock.h"
#include "base/ids.h"

namespace catena::config {

using ServerList = absl::InlinedVector<NodeId, 6>;

inline constexpr TimePoint kNever = TimePoint::max();
// Earlier than any clock reading, and far enough from the minimum for subtraction.
inline constexpr TimePoint kDistantPast = TimePoint(Duration::min() / 4);

// Since the start of the process.
struct ServiceCounters {
  std::uint64_t completed_chain_change_count = 0;
  std::uint64_t request_count = 0;
  std::uint64_t shed_request_count = 0;
};

// Why a volume cannot change its chain.
struct Blocker {
  std::string reason;
  std::string command;
  bool awaits_operator = false;  // No retry succeeds until `command` is run or a server returns.
  bool is_predicted = false;  // No change has failed, so it lasts only as long as the prediction.
};

}  // namespace catena::config
