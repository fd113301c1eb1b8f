#include <gtest/gtest.h>

#include "storage/testing/scripted_chain.h"

namespace catena {
namespace {

TEST(ProbeHandlerTest, ProbeThatWaitsForAHungReadEndsWithItsServer) {
  constexpr std::uint32_t kTail = 1;
  ScriptedChain chain(2);
  chain.change_chain({0, kTail});
  chain.acquire_volume();
  ASSERT_EQ(chain.send_write(chain.make_request(Operation::kWrite, 0, 32 * kBlockSize), 'a', 0),
            ReplyStatus::kOk);
  chain.get_world().run_for(10s);
  MemoryDisk& disk = chain.get_disk(kTail);
  disk.get_faults() = {.min_latency = 10s, .max_latency = 10s};
  const std::uint64_t read_count = disk.get_counters().read_count;
  chain.send_read(kTail, 0);
  ASSERT_TRUE(
      chain.get_world().run_until([&] { return disk.get_counters().read_count > read_count; }, 1s));
  disk.get_faults() = {};
  for (int index = 0; index < 2; ++index) {
    chain.send_probe(kTail);
    chain.get_world().run_for(3s);
  }
  ASSERT_EQ(chain.count_probe_replies(kTail), 3);  // The second probe has only its echo.

  chain.destroy_server(kTail);
  const std::uint64_t write_count = disk.get_counters().write_count;
  chain.get_world().run_for(10s);
  EXPECT_EQ(disk.get_counters().write_count, write_count);
  EXPECT_EQ(chain.count_probe_replies(kTail), 3);
}

}  // namespace
}  // namespace catena
