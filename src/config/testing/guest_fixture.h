#pragma once

#include "config/testing/leader_fixture.h"

namespace catena::config {

// A leader's state to which the test adds volumes and the reports of gateways.
class GuestFixture : public LeaderFixture {
 protected:
  void add_volume(VolumeId id, const std::string& tenant,
                  std::initializer_list<std::uint32_t> server_numbers) {
    proto::Volume record;
    record.set_epoch(1);
    record.mutable_spec()->set_id(id);
    record.mutable_spec()->set_name(fmt::format("v{}", id));
    record.mutable_spec()->set_tenant(tenant);
    for (const std::uint32_t number : server_numbers) {
      proto::Member& member = *record.add_members();
      member.set_server(std::to_underlying(make_node_id(Role::kStorage, number)));
      member.set_is_full(true);
    }
    write_new_volume(record);
  }

  // Returns one second of `count` writes, spread over `bucket_count` buckets from `latency` on.
  static proto::VolumeActivity make_activity(VolumeId id, std::uint32_t count, Duration latency,
                                             int bucket_count = 1) {
    proto::VolumeActivity activity;
    activity.set_volume_id(id);
    activity.set_period_ns(Duration(1s).count());
    proto::RequestCounts& writes = *activity.mutable_writes();
    writes.set_byte_count(count * kBlockSize);
    writes.set_total_latency_ns((count * latency).count());
    writes.set_first_bucket(LatencyHistogram::get_bucket(latency));
    writes.mutable_latency_counts()->Resize(bucket_count, count / bucket_count);
    return activity;
  }

  void send_report(const proto::VolumeActivity& activity, std::uint32_t gateway_number = 1) {
    proto::GuestReport report;
    *report.add_volumes() = activity;
    leader_.registry.handle_report(make_node_id(Role::kGateway, gateway_number), std::move(report));
  }
};

}  // namespace catena::config
