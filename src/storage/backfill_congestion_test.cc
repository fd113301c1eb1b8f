#include <gtest/gtest.h>

#include "chain/backfill_window.h"
#include "storage/testing/scripted_chain.h"
#include "wire/codec.h"

namespace catena {
namespace {

// A window whose replies and probes cross one FIFO link.
class BackfillWindowTest : public testing::Test {
 protected:
  BackfillWindowTest() {
    network_.set_send_observer([this](const sim::Message& message) {
      const TimePoint now = loop_.get_time();
      const Duration delay = std::max<Duration>(link_free_time_ - now, 0ns);
      link_free_time_ = now + delay + from_seconds(kReplyBytes / link_rate_);
      longest_queue_ = std::max(longest_queue_, delay);
      proto::BackfillProbe reply = parse_protobuf<proto::BackfillProbe>(message.body).value();
      reply.set_is_disk_slow(is_receiver_slow_);
      if (is_receiver_alive_) {
        loop_.start_timer(link_free_time_ - now + draw_round_trip(), [this, reply] {
          window_.handle_message(receiver_, MessageType::kBackfillProbeReply,
                                 Buffer::copy_from(to_bytes(reply.SerializeAsString())));
        });
      }
    });
  }

  Duration draw_round_trip() {
    return kRoundTrip + world_.get_random().draw_duration(0ns, jitter_);
  }

  void record_guest_latencies() {
    for (int count = 0; count < 100; ++count) {
      window_.record_guest_latency(draw_round_trip() + draw_round_trip());
    }
  }

  void send_replies() {
    while (window_.is_open()) {
      sent_bytes_ += kReplyBytes;
      window_.record_reply(receiver_, kReplyBytes);
    }
  }

  // Returns the share of the link that was used in one second, after one to adapt.
  double measure_utilization() {
    send_replies();
    world_.run_for(1s);
    sent_bytes_ = 0;
    longest_queue_ = 0ns;
    world_.run_for(1s);
    return sent_bytes_ / link_rate_;
  }

  static constexpr double kReplyBytes = kBlockSize;
  static constexpr Duration kRoundTrip = 1ms;

  const NodeId receiver_ = ScriptedChain::get_node(1);
  sim::World world_{1};
  sim::Network network_{world_};
  sim::Process process_{network_, ScriptedChain::get_node(0)};
  EventLoop& loop_ = process_.get_loop();
  BackfillWindow window_{loop_, process_.get_transport(), [this] { send_replies(); }};
  double link_rate_ = 100.0 * kMiB;
  Duration jitter_{};  // Of a round trip, whatever is queued.
  bool is_receiver_slow_ = false;
  bool is_receiver_alive_ = true;
  TimePoint link_free_time_;
  Duration longest_queue_{};
  double sent_bytes_ = 0;
};

TEST_F(BackfillWindowTest, UsesTheLinkWithAShortQueueAlsoAfterItSlowsDown) {
  EXPECT_GT(measure_utilization(), 0.9);
  EXPECT_LT(longest_queue_, 2ms);
  link_rate_ /= 10;
  EXPECT_GT(measure_utilization(), 0.8);
  EXPECT_LT(longest_queue_, 2ms);
}

TEST_F(BackfillWindowTest, ToleratesOnlyTheJitterThatGuestsHadBeforeTheReplies) {
  jitter_ = 10ms;
  world_.run_for(2s);
  EXPECT_LT(measure_utilization(), 0.01);
  record_guest_latencies();
  EXPECT_LT(measure_utilization(), 0.01);

  window_.set_disk_slow(true);
  world_.run_for(2s);
  record_guest_latencies();
  window_.set_disk_slow(false);
  EXPECT_GT(measure_utilization(), 0.2);
  EXPECT_LT(longest_queue_, jitter_);
}

TEST_F(BackfillWindowTest, YieldsToASlowDiskAtEitherEnd) {
  is_receiver_slow_ = true;
  EXPECT_LT(measure_utilization(), 0.01);
  is_receiver_slow_ = false;
  window_.set_disk_slow(true);
  EXPECT_EQ(measure_utilization(), 0);
  window_.set_disk_slow(false);
  EXPECT_GT(measure_utilization(), 0.9);
}

TEST_F(BackfillWindowTest, ReopensAfterLostProbes) {
  is_receiver_alive_ = false;
  EXPECT_LT(measure_utilization(), 0.01);
  is_receiver_alive_ = true;
  EXPECT_GT(measure_utilization(), 0.9);
}

// Every probe is late, so the window adds almost nothing to the required rate.
TEST(BackfillCongestionTest, CongestedSourceSendsAtTheRequiredRate) {
  constexpr std::uint64_t kRequiredRate = 512 * kKiB;
  constexpr std::uint64_t kBlockCount = 900;
  ScriptedChain chain(4);
  chain.change_chain({0, 1, 2});
  chain.acquire_volume();
  for (std::uint64_t block = 0; block < kBlockCount; ++block) {
    ASSERT_EQ(chain.write_block(block, 'a'), ReplyStatus::kOk);
  }
  chain.change_chain({0, 1, 3});
  chain.get_network().set_send_observer([&](const sim::Message& message) {
    if (message.type == MessageType::kBackfillProbeReply) {
      chain.get_network().get_options() = {10ms, 11ms};
    }
  });

  const Duration start_time = chain.get_world().get_time();
  const proto::GrantReport report =
      chain.run_grant(0, 3, 100 * kMiB, 20s, proto::Grant::BACKFILL, (100 * kMiB) - kRequiredRate);
  chain.get_network().set_send_observer(nullptr);

  EXPECT_EQ(report.state(), proto::GrantReport::FINISHED);
  const double rate = static_cast<double>(report.copied_bytes()) /
                      to_seconds(chain.get_world().get_time() - start_time);
  EXPECT_GE(rate, 0.95 * kRequiredRate);
  EXPECT_LE(rate, 1.5 * kRequiredRate);
}

}  // namespace
}  // namespace catena
