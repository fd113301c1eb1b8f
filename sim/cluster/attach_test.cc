// `volume attach` for a client whose session is not open in the chain, or is about to close.

#include "sim/checks/message_body.h"
#include "sim/cluster/scenario_fixture.h"

namespace catena::sim {
namespace {

class AttachTest : public ScenarioTest {
 protected:
  void SetUp() override {
    start_cluster({});
    workload_->create_volume(kVolumeBlocks, {}, {});
    workload_->wait_until_idle("volume creation");
    cluster_->get_node(kFirstGateway).gateway->find_volume("v1", {}, [](const auto&) {});
    world_.run_for(500ms);
  }

  // A pinned client keeps its generation when it returns.
  std::unique_ptr<Attachment> connect_client(const std::string& process) {
    proto::ClientIdentity identity;
    identity.set_program(process);
    identity.set_process(process);
    identity.set_pinned_volume_id(1);
    auto attachment = cluster_->get_node(kFirstGateway).gateway->attach_volume(1, identity);
    world_.run_for(1s);
    return attachment;
  }

  std::unique_ptr<Attachment> start_writer(const std::string& process) {
    auto attachment = connect_client(process);
    EXPECT_EQ(write_block(*attachment), IoStatus::kOk);
    return attachment;
  }

  static void close_socket(std::unique_ptr<Attachment> attachment) {
    attachment->mark_socket_closed();
  }

  IoStatus write_block(Attachment& attachment) {
    std::optional<IoStatus> status;
    attachment.zero(0, kBlockSize, [&](const IoResult& result) { status = result.status; });
    EXPECT_TRUE(world_.run_until([&] { return status.has_value(); }, 60s));
    return status.value_or(IoStatus::kInvalid);
  }

  void attach_gateway() {
    world_.run_for(1s);
    ASSERT_TRUE(execute_admin_request(
        *cluster_, parse_admin_request(fmt::format("attach_volume {{ name: 'v1' gateway: '{}' }}",
                                                   kFirstGateway))));
    world_.run_for(1s);
  }

  void restart_gateway() {
    cluster_->stop_node(kFirstGateway, StopMode::kCrash);
    cluster_->start_node(kFirstGateway);
    world_.run_for(2s);
    cluster_->get_node(kFirstGateway).gateway->find_volume("v1", {}, [](const auto&) {});
    world_.run_for(2s);
  }

  // The gateway stops before it gets the reply.
  void close_session_without_reply(std::unique_ptr<Attachment> attachment) {
    close_socket(std::move(attachment));
    wait_for_message([](const Message& message) {
      return message.type == MessageType::kWriteReply &&
             get_header<WriteReply>(message).operation == Operation::kCloseSession;
    });
    restart_gateway();
  }
};

TEST_F(AttachTest, ClientKeepsItsGenerationIfTheReplyToItsCloseIsLost) {
  auto client = start_writer("client");
  attach_gateway();
  close_session_without_reply(std::move(client));
  EXPECT_EQ(write_block(*connect_client("client")), IoStatus::kOk);
}

TEST_F(AttachTest, OlderClientDoesNotInheritTheGenerationOfAClosedSession) {
  close_socket(start_writer("old"));
  auto client = start_writer("new");
  attach_gateway();
  close_session_without_reply(std::move(client));
  EXPECT_EQ(write_block(*connect_client("old")), IoStatus::kFenced);
}

// A restarted gateway opens and closes the session of every absent client.
TEST_F(AttachTest, ReturningClientIsSelectedAfterOtherSessionsHaveClosed) {
  close_socket(start_writer("client"));
  attach_gateway();
  restart_gateway();
  EXPECT_EQ(write_block(*connect_client("client")), IoStatus::kOk);
}

TEST_F(AttachTest, ReturningClientIsNotSelectedAfterANewerOne) {
  close_socket(start_writer("old"));
  attach_gateway();
  close_socket(start_writer("new"));
  EXPECT_EQ(write_block(*connect_client("old")), IoStatus::kFenced);
}

// Only the head's memory shows that the attachment has selected nobody.
TEST_F(AttachTest, KnownIssueReturningClientIsFencedAfterARestartOfTheHead) {
  close_socket(start_writer("client"));
  attach_gateway();
  stop_servers();
  start_servers();
  const auto client = connect_client("client");
  EXPECT_EQ(write_block(*client), IoStatus::kFenced);
  attach_gateway();
  EXPECT_EQ(write_block(*client), IoStatus::kOk);
}

}  // namespace
}  // namespace catena::sim
