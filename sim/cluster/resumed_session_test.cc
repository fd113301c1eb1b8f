// An anonymous client that may be a new one, in the session of an earlier one.

#include "sim/cluster/scenario_fixture.h"

namespace catena::sim {
namespace {

class ResumedSessionTest : public ScenarioTest {
 protected:
  // Leaves the session of an anonymous writer without a connection.
  void SetUp() override {
    start_cluster({});
    workload_->create_volume(kVolumeBlocks, {}, {});
    workload_->wait_until_idle("volume creation");
    cluster_->get_node(kFirstGateway).gateway->find_volume("v1", {}, [](const auto&) {});
    world_.run_for(1s);
    const auto client = connect_client("old", "");
    start_write(*client);
    world_.run_for(1s);
    ASSERT_EQ(std::exchange(statuses_, {}), std::vector{IoStatus::kOk});
  }

  std::unique_ptr<Attachment> connect_client(const std::string& program,
                                             const std::string& process) {
    Node& node = cluster_->get_node(kFirstGateway);
    proto::ClientIdentity identity;
    identity.set_program(program);
    identity.set_process(process);
    identity.set_accept_time_ns(node.process->get_loop().get_time().time_since_epoch().count());
    auto attachment = node.gateway->attach_volume(1, identity);
    world_.run_for(2s);
    return attachment;
  }

  // Its first read makes it look like a starting QEMU, so its first write renews its session.
  std::unique_ptr<Attachment> resume_session() {
    auto client = connect_client("old", "");
    client->read(0, kSectorSize, [](const IoResult&) {});
    world_.run_for(1s);
    return client;
  }

  void start_write(Attachment& client) {
    client.zero(0, kBlockSize,
                [this](const IoResult& result) { statuses_.push_back(result.status); });
  }

  std::vector<IoStatus> statuses_;
};

TEST_F(ResumedSessionTest, ClientOverwritesNoWriteThatArrivesDuringItsRenewal) {
  const auto new_client = connect_client("new", "new");
  const auto old_client = resume_session();
  start_write(*old_client);
  wait_for_message([](const Message& message) { return message.type == MessageType::kAppend; });
  start_write(*new_client);
  world_.run_for(1s);
  // The new client's write comes first, and at most one of the two may succeed.
  EXPECT_EQ(statuses_, (std::vector{IoStatus::kFenced, IoStatus::kOk}));
}

TEST_F(ResumedSessionTest, RenewalFencesNoClientThatConnectedLater) {
  const auto old_client = resume_session();
  const auto new_client = connect_client("new", "new");
  for (Attachment* client : {old_client.get(), new_client.get(), old_client.get()}) {
    start_write(*client);
    world_.run_for(1s);
  }
  EXPECT_EQ(statuses_, (std::vector{IoStatus::kOk, IoStatus::kOk, IoStatus::kFenced}));
}

}  // namespace
}  // namespace catena::sim
