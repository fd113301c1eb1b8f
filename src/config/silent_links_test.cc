#include "config/silent_links.h"

#include <array>

#include "config/penalty.h"
#include "config/zone_fixture.h"

namespace catena::config {
namespace {

constexpr NodeId kFirst = make_node_id(Role::kStorage, 1);
constexpr NodeId kSecond = make_node_id(Role::kStorage, 2);
constexpr NodeId kOther = make_node_id(Role::kStorage, 3);

class SilentLinksTest : public ZoneFixture {
 protected:
  SilentLinksTest() {
    zone_.get_server(kFirst);
    zone_.get_server(kSecond).penalty = kEvictionPenalty;
    links_.add_link(kFirst, kSecond, 2s);
  }

  NodeId find_faulty_end(NodeId required = NodeId::kNone, Duration min_silence = 2s) {
    return links_.find_faulty_end(zone_, std::array{kFirst, kSecond}, required, min_silence);
  }

  SilentLinks links_;
};

TEST_F(SilentLinksTest, ShorterSilenceNamesNoServer) {
  EXPECT_EQ(find_faulty_end(NodeId::kNone, 3s), NodeId::kNone);
}

TEST_F(SilentLinksTest, EndWithTheHigherPenaltyLeavesUnlessItIsRequired) {
  EXPECT_EQ(find_faulty_end(), kSecond);
  EXPECT_EQ(find_faulty_end(kSecond), kFirst);
}

TEST_F(SilentLinksTest, SlowEndLeavesWhateverThePenaltyOfTheOther) {
  zone_.get_server(kFirst).is_slow = true;
  EXPECT_EQ(find_faulty_end(), kFirst);
}

TEST_F(SilentLinksTest, LinksOfOtherChainsCountBeforeTheyTimeOut) {
  links_.add_link(kOther, kFirst, 1s);
  EXPECT_EQ(find_faulty_end(), kFirst);
}

}  // namespace
}  // namespace catena::config
