#include "store/layer_layout.h"

#include "store/testing/test_store.h"

namespace catena {
namespace {

// Snapshots at 10 and 30, and a revert at 20 to the first.
LayerLayout make_layout() { return {30, {10, 30}, {{11, 21}}}; }

TEST(LayerLayoutTest, LayerEndsWithItsSnapshotAndOmitsDiscardedVersions) {
  const LayerLayout layout = make_layout();
  EXPECT_EQ(layout.get_layer_versions(10), (IntervalSet{{1, 11}}));
  EXPECT_EQ(layout.get_layer_versions(11), (IntervalSet{{21, 31}}));
  EXPECT_EQ(layout.get_layer_versions(kLiveView), (IntervalSet{{31, kLiveView + 1}}));
  EXPECT_EQ(LayerLayout().get_layer_versions(5), kAllVersions);
}

TEST(LayerLayoutTest, DecodesItsEncodingAndNoPrefixOfIt) {
  LayerLayout layout = make_layout();
  layout.has_parent = true;
  const std::string encoding = layout.encode();
  for (std::size_t size = 0; size <= encoding.size(); ++size) {
    Buffer bytes = Buffer::copy_from(to_bytes(encoding).first(size));
    EXPECT_EQ(LayerLayout::decode(bytes) == layout, size == encoding.size());
  }
}

TEST(LayerLayoutTest, AcceptsWhatAnySequenceOfRecordsCanProduce) {
  const auto is_valid = [](const LayerLayout& next) {
    return validate_layout_change(make_layout(), 40, next, 60).has_value();
  };
  EXPECT_TRUE(is_valid(make_layout()));
  EXPECT_TRUE(is_valid({50, {30, 41, 50}, {{11, 21}}}));
  EXPECT_TRUE(is_valid({50, {10}, {{11, 51}}}));
  EXPECT_TRUE(is_valid({55, {}, {{46, 51}}}));  // With a snapshot at 45, which is deleted again.
}

TEST(LayerLayoutTest, RefusesImpossibleChanges) {
  const auto expect_refusal = [](const LayerLayout& next, const char* text) {
    EXPECT_THAT(validate_layout_change(make_layout(), 40, next, 60),
                FailsWith(ErrorCode::kInvalidArgument, text));
  };
  expect_refusal({61, {10}, {}}, "below the layout's index");
  expect_refusal({40, {10}, {}}, "its record is already committed");
  expect_refusal({50, {10, 35}, {}}, "adds a snapshot");
  expect_refusal({50, {30, 10}, {}}, "do not ascend");
  expect_refusal({50, {51}, {}}, "do not ascend");
  expect_refusal({50, {10}, {{25, 51}}}, "only a part of a layer");
  expect_refusal({50, {10, 30}, {{11, 51}}}, "one of its snapshots");
  expect_refusal({50, {}, {{1, 51}}}, "outside the range");
  expect_refusal({50, {10}, {}, true}, "gives a parent");
  expect_refusal({50, std::vector<LogIndex>(kMaxSnapshotCount + 1), {}}, "too many");
}

}  // namespace
}  // namespace catena
