// An anonymous client that may be a new one, in the session of an earlier one.

#include "sim/cluster/scenario_fixture.h"

namespace catena::sim {
namespace {

// Its first read makes it look like a starting QEMU, so its first write renews its session.
TEST_F(ScenarioTest, ResumedClientOverwritesNoWriteThatArrivesDuringItsRenewal) {
  start_cluster({});
  workload_->create_volume(kVolumeBlocks, {}, {});
  workload_->wait_until_idle("volume creation");
  Gateway& gateway = *cluster_->get_node(kFirstGateway).gateway;
  gateway.find_volume("v1", {}, [](const auto&) {});
  world_.run_for(1s);
  const auto connect_client = [&](const std::string& program, const std::string& process) {
    proto::ClientIdentity identity;
    identity.set_program(program);
    identity.set_process(process);
    auto attachment = gateway.attach_volume(1, identity);
    world_.run_for(2s);
    return attachment;
  };
  std::vector<IoStatus> statuses;
  const auto record_status = [&](const IoResult& result) { statuses.push_back(result.status); };

  auto old_client = connect_client("old", "");
  old_client->zero(0, kBlockSize, record_status);
  world_.run_for(1s);
  old_client.reset();
  const auto new_client = connect_client("new", "new");
  old_client = connect_client("old", "");
  old_client->read(0, kSectorSize, record_status);
  world_.run_for(1s);
  ASSERT_EQ(std::exchange(statuses, {}), std::vector(2, IoStatus::kOk));

  old_client->zero(0, kBlockSize, record_status);
  wait_for_message([](const Message& message) { return message.type == MessageType::kAppend; });
  new_client->zero(0, kBlockSize, record_status);
  world_.run_for(1s);
  // The new client's write comes first, and at most one of the two may succeed.
  EXPECT_EQ(statuses, (std::vector{IoStatus::kFenced, IoStatus::kOk}));
}

}  // namespace
}  // namespace catena::sim
