// The messages with which a returning server rejoins a working chain.

#include <map>

#include "sim/checks/message_body.h"
#include "sim/cluster/scenario_fixture.h"
#include "wire/chain.pb.h"

namespace catena::sim {
namespace {

class RejoinTest : public ScenarioTest {
 protected:
  // Has the tail miss a write, and starts it again.
  void restart_tail() {
    const NodeId tail = start_with_volume().back();
    cluster_->stop_node(tail, StopMode::kCrash);
    complete_write(kFirstBlock);
    world_.run_for(5s);
    cluster_->start_node(tail);
  }
};

TEST_F(RejoinTest, SealsTheJoiningServerInItsProbeAndNeedsOneCommitForEachLink) {
  restart_tail();
  std::map<MessageType, int> counts;
  cluster_->set_message_observer([&](const Message& message) { ++counts[message.type]; });
  wait_until_healthy(*cluster_);
  cluster_->set_message_observer(nullptr);
  EXPECT_EQ(counts[MessageType::kChangeRequest], 7);
  EXPECT_EQ(counts[MessageType::kLogRequest], 0);
  EXPECT_EQ(counts[MessageType::kProgress], 0);
  EXPECT_EQ(counts[MessageType::kCommit], 2);
  check_healing();
}

TEST_F(RejoinTest, EachMemberReportsThePrepareAndTheActivationInOneStatus) {
  restart_tail();
  wait_for_message(
      [](const Message& message) { return message.type == MessageType::kChangeRequest; });
  const Epoch epoch = cluster_->get_metadata().find_volume(1)->volume().epoch();
  std::map<NodeId, int> status_counts;
  cluster_->set_message_observer([&](const Message& message) {
    if (message.type != MessageType::kServerReports) {
      return;
    }
    const auto reports = parse_body<proto::ServerReports>(message);
    for (const proto::ReplicaStatus& status : reports.statuses()) {
      status_counts[message.sender] += status.sealed_epoch() > epoch ? 1 : 0;
    }
  });
  wait_until_healthy(*cluster_);
  cluster_->set_message_observer(nullptr);
  for (const NodeId member : get_chain()) {
    EXPECT_EQ(status_counts[member], 1);
  }
}

}  // namespace
}  // namespace catena::sim
