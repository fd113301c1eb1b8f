// The first second after the verdict on a mass outage. Times are virtual.

#include <gtest/gtest.h>

#include <map>

#include "sim/capacity/test_zone.h"
#include "sim/cluster/trace.h"
#include "wire/message_type.h"

namespace catena::sim {
namespace {

constexpr std::uint32_t kServerCount = 24;
constexpr std::uint32_t kLostCount = 6;  // Two hosts, whose replicas suffice for an exclusion.

class OutageOnsetTest : public ::testing::Test {
 protected:
  OutageOnsetTest() {
    world_.run_for(3s);
    load_.emplace(zone_, LoadOptions{.volumes_per_server = 120, .requests_per_server = 200});
    load_->start_arrivals();
    world_.run_for(3s);
    zone_.get_network().set_send_observer(
        [this](const Message& message) { ++message_counts_[message.type]; });
  }

  void cut_off_servers(std::size_t first_index, std::size_t count) {
    for (const NodeId server : std::span(servers_).subspan(first_index, count)) {
      LinkOptions& link = zone_.get_link(server).options;
      link.drops_sent_packets = link.drops_received_packets = true;
    }
  }

  bool wait_for_notice() {
    return world_.run_until([&] { return message_counts_[MessageType::kExclusionNotice] != 0; },
                            1s);
  }

  std::uint64_t count_unreachable_servers() {
    return zone_.execute_request("get_status {}").status().servers().unreachable();
  }

  World world_{1};
  TraceLog trace_log_{world_, false};
  std::map<MessageType, int> message_counts_;
  CapacityZone zone_{world_, {.server_count = kServerCount, .servers_per_gateway = 12}};
  std::optional<OpenLoop> load_;
  std::vector<NodeId> servers_ = zone_.list_nodes(Role::kStorage);
};

TEST_F(OutageOnsetTest, BusySurvivorsAreRarelyProbed) {
  cut_off_servers(0, kLostCount);
  ASSERT_TRUE(wait_for_notice());
  message_counts_.clear();
  // The survivors wait for a processor by turns.
  for (int round = 0; round < 45; ++round) {
    for (const NodeId server : servers_) {
      zone_.get_loop(server).pause(world_.get_random().draw_duration(0ms, 20ms));
    }
    world_.run_for(20ms);
  }
  EXPECT_LT(message_counts_[MessageType::kPong], 1000);  // About 2,900 with repeats.
}

TEST_F(OutageOnsetTest, SecondOutageIsFoundBeforeItsHeartbeatsTimeOut) {
  cut_off_servers(0, kLostCount);
  ASSERT_TRUE(wait_for_notice());
  world_.run_for(100ms);
  cut_off_servers(kLostCount, kLostCount);
  world_.run_for(500ms);
  EXPECT_EQ(count_unreachable_servers(), 2 * kLostCount);
}

}  // namespace
}  // namespace catena::sim
