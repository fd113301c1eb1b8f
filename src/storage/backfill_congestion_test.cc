#include <gtest/gtest.h>

#include "storage/testing/scripted_chain.h"
#include "wire/codec.h"

namespace catena {
namespace {

// Every echo reports a credit of 0, so almost nothing is added to the required rate.
TEST(BackfillCongestionTest, CongestedSourceSendsAtTheRequiredRate) {
  constexpr std::uint64_t kRequiredRate = 512 * kKiB;
  constexpr std::uint64_t kBlockCount = 900;
  ScriptedChain chain(4);
  chain.change_chain({0, 1, 2});
  chain.open_session();
  for (std::uint64_t block = 0; block < kBlockCount; ++block) {
    ASSERT_EQ(chain.write_block(block, 'a'), ReplyStatus::kOk);
  }
  chain.change_chain({0, 1, 3});
  chain.get_network().set_send_observer([&](const sim::Message& message) {
    if (message.type == MessageType::kBackfillProbeReply) {
      proto::BackfillProbe echo = parse_protobuf<proto::BackfillProbe>(message.body).value();
      echo.clear_credit_bytes();
      // Clears the value bits of the varint that follows the id and one tag.
      for (std::byte& byte : message.body.get_bytes().subspan(echo.ByteSizeLong() + 1)) {
        byte &= std::byte{0x80};
      }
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
