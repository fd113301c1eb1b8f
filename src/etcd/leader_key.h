#pragma once

#include <span>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "etcd/etcd_client.h"

// The key that every commit changes. Its value is "<replica> <nonce> <sequence> <change count>".

namespace catena {

inline constexpr const char* kLeaderKey = "leader";

// `token` is "<replica> <nonce>". `change_count` is the number of the commit's other events.
std::string format_leader_value(std::string_view token, std::uint64_t sequence,
                                std::size_t change_count);
NodeId parse_leader(const std::string& value);

// Returns whether `events` are exactly the changes of the commits from `first_revision` on. etcd
// 3.4.23 can omit and repeat events without an error; see journal/reports/assumptions-review.md.
bool are_consecutive_commits(std::span<const EtcdEntry> events, Revision first_revision);

}  // namespace catena
