#include "store/overlay_snapshot.h"

#include <gtest/gtest.h>

#include <random>

namespace catena {
namespace {

std::vector<std::tuple<std::uint64_t, std::uint64_t, LogIndex>> sort_entries(const auto& entries) {
  std::vector<std::tuple<std::uint64_t, std::uint64_t, LogIndex>> fields;
  fields.reserve(entries.size());
  for (const MapEntry& entry : entries) {
    fields.emplace_back(entry.get_begin(), entry.get_end(), entry.get_version());
  }
  std::ranges::sort(fields);
  return fields;
}

TEST(OverlaySnapshotTest, ListsEachOriginalEntryOnceDespiteConcurrentReplacements) {
  for (std::uint64_t seed = 0; seed < 2000; ++seed) {
    std::mt19937_64 random(seed);
    BlockMap::Overlay overlay;
    LogIndex version = 0;
    const auto replace_ranges = [&](std::uint64_t count, OverlaySnapshot* snapshot) {
      for (; count != 0; --count) {
        const std::uint64_t begin = random() % 100;
        const Interval range{
            begin, random() % 64 == 0 ? kMaxVolumeBlockCount : begin + 1 + (random() % 4 / 3 * 9)};
        if (snapshot != nullptr) {
          snapshot->prepare_replacement(range);
        }
        overlay.insert(erase_range(overlay, overlay.lower_bound(begin), range, [](const auto&) {}),
                       MapEntry::for_range(range, ++version, EntryKind::kTombstone));
      }
    };
    replace_ranges(random() % 60, nullptr);
    const auto expected = sort_entries(overlay);
    OverlaySnapshot snapshot(overlay);
    std::vector<MapEntry> listed;
    while (!snapshot.is_finished()) {
      replace_ranges(random() % 5, &snapshot);
      std::ranges::copy(snapshot.take_entries(1 + (random() % 4)), std::back_inserter(listed));
    }
    ASSERT_EQ(sort_entries(listed), expected) << "seed " << seed;
  }
}

}  // namespace
}  // namespace catena
