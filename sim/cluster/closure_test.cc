// Failures of the config service during an unforced deletion of a volume that has a clone.

#include "sim/checks/message_body.h"
#include "sim/cluster/clone_fixture.h"

namespace catena::sim {
namespace {

class ClosureTest : public CloneTest {
 protected:
  ClosureTest() {
    start_with_clone();
    world_.run_for(10s);
    connect_client("clone");
    parent_id_ = get_record("image").spec().id();
    parent_epoch_ = get_record("image").epoch();
  }

  // Returns when the leader sends the first seals.
  void start_deletion() {
    submit_admin_request(*cluster_, parse_admin_request("delete_volume { name: 'image' }"),
                         [](const auto&) {});
    wait_for_message([](const Message& message) {
      return message.type == MessageType::kServerCommands &&
             !parse_body<proto::ServerCommands>(message).seals().empty();
    });
  }

  const proto::Volume& get_parent() {
    return cluster_->get_metadata().find_volume(parent_id_)->volume();
  }

  VolumeId parent_id_;
  Epoch parent_epoch_;
};

// The parameter is the number of 200 us intervals from the first seal to the outage.
class ClosureOutageTest : public ClosureTest, public ::testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(EachStep, ClosureOutageTest, ::testing::Range(0, 40));

TEST_P(ClosureOutageTest, CloneReadsItsParentAndNoEpochOfADeletedParentAdmitsClients) {
  start_deletion();
  world_.run_for(GetParam() * 200us);
  stop_config_service();
  bool is_parent_open = false;
  cluster_->set_message_observer([&](const Message& message) {
    if (message.type == MessageType::kChangeRequest) {
      const auto request = parse_body<proto::ChangeRequest>(message);
      is_parent_open |= request.has_activation() && !request.activation().spec().is_hidden();
    }
  });
  world_.run_for(5s);
  cluster_->set_message_observer(nullptr);
  EXPECT_FALSE(is_parent_open);
  EXPECT_EQ(read_first_block().status, IoStatus::kOk);

  start_config_service();
  EXPECT_TRUE(world_.run_until([this] { return get_parent().epoch() > parent_epoch_; }, 30s));
  attachment_.reset();
  clones_->verify_views({"clone"});
  clones_->wait_until_idle();
}

TEST_F(ClosureTest, CloneReadsItsParentWhileTheDeletionCannotCommit) {
  start_deletion();
  cluster_->get_metadata_cluster().get_options().maximum_commit_latency = 1h;
  world_.run_for(8s);
  EXPECT_EQ(read_first_block().status, IoStatus::kOk);
}

}  // namespace
}  // namespace catena::sim
