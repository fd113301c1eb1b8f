#include "etcd/leader_key.h"

#include <algorithm>

namespace catena {

std::string format_leader_value(std::string_view token, std::uint64_t sequence,
                                std::size_t change_count) {
  return fmt::format("{} {} {}", token, sequence, change_count);
}

NodeId parse_leader(const std::string& value) {
  return parse_node_id(value.substr(0, value.find(' '))).value_or(NodeId::kNone);
}

bool are_consecutive_commits(std::span<const EtcdEntry> events, Revision first_revision) {
  for (Revision revision = first_revision; !events.empty(); ++revision) {
    // A transaction's events keep the order of its operations, and the leader key is the last.
    const auto leader = std::ranges::find(events, kLeaderKey, &EtcdEntry::key);
    const std::size_t change_count = leader - events.begin();
    if (leader == events.end() || !leader->value.ends_with(fmt::format(" {}", change_count)) ||
        std::ranges::any_of(events.first(change_count + 1), [revision](const EtcdEntry& event) {
          return event.mod_revision != revision;
        })) {
      return false;
    }
    events = events.subspan(change_count + 1);
  }
  return true;
}

}  // namespace catena
