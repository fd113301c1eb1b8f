// The memory of the requests that wait on a server while their chains are stalled.

#include "sim/cluster/scenario_fixture.h"

namespace catena::sim {
namespace {

constexpr std::size_t kVolumeCount = 24;
constexpr std::uint64_t kRequestBytes = kMaxTransferBlockCount * kBlockSize;
constexpr Interval kSectors{0, kRequestBytes / kSectorSize};

// The parameter tells whether the guests write, or else read.
class RequestMemoryTest : public ScenarioTest, public ::testing::WithParamInterface<bool> {
 protected:
  // Cuts off one server in a config outage, and sends one request to each of its volumes. Returns
  // the guests of the other volumes.
  std::vector<Guest*> stall_volumes(std::size_t max_request_bytes) {
    start_cluster({.limits = {.max_request_bytes = max_request_bytes}});
    for (std::size_t index = 0; index < kVolumeCount; ++index) {
      fill_volume(kMaxTransferBlockCount);
    }
    world_.run_for(30s);  // The volumes return their credit.
    const NodeId server = get_chain().back();
    stop_config_service();
    cluster_->get_network().isolate(server);
    std::vector<Guest*> unaffected_guests;
    for (Guest& guest : workload_->get_guests()) {
      const proto::Volume& volume =
          cluster_->get_metadata().find_volume(guest.get_volume().id)->volume();
      if (std::ranges::count(volume.members(), std::to_underlying(server),
                             &proto::Member::server) == 0) {
        unaffected_guests.push_back(&guest);
      } else {
        send_request(guest);
      }
    }
    return unaffected_guests;
  }

  static void send_request(Guest& guest) {
    GetParam() ? guest.write(kSectors) : guest.read(kSectors);
  }

  std::uint64_t sum_request_bytes() {
    std::uint64_t byte_count = 0;
    for (const NodeId server : cluster_->list_nodes(Role::kStorage)) {
      byte_count += cluster_->get_node(server).server->get_request_bytes();
    }
    return byte_count;
  }

  void expect_release_after_heal() {
    cluster_->get_network().heal();
    workload_->wait_until_idle("requests of the stall");
    world_.run_for(5s);
    EXPECT_EQ(sum_request_bytes(), 0);
  }
};
INSTANTIATE_TEST_SUITE_P(, RequestMemoryTest, ::testing::Bool());

TEST_P(RequestMemoryTest, ResentRequestsTakeNoFurtherMemory) {
  stall_volumes(ReplicaLimits().max_request_bytes);
  world_.run_for(20s);
  const std::uint64_t byte_count = sum_request_bytes();
  EXPECT_GT(byte_count, kRequestBytes);
  world_.run_for(4min);
  EXPECT_EQ(sum_request_bytes(), byte_count);
  expect_release_after_heal();
}

TEST_P(RequestMemoryTest, StalledVolumesLeaveMemoryToTheOthers) {
  const std::vector<Guest*> unaffected_guests = stall_volumes(4 * kRequestBytes);
  world_.run_for(20s);
  ASSERT_FALSE(unaffected_guests.empty());
  for (Guest* guest : unaffected_guests) {
    send_request(*guest);
    EXPECT_TRUE(world_.run_until([&] { return guest->is_idle(); }, 5s));
  }
  expect_release_after_heal();
}

}  // namespace
}  // namespace catena::sim
