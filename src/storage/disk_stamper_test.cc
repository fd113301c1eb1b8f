#include <gtest/gtest.h>

#include "storage/testing/scripted_chain.h"
#include "wire/stamp.h"

namespace catena {
namespace {

constexpr std::uint32_t kServer = 1;

class DiskStamperTest : public ::testing::Test {
 protected:
  DiskStamperTest() {
    chain_.change_chain({0, kServer});
    chain_.acquire_volume();
    exchange_stamps();
  }

  // Acts as the leader for one tick. Returns whether the server has stored a new stamp.
  bool exchange_stamps() {
    const proto::DiskStamp echo =
        chain_.offer_stamp(kServer, recorded_, make_stamp_value(term_, ++tick_));
    const bool is_new = echo.value() > recorded_.value();
    if (is_new) {
      recorded_ = echo;
    }
    return is_new;
  }

  // Returns a copy of the disk from before a write that a recorded stamp covers.
  DiskImage make_old_image() {
    DiskImage image = chain_.get_image(kServer);
    EXPECT_EQ(chain_.write_block(0, 'a'), ReplyStatus::kOk);
    EXPECT_TRUE(exchange_stamps());
    return image;
  }

  proto::Freshness restart_server(const DiskImage* image = nullptr) {
    chain_.restart(kServer, image);
    exchange_stamps();
    return get_freshness();
  }

  proto::Freshness get_freshness() { return chain_.get_status(kServer).freshness(); }

  ScriptedChain chain_{2};
  proto::DiskStamp recorded_;
  std::uint64_t term_ = 1;
  std::uint32_t tick_ = 0;
};

TEST_F(DiskStamperTest, IdleServerStoresOneStampInEachTerm) {
  chain_.get_world().run_for(10s);
  const std::uint64_t write_count = chain_.get_disk(kServer).get_counters().write_count;
  EXPECT_FALSE(exchange_stamps());
  EXPECT_EQ(chain_.get_disk(kServer).get_counters().write_count, write_count);
  ++term_;
  EXPECT_TRUE(exchange_stamps());
  EXPECT_FALSE(exchange_stamps());
}

TEST_F(DiskStamperTest, CurrentDiskIsFreshAfterAPowerLoss) {
  make_old_image();
  EXPECT_EQ(restart_server(), proto::FRESH);
  EXPECT_FALSE(exchange_stamps());
}

TEST_F(DiskStamperTest, OldDiskStaysStaleUntilItsNextActivation) {
  const DiskImage image = make_old_image();
  const std::uint64_t original_value = recorded_.value();
  EXPECT_EQ(restart_server(&image), proto::STALE);
  ASSERT_GT(recorded_.value(), original_value);
  EXPECT_EQ(restart_server(), proto::STALE);
  chain_.prepare_chain({0, kServer});
  EXPECT_EQ(get_freshness(), proto::STALE);
  chain_.change_chain({0, kServer});
  EXPECT_EQ(restart_server(), proto::FRESH);
}

TEST_F(DiskStamperTest, OriginalDiskIsFreshAfterAnOldOneHasBeenStamped) {
  const DiskImage old_image = make_old_image();
  const DiskImage original_image = chain_.get_image(kServer);
  ASSERT_EQ(restart_server(&old_image), proto::STALE);
  EXPECT_EQ(restart_server(&original_image), proto::FRESH);
  EXPECT_EQ(restart_server(&old_image), proto::STALE);
}

TEST_F(DiskStamperTest, DiskWithoutARecordedStampStaysUnknown) {
  recorded_.Clear();
  EXPECT_EQ(restart_server(), proto::FRESHNESS_UNKNOWN);
  EXPECT_EQ(restart_server(), proto::FRESHNESS_UNKNOWN);
}

TEST_F(DiskStamperTest, RunningReplicaStaysFreshWhenTheRecordIsLost) {
  recorded_.Clear();
  EXPECT_TRUE(exchange_stamps());
  EXPECT_EQ(restart_server(), proto::FRESH);
}

TEST_F(DiskStamperTest, StampOfAnEarlierProcessIsNotEchoed) {
  chain_.restart(kServer);
  EXPECT_EQ(chain_.offer_stamp(kServer, {}, 0).value(), 0);
}

}  // namespace
}  // namespace catena
