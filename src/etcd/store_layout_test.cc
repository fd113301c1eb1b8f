#include "etcd/store_layout.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>

namespace catena {
namespace {

// A model of etcd, and of the records that it must hold.
class StoreLayoutTest : public testing::Test {
 protected:
  void commit_random_changes(const CheckpointStep& step = {}) {
    MetadataChange change{std::to_string(random_() % 12), std::nullopt};
    expected_.erase(change.key);
    if (random_() % 3 != 0) {
      change.value = std::string(200 * kKiB, 'x') + std::to_string(revision_);
      expected_[change.key] = *change.value;
    }
    for (const EtcdWrite& write : step) {
      if (write.deletion_end.empty()) {
        values_[write.key] = write.value;
      } else if (write.key < write.deletion_end) {
        values_.erase(values_.lower_bound(write.key), values_.lower_bound(write.deletion_end));
      }
    }
    const EtcdWrite write = make_log_write(++revision_, pack_changes({&change, 1}));
    values_[write.key] = write.value;
  }

  [[nodiscard]] StoredContent get_content() const {
    StoredContent content{revision_, {}};
    for (const auto& [key, value] : values_) {
      content.entries.push_back({key, value});
    }
    return content;
  }

  [[nodiscard]] bool has_expected_records() const {
    std::map<std::string, std::string> records;
    for (const auto& [key, value] : merge_records(get_content().entries)) {
      records[key] = value.value_or("deleted");
    }
    return records == expected_;
  }

  [[nodiscard]] std::ptrdiff_t count_keys(std::string_view prefix) const {
    return std::ranges::count_if(
        values_, [&](const auto& entry) { return entry.first.starts_with(prefix); });
  }

  std::mt19937 random_{testing::UnitTest::GetInstance()->random_seed() + 0U};
  Revision revision_ = 0;
  std::map<std::string, std::string> values_;
  std::map<std::string, std::string> expected_;
};

TEST_F(StoreLayoutTest, CheckpointMayBeInterruptedAfterAnyStep) {
  for (int round = 0; round < 40; ++round) {
    const std::vector<CheckpointStep> steps = plan_checkpoint(get_content());
    commit_random_changes();
    const std::size_t step_count = round % 8 == 7 ? steps.size() : random_() % steps.size();
    for (const CheckpointStep& step : std::span(steps).first(step_count)) {
      commit_random_changes(step);
      ASSERT_TRUE(has_expected_records()) << round;
      // Two checkpoints of twelve records, with three in each part.
      ASSERT_LE(count_keys("checkpoint/"), 8) << round;
    }
    if (step_count == steps.size()) {
      EXPECT_EQ(count_keys("log/"), 1 + std::ssize(steps));
    }
  }
}

TEST(LogBudgetTest, CountsTheCommitsDuringACheckpoint) {
  LogBudget budget;
  const auto record_checkpoint = [&] {
    for (const CheckpointStep& step : plan_checkpoint({})) {
      for (const EtcdWrite& write : step) {
        budget.record_value(write.key, write.value);
      }
    }
  };
  const EtcdWrite write = make_log_write(1, "");
  budget.start_checkpoint();
  for (int count = 0; count < 10'000; ++count) {
    budget.record_value(write.key, write.value);
  }
  record_checkpoint();
  EXPECT_TRUE(budget.is_exhausted());
  budget.start_checkpoint();
  record_checkpoint();
  EXPECT_FALSE(budget.is_exhausted());
}

TEST(LogBudgetTest, IsExhaustedByManySmallCommitsAndRenewedByACheckpoint) {
  LogBudget budget;
  const EtcdWrite write = make_log_write(1, "");
  for (int count = 0; count < 10'000; ++count) {
    budget.record_value(write.key, write.value);
  }
  EXPECT_TRUE(budget.is_exhausted());
  for (const CheckpointStep& step : plan_checkpoint({})) {
    for (const EtcdWrite& step_write : step) {
      budget.record_value(step_write.key, step_write.value);
    }
  }
  EXPECT_FALSE(budget.is_exhausted());
}

TEST(StoreLayoutDeathTest, UnknownFormatVersionIsFatal) {
  EtcdWrite write = make_log_write(1, "");
  write.value[0] = 2;
  MetadataBatch changes;
  EXPECT_DEATH(unpack_changes({write.key, write.value}, changes), "format_version=1");
}

}  // namespace
}  // namespace catena
