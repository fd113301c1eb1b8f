#include "base/interval_set.h"

#include <gtest/gtest.h>

#include <bitset>
#include <random>

namespace catena {
namespace {

constexpr std::uint64_t kUniverseSize = 48;
using Model = std::bitset<kUniverseSize>;

void apply_random_change(std::mt19937_64& random, IntervalSet& set, Model& model) {
  const Interval interval{random() % kUniverseSize, random() % kUniverseSize};
  const bool is_addition = random() % 2 == 0;
  if (is_addition) {
    set.add(interval);
  } else {
    set.remove(interval);
  }
  for (std::uint64_t value = interval.begin; value < interval.end; ++value) {
    model[value] = is_addition;
  }
}

void expect_equal(const IntervalSet& set, const Model& model) {
  for (std::uint64_t value = 0; value < kUniverseSize; ++value) {
    ASSERT_EQ(set.contains(value), model[value]) << "value=" << value;
  }
  const std::size_t run_count = (model & ~(model << 1U)).count();
  ASSERT_EQ(set.get_intervals().size(), run_count);
}

TEST(IntervalSetTest, MatchesABitsetAndStaysCanonical) {
  std::mt19937_64 random(1);
  IntervalSet first;
  IntervalSet second;
  Model first_model;
  Model second_model;
  for (int step = 0; step < 5000; ++step) {
    apply_random_change(random, first, first_model);
    apply_random_change(random, second, second_model);
    expect_equal(first, first_model);
    expect_equal(first.intersect(second), first_model & second_model);
  }
}

}  // namespace
}  // namespace catena
