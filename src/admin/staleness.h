#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <tuple>

#include "base/clock.h"
#include "http/message.h"

// The HTTP headers of reads that may be answered without a confirmed leader. See docs/api.md.

namespace catena {

// The longest time for which a request waits for a commit that confirms the leadership.
inline constexpr Duration kMaxConfirmationTimeout = 1500ms;

// Marks an answer that may lack recent changes.
struct Staleness {
  // Of two answers, the one with the higher rank is the more useful.
  [[nodiscard]] auto get_rank() const { return std::tuple(term, is_from_leader, revision); }

  std::uint64_t term = 0;
  bool is_from_leader = false;  // Only a leader knows the health of volumes and servers.
  std::uint64_t revision = 0;
  std::string reason;
};

void encode_staleness(const Staleness& staleness, HttpHeaders& headers);
std::optional<Staleness> decode_staleness(const HttpHeaders& headers);

// Allows a stale answer: from a follower at once, and from a leader after `timeout`.
void encode_stale_timeout(Duration timeout, HttpHeaders& headers);
std::optional<Duration> decode_stale_timeout(const HttpHeaders& headers);

}  // namespace catena
