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
    proto::SpaceStatus space;
    space.set_capacity_bytes(kGiB);
    space.set_max_replica_count(100);
    for (std::uint32_t number = 1; number <= kCopyCount; ++number) {
      register_server(number, std::to_string(number), space);
    }
  }

  AdminOperation start_creation(const std::string& name, std::uint64_t count) {
    admin::CreateVolumeRequest request;
    request.set_name(name);
    request.set_count(count);
    request.set_size_bytes(kMiB);
    AdminOperation operation =
        start_volume_creation(leader_.admin_context, request,
                              RequestProgress::create(catalog_, table_changes_, ""),
                              [] { return Status(); })
            .value();
    EXPECT_FALSE(operation());
    return operation;
  }

  // Polls `operation` once a second. Meanwhile the zone may activate the oldest pending volume.
  Error wait_for_error(AdminOperation& operation, bool has_progress) {
    while (true) {
      world_.run_for(1s);
      if (has_progress) {
        catalog_.change_volume(
            *catalog_.get_creating_volumes().begin(), VolumeWrite::kDeferred,
            [](proto::VolumeRecord& record) { record.mutable_volume()->set_epoch(1); });
      }
      if (const std::optional<AdminResult> result = operation()) {
        return result->error();
      }
    }
  }

  RequestProgress::TableChanges table_changes_;
};

TEST_F(VolumeCreationTest, WaitingBehindAnotherCreationAsksForARetry) {
  const AdminOperation earlier = start_creation("earlier", 20);
  AdminOperation later = start_creation("later", 1);
  EXPECT_EQ(wait_for_error(later, true).code, ErrorCode::kTimeout);
}

TEST_F(VolumeCreationTest, IsPendingIfNoCreationProgresses) {
  const AdminOperation earlier = start_creation("earlier", 20);
  AdminOperation later = start_creation("later", 1);
  EXPECT_THAT(wait_for_error(later, false).message, testing::HasSubstr("is not active after"));
}

TEST_F(VolumeCreationTest, IsPendingIfItsVolumeIsBlockedWhileOthersProgress) {
  const AdminOperation earlier = start_creation("earlier", 20);
  AdminOperation later = start_creation("later", 1);
  chains_.blockers[catalog_.get_volume_names().at("later0")] = {"no server is reachable"};
  EXPECT_EQ(wait_for_error(later, true).code, ErrorCode::kPending);
}

}  // namespace
}  // namespace catena::config
