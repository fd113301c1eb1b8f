// The messages that are not paged must fit with the largest counts that a node admits.
#include <gtest/gtest.h>

#include "io/transport.h"
#include "wire/gateway.pb.h"
#include "wire/replica_limits.h"

namespace catena {
namespace {

constexpr std::uint64_t kLargeNumber = 1ULL << 48U;

proto::Volume make_large_record() {
  proto::Volume record;
  record.mutable_spec()->set_name(std::string(128, 'n'));
  record.mutable_spec()->set_tenant(std::string(128, 't'));
  for (std::size_t index = 0; index < kMaxMemberCount; ++index) {
    proto::Member& member = *record.add_members();
    member.set_server(UINT32_MAX);
    member.set_disk_id(UINT64_MAX);
    member.set_address("[ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff]:65535");
    proto::RetainedReplica& retained = *record.add_retained();
    retained.set_server(UINT32_MAX);
    retained.set_disk_id(UINT64_MAX);
    retained.set_dropped_from_epoch(kLargeNumber);
    retained.set_base_index(kLargeNumber);
    retained.set_address(member.address());
  }
  return record;
}

TEST(MessageSizeTest, RegistrationOfAFullServerFits) {
  proto::Registration registration;
  *registration.add_activations() = make_large_record();
  proto::ReplicaStatus& status = *registration.add_replicas();
  for (std::size_t index = 0; index < ReplicaLimits().max_gap_count; ++index) {
    proto::IndexInterval& gap = *status.add_gaps();
    gap.set_begin(kLargeNumber);
    gap.set_end(kLargeNumber);
  }
  *status.mutable_damage()->mutable_blocks() = status.gaps();
  EXPECT_LE(8192 * registration.ByteSizeLong(), kMaxMessageSize);
}

TEST(MessageSizeTest, RequestOfAGatewayThreadWhoseVolumesAllStallFits) {
  proto::GatewayRequest request;
  *request.add_stalled_volumes()->mutable_members() = make_large_record().members();
  proto::VolumeActivity& activity = *request.mutable_guest_report()->add_volumes();
  activity.mutable_reads()->mutable_latency_counts()->Resize(88, UINT32_MAX);
  *activity.mutable_writes() = activity.reads();
  EXPECT_LE(16384 * request.ByteSizeLong(), kMaxMessageSize);
}

}  // namespace
}  // namespace catena
