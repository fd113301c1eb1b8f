#include "bench/volume_model.h"

#include <gtest/gtest.h>

#include <random>
#include <vector>

namespace catena::bench {
namespace {

class VolumeModelTest : public ::testing::Test {
 protected:
  Access begin(AccessKind kind, std::uint64_t offset = 0, std::uint32_t length = kBlockSize) {
    Access access{kind, offset, length};
    model_.begin_access(access);
    return access;
  }
  Access write(std::uint64_t offset = 0, std::uint32_t length = kBlockSize) {
    Access access = begin(AccessKind::kWrite, offset, length);
    model_.finish_write(access);
    return access;
  }
  [[nodiscard]] std::vector<std::byte> get_data(const Access& write) const {
    std::vector<std::byte> data(kBlockSize);
    pattern_.fill(data, write.offset / kBlockSize * kBlockSize, write.version);
    return data;
  }
  // Returns whether a read of block 0 may return `data`.
  bool accepts(ByteSpan data) {
    return model_.finish_read(begin(AccessKind::kRead), data).has_value();
  }

  DataPattern pattern_{"volume", 1};
  VolumeModel model_{pattern_};
  std::vector<std::byte> zeros_{kBlockSize};
};

TEST_F(VolumeModelTest, RejectsLostAndStaleWrites) {
  EXPECT_TRUE(accepts(zeros_));
  const Access first = write();
  EXPECT_FALSE(accepts(zeros_));
  const Access second = write();
  EXPECT_FALSE(accepts(get_data(first)));
  EXPECT_TRUE(accepts(get_data(second)));
}

TEST_F(VolumeModelTest, RestoredModelKnowsAcknowledgedAndUnansweredWrites) {
  const Access first = write();
  const Access second = write();
  model_ = VolumeModel(pattern_, model_.get_state());
  EXPECT_FALSE(accepts(get_data(first)));
  const Access unanswered = begin(AccessKind::kWrite);
  EXPECT_GT(unanswered.version, second.version);
  model_ = VolumeModel(pattern_, model_.get_state());
  EXPECT_TRUE(accepts(get_data(second)));
  EXPECT_TRUE(accepts(get_data(unanswered)));
  EXPECT_FALSE(accepts(get_data(second)));
}

TEST_F(VolumeModelTest, RejectsDamagedMisplacedAndForeignData) {
  const Access access = write();
  std::vector<std::byte> data = get_data(access);
  data.back() ^= std::byte{1};
  EXPECT_FALSE(accepts(data));
  pattern_.fill(data, kBlockSize, access.version);
  EXPECT_FALSE(accepts(data));
  DataPattern("other", 1).fill(data, 0, access.version);
  EXPECT_FALSE(accepts(data));
  DataPattern("volume", 2).fill(data, 0, access.version);
  EXPECT_FALSE(accepts(data));
}

TEST_F(VolumeModelTest, ConcurrentWritesMayEndEitherWayButReadsMustAgree) {
  const Access first = begin(AccessKind::kWrite);
  const Access second = write();
  model_.finish_write(first);
  EXPECT_TRUE(accepts(get_data(first)));
  EXPECT_FALSE(accepts(get_data(second)));
}

TEST_F(VolumeModelTest, RejectsAWriteThatTakesEffectTwiceUnlessItWasResent) {
  Access pending = begin(AccessKind::kWrite);
  EXPECT_TRUE(accepts(get_data(pending)));
  EXPECT_FALSE(accepts(zeros_));
  write();
  EXPECT_FALSE(accepts(get_data(pending)));
  model_.begin_access(pending);
  EXPECT_TRUE(accepts(get_data(pending)));
}

TEST_F(VolumeModelTest, RejectsASectorWriteThatChangesItsNeighbours) {
  write();
  EXPECT_FALSE(accepts(get_data(write(kSectorSize, kSectorSize))));
}

TEST_F(VolumeModelTest, FindsModifiedBlocks) {
  write(3 * kBlockSize, 2 * kBlockSize);
  write(1000 * kBlockSize, kSectorSize);
  EXPECT_EQ(model_.find_modified_blocks(0), (Interval{3, 5}));
  EXPECT_EQ(model_.find_modified_blocks(5), (Interval{1000, 1001}));
  EXPECT_EQ(model_.find_modified_blocks(1001), std::nullopt);
}

TEST_F(VolumeModelTest, AcceptsEveryHistoryOfACorrectServer) {
  constexpr std::size_t kSectorCount = 24;
  struct Slot {
    std::optional<Access> access;
    std::optional<std::vector<std::byte>> result;  // Present once the server has executed it.
  };
  std::vector<std::byte> disk(kSectorCount * kSectorSize);
  std::vector<Slot> slots(6);
  std::mt19937_64 random(1);
  for (int step = 0; step < 300000; ++step) {
    auto& [access, result] = slots[random() % slots.size()];
    if (!access) {
      const std::size_t first = random() % kSectorCount;
      access = begin(static_cast<AccessKind>(random() % 3), first * kSectorSize,
                     (1 + (random() % (kSectorCount - first))) * kSectorSize);
    } else if (!result) {
      const auto range = std::span(disk).subspan(access->offset, access->length);
      if (access->kind == AccessKind::kWrite) {
        pattern_.fill(range, access->offset, access->version);
      } else if (access->kind == AccessKind::kTrim) {
        std::ranges::fill(range, std::byte{0});
      }
      result.emplace(range.begin(), range.end());
    } else {
      if (access->kind == AccessKind::kRead) {
        const Status status = model_.finish_read(*access, *result);
        ASSERT_TRUE(status) << "step " << step << ": " << status.error().message;
      } else {
        model_.finish_write(*access);
      }
      access.reset();
      result.reset();
    }
  }
}

}  // namespace
}  // namespace catena::bench
