// The order of rejoins, and the number of messages that the scheduler spends on them.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "recovery/scheduler.h"
#include "recovery/status_request_queue.h"

namespace catena {
namespace {

using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::Field;
using ::testing::Gt;
using ::testing::IsEmpty;
using ::testing::SizeIs;

constexpr Epoch kEpoch = 5;
constexpr std::uint32_t kHead = 1;
constexpr std::uint32_t kSecondMember = 2;
constexpr std::uint32_t kVolumeCount = 4;

NodeId get_node(std::uint32_t number) { return make_node_id(Role::kStorage, number); }
NodeId get_returning_server(VolumeId volume) { return get_node(kSecondMember + volume); }

// The volumes share two full members, and each has its third replica on a server of its own.
class RejoinTest : public ::testing::Test {
 protected:
  RejoinTest() {
    set_server(get_node(kHead), /*is_held_down=*/false);
    set_server(get_node(kSecondMember), /*is_held_down=*/false);
  }

  void set_server(NodeId server, bool is_held_down) {
    scheduler_.update_server({.id = server,
                              .rack = format_node_id(server),
                              .capacity_bytes = kTiB,
                              .is_reachable = true,
                              .is_held_down = is_held_down},
                             now_);
  }

  static proto::ReplicaStatus make_status(VolumeId volume, Epoch epoch) {
    proto::ReplicaStatus status;
    status.set_volume_id(volume);
    status.set_prepared_epoch(epoch);
    status.set_active_epoch(epoch);
    status.set_used_bytes(kGiB);
    return status;
  }

  void add_volume(VolumeId volume, bool is_third_replica_member) {
    proto::Volume record;
    record.mutable_spec()->set_id(volume);
    record.set_epoch(kEpoch);
    for (const std::uint32_t number : {kHead, kSecondMember}) {
      record.add_members()->set_server(std::to_underlying(get_node(number)));
    }
    const std::uint32_t third_server = std::to_underlying(get_returning_server(volume));
    if (is_third_replica_member) {
      record.add_members()->set_server(third_server);
    } else {
      record.add_retained()->set_server(third_server);
      record.mutable_retained(0)->set_was_full(true);
    }
    scheduler_.update_volume(record);
    for (const std::uint32_t number : {kHead, kSecondMember}) {
      scheduler_.update_replica(get_node(number), make_status(volume, kEpoch));
    }
  }

  void add_held_down_replica(VolumeId volume) {
    set_server(get_returning_server(volume), /*is_held_down=*/true);
    add_volume(volume, /*is_third_replica_member=*/false);
    scheduler_.update_replica(get_returning_server(volume), make_status(volume, kEpoch - 1));
  }

  // Returns the grant of the catch-up.
  proto::Grant start_catch_up(VolumeId volume, std::uint64_t missing_bytes) {
    set_server(get_returning_server(volume), /*is_held_down=*/false);
    add_volume(volume, /*is_third_replica_member=*/true);
    proto::ReplicaStatus status = make_status(volume, kEpoch);
    status.add_gaps()->set_begin(10);
    status.mutable_gaps(0)->set_end(20);
    status.set_missing_bytes(missing_bytes);
    scheduler_.update_replica(get_returning_server(volume), status);
    return schedule_after(kScheduleInterval).grants.at(0);
  }

  RecoveryDecisions schedule_after(Duration delay) { return scheduler_.schedule(now_ += delay); }

  TimePoint now_{1h};
  RecoveryScheduler scheduler_{{.scrub_interval = 0s}, 1, now_};
};

TEST_F(RejoinTest, ServersThatReturnOneByOneShareAStatusRequestToTheHead) {
  add_held_down_replica(1);
  EXPECT_THAT(schedule_after(kScheduleInterval).status_requests, SizeIs(1));
  for (std::uint32_t volume = 2; volume <= kVolumeCount; ++volume) {
    add_held_down_replica(volume);
    EXPECT_THAT(schedule_after(kScheduleInterval).status_requests, IsEmpty());
  }
  const RecoveryDecisions decisions = schedule_after(recovery::StatusRequestQueue::kBatchInterval);
  EXPECT_THAT(decisions.status_requests, SizeIs(kVolumeCount - 1));
  EXPECT_THAT(decisions.status_requests, Each(Field(&StatusRequest::server, get_node(kHead))));
  EXPECT_THAT(decisions.chain_requests, IsEmpty());

  set_server(get_returning_server(1), /*is_held_down=*/false);
  const RecoveryDecisions rejoin = schedule_after(1s);
  EXPECT_THAT(rejoin.chain_requests, SizeIs(1));
  EXPECT_THAT(rejoin.status_requests, IsEmpty());
}

TEST_F(RejoinTest, VolumeThatMissedMostRejoinsFirst) {
  for (std::uint32_t volume = 1; volume <= kVolumeCount; ++volume) {
    add_held_down_replica(volume);
  }
  for (const StatusRequest& request : schedule_after(kScheduleInterval).status_requests) {
    proto::ReplicaStatus status = make_status(request.volume_id, kEpoch);
    status.set_written_bytes(request.volume_id * 10 * kMiB);
    scheduler_.update_replica(request.server, status);
  }
  for (std::uint32_t volume = 1; volume <= kVolumeCount; ++volume) {
    set_server(get_returning_server(volume), /*is_held_down=*/false);
  }
  const auto has_volume = [](VolumeId volume) { return Field(&ChainRequest::volume_id, volume); };
  EXPECT_THAT(schedule_after(1s).chain_requests,
              ElementsAre(has_volume(4), has_volume(3), has_volume(2), has_volume(1)));
}

TEST_F(RejoinTest, ShortCatchUpKeepsItsRate) {
  start_catch_up(1, 2 * kBlockSize);
  EXPECT_THAT(schedule_after(200ms).grants, IsEmpty());
}

TEST_F(RejoinTest, LongCatchUpGetsTheSpareBandwidth) {
  const proto::Grant grant = start_catch_up(1, 100 * kMiB);
  EXPECT_THAT(schedule_after(200ms).grants,
              ElementsAre(::testing::Property(&proto::Grant::bytes_per_second,
                                              Gt(grant.bytes_per_second()))));
}

TEST_F(RejoinTest, CatchUpThatExceedsItsEstimateGetsTheSpareBandwidth) {
  const proto::Grant grant = start_catch_up(1, 2 * kBlockSize);
  proto::GrantReport report;
  report.set_id(grant.id());
  report.set_state(proto::GrantReport::RUNNING);
  report.set_copied_bytes(grant.bytes_per_second());
  scheduler_.handle_grant_report(get_returning_server(1), report, now_);
  EXPECT_THAT(schedule_after(200ms).grants,
              ElementsAre(::testing::Property(&proto::Grant::bytes_per_second,
                                              Gt(grant.bytes_per_second()))));
}

}  // namespace
}  // namespace catena
