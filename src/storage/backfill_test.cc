#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/probe.h"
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
  chain.open_session();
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

// One missed block in each map page, which the server with the index `cold_server` has to read.
void expect_paced_map_reads(std::uint32_t cold_server) {
  constexpr std::uint32_t kPageEntryCount = 64;
  constexpr std::uint64_t kPageCount = 12;
  constexpr std::uint64_t kBlocksPerSecond = 8;
  ScriptedChain chain(3, {.max_page_entries = kPageEntryCount});
  chain.change_chain({0, 1, 2});
  chain.open_session();
  const auto write_blocks = [&](std::uint64_t step, std::uint64_t count) {
    for (std::uint64_t index = 0; index < count; ++index) {
      ASSERT_EQ(chain.write_block(index * step, 'a'), ReplyStatus::kOk);
    }
  };
  const auto force_checkpoint = [&] {
    Store& store = chain.get_store(cold_server);
    const std::uint64_t expected_count = get_probe_counts()["store.checkpoint"] + 2;
    while (get_probe_counts()["store.checkpoint"] < expected_count) {
      store.set_metadata(ScriptedChain::kVolume + 1, "");
      store.remove_replica(ScriptedChain::kVolume + 1);
      store.sync([] {});
      chain.get_world().run_for(10ms);
    }
  };
  write_blocks(1, kPageCount * kPageEntryCount);
  chain.get_world().run_for(1s);
  chain.change_chain({0, 1});
  write_blocks(kPageEntryCount, kPageCount);
  chain.get_world().run_for(1s);
  force_checkpoint();
  chain.restart(cold_server);
  chain.change_chain({0, 1, 2});

  const Duration start_time = chain.get_world().get_time();
  const MemoryDisk::Counters& counters = chain.get_disk(cold_server).get_counters();
  const std::uint64_t previous_read_count = counters.read_count;
  EXPECT_EQ(chain.run_grant(0, 2, kBlocksPerSecond * kBlockSize, 20s).state(),
            proto::GrantReport::FINISHED);

  EXPECT_GE(counters.read_count - previous_read_count, kPageCount);
  const double granted_block_count =
      to_seconds(chain.get_world().get_time() - start_time) * kBlocksPerSecond;
  EXPECT_NEAR(granted_block_count, 2 * kPageCount, 3);
}

TEST(BackfillTest, GrantBoundsTheMapReadsOfTheSource) { expect_paced_map_reads(0); }

TEST(BackfillTest, GrantBoundsTheMapReadsOfTheDestination) { expect_paced_map_reads(2); }

TEST(BackfillTest, SourceReadsAheadAndSkipsNoBlockAfterAWrongPrediction) {
  constexpr std::uint64_t kBatchCount = 14;
  constexpr std::uint64_t kUnwrittenBlock = (11 * kMaxTransferBlockCount) + 5;
  constexpr Duration kReadLatency = 20ms;
  ScriptedChain chain(4);
  chain.change_chain({0, 1, 2});
  chain.open_session();
  for (std::uint64_t block = 0; block < kBatchCount * kMaxTransferBlockCount; ++block) {
    ASSERT_EQ(chain.write_block(block + (block >= kUnwrittenBlock ? 1 : 0), 'a'), ReplyStatus::kOk);
  }
  chain.change_chain({0, 1, 3});
  chain.get_world().run_for(3s);
  chain.get_disk(0).get_faults() = {kReadLatency, kReadLatency};

  const Duration start_time = chain.get_world().get_time();
  EXPECT_EQ(chain.run_grant(0, 3, 10 * kGiB, 5s).copied_bytes(),
            kBatchCount * kMaxTransferBlockCount * kBlockSize);
  EXPECT_LT(chain.get_world().get_time() - start_time, kBatchCount * kReadLatency * 3 / 4);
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
