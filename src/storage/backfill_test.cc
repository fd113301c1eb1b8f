#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "chain/block_client.h"
#include "storage/testing/scripted_chain.h"
#include "wire/codec.h"

namespace catena {
namespace {

TEST(BackfillTest, CopyDoesNotWaitARoundTripForEachBatch) {
  constexpr std::uint64_t kBatchCount = 14;
  constexpr Duration kRoundTrip = 3ms;
  ScriptedChain chain(4);
  chain.change_chain({0, 1, 2});
  chain.acquire_volume();
  for (std::uint64_t block = 0; block < kBatchCount * kMaxTransferBlockCount; ++block) {
    ASSERT_EQ(chain.write_block(block, 'a'), ReplyStatus::kOk);
  }
  chain.change_chain({0, 1, 3});
  chain.get_network().get_options() = {kRoundTrip / 2, kRoundTrip * 11 / 20};

  const Duration start_time = chain.get_world().get_time();
  const proto::GrantReport report = chain.run_grant(0, 3, 10 * kGiB, 5s);

  EXPECT_EQ(report.state(), proto::GrantReport::FINISHED);
  EXPECT_EQ(report.copied_bytes(), kBatchCount * kMaxTransferBlockCount * kBlockSize);
  EXPECT_LT(chain.get_world().get_time() - start_time, kBatchCount * kRoundTrip * 2 / 3);
}

TEST(BackfillTest, ClientIgnoresAContinuationOfALostReply) {
  const NodeId source = ScriptedChain::get_node(0);
  sim::World world(1);
  sim::Network network(world);
  sim::Process process(network, ScriptedChain::get_node(1));
  proto::BlockReply reply;
  network.set_send_observer([&](const sim::Message& message) {
    reply.set_request_id(parse_protobuf<proto::BlockRequest>(message.body)->request_id());
  });
  BlockClient client(process.get_loop(), process.get_transport());
  std::vector<std::uint64_t> next_blocks;
  client.fetch(source, {.range = {0, 100}, .versions = {{1, 2}}, .max_continuation_count = 9}, 1s,
               [&](const Result<FetchedBlocks>& fetched) {
                 next_blocks.push_back(fetched ? fetched->next_block : 0);
               });

  reply.set_has_continuation(true);
  for (const Interval range : {Interval{0, 10}, Interval{10, 20}, Interval{30, 40}}) {
    reply.set_continued_block(range.begin);
    reply.set_next_block(range.end);
    const auto size = static_cast<std::uint32_t>(reply.ByteSizeLong());
    const std::string body =
        std::string(to_string_view(get_object_bytes(size))) + reply.SerializeAsString();
    client.handle_reply(source, Buffer::copy_from(to_bytes(body)));
  }
  world.run_for(2s);

  EXPECT_THAT(next_blocks, testing::ElementsAre(10, 20, 0));
}

}  // namespace
}  // namespace catena
