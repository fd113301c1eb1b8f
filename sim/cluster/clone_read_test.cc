// Requests of a clone that cross its ancestors.
#include "base/probe.h"
#include "sim/cluster/clone_fixture.h"

namespace catena::sim {
namespace {

class CloneReadTest : public CloneTest {
 protected:
  void stop_image_servers() {
    const std::vector<NodeId> servers = list_members("image");
    ASSERT_EQ(std::ranges::find_first_of(servers, list_members("clone")), servers.end());
    for (const NodeId server : servers) {
      cluster_->stop_node(server, StopMode::kCrash);
    }
  }

  // Starts a read, a query and a write of a sector, all of which need the parent. Each completion
  // owns `resource`.
  void start_requests(const std::shared_ptr<int>& resource) {
    const auto completion = [this, resource](const IoResult& result) {
      statuses_.push_back(result.status);
    };
    attachment_->read(0, kImageBlocks * kBlockSize, completion);
    attachment_->query_allocation(0, kImageBlocks * kBlockSize, 0, completion);
    attachment_->write(0, Buffer::copy_from(to_bytes(std::string(kSectorSize, 'A'))), completion);
    world_.run_for(1s);
    ASSERT_TRUE(statuses_.empty());
  }

  std::vector<IoStatus> statuses_;
};

TEST_F(CloneReadTest, RevertBetweenTheTwoQueriesMakesNoHole) {
  start_with_clone();
  clones_->preferred_gateway = kSecondGateway;
  clones_->create_snapshot("clone@start");
  clones_->write_sectors("clone", {kFirstBlock});
  clones_->wait_until_idle();
  connect_client("clone");
  ASSERT_EQ(read_first_block().status, IoStatus::kOk);
  std::optional<IoResult> result;
  attachment_->query_allocation(0, kBlockSize, 0,
                                [&](IoResult value) { result = std::move(value); });
  // The changes reach the gateway, but its second query does not reach the chain.
  wait_for_message([](const Message& message) { return message.type == MessageType::kReadReply; });
  for (const NodeId server : list_members("clone")) {
    cluster_->get_network().block_link(kFirstGateway, server);
  }
  clones_->revert_volume("clone@start");
  clones_->wait_until_idle();
  ASSERT_FALSE(result.has_value());

  cluster_->get_network().heal();
  ASSERT_TRUE(world_.run_until([&] { return result.has_value(); }, 60s));
  ASSERT_EQ(result.value().status, IoStatus::kOk);
  EXPECT_EQ(result.value().allocated, (std::vector<Interval>{{0, kBlockSize}}));
}

TEST_F(CloneReadTest, DisconnectFreesWhatWaitsForTheParentAndSparesTheOtherReader) {
  start_with_clone();
  connect_client("clone");
  const std::unique_ptr<Attachment> other = std::move(attachment_);
  connect_client("clone");
  ASSERT_NO_FATAL_FAILURE(stop_image_servers());
  const auto resource = std::make_shared<int>();
  ASSERT_NO_FATAL_FAILURE(start_requests(resource));
  other->read(kBlockSize, kBlockSize,
              [&](const IoResult& result) { statuses_.push_back(result.status); });
  world_.run_for(1s);

  const std::uint64_t cancelled_count = get_probe_counts()["gateway.orphaned_request_cancelled"];
  attachment_ = nullptr;
  EXPECT_EQ(resource.use_count(), 1);
  // Their requests to the parent end too.
  EXPECT_GT(get_probe_counts()["gateway.orphaned_request_cancelled"], cancelled_count);
  start_servers();
  ASSERT_TRUE(world_.run_until([&] { return !statuses_.empty(); }, 60s));
  EXPECT_EQ(statuses_, std::vector{IoStatus::kOk});
}

TEST_F(CloneReadTest, DeletionOfTheCloneFailsWhatWaitsForTheParent) {
  start_with_clone();
  connect_client("clone");
  ASSERT_NO_FATAL_FAILURE(stop_image_servers());
  ASSERT_NO_FATAL_FAILURE(start_requests(nullptr));
  ASSERT_EQ(execute_request("delete_volume { name: 'clone' force: true }"), "");
  world_.run_for(2s);
  EXPECT_EQ(statuses_, std::vector(3, IoStatus::kDeleted));
}

TEST_F(CloneReadTest, RewrittenCloneNeedsNoParentForItsAllocation) {
  start_with_clone();
  clones_->write_sectors("clone", {{0, kImageSectors}});
  clones_->write_sectors("clone", {kFirstBlock}, /*is_zeroing=*/true);
  clones_->wait_until_idle();
  ASSERT_NO_FATAL_FAILURE(stop_image_servers());
  clones_->verify_views({"clone"});
  clones_->flatten_volume("clone");
  wait_until_released("clone");
}

}  // namespace
}  // namespace catena::sim
