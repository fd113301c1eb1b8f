#include <gmock/gmock.h>

#include "gateway/gateway_fixture.h"
#include "wire/exclusion.h"

namespace catena {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

using ExclusionClientTest = GatewayFixture;

TEST_F(ExclusionClientTest, OnlyARefusalIsReportedAndNamesTheExcludedMembers) {
  const auto attachment = attach_as_owner();
  const auto head = std::to_underlying(kHead);
  const auto tail = std::to_underlying(kTail);
  proto::ExclusionNotice notice;
  notice.set_epoch(record_.epoch() + 1);
  notice.set_is_confirmed(true);
  proto::HealthPolicy policy;
  for (const std::uint32_t server : {head, tail}) {
    notice.add_excluded_servers(server);
    policy.add_slow_servers(server);
  }
  deliver_protobuf(kFirstReplica, MessageType::kExclusionNotice, notice);
  deliver_protobuf(kFirstReplica, MessageType::kHealthPolicy, policy);
  write_blocks(*attachment, 1);
  run_for(100ms);
  EXPECT_THAT(take_stall_reports(), IsEmpty());

  const auto requests = transport_.take_messages(MessageType::kExclusionRequest);
  ASSERT_EQ(requests.size(), 1);
  transport_.handler->handle_message(kMiddle, Lane::kData, MessageType::kExclusionRefusal,
                                     requests[0].body);
  run_for(100ms);
  const auto reports = take_stall_reports();
  ASSERT_EQ(reports.size(), 1);
  EXPECT_THAT(reports[0].unreachable_servers(), ElementsAre(head, tail));
}

}  // namespace
}  // namespace catena
