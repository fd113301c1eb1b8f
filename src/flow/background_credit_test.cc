#include "flow/background_credit.h"

#include <gtest/gtest.h>

#include "sim/runtime/process.h"

namespace catena {
namespace {

class BackgroundCreditTest : public testing::Test {
 protected:
  // Returns how many replies of one block `receiver` has credit for.
  std::uint64_t send_replies(NodeId receiver) {
    std::uint64_t count = 0;
    for (; credit_.is_open(receiver); ++count) {
      credit_.record_reply(receiver, kBlockSize);
    }
    return count;
  }

  void echo_probe(std::uint64_t id, std::uint64_t credit_bytes) {
    proto::BackfillProbe reply;
    reply.set_id(id);
    reply.set_credit_bytes(credit_bytes);
    credit_.handle_probe_reply(receiver_, reply);
  }

  const NodeId receiver_ = make_node_id(Role::kStorage, 1);
  sim::World world_{1};
  sim::Network network_{world_};
  sim::Process process_{network_, make_node_id(Role::kStorage, 0)};
  CreditController controller_{process_.get_loop().get_time()};
  BackgroundCredit credit_{process_.get_loop(), process_.get_transport(), controller_, [] {}};
};

TEST_F(BackgroundCreditTest, EchoReturnsItsCostAndSetsTheCreditOfItsReceiver) {
  EXPECT_EQ(send_replies(receiver_), 4);
  echo_probe(1, 10 * kBlockSize);
  EXPECT_EQ(send_replies(receiver_), 7);
  echo_probe(2, 0);
  EXPECT_EQ(send_replies(receiver_), 0);
  EXPECT_EQ(send_replies(make_node_id(Role::kStorage, 2)), 4);
}

TEST_F(BackgroundCreditTest, ReopensAfterLostProbesAndAfterACreditOfZero) {
  send_replies(receiver_);
  echo_probe(1, 0);
  world_.run_for(1s);
  EXPECT_EQ(send_replies(receiver_), 4);
}

}  // namespace
}  // namespace catena
