// ChainController with scripted events. The test plays the servers and the metadata store.

#include "config/chains/chain_controller.h"

#include <gmock/gmock.h>

#include "config/testing/leader_fixture.h"

namespace catena::config {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr VolumeId kVolume = 1;
constexpr Epoch kOldEpoch = 5;
constexpr Epoch kNewEpoch = (2 * kEpochsPerTerm) + 1;

// Describes each command to a server and each message to a gateway.
class ActionLog final : public ChainActions {
 public:
  void queue_commands(NodeId /*server*/, const proto::ServerCommands& /*commands*/) override {}
  void queue_command(NodeId server, int field_number,
                     const google::protobuf::MessageLite& /*command*/) override {
    entries.push_back(
        fmt::format("{} {}", server,
                    proto::ServerCommands::descriptor()->FindFieldByNumber(field_number)->name()));
  }
  void send_to_gateway(NodeId gateway, MessageType type, ByteSpan /*body*/) override {
    entries.push_back(fmt::format("{} {}", gateway,
                                  type == MessageType::kLeaseRevocation ? "revocation" : "other"));
  }
  void report_link_failure(NodeId /*reporter*/, NodeId /*peer*/) override {}
  void report_stalled_link(NodeId /*reporter*/, NodeId /*peer*/,
                           TimePoint /*start_time*/) override {}
  void report_working_link(NodeId /*reporter*/, NodeId /*peer*/) override {}
  void evict_server(NodeId /*server*/, std::string /*reason*/) override {}

  std::vector<std::string> entries;
};

// A new leader's view of one volume on the servers 1 to 3, of which the last is unreachable.
class ChainControllerTest : public LeaderFixture, Catalog::Listener {
 protected:
  ChainControllerTest() {
    proto::ClusterRecord cluster;
    cluster.set_term(1);
    proto::VolumeRecord record;
    record.mutable_volume()->mutable_spec()->set_id(kVolume);
    record.mutable_volume()->set_epoch(kOldEpoch);
    for (std::uint32_t number = 1; number <= 3; ++number) {
      proto::Member& member = *record.mutable_volume()->add_members();
      member.set_server(std::to_underlying(register_server(number)));
      member.set_is_full(true);
    }
    leader_.health.handle_connection_closed(get_server(3).id);
    committed_.apply_changes({{std::string(kClusterKey), cluster.SerializeAsString()},
                              {make_volume_key(kVolume), record.SerializeAsString()}});
    records_.emplace(process_.get_loop(), *store_, committed_, options_,
                     static_cast<Catalog::Listener&>(*this), nullptr);
    controller_.emplace(ChainDependencies{process_.get_loop(), *records_, leader_.health, gateways_,
                                          actions_, counters_});
    controller_->start();
    for (const std::uint32_t number : {1, 2}) {
      proto::Registration registration;
      *registration.add_replicas() = make_status(kOldEpoch, kOldEpoch, kOldEpoch);
      controller_->handle_registration(get_server(number), registration);
    }
  }

  const ServerState& get_server(std::uint32_t number) {
    return leader_.health.get_server(make_node_id(Role::kStorage, number));
  }

  static proto::ReplicaStatus make_status(Epoch sealed_epoch, Epoch prepared_epoch,
                                          Epoch active_epoch = 0) {
    proto::ReplicaStatus status;
    status.set_volume_id(kVolume);
    status.set_sealed_epoch(sealed_epoch);
    status.set_prepared_epoch(prepared_epoch);
    status.set_active_epoch(active_epoch);
    return status;
  }

  // Returns the actions since the previous call.
  std::vector<std::string> take_actions(Duration duration = 1ms) {
    world_.run_for(duration);
    return std::exchange(actions_.entries, {});
  }

  void report_stall() {
    StalledVolumes stalls;
    proto::StalledVolume& stall = *stalls.Add();
    stall.set_volume_id(kVolume);
    stall.set_epoch(kOldEpoch);
    stall.add_unreachable_servers(std::to_underlying(get_server(3).id));
    controller_->handle_gateway_stalls(stalls);
  }

  // The server has granted server 3 a lease that lasts for `lease_duration`, unless that is 0.
  void report_seal(std::uint32_t number, Duration lease_duration = 0ns) {
    proto::ServerReports reports;
    proto::SealReport& report = *reports.add_seals();
    report.set_epoch(kNewEpoch);
    report.set_first_prepared_epoch(kOldEpoch);
    *report.mutable_status() = make_status(kNewEpoch, kOldEpoch);
    if (lease_duration != 0ns) {
      proto::LeaseExpiry& lease = *report.add_leases();
      lease.set_server(std::to_underlying(get_server(3).id));
      lease.set_gateway(std::to_underlying(make_node_id(Role::kGateway, 1)));
      lease.set_remaining_ns(lease_duration.count());
    }
    controller_->handle_reports(get_server(number), reports);
  }

  void report_prepare(std::uint32_t number) {
    proto::ServerReports reports;
    proto::PrepareReport& report = *reports.add_prepares();
    report.set_epoch(kNewEpoch);
    *report.mutable_status() = make_status(kNewEpoch, kNewEpoch);
    controller_->handle_reports(get_server(number), reports);
  }

  void commit_record() {
    controller_->handle_commit(committed_.apply_changes(
        {{make_volume_key(kVolume), records_->get_volume(kVolume).SerializeAsString()}}));
  }

  Epoch get_epoch() { return records_->get_volume(kVolume).volume().epoch(); }

  ActionLog actions_;
  std::optional<Catalog> records_;
  std::optional<ChainController> controller_;

 private:
  void handle_new_server(const ServerEntry& /*server*/) override {}
  void handle_host_group_change(NodeId /*server*/) override {}
  void handle_mode_change(NodeId /*server*/) override {}
  void handle_volume_change(VolumeId id, bool is_written) override {
    controller_->handle_volume_change(id, is_written);
  }
};

TEST_F(ChainControllerTest, EachStepWaitsForEveryMemberAndTheActivationForItsCommit) {
  EXPECT_THAT(take_actions(), IsEmpty());
  report_stall();
  EXPECT_THAT(take_actions(), ElementsAre("storage-1 seals", "storage-2 seals"));
  report_seal(1);
  EXPECT_THAT(take_actions(), IsEmpty());
  report_seal(2);
  EXPECT_THAT(take_actions(), ElementsAre("storage-1 prepares", "storage-2 prepares"));
  report_prepare(1);
  EXPECT_THAT(take_actions(), IsEmpty());
  EXPECT_EQ(get_epoch(), kOldEpoch);
  report_prepare(2);
  EXPECT_THAT(take_actions(10s), IsEmpty());
  EXPECT_EQ(get_epoch(), kNewEpoch);
  commit_record();
  EXPECT_THAT(take_actions(), ElementsAre("storage-1 activations", "storage-2 activations"));
}

TEST_F(ChainControllerTest, EpochWaitsForTheLeasesOfTheUnsealedMember) {
  report_stall();
  take_actions();
  report_seal(1, 300ms);
  report_seal(2, 300ms);
  EXPECT_THAT(take_actions(),
              ElementsAre("gateway-1 revocation", "storage-1 prepares", "storage-2 prepares"));
  report_prepare(1);
  report_prepare(2);
  world_.run_for(290ms);
  EXPECT_EQ(get_epoch(), kOldEpoch);
  world_.run_for(20ms);
  EXPECT_EQ(get_epoch(), kNewEpoch);
}

TEST_F(ChainControllerTest, DecisionThatWouldLowerTheEpochIsIgnored) {
  proto::ServerReports reports;
  proto::ReplicaStatus& status = *reports.add_statuses();
  status = make_status(kOldEpoch, kOldEpoch, kOldEpoch);
  status.mutable_decision()->set_previous_epoch(kOldEpoch);
  status.mutable_decision()->set_epoch(kOldEpoch - 1);
  *status.mutable_decision()->mutable_members() = records_->get_volume(kVolume).volume().members();
  controller_->handle_reports(get_server(1), reports);
  EXPECT_THAT(take_actions(), IsEmpty());
  EXPECT_EQ(get_epoch(), kOldEpoch);
}

}  // namespace
}  // namespace catena::config
