#include "base/tagged_integer.h"

#include <gtest/gtest.h>

#include "base/ids.h"

namespace catena {
namespace {

template <typename Left, typename Right>
constexpr bool kIsComparable = requires(Left left, Right right) { left == right; } ||
                               requires(Left left, Right right) { left < right; };

TEST(TaggedIntegerTest, DifferentTagsDoNotMix) {
  EXPECT_FALSE((std::is_constructible_v<Epoch, LogIndex>));
  EXPECT_FALSE((std::is_assignable_v<VolumeId&, Epoch>));
  EXPECT_FALSE((kIsComparable<Epoch, LogIndex>));
  EXPECT_TRUE((kIsComparable<Epoch, Epoch>));
}

TEST(TaggedIntegerTest, CountsAndFormatsLikeAnInteger) {
  LogIndex index = 254;
  EXPECT_EQ(index++, 254U);
  EXPECT_EQ(fmt::format("{:x}", index), "ff");
}

}  // namespace
}  // namespace catena
