#include "config/rebuild/missed_specs.h"

#include <gmock/gmock.h>

namespace catena::config {
namespace {

TEST(MissedSpecsTest, EachFieldOfTheSpecHasOneMergeRule) {
  const google::protobuf::Descriptor& descriptor = *proto::VolumeSpec::descriptor();
  std::vector<int> numbers(descriptor.field_count());
  for (int index = 0; index < descriptor.field_count(); ++index) {
    numbers[index] = descriptor.field(index)->number();
  }
  EXPECT_THAT(list_merged_fields(), testing::UnorderedElementsAreArray(numbers));
}

}  // namespace
}  // namespace catena::config
