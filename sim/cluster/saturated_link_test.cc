// Long queues between the servers, which lose no message.

#include "sim/cluster/scenario_fixture.h"

namespace catena::sim {
namespace {

class SaturatedLinkTest : private LinkModel, public ScenarioTest {
 protected:
  SaturatedLinkTest() {
    start_with_volume();
    world_.run_for(3s);
    cluster_->get_network().set_link_model(this);
  }

  Duration queueing_delay_{0};

 private:
  std::optional<Duration> transmit_message(NodeId sender, NodeId receiver,
                                           std::size_t /*byte_count*/) override {
    return get_role(sender) == Role::kStorage && get_role(receiver) == Role::kStorage
               ? queueing_delay_
               : 0ns;
  }
  [[nodiscard]] bool is_blocked(NodeId /*sender*/, NodeId /*receiver*/) const override {
    return false;
  }
};

TEST_F(SaturatedLinkTest, WriteGetsCreditThatTakesOverASecond) {
  queueing_delay_ = 400ms;
  get_guest().write({0, kMaxTransferBlockCount * kSectorsPerBlock});
  workload_->wait_until_idle("six hops", 3s);
}

}  // namespace
}  // namespace catena::sim
