// Clients whose sessions reach the chain long after they have connected.

#include <deque>

#include "sim/cluster/scenario_fixture.h"

namespace catena::sim {
namespace {

class LateSessionTest : public ScenarioTest {
 protected:
  void SetUp() override {
    start_cluster({});
    workload_->create_volume(kVolumeBlocks, {}, {});
    workload_->wait_until_idle("volume creation");
    cluster_->has_wall_clock = true;
    look_up_volume(kFirstGateway);
    look_up_volume(kSecondGateway);
  }

  void look_up_volume(NodeId gateway) {
    cluster_->get_node(gateway).gateway->find_volume("v1", {}, [](const auto&) {});
    world_.run_for(500ms);
  }

  std::unique_ptr<Attachment> connect_client(NodeId gateway, const std::string& process,
                                             TimePoint accept_time = {}) {
    proto::ClientIdentity identity;
    identity.set_accept_time_ns(accept_time.time_since_epoch().count());
    identity.set_program(process);
    identity.set_process(process);
    auto attachment = cluster_->get_node(gateway).gateway->attach_volume(1, identity);
    world_.run_for(1s);
    return attachment;
  }

  IoStatus write_block(Attachment& attachment) {
    std::optional<IoStatus> status;
    attachment.zero(0, kBlockSize, [&](const IoResult& result) { status = result.status; });
    EXPECT_TRUE(world_.run_until([&] { return status.has_value(); }, 60s));
    return status.value_or(IoStatus::kInvalid);
  }

  std::unique_ptr<Attachment> connect_isolated_client() {
    cluster_->get_network().isolate(kFirstGateway);
    return connect_client(kFirstGateway, "old");
  }

  // Isolates the first gateway, and returns a client of the second that has written since.
  std::unique_ptr<Attachment> start_unseen_writer() {
    cluster_->get_network().isolate(kFirstGateway);
    auto client = connect_client(kSecondGateway, "old");
    EXPECT_EQ(write_block(*client), IoStatus::kOk);
    return client;
  }

  TimePoint get_first_gateway_time() {
    return cluster_->get_node(kFirstGateway).process->get_loop().get_time();
  }

  void attach_gateway(NodeId gateway) {
    ASSERT_TRUE(execute_admin_request(
        *cluster_,
        parse_admin_request(fmt::format("attach_volume {{ name: 'v1' gateway: '{}' }}", gateway))));
  }

  void restart_servers() {
    stop_servers();
    start_servers();
  }

  void restart_config_service_and_servers() {
    stop_config_service();
    start_config_service();
    restart_servers();
  }

  void heal_network() {
    cluster_->get_network().heal();
    world_.run_for(10s);
  }
};

TEST_F(LateSessionTest, NewerWriterFencesIt) {
  const auto old_client = connect_isolated_client();
  const auto new_client = connect_client(kSecondGateway, "new");
  ASSERT_EQ(write_block(*new_client), IoStatus::kOk);
  heal_network();
  EXPECT_EQ(write_block(*old_client), IoStatus::kFenced);
  EXPECT_EQ(write_block(*new_client), IoStatus::kOk);

  attach_gateway(kFirstGateway);
  EXPECT_EQ(write_block(*old_client), IoStatus::kOk);
}

TEST_F(LateSessionTest, NewerWriterOfAnEarlierEpochFencesIt) {
  const auto old_client = connect_isolated_client();
  const auto new_client = connect_client(kSecondGateway, "new");
  ASSERT_EQ(write_block(*new_client), IoStatus::kOk);
  restart_servers();
  heal_network();
  EXPECT_EQ(write_block(*old_client), IoStatus::kFenced);
  EXPECT_EQ(write_block(*new_client), IoStatus::kOk);
}

TEST_F(LateSessionTest, NewerClientThatHasNotWrittenStaysNewer) {
  const auto old_client = connect_isolated_client();
  const auto new_client = connect_client(kSecondGateway, "new");
  heal_network();
  EXPECT_EQ(write_block(*old_client), IoStatus::kOk);
  EXPECT_EQ(write_block(*new_client), IoStatus::kOk);
  EXPECT_EQ(write_block(*old_client), IoStatus::kFenced);
}

TEST_F(LateSessionTest, ItNeverOverwritesAClientWhoseOrderIsUnknown) {
  const auto old_client = connect_isolated_client();
  const auto new_client = connect_client(kSecondGateway, "new");
  restart_servers();
  heal_network();
  EXPECT_EQ(write_block(*new_client), IoStatus::kOk);
  EXPECT_EQ(write_block(*old_client), IoStatus::kFenced);
}

TEST_F(LateSessionTest, NewerWriterThatHasLeftInAnEarlierEpochFencesIt) {
  const auto old_client = connect_isolated_client();
  const auto new_client = connect_client(kSecondGateway, "new");
  ASSERT_EQ(write_block(*new_client), IoStatus::kOk);
  new_client->close([] {});
  world_.run_for(1s);
  restart_servers();
  heal_network();
  EXPECT_EQ(write_block(*old_client), IoStatus::kFenced);
}

TEST_F(LateSessionTest, NewerWriterFencesAClientWhoseLookupHasWaited) {
  const TimePoint accept_time = get_first_gateway_time();
  world_.run_for(1s);
  const auto new_client = connect_client(kSecondGateway, "new");
  ASSERT_EQ(write_block(*new_client), IoStatus::kOk);
  look_up_volume(kFirstGateway);
  EXPECT_EQ(write_block(*connect_client(kFirstGateway, "old", accept_time)), IoStatus::kFenced);
  EXPECT_EQ(write_block(*new_client), IoStatus::kOk);
}

TEST_F(LateSessionTest, NewerWriterFencesAClientWhoseLookupHasWaitedIfTheHeadRestarts) {
  const TimePoint accept_time = get_first_gateway_time();
  world_.run_for(1s);
  const auto new_client = connect_client(kSecondGateway, "new");
  ASSERT_EQ(write_block(*new_client), IoStatus::kOk);
  restart_servers();
  look_up_volume(kFirstGateway);
  EXPECT_EQ(write_block(*connect_client(kFirstGateway, "old", accept_time)), IoStatus::kFenced);
  EXPECT_EQ(write_block(*new_client), IoStatus::kOk);
}

TEST_F(LateSessionTest, NewerWriterFencesAClientWhoseLookupHasWaitedThroughAPowerLoss) {
  const TimePoint accept_time = get_first_gateway_time();
  world_.run_for(1s);
  const auto new_client = connect_client(kSecondGateway, "new");
  ASSERT_EQ(write_block(*new_client), IoStatus::kOk);
  world_.run_for(1s);
  restart_config_service_and_servers();
  world_.run_for(5s);
  look_up_volume(kFirstGateway);
  EXPECT_EQ(write_block(*connect_client(kFirstGateway, "old", accept_time)), IoStatus::kFenced);
  EXPECT_EQ(write_block(*new_client), IoStatus::kOk);
}

TEST_F(LateSessionTest, ClientWhoseLookupHasWaitedDoesNotOutrankANewerOneThatHasNotWritten) {
  const TimePoint accept_time = get_first_gateway_time();
  world_.run_for(1s);
  const auto new_client = connect_client(kSecondGateway, "new");
  restart_servers();
  look_up_volume(kFirstGateway);
  const auto old_client = connect_client(kFirstGateway, "old", accept_time);
  EXPECT_EQ(write_block(*new_client), IoStatus::kOk);
  EXPECT_EQ(write_block(*old_client), IoStatus::kFenced);
}

TEST_F(LateSessionTest, AttachFencesAClientWhoseLookupHasWaitedIfTheHeadRestarts) {
  const TimePoint accept_time = get_first_gateway_time();
  world_.run_for(1s);
  attach_gateway(kSecondGateway);
  restart_servers();
  look_up_volume(kFirstGateway);
  EXPECT_EQ(write_block(*connect_client(kFirstGateway, "old", accept_time)), IoStatus::kFenced);
}

TEST_F(LateSessionTest, NewestClientWritesIfItsLookupHasWaitedThroughAPowerLoss) {
  cluster_->get_network().isolate(kFirstGateway);
  attach_gateway(kSecondGateway);
  const auto old_client = connect_client(kSecondGateway, "old");
  ASSERT_EQ(write_block(*old_client), IoStatus::kOk);
  world_.run_for(1s);
  const TimePoint accept_time = get_first_gateway_time();
  restart_config_service_and_servers();
  heal_network();
  look_up_volume(kFirstGateway);
  EXPECT_EQ(write_block(*connect_client(kFirstGateway, "new", accept_time)), IoStatus::kOk);
  EXPECT_EQ(write_block(*old_client), IoStatus::kFenced);
}

// The other client may be a dead reader or a newer machine, so it must never write.
TEST_F(LateSessionTest, ClientWhoseLookupHasWaitedThroughAPowerLossFencesOneThatHasNotWritten) {
  const auto other_client = connect_client(kSecondGateway, "other");
  const TimePoint accept_time = get_first_gateway_time();
  restart_config_service_and_servers();
  world_.run_for(5s);
  look_up_volume(kFirstGateway);
  const auto client = connect_client(kFirstGateway, "waiting", accept_time);
  EXPECT_EQ(write_block(*other_client), IoStatus::kFenced);
  EXPECT_EQ(write_block(*client), IoStatus::kOk);
}

TEST_F(LateSessionTest, AttachFencesAClientWhoseLookupHasWaited) {
  const TimePoint accept_time = get_first_gateway_time();
  world_.run_for(1s);
  attach_gateway(kSecondGateway);
  look_up_volume(kFirstGateway);
  EXPECT_EQ(write_block(*connect_client(kFirstGateway, "old", accept_time)), IoStatus::kFenced);
}

TEST_F(LateSessionTest, NewestClientWritesIfItsHeadRestartsInItsPartition) {
  const auto old_client = start_unseen_writer();
  const auto new_client = connect_client(kFirstGateway, "new");
  restart_servers();
  heal_network();
  EXPECT_EQ(write_block(*new_client), IoStatus::kOk);
  EXPECT_EQ(write_block(*old_client), IoStatus::kFenced);
}

// A known issue: the client is the newest, but no running process can establish that.
TEST_F(LateSessionTest, NewestClientIsStillFencedIfHeadAndLeaderRestartInItsPartition) {
  const auto old_client = start_unseen_writer();
  const auto new_client = connect_client(kFirstGateway, "new");
  restart_config_service_and_servers();
  heal_network();
  EXPECT_EQ(write_block(*new_client), IoStatus::kFenced);

  attach_gateway(kFirstGateway);
  EXPECT_EQ(write_block(*new_client), IoStatus::kOk);
}

// The next gateway process does not know when the client connected.
TEST_F(LateSessionTest, KnownIssueNewestClientIsFencedIfItsGatewayRestartsInItsPartition) {
  const auto old_client = start_unseen_writer();
  connect_client(kFirstGateway, "new").reset();
  cluster_->stop_node(kFirstGateway, StopMode::kCrash);
  cluster_->start_node(kFirstGateway);
  heal_network();
  const auto new_client = connect_client(kFirstGateway, "new");
  EXPECT_EQ(write_block(*new_client), IoStatus::kFenced);

  attach_gateway(kFirstGateway);
  EXPECT_EQ(write_block(*new_client), IoStatus::kOk);
}

TEST_F(LateSessionTest, HeldWriteOfAKilledClientNeverLands) {
  auto killed_client = connect_isolated_client();
  killed_client->write_zeroes(0, kBlockSize, [](const IoResult&) {});
  const auto new_client = connect_client(kSecondGateway, "new");
  ASSERT_EQ(write_block(*new_client), IoStatus::kOk);
  // The gateway sees the end of a paused TCP connection only after it has sent the write.
  cluster_->get_node(kFirstGateway).client_store.exited_processes.insert("old");
  heal_network();
  killed_client->mark_socket_closed();
  killed_client.reset();
  std::optional<bool> is_hole;
  new_client->query_allocation(0, kBlockSize, 0,
                               [&](const IoResult& result) { is_hole = result.allocated.empty(); });
  world_.run_for(1s);
  EXPECT_EQ(is_hole, true);
  EXPECT_EQ(write_block(*new_client), IoStatus::kOk);
}

TEST_F(LateSessionTest, RandomClientsNeverWriteAfterALaterOne) {
  Random& random = world_.get_random();
  std::deque<std::unique_ptr<Attachment>> clients;  // Oldest first.
  for (int round = 0; round < 40; ++round) {
    cluster_->get_network().isolate(random.draw_choice({kFirstGateway, kSecondGateway}));
    for (int index = 0; index < 3; ++index) {
      clients.push_back(connect_client(random.draw_choice({kFirstGateway, kSecondGateway}),
                                       fmt::format("client {} {}", round, index)));
      if (random.draw_chance(0.15)) {
        restart_servers();
      }
    }
    heal_network();
    std::size_t writer_index = 0;
    for (int count = 0; count < 8; ++count) {
      const std::size_t index = random.draw_below(clients.size());
      if (write_block(*clients[index]) == IoStatus::kOk) {
        ASSERT_GE(index, std::exchange(writer_index, index)) << "round=" << round;
      }
    }
    while (clients.size() > 2) {
      clients.front()->mark_socket_closed();
      clients.pop_front();
    }
  }
}

TEST_F(LateSessionTest, FencedAnonymousReaderDoesNotFenceTheNextClientOfItsIdentity) {
  proto::ClientIdentity identity;
  identity.set_program("credential and address");
  Gateway& gateway = *cluster_->get_node(kFirstGateway).gateway;
  const auto reader = gateway.attach_volume(1, identity);
  world_.run_for(1s);
  const auto writer = connect_client(kSecondGateway, "writer");
  ASSERT_EQ(write_block(*writer), IoStatus::kOk);
  EXPECT_EQ(write_block(*gateway.attach_volume(1, identity)), IoStatus::kOk);
}

TEST_F(LateSessionTest, AttachOfAnotherGatewayFencesIt) {
  const auto old_client = connect_isolated_client();
  attach_gateway(kSecondGateway);
  heal_network();
  EXPECT_EQ(write_block(*old_client), IoStatus::kFenced);
}

TEST_F(LateSessionTest, AttachOfAnEarlierEpochFencesIt) {
  const auto old_client = connect_isolated_client();
  attach_gateway(kSecondGateway);
  restart_servers();
  heal_network();
  EXPECT_EQ(write_block(*old_client), IoStatus::kFenced);
}

TEST_F(LateSessionTest, AttachOfItsOwnGatewayDoesNotFenceItAfterARollback) {
  const auto client = connect_isolated_client();
  attach_gateway(kFirstGateway);
  world_.run_for(1s);
  stop_servers();
  cluster_->erase_disk(get_chain().back());
  start_servers();
  heal_network();
  EXPECT_EQ(write_block(*client), IoStatus::kOk);
}

TEST_F(LateSessionTest, AttachInAnOutageOfTheChainDoesNotFenceALaterClient) {
  stop_servers();
  EXPECT_FALSE(execute_admin_request(
      *cluster_, parse_admin_request("attach_volume { name: 'v1' gateway: 'gateway-1' }")));
  const auto client = connect_client(kFirstGateway, "new");
  start_servers();
  EXPECT_EQ(write_block(*client), IoStatus::kOk);
}

TEST_F(LateSessionTest, MigrationTargetThatConnectsInAnOutageOfTheChainTakesOver) {
  attach_gateway(kFirstGateway);
  const auto source = connect_client(kFirstGateway, "source");
  ASSERT_EQ(write_block(*source), IoStatus::kOk);
  world_.run_for(1s);
  stop_servers();
  look_up_volume(kSecondGateway);
  const auto target = connect_client(kSecondGateway, "target");
  start_servers();
  EXPECT_EQ(write_block(*source), IoStatus::kOk);
  EXPECT_EQ(write_block(*target), IoStatus::kOk);
  EXPECT_EQ(write_block(*source), IoStatus::kFenced);
}

}  // namespace
}  // namespace catena::sim
