// Several clients of one volume. The guests' oracle also checks that no outdated write takes
// effect.

#include "sim/checks/message_body.h"
#include "sim/cluster/scenario_fixture.h"

namespace catena::sim {
namespace {

constexpr Duration kRestartTimeout = 35s;
constexpr Duration kHoldTimeout = 60s;

class OwnershipTest : public ScenarioTest {
 protected:
  // The first guest is the owner. The second, on the other gateway, and the third, on the owner's,
  // do not run.
  void start_owner(const ClusterOptions& options = {}) {
    start_cluster(options);
    workload_->create_volume(kVolumeBlocks, {kFirstGateway, kSecondGateway, kFirstGateway}, {});
    workload_->wait_until_idle("volume creation");
    get_guest(1).exit();
    get_guest(2).exit();
    ASSERT_EQ(write_block(get_owner()), IoStatus::kOk);
  }

  Guest& get_owner() { return get_guest(0); }

  // Returns nullopt if the guest is still busy after `timeout`.
  std::optional<IoStatus> wait_for_status(Guest& guest, Duration timeout = 1s) {
    return world_.run_until([&] { return guest.is_idle(); }, timeout)
               ? std::optional(guest.get_last_status())
               : std::nullopt;
  }

  Guest& start_guest(std::size_t index = 1, bool is_identified = true) {
    Guest& guest = get_guest(index);
    guest.restart(is_identified);
    EXPECT_TRUE(wait_for_status(guest, 20s));
    return guest;
  }

  std::optional<IoStatus> write_block(Guest& guest, Duration timeout = 1s) {
    guest.write(kFirstBlock);
    return wait_for_status(guest, timeout);
  }

  std::optional<IoStatus> read_sectors(Guest& guest, Interval sectors = kFirstBlock) {
    guest.read(sectors);
    return wait_for_status(guest, 5s);
  }

  void reconnect(Guest& guest, Disconnect disconnect_kind) {
    guest.reconnect(disconnect_kind);
    world_.run_for(1s);
    ASSERT_TRUE(wait_for_status(guest, 20s));
  }

  void restart_gateway(NodeId gateway) {
    cluster_->stop_node(gateway, StopMode::kCrash);
    cluster_->start_node(gateway);
    workload_->wait_until_idle("gateway restart");
  }

  // Returns the owner of a cut-off host, which has a write in transit.
  Guest& isolate_owner() {
    cluster_->get_network().isolate(kFirstGateway);
    get_owner().write(kFirstBlock);
    return get_owner();
  }
};

TEST_F(OwnershipTest, MigrationTargetWritesOnceItsSourceHasLeft) {
  start_owner();
  Guest& target = start_guest();
  EXPECT_EQ(read_sectors(target, {0, 1}), IoStatus::kOk);  // The geometry probe.
  EXPECT_EQ(write_block(get_owner()), IoStatus::kOk);
  EXPECT_EQ(write_block(target), std::nullopt);
  get_owner().exit();
  EXPECT_EQ(wait_for_status(target, 200ms), IoStatus::kOk);
}

TEST_F(OwnershipTest, IdleMigrationTargetIsOutdatedByAThirdClientThatConnectedEarlier) {
  start_owner();
  Guest& third = start_guest(2);
  Guest& target = start_guest();
  get_owner().exit();
  EXPECT_EQ(write_block(third), IoStatus::kOk);
  third.exit();
  EXPECT_EQ(write_block(target), IoStatus::kNotOwner);
}

TEST_F(OwnershipTest, IdleGuestThatFirstWritesDuringItsSecondMigrationArrives) {
  start_owner();
  Guest& source = start_guest(1);
  get_owner().exit();
  world_.run_for(1s);
  Guest& target = start_guest(2);
  EXPECT_EQ(write_block(source), IoStatus::kOk);
  source.exit();
  EXPECT_EQ(write_block(target), IoStatus::kOk);
}

TEST_F(OwnershipTest, SecondStartFailsAsSoonAsTheOwnerWrites) {
  start_owner();
  for (const std::size_t index : {1, 2}) {
    Guest& second = start_guest(index);
    EXPECT_EQ(write_block(second), std::nullopt);
    EXPECT_EQ(write_block(get_owner()), IoStatus::kOk);
    EXPECT_EQ(wait_for_status(second), IoStatus::kNotOwner);
  }
  get_owner().exit();
  EXPECT_EQ(write_block(get_guest(1)), IoStatus::kNotOwner);
  check_healing();
}

TEST_F(OwnershipTest, IdleOwnerOutlastsASecondStartAfterAChainChangeAndAGatewayRestart) {
  start_owner();
  restart_gateway(kFirstGateway);
  start_drain(get_chain().front());
  world_.run_for(10s);
  Guest& second = start_guest();
  EXPECT_EQ(write_block(second, kHoldTimeout - 1s), std::nullopt);
  EXPECT_EQ(wait_for_status(second, 5s), IoStatus::kNotOwner);
  EXPECT_EQ(write_block(get_owner()), IoStatus::kOk);
}

TEST_F(OwnershipTest, OwnerThatReachesOnlyTheTailDoesNotExpire) {
  start_owner();
  const std::vector<NodeId> chain = get_chain();
  cluster_->get_network().partition(kFirstGateway, chain[0]);
  cluster_->get_network().partition(kFirstGateway, chain[1]);
  EXPECT_EQ(write_block(start_guest(), 2 * kHoldTimeout), IoStatus::kNotOwner);
}

TEST_F(OwnershipTest, KilledGuestRestartsAtOnceWhateverItHasInTransit) {
  start_owner();
  for (int round = 0; round < 30; ++round) {
    Guest& owner = get_guest(round % 3);
    owner.queue_operations(20);
    world_.run_for(round * 50us);
    owner.exit();
    ASSERT_EQ(write_block(start_guest((round + 1) % 3)), IoStatus::kOk) << "round=" << round;
    ASSERT_TRUE(wait_for_status(get_guest((round + 1) % 3)));
  }
}

TEST_F(OwnershipTest, GuestOfACutOffHostRestartsElsewhereAndItsOldWriteNeverLands) {
  start_owner();
  Guest& owner = isolate_owner();
  EXPECT_EQ(write_block(start_guest(), kRestartTimeout), IoStatus::kOk);
  cluster_->get_network().heal();
  EXPECT_EQ(wait_for_status(owner, 20s), IoStatus::kNotOwner);
  check_healing();
}

TEST_F(OwnershipTest, NewHeadContinuesTheWaitForASilentOwner) {
  start_owner();
  isolate_owner();
  Guest& successor = start_guest();
  EXPECT_EQ(write_block(successor, 20s), std::nullopt);
  cluster_->stop_node(get_chain().front(), StopMode::kCrash);
  EXPECT_EQ(wait_for_status(successor, kRestartTimeout - 20s), IoStatus::kOk);
}

TEST_F(OwnershipTest, WriteOfAKilledGuestDoesNotOutdateItsSuccessorWhenThePartitionHeals) {
  start_owner();
  Guest& owner = isolate_owner();
  world_.run_for(100ms);
  owner.exit();
  Guest& successor = start_guest();
  EXPECT_EQ(read_sectors(successor), IoStatus::kOk);
  cluster_->get_network().heal();
  world_.run_for(10s);
  EXPECT_EQ(write_block(successor), IoStatus::kOk);
}

TEST_F(OwnershipTest, ReaderDoesNotStopAnOwnerThatIsCutOffForAWhile) {
  start_owner();
  Guest& owner = isolate_owner();
  EXPECT_EQ(read_sectors(start_guest()), IoStatus::kOk);
  world_.run_for(2 * kHoldTimeout);
  cluster_->get_network().heal();
  EXPECT_EQ(wait_for_status(owner, 20s), IoStatus::kOk);
}

TEST_F(OwnershipTest, HeldWriteOfAKilledClientNeverLands) {
  start_owner();
  Guest& second = start_guest();
  EXPECT_EQ(write_block(second), std::nullopt);
  second.exit();
  bool has_sent_write = false;
  cluster_->set_message_observer(
      [&](const Message& message) { has_sent_write |= find_write_request(message).has_value(); });
  get_owner().exit();
  world_.run_for(2 * kHoldTimeout);
  cluster_->set_message_observer(nullptr);
  EXPECT_FALSE(has_sent_write);
}

// In release 0.2.1, such a client got a new generation and overwrote its successor's block.
TEST_F(OwnershipTest, OutdatedClientThatReconnectsAndClosesItsSocketStaysOutdated) {
  start_owner();
  reconnect(get_owner(), Disconnect::kSocketClosed);
  Guest& successor = start_guest();
  ASSERT_EQ(write_block(successor), IoStatus::kOk);
  for (const bool is_successor_running : {true, false}) {
    for (const Disconnect kind : {Disconnect::kInterrupted, Disconnect::kSocketClosed,
                                  Disconnect::kSocketClosed, Disconnect::kInterrupted}) {
      reconnect(get_owner(), kind);
      EXPECT_EQ(write_block(get_owner()), IoStatus::kNotOwner) << is_successor_running;
    }
    restart_gateway(kFirstGateway);
    EXPECT_EQ(write_block(get_owner()), IoStatus::kNotOwner);
    successor.exit();
  }
  EXPECT_EQ(read_sectors(get_owner()), IoStatus::kOk);
}

TEST_F(OwnershipTest, ProcessThatDisconnectsCleanlyIsANewClient) {
  start_owner();
  reconnect(get_owner(), Disconnect::kClean);
  ASSERT_EQ(write_block(start_guest()), IoStatus::kOk);
  get_guest(1).exit();
  EXPECT_EQ(write_block(get_owner()), IoStatus::kNotOwner);
  reconnect(get_owner(), Disconnect::kClean);
  EXPECT_EQ(write_block(get_owner()), IoStatus::kOk);
}

// Release 0.2.1 ranked a client by a connection time, which the simulator had left at 0. No time
// matters now: a client's position is that of its open record, which precedes its handshake's end.
TEST_F(OwnershipTest, ClientWhoseHandshakeWaitedThroughAPowerLossIsTheNewest) {
  start_owner();
  get_owner().exit();
  cluster_->get_network().isolate(kSecondGateway);
  get_guest(1).restart();
  Guest& other = start_guest(2);
  EXPECT_EQ(write_block(other), IoStatus::kOk);
  EXPECT_EQ(wait_for_status(get_guest(1), 10s), std::nullopt);
  other.exit();
  stop_config_service();
  stop_servers();
  start_config_service();
  start_servers();
  cluster_->get_network().heal();
  ASSERT_TRUE(wait_for_status(get_guest(1), 60s));
  EXPECT_EQ(write_block(get_guest(1), 20s), IoStatus::kOk);
}

TEST_F(OwnershipTest, OrderOfClientsSurvivesRestartsOfEveryNode) {
  start_owner();
  get_owner().exit();
  Guest& older = start_guest(1);
  Guest& newer = start_guest(2);
  stop_config_service();
  stop_servers();
  start_config_service();
  start_servers();
  restart_gateway(kFirstGateway);
  restart_gateway(kSecondGateway);
  EXPECT_EQ(write_block(newer, 20s), IoStatus::kOk);
  newer.exit();
  EXPECT_EQ(write_block(older, 20s), IoStatus::kNotOwner);
}

TEST_F(OwnershipTest, OwnershipChangesInAnOutageOfTheConfigService) {
  start_owner();
  stop_config_service();
  isolate_owner();
  EXPECT_EQ(write_block(start_guest(), kRestartTimeout), IoStatus::kOk);
}

TEST_F(OwnershipTest, UnidentifiedClientOnlyReadsAWrittenVolume) {
  start_owner();
  get_owner().exit();
  Guest& client = start_guest(1, false);
  EXPECT_EQ(read_sectors(client), IoStatus::kOk);
  EXPECT_EQ(write_block(client), IoStatus::kNotOwner);
}

TEST_F(OwnershipTest, AttachReleasesACutOffOwnerAtOnceAndRevivesNobody) {
  start_owner();
  Guest& early = start_guest();
  Guest& owner = isolate_owner();
  workload_->attach_volume(early);
  world_.run_for(2s);
  EXPECT_EQ(write_block(early), IoStatus::kNotOwner);
  EXPECT_EQ(write_block(start_guest()), IoStatus::kOk);
  cluster_->get_network().heal();
  EXPECT_EQ(wait_for_status(owner, 20s), IoStatus::kNotOwner);
}

TEST_F(OwnershipTest, AttachOfTheOwnersGatewayChangesNothing) {
  start_owner();
  workload_->attach_volume(get_owner());
  workload_->wait_until_idle("attach");
  EXPECT_EQ(write_block(get_owner()), IoStatus::kOk);
}

TEST_F(OwnershipTest, AttachThatAnotherOneSupersedesDoesNotReportSuccess) {
  start_owner();
  stop_servers();
  std::map<NodeId, bool> results;
  for (const NodeId gateway : {kSecondGateway, kFirstGateway}) {
    submit_admin_request(
        *cluster_,
        parse_admin_request(fmt::format("attach_volume {{ name: 'v1' gateway: '{}' }}", gateway)),
        [&results, gateway](const auto& response) { results[gateway] = response.has_value(); });
    world_.run_for(200ms);
  }
  start_servers();
  ASSERT_TRUE(world_.run_until([&] { return results.size() == 2; }, 60s));
  EXPECT_FALSE(results[kSecondGateway]);
  EXPECT_EQ(write_block(get_owner(), 20s), IoStatus::kOk);
}

TEST_F(OwnershipTest, DelayedHandoverDoesNotPassALaterOwner) {
  start_owner();
  Guest& target = start_guest();
  ASSERT_EQ(read_sectors(target), IoStatus::kOk);
  world_.run_for(2s);
  for (const NodeId server : cluster_->list_nodes(Role::kStorage)) {
    cluster_->get_network().partition(kSecondGateway, server);
  }
  const auto response = execute_admin_request(
      *cluster_, parse_admin_request("hand_over_volume { name: 'v1' gateway: 'gateway-1' }"));
  ASSERT_EQ(response.error().code, ErrorCode::kOutcomeUnknown);
  get_owner().exit();
  ASSERT_EQ(write_block(start_guest(2)), IoStatus::kOk);
  cluster_->get_network().heal();
  world_.run_for(10s);
  EXPECT_EQ(write_block(target), IoStatus::kNotOwner);
}

TEST_F(OwnershipTest, RepeatedHandoverDoesNotReachAnotherClient) {
  start_cluster({});
  fill_volume(kVolumeBlocks, {kFirstGateway, kSecondGateway, kSecondGateway});
  Guest& outdated = start_guest(1);
  ASSERT_EQ(read_sectors(outdated), IoStatus::kOk);
  ASSERT_EQ(write_block(get_owner()), IoStatus::kOk);
  Guest& target = start_guest(2);
  world_.run_for(2s);
  for (const NodeId server : cluster_->list_nodes(Role::kStorage)) {
    cluster_->get_network().partition(kSecondGateway, server);
  }
  const admin::Request request = parse_admin_request(
      "idempotency_key: 'a' hand_over_volume { name: 'v1' gateway: 'gateway-1' }");
  ASSERT_EQ(execute_admin_request(*cluster_, request).error().code, ErrorCode::kOutcomeUnknown);
  cluster_->get_network().heal();
  world_.run_for(10s);
  target.exit();
  world_.run_for(2s);
  const auto response = execute_admin_request(*cluster_, request);
  ASSERT_FALSE(response);
  EXPECT_EQ(response.error().code, ErrorCode::kOutcomeUnknown);
  EXPECT_EQ(write_block(outdated), IoStatus::kNotOwner);
}

TEST_F(OwnershipTest, RepeatedRevertsDoNotReleaseASilentOwner) {
  start_owner();
  const auto execute_request = [this](const char* text) {
    return execute_admin_request(*cluster_, parse_admin_request(text));
  };
  ASSERT_TRUE(execute_request("create_snapshot { name: 'v1' snapshot: 's' }"));
  cluster_->get_network().isolate(kFirstGateway);
  for (const auto end = world_.get_time() + kHoldTimeout; world_.get_time() < end;) {
    const auto response = execute_request("revert_snapshot { name: 'v1' snapshot: 's' }");
    ASSERT_FALSE(response);
    ASSERT_TRUE(response.error().message.contains("volume attach")) << response.error().message;
  }
  cluster_->get_network().heal();
  EXPECT_EQ(write_block(get_owner(), 10s), IoStatus::kOk);
}

TEST_F(OwnershipTest, HandoverLetsATargetThatHasReadTakeTheVolume) {
  start_owner();
  Guest& target = start_guest();
  EXPECT_EQ(read_sectors(target), IoStatus::kOk);
  workload_->hand_over_volume(target);
  workload_->wait_until_idle("handover");
  EXPECT_EQ(write_block(get_owner()), IoStatus::kOk);
  restart_gateway(kSecondGateway);
  EXPECT_EQ(write_block(target), IoStatus::kOk);
  EXPECT_EQ(write_block(get_owner()), IoStatus::kNotOwner);
}

TEST_F(OwnershipTest, FormatGateKeepsTheWriterTheFencesAndTheWritesInTransit) {
  start_owner({.initial_format = Format::k2});
  Guest& writer = start_guest(1);
  Guest& newer = start_guest(2);
  ASSERT_EQ(write_block(writer), IoStatus::kOk);
  writer.queue_operations(1'000'000);
  open_format_gate();
  world_.run_for(100ms);
  EXPECT_EQ(write_block(get_owner()), IoStatus::kNotOwner);
  EXPECT_EQ(write_block(newer), IoStatus::kNotOwner);
  EXPECT_EQ(writer.get_last_status(), IoStatus::kOk);
}

// The blocked link holds the first copy of the write, and the head refuses a relayed one.
TEST_F(OwnershipTest, FencedWriteOfFormat2StaysRefusedAfterAnAttachment) {
  start_owner({.initial_format = Format::k2});
  ASSERT_EQ(write_block(start_guest(1)), IoStatus::kOk);
  cluster_->get_network().block_link(kFirstGateway, get_chain().front());
  ASSERT_EQ(write_block(get_owner(), 2s), IoStatus::kNotOwner);
  ASSERT_EQ(write_block(get_guest(1)), IoStatus::kOk);
  workload_->attach_volume(get_owner());
  workload_->wait_until_idle("attachment");
  cluster_->get_network().heal();
  world_.run_for(1s);
  EXPECT_EQ(read_sectors(get_owner()), IoStatus::kOk);
  EXPECT_EQ(write_block(get_owner()), IoStatus::kOk);
}

// The parameter is the number of records that the head sends before it fails.
class InterruptedAcquisitionTest : public OwnershipTest, public testing::WithParamInterface<int> {};

TEST_P(InterruptedAcquisitionTest, SoleClientWritesAndItsPredecessorDoesNot) {
  start_owner();
  reconnect(get_owner(), Disconnect::kSocketClosed);
  const NodeId head = get_chain().front();
  int record_count = 0;
  cluster_->set_message_observer([&](const Message& message) {
    if (message.sender == head && message.type == MessageType::kAppend &&
        ++record_count > GetParam()) {
      cluster_->get_network().isolate(head);
    }
  });
  EXPECT_EQ(write_block(start_guest(), 20s), IoStatus::kOk);
  cluster_->set_message_observer(nullptr);
  EXPECT_GT(record_count, GetParam());
  EXPECT_EQ(write_block(get_owner(), 20s), IoStatus::kNotOwner);
}

INSTANTIATE_TEST_SUITE_P(RecordCounts, InterruptedAcquisitionTest, testing::Range(0, 4));

}  // namespace
}  // namespace catena::sim
