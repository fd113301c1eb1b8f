#include "sim/checks/history.h"

#include <gtest/gtest.h>

namespace catena::sim {
namespace {

constexpr Interval kSector{0, 1};

class HistoryTest : public ::testing::Test {
 protected:
  Tick complete_write(bool is_zeroing = false, bool fences_earlier_writes = false) {
    const Tick write = history_.start_write(kSector, is_zeroing);
    history_.finish_write(write, kSector, [&](Tick) { return fences_earlier_writes; });
    return write;
  }

  bool accepts_read(Tick value) {
    const Tick read = history_.start_read();
    const bool is_accepted = history_.check_value(read, 0, value).has_value();
    history_.finish_read(read);
    return is_accepted;
  }

  History history_{1};
};

TEST_F(HistoryTest, RejectsValueThatWasOverwrittenOrNeverWritten) {
  EXPECT_TRUE(accepts_read(History::kZeroValue));
  const Tick first = complete_write();
  const Tick second = complete_write();
  EXPECT_FALSE(accepts_read(History::kZeroValue));
  EXPECT_FALSE(accepts_read(first));
  EXPECT_FALSE(accepts_read(1000));
  EXPECT_TRUE(accepts_read(second));
}

TEST_F(HistoryTest, RejectsOldValueAfterPendingWriteWasObserved) {
  const Tick first = complete_write();
  const Tick pending = history_.start_write(kSector, false);
  EXPECT_TRUE(accepts_read(first));
  EXPECT_TRUE(accepts_read(pending));
  EXPECT_FALSE(accepts_read(first));
}

TEST_F(HistoryTest, SlowReadMayReturnAnyValueSinceItsStart) {
  const Tick first = complete_write();
  const Tick read = history_.start_read();
  complete_write();
  complete_write();
  EXPECT_TRUE(history_.check_value(read, 0, first).has_value());
}

TEST_F(HistoryTest, UnfinishedWriteTakesEffectLateUnlessItIsFenced) {
  const Tick first_late = history_.start_write(kSector, false);
  const Tick second_late = history_.start_write(kSector, false);
  complete_write();
  EXPECT_TRUE(accepts_read(first_late));
  complete_write(false, true);
  EXPECT_FALSE(accepts_read(second_late));
}

TEST_F(HistoryTest, RejectsWriteThatIsAppliedTwice) {
  const Tick duplicated = history_.start_write(kSector, false);
  EXPECT_TRUE(accepts_read(duplicated));
  complete_write(true);
  EXPECT_FALSE(accepts_read(duplicated));
  EXPECT_TRUE(accepts_read(History::kZeroValue));
}

TEST_F(HistoryTest, RejectsOldValueAfterOneOfSeveralZeroingWritesWasObserved) {
  const Tick first = complete_write();
  history_.start_write(kSector, true);
  history_.start_write(kSector, true);
  const Tick pending = history_.start_write(kSector, false);
  const Tick slow_read = history_.start_read();
  EXPECT_TRUE(accepts_read(History::kZeroValue));
  EXPECT_FALSE(accepts_read(first));
  EXPECT_TRUE(history_.check_value(slow_read, 0, first).has_value());
  EXPECT_TRUE(accepts_read(pending));
  EXPECT_TRUE(accepts_read(History::kZeroValue));
  EXPECT_FALSE(accepts_read(pending));
}

}  // namespace
}  // namespace catena::sim
