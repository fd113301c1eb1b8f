#include "wire/server_set.h"

#include <gtest/gtest.h>

namespace catena {
namespace {

TEST(ServerSetTest, KeepsEveryNumberOfAFewIntervals) {
  const IntervalSet numbers{{0, 3}, {4, 900}, {70'000, 70'001}};
  EXPECT_EQ(decode_server_set(encode_server_set(numbers)), numbers);
}

TEST(ServerSetTest, AddsNumbersButDropsNoneBeyondTheSizeLimit) {
  IntervalSet numbers;
  for (std::uint64_t index = 0; index < 2000; ++index) {
    numbers.add({index * index, (index * index) + 1});
  }
  const std::string bytes = encode_server_set(numbers);
  EXPECT_LE(bytes.size(), kMaxServerSetSize);
  EXPECT_EQ(decode_server_set(bytes).intersect(numbers), numbers);
}

}  // namespace
}  // namespace catena
