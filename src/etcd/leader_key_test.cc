#include "etcd/leader_key.h"

#include <gtest/gtest.h>

#include <vector>

namespace catena {
namespace {

EtcdEntry make_leader_event(Revision revision, std::size_t change_count) {
  return {kLeaderKey, format_leader_value("config-1 f00", revision, change_count), revision};
}

std::vector<EtcdEntry> make_events() {
  return {{"data/put", "1", 7},    {"data/deleted", "", 7}, make_leader_event(7, 2),
          make_leader_event(8, 0), {"data/put", "2", 9},    make_leader_event(9, 1)};
}

TEST(LeaderKeyTest, AcceptsWholeCommitsOnlyFromTheExpectedRevision) {
  EXPECT_TRUE(are_consecutive_commits({}, 7));
  EXPECT_TRUE(are_consecutive_commits(make_events(), 7));
  EXPECT_FALSE(are_consecutive_commits(make_events(), 6));
}

TEST(LeaderKeyTest, DetectsAnyOmittedOrRepeatedEvent) {
  for (std::ptrdiff_t index = 0; index < std::ssize(make_events()); ++index) {
    std::vector<EtcdEntry> events = make_events();
    events.erase(events.begin() + index);
    EXPECT_FALSE(are_consecutive_commits(events, 7)) << "omitted index=" << index;
    events = make_events();
    events.insert(events.begin() + index, make_events()[index]);
    EXPECT_FALSE(are_consecutive_commits(events, 7)) << "repeated index=" << index;
  }
}

}  // namespace
}  // namespace catena
