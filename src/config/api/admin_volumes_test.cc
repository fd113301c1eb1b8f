#include "config/api/admin_volumes.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "config/testing/leader_fixture.h"

namespace catena::config {
namespace {

// A leader's state in which no chain changes by itself, so a creation stays pending.
class VolumeCreationTest : public LeaderFixture {
 protected:
  VolumeCreationTest() {
    for (std::uint32_t number = 1; number <= kCopyCount; ++number) {
      ServerState& server = zone_.get_server(make_node_id(Role::kStorage, number));
      server.record.set_rack(std::to_string(number));
      server.record.set_capacity_bytes(kGiB);
      server.heartbeat.mutable_space()->set_max_replica_count(100);
      server.liveness = Liveness::kReachable;
      zone_.publish_server(server);
    }
  }

  AdminOperation start_creation(const std::string& name, std::uint64_t count) {
    admin::CreateVolumeRequest request;
    request.set_name(name);
    request.set_count(count);
    request.set_size_bytes(kMiB);
    AdminOperation operation = start_volume_creation(zone_, request).value();
    EXPECT_FALSE(operation());
    return operation;
  }

  // Polls `operation` once a second. Meanwhile the zone may activate the oldest pending volume.
  Error wait_for_error(AdminOperation& operation, bool has_progress) {
    while (true) {
      world_.run_for(1s);
      if (has_progress) {
        zone_.creating_volumes.erase(zone_.creating_volumes.begin());
      }
      if (const std::optional<AdminResult> result = operation()) {
        return result->error();
      }
    }
  }
};

TEST_F(VolumeCreationTest, WaitingBehindAnotherCreationAsksForARetry) {
  const AdminOperation earlier = start_creation("earlier", 20);
  AdminOperation later = start_creation("later", 1);
  EXPECT_EQ(wait_for_error(later, true).code, ErrorCode::kTimeout);
}

TEST_F(VolumeCreationTest, FailsIfNoCreationProgresses) {
  const AdminOperation earlier = start_creation("earlier", 20);
  AdminOperation later = start_creation("later", 1);
  EXPECT_THAT(wait_for_error(later, false).message, testing::HasSubstr("is not active after"));
}

TEST_F(VolumeCreationTest, FailsIfItsVolumeIsBlockedWhileOthersProgress) {
  const AdminOperation earlier = start_creation("earlier", 20);
  AdminOperation later = start_creation("later", 1);
  zone_.blockers[zone_.volume_names.at("later0")] = {"no server is reachable"};
  EXPECT_EQ(wait_for_error(later, true).code, ErrorCode::kFailedPrecondition);
}

}  // namespace
}  // namespace catena::config
