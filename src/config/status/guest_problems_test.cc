#include "config/status/guest_problems.h"

#include <gmock/gmock.h>

#include "config/testing/guest_fixture.h"

namespace catena::config {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

auto has_kind(const std::string& kind) { return ElementsAre(Field(&Problem::kind, kind)); }

class GuestProblemsTest : public GuestFixture {
 protected:
  GuestProblemsTest() {
    add_volume(1, "a", {1, 2, 3});
    add_volume(2, "b", {2, 3, 4});
    add_volume(3, "b", {1, 2, 4});
  }

  void run_load(int second_count, std::uint32_t iops, Duration latency) {
    for (int second = 0; second < second_count; ++second) {
      send_report(make_activity(1, iops, latency));
      send_report(make_activity(2, iops, 1ms));
      send_report(make_activity(3, iops, latency));
      world_.run_for(1s);
    }
  }
};

TEST_F(GuestProblemsTest, SumsFollowEachGatewaysLatestReportAndEndAtZero) {
  send_report(make_activity(1, 700, 1ms));
  send_report(make_activity(1, 100, 1ms));
  send_report(make_activity(1, 20, 1ms), 2);
  send_report(make_activity(2, 3, 1ms));
  EXPECT_EQ(zone_.guests.zone.describe().write_iops(), 123);
  EXPECT_EQ(zone_.guests.tenants.at("a").load.describe().write_iops(), 120);
  EXPECT_EQ(zone_.guests.tenants.at("a").unbilled.write_count, 820);
  EXPECT_EQ(zone_.guests.servers.at(make_node_id(Role::kStorage, 4)).describe().write_iops(), 3);
  world_.run_for(5s);
  EXPECT_EQ(zone_.guests.zone.describe().ByteSizeLong(), 0);
  EXPECT_THAT(zone_.guests.volumes, IsEmpty());
}

TEST_F(GuestProblemsTest, GatewayIsUnknownUntilEachShardHasReported) {
  const NodeId gateway = make_node_id(Role::kGateway, 1);
  proto::GatewayRecord record;
  record.set_id(std::to_underlying(gateway));
  committed_.apply_changes({{make_gateway_key(gateway), record.SerializeAsString()}});
  proto::GatewayRequest request;
  request.set_shard_count(2);
  gateways_.answer_request(gateway, request, /*unix_time=*/0,
                           /*is_leadership_unconfirmed=*/false);
  leader_.registry.handle_report(gateway, {});
  EXPECT_THAT(list_guest_problems(zone_), has_kind("gateway_unknown"));
  leader_.registry.handle_report(make_node_id(Role::kGateway, 1, 1), {});
  EXPECT_THAT(list_guest_problems(zone_), IsEmpty());
}

TEST_F(GuestProblemsTest, QuadrupledLatencyIsAProblemWhileItLasts) {
  run_load(30, 1000, 1ms);
  run_load(2, 1000, 4ms);
  EXPECT_THAT(list_guest_problems(zone_), IsEmpty());
  run_load(4, 1000, 4ms);
  const std::vector<Problem> problems = list_guest_problems(zone_);
  ASSERT_THAT(problems, has_kind("guest_latency"));
  EXPECT_THAT(problems[0].nodes, ElementsAre(make_node_id(Role::kStorage, 1)));
  EXPECT_THAT(problems[0].volumes, ElementsAre(1, 3));
  run_load(2, 1000, 1ms);
  EXPECT_THAT(list_guest_problems(zone_), IsEmpty());
}

TEST_F(GuestProblemsTest, ThrottledVolumeDoesNotSetTheLatencyOfItsServers) {
  proto::VolumeActivity throttled = make_activity(1, 100, 50ms);
  throttled.set_throttled_ns(throttled.period_ns());
  send_report(throttled);
  send_report(make_activity(2, 100, 1ms));
  EXPECT_LT(zone_.guests.zone.describe().write_p99_seconds(), 0.002);
  EXPECT_GT(zone_.guests.tenants.at("a").load.describe().write_p99_seconds(), 0.04);
  EXPECT_THAT(explain_guest_io(zone_, zone_.get_volume(1)), has_kind("limit"));
}

TEST_F(GuestProblemsTest, WaitForAShareNamesTheBusiestNeighborFirst) {
  proto::VolumeActivity waiting = make_activity(1, 100, 50ms);
  waiting.set_share_wait_ns(waiting.period_ns() / 2);
  send_report(waiting);
  send_report(make_activity(2, 10, 1ms));
  send_report(make_activity(3, 700, 1ms));
  EXPECT_LT(zone_.guests.zone.describe().write_p99_seconds(), 0.002);
  const std::vector<Problem> causes = explain_guest_io(zone_, zone_.get_volume(1));
  ASSERT_THAT(causes, has_kind("share"));
  EXPECT_THAT(causes[0].reason, testing::ContainsRegex("wait 50% .*700 IOPS.*10 IOPS"));
}

TEST_F(GuestProblemsTest, NamesTheMemberThatHasNoFastChain) {
  send_report(make_activity(1, 100, 8ms));
  send_report(make_activity(2, 100, 1ms));
  EXPECT_THAT(explain_guest_io(zone_, zone_.get_volume(1)), IsEmpty());  // It may be slow itself.
  send_report(make_activity(3, 100, 8ms));
  const std::vector<Problem> causes = explain_guest_io(zone_, zone_.get_volume(1));
  ASSERT_THAT(causes, has_kind("slow_member"));
  EXPECT_THAT(causes[0].nodes, ElementsAre(make_node_id(Role::kStorage, 1)));
  EXPECT_THAT(explain_guest_io(zone_, zone_.get_volume(2)), IsEmpty());
}

TEST_F(GuestProblemsTest, StallEndsWithTheNextReportAndAnErrorAfterItsLifetime) {
  proto::VolumeActivity activity = make_activity(1, 0, 1ms);
  activity.set_waiting_ns(Duration(3s).count());
  send_report(activity);
  EXPECT_THAT(list_guest_problems(zone_), has_kind("guest_stall"));
  activity.clear_waiting_ns();
  activity.mutable_errors()->set_io(1);
  send_report(activity);
  world_.run_for(GuestMonitor::kIncidentLifetime - 1s);
  EXPECT_THAT(list_guest_problems(zone_), has_kind("guest_io_error"));
  world_.run_for(3s);
  EXPECT_THAT(list_guest_problems(zone_), IsEmpty());
}

}  // namespace
}  // namespace catena::config
