#include <gmock/gmock.h>

#include "gateway/gateway_fixture.h"
#include "wire/nvme_export.h"

namespace catena {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class GatewayTest : public GatewayFixture {
 protected:
  // Returns whether the gateway unsubscribes from a volume in the next minute.
  bool wait_for_eviction() {
    config_requests_.clear();
    run_for(61s);
    return std::ranges::any_of(config_requests_, [](const auto& request) {
      return !request.second.unsubscribed_volume_ids().empty();
    });
  }
};

TEST_F(GatewayTest, DeletedVolumeLeavesTheCacheAndStillBindsItsRunningClient) {
  attach_as_owner()->mark_socket_closed();
  record_.set_is_deleted(true);
  push_record();
  record_.set_is_deleted(false);
  record_.mutable_spec()->set_id(kVolume + 1);
  ASSERT_TRUE(wait_for_eviction());

  auto attachment = attach_volume();
  attachment->read(0, 512, record_result());
  run_for(1ms);
  EXPECT_THAT(get_statuses(), ElementsAre(IoStatus::kDeleted));
  attachment.reset();
  ASSERT_TRUE(wait_for_eviction());

  client_store_.exited_processes.insert(identity_.process());
  run_for(1s);
  EXPECT_THAT(client_store_.records, IsEmpty());
}

TEST_F(GatewayTest, AsksTheChainOfAnIdleExportOnlyWhileTheLeaderIsSilent) {
  identity_.set_process_id(kExportProcessBit | 1);
  const auto attachment = attach_volume();
  run_for(20s);
  EXPECT_THAT(take_reads(), IsEmpty());
  silent_replicas_ = {kFirstReplica, kSecondReplica};
  run_for(11s);
  EXPECT_THAT(take_reads(), testing::Not(IsEmpty()));
}

}  // namespace
}  // namespace catena
