// Scripted cases and costs of layers. layer_crash_test.cc has the random ones.

#include <map>
#include <random>
#include <set>

#include "store/testing/test_store.h"

namespace catena {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class LayerTest : public testing::Test, public TestStore {
 protected:
  explicit LayerTest(const StoreGeometry& store_geometry = make_geometry(2000),
                     StoreOptions store_options = {})
      : TestStore(store_geometry, store_options) {}

  static StoreGeometry make_geometry(std::uint64_t capacity_blocks) {
    StoreGeometry result = StoreGeometry::for_test(capacity_blocks, 64, 200);
    result.log_blocks = 256;
    return result;
  }

  // Commits a record without blocks, which changes the layout by calling `change` with its index.
  LogIndex change_layout(auto change) {
    layout_.index = append(kVolume, {}, false);
    change(layout_.index);
    store->commit_layout(kVolume, layout_.index, {}, layout_, "table");
    return layout_.index;
  }
  LogIndex create_snapshot() {
    return change_layout([this](LogIndex index) { layout_.snapshot_indexes.push_back(index); });
  }
  void delete_snapshot(LogIndex snapshot) {
    change_layout([&](LogIndex) { std::erase(layout_.snapshot_indexes, snapshot); });
  }
  void revert_to_snapshot(LogIndex snapshot) {
    change_layout([&](LogIndex index) {
      std::erase_if(layout_.snapshot_indexes, [&](LogIndex other) { return other > snapshot; });
      layout_.discarded_versions.add({snapshot + 1, index + 1});
    });
  }

  void fill_blocks(Interval range) {
    for (; range.begin < range.end; range.begin += kMaxTransferBlockCount) {
      write({range.begin, std::min(range.end, range.begin + kMaxTransferBlockCount)});
    }
  }

  ScanRequest make_scan(LogIndex layer_version, const IntervalSet& versions = kAllVersions) const {
    return {.range = {0, kTebibyteBlocks},
            .versions = versions,
            .layer_versions = layout_.get_layer_versions(layer_version),
            .layout_index = layout_.index};
  }
  BlockBatch make_batch(Extent extent, const IntervalSet& repaired_versions = {}) const {
    return {{extent},
            extent.kind == ExtentKind::kData ? make_test_blocks(extent.get_range(), extent.version)
                                             : BlockData(),
            repaired_versions,
            !repaired_versions.empty(),
            layout_.get_layer_versions(extent.version == 0 ? kLiveView : extent.version),
            layout_.index};
  }

  // Restarts on a disk where the page that was written last is damaged.
  void damage_newest_page() {
    force_checkpoint();
    lose_power();
    image.flip_bit(
        image.list_written_offsets({geometry.get_page_offset(), geometry.get_data_offset()})
            .back());
    ASSERT_TRUE(open());
  }

  LayerLayout layout_;
};

TEST_F(LayerTest, SnapshotKeepsItsBlocksAndTrimHidesThem) {
  write({0, 3});
  const LogIndex snapshot = create_snapshot();
  write({0, 1});
  zero({1, 2});
  ASSERT_TRUE(restart());
  const RecoveredReplica replica = store->take_recovered_replicas().at(0);
  EXPECT_TRUE(replica.layout == layout_);
  EXPECT_EQ(replica.table, "table");
  EXPECT_THAT((std::array{read_version(0), read_version(1), read_version(2)}),
              ElementsAre(3, 0, 1));
  EXPECT_THAT((std::array{read_version(0, snapshot), read_version(1, snapshot)}),
              ElementsAre(1, 1));
  EXPECT_EQ(find_allocated(kVolume, {0, 9}, 9)->blocks, (IntervalSet{{0, 1}, {2, 3}}));
  EXPECT_EQ(find_changes(kVolume, {snapshot + 1, kLiveView + 1}, {0, 9}, 9)->blocks,
            (IntervalSet{{0, 2}}));
  // Block 2 has data, but a write to it is no overwrite.
  EXPECT_THAT(scan(kVolume, make_scan(kLiveView))->batch.extents,
              ElementsAre(Extent{0, 1, 3}, Extent{1, 1, 4, ExtentKind::kTombstone}));
  expect_clean(4);
}

TEST_F(LayerTest, QueriesOfADeletedSnapshotFail) {
  write({0, 1});
  const LogIndex snapshot = create_snapshot();
  write({0, 1});
  delete_snapshot(snapshot);
  const auto fails = FailsWith(ErrorCode::kNotFound, "no snapshot with index=2");
  EXPECT_THAT(read(kVolume, {0, 1}, snapshot), fails);
  EXPECT_THAT(find_allocated(kVolume, {0, 1}, 1, snapshot), fails);
  EXPECT_THAT(find_changes(kVolume, {1, snapshot + 1}, {0, 1}, 1), fails);
  EXPECT_THAT(find_changes(kVolume, {snapshot + 1, kLiveView + 1}, {0, 1}, 1), fails);
}

TEST_F(LayerTest, CloneTellsUnwrittenBlocksFromTrimmedOnes) {
  layout_.has_parent = true;
  store->commit_layout(kVolume, 0, {}, layout_, "");
  store->mark_complete(kVolume);
  for (std::uint64_t block = 0; block < 1000; block += 2) {
    zero({block, block + 1});
  }
  write({1, 2});
  wait_until_idle();
  EXPECT_EQ(read(kVolume, {0, 6})->unwritten_blocks, (IntervalSet{{3, 4}, {5, 6}}));
  change_layout([this](LogIndex) { layout_.has_parent = false; });
  wait_until_idle();
  EXPECT_TRUE(read(kVolume, {0, 6})->unwritten_blocks.empty());
  EXPECT_LT(scan(kVolume, make_scan(1))->batch.extents.size(), 20);
}

TEST_F(LayerTest, AdjacentTombstonesOfAnUpperLayerMerge) {
  store->mark_complete(kVolume);
  write({5000, 5001});
  create_snapshot();
  for (std::uint64_t block = 0; block < 10'000; ++block) {
    block == 5000 ? void() : zero({block, block + 1});
  }
  wait_until_idle();
  EXPECT_LE(scan(kVolume, make_scan(kLiveView))->batch.extents.size(), 204);
  EXPECT_EQ(read_version(5000), 1);
}

TEST_F(LayerTest, ScatteredTombstonesOfAnUpperLayerAreLimited) {
  store->mark_complete(kVolume);
  const LogIndex snapshot = create_snapshot();
  for (std::uint64_t block = 0; store->has_map_space(kVolume, MapDemand::kTrim); block += 2) {
    ASSERT_LT(block, 1'000'000);
    zero({block, block + 1});
  }
  delete_snapshot(snapshot);
  wait_until_idle();
  EXPECT_TRUE(store->has_map_space(kVolume, MapDemand::kTrim));
  force_checkpoint();  // It returns the data blocks that pages have borrowed.
  expect_clean(0);
}

// Adds a clone, trims every second block until that is refused, and returns the number of trims.
std::uint64_t trim_new_clone(TestStore& test, VolumeId volume) {
  test.store->set_metadata(volume, "");
  test.store->commit_layout(volume, 0, {}, {.has_parent = true}, "table");
  test.store->mark_complete(volume);
  std::uint64_t count = 0;
  for (; test.store->has_map_space(volume, MapDemand::kTrim) && count < 1'000'000; ++count) {
    test.zero({2 * count, (2 * count) + 1}, volume);
  }
  return count;
}

TEST_F(LayerTest, TrimsOfOneReplicaLeaveAShareToOthersAndToRecovery) {
  const std::uint64_t first_count = trim_new_clone(*this, 2);
  EXPECT_TRUE(store->has_map_space(2, MapDemand::kRecord));
  EXPECT_TRUE(store->has_map_space(2, MapDemand::kCopiedTombstones));
  EXPECT_GT(trim_new_clone(*this, 3), first_count / 2);
}

TEST_F(LayerTest, TombstonesThatOutliveTheirDataLeaveSpaceToRecovery) {
  trim_new_clone(*this, 2);
  for (VolumeId volume = 3; volume < 40; ++volume) {
    store->set_metadata(volume, "");
    store->commit_layout(volume, 0, {}, {.has_parent = true}, "table");
    store->mark_complete(volume);
    for (std::uint64_t block = 0; block < 640; block += 64) {
      write({block, block + 64}, volume);
    }
    for (std::uint64_t block = 1000; block < 6000 && store->has_map_space(volume, MapDemand::kTrim);
         block += 2) {
      zero({block, block + 1}, volume);
    }
    zero({0, 640}, volume);
    wait_until_idle();
  }
  EXPECT_TRUE(store->has_map_space(2, MapDemand::kCopiedTombstones));
  create_snapshot();
  EXPECT_TRUE(store->has_map_space(kVolume, MapDemand::kTrim));
}

// Version 0.3.0 admitted six times as many trims of one replica.
TEST_F(LayerTest, RecoveryCopiesAsManyTombstonesAsAnEarlierVersionHasAdmitted) {
  const std::uint64_t count = trim_new_clone(*this, 2);
  for (std::uint64_t index = count; index < 5 * count; ++index) {
    zero({2 * index, (2 * index) + 1}, 2);
  }
  EXPECT_TRUE(store->has_map_space(2, MapDemand::kCopiedTombstones));
}

TEST_F(LayerTest, DataEntitlesItsReplicaToTombstonesThatOthersCannotTake) {
  store->mark_complete(kVolume);
  fill_blocks({0, 1000});
  create_snapshot();
  for (VolumeId volume = 2; volume < 20; ++volume) {
    trim_new_clone(*this, volume);
  }
  for (std::uint64_t block = 0; block < 4000; block += 2) {
    ASSERT_TRUE(store->has_map_space(kVolume, MapDemand::kTrim)) << "block=" << block;
    zero({block, block + 1});
  }
  EXPECT_TRUE(store->has_map_space(2, MapDemand::kCopiedTombstones));
}

// Version 0.3.0 admitted trims within a block without a limit, until pages filled the data area.
class ExhaustedLayerTest : public LayerTest {
 protected:
  ExhaustedLayerTest() : LayerTest(StoreGeometry::for_capacity(4 * kMiB).value()) {
    store->mark_complete(kVolume);
    write({0, 10});
    snapshot_ = create_snapshot();
    write({5, 15});
    store->set_metadata(2, "");
    std::mt19937_64 random(1);
    while (store->has_map_space(2, MapDemand::kTrim) && !failure) {
      const std::uint64_t block = 100 + (random() % kTebibyteBlocks);
      zero({block, block + 1});
    }
    EXPECT_TRUE(restart());
  }

  void expect_space(std::uint64_t used_blocks) {
    world.run_for(1min);
    EXPECT_TRUE(store->has_map_space(kVolume, MapDemand::kTrim));
    force_checkpoint();
    expect_clean(used_blocks);
  }

  LogIndex snapshot_ = 0;
};

TEST_F(ExhaustedLayerTest, DeletionOfTheSnapshotFreesTheStore) {
  delete_snapshot(snapshot_);
  world.run_for(20ms);
  ASSERT_TRUE(restart());
  EXPECT_THAT((std::array{read_version(4), read_version(5)}), ElementsAre(1, 3));
  expect_space(15);
}

TEST_F(ExhaustedLayerTest, RevertFreesTheStore) {
  revert_to_snapshot(snapshot_);
  expect_space(10);
}

TEST_F(LayerTest, DeletionInAStoreWithoutAFreeBlockNeverRaisesTheUsedBlocks) {
  const std::uint64_t half = geometry.get_data_blocks() / 2;
  fill_blocks({0, half});
  const LogIndex snapshot = create_snapshot();
  fill_blocks({half / 2, half / 2 * 3});
  ASSERT_TRUE(restart());
  std::uint64_t used_blocks = store->get_space_usage().used_blocks;
  ASSERT_EQ(used_blocks, geometry.get_data_blocks());
  delete_snapshot(snapshot);
  EXPECT_TRUE(world.run_until(
      [&] {
        const std::uint64_t previous_blocks =
            std::exchange(used_blocks, store->get_space_usage().used_blocks);
        EXPECT_LE(used_blocks, previous_blocks);
        return !store->get_layer_usage(kVolume).front().is_merging;
      },
      1s));
  wait_until_idle();
  EXPECT_GT(release_count, 0);
  fill_blocks({2 * half, (2 * half) + (half / 2)});  // Needs every freed location.
  expect_clean(geometry.get_data_blocks());
}

TEST_F(LayerTest, RevertFreesTheLaterLayersAlsoAfterItIsForgotten) {
  write({0, 10});
  const LogIndex snapshot = create_snapshot();
  write({0, 20});
  create_snapshot();
  write({0, 30});
  revert_to_snapshot(snapshot);
  write({9, 10});
  change_layout([this](LogIndex) { layout_.discarded_versions = {}; });
  ASSERT_TRUE(install(kVolume, make_batch({8, 1, 7}), 1));
  ASSERT_TRUE(restart());
  EXPECT_THAT((std::array{read_version(0), read_version(8), read_version(9), read_version(10)}),
              ElementsAre(1, 7, 7, 0));
  expect_clean(12);
}

TEST_F(LayerTest, EachSnapshotTakesASlotUntilItsLayerIsMerged) {
  const std::uint64_t free_count = store->count_free_slots();
  const LogIndex snapshot = create_snapshot();
  write({0, 1});
  EXPECT_EQ(store->count_free_slots(), free_count - 1);
  delete_snapshot(snapshot);
  EXPECT_EQ(store->count_free_slots(), free_count - 1);
  wait_until_idle();
  EXPECT_EQ(store->count_free_slots(), free_count);
}

TEST_F(LayerTest, StoreWithEverySlotTakenFitsIntoACheckpoint) {
  std::mt19937_64 random(1);
  for (VolumeId volume = 2; store->count_free_slots() > 1; ++volume) {
    store->set_metadata(volume, "");
    LayerLayout layout;
    std::string table;
    while (store->can_add_replica() && layout.snapshot_indexes.size() < kMaxSnapshotCount) {
      write({0, 1}, volume);
      layout.index = layout.snapshot_indexes.emplace_back(append(volume, {}, false));
      std::generate_n(std::back_inserter(table), 250, std::ref(random));
      store->commit_layout(volume, layout.index, {}, layout, table);
      sync();
    }
  }
  force_checkpoint();
  ASSERT_TRUE(restart());
  EXPECT_FALSE(store->can_add_replica());
  expect_clean(geometry.max_replica_count - 3);
}

TEST_F(LayerTest, BatchNeedsTheCurrentLayoutAndOneOfItsLayers) {
  write({0, 1});
  const BlockBatch outdated_batch = make_batch({1, 1, 1});
  const ScanRequest outdated_scan = make_scan(1);
  create_snapshot();
  write({0, 1});
  const auto is_outdated = FailsWith(ErrorCode::kFailedPrecondition, "layout_index=0");
  EXPECT_THAT(install(kVolume, outdated_batch, 1), is_outdated);
  EXPECT_THAT(scan(kVolume, outdated_scan), is_outdated);
  BlockBatch batch = make_batch({1, 1, 1});
  batch.layer_versions = kAllVersions;
  EXPECT_THAT(install(kVolume, batch, 1), FailsWith(ErrorCode::kInvalidArgument, "no layer"));
  batch.layer_versions = layout_.get_layer_versions(3);
  EXPECT_THAT(install(kVolume, batch, 1), FailsWith(ErrorCode::kInvalidArgument, "version=1"));
  EXPECT_THAT(install(kVolume, make_batch({1, 1, 4}), 1),
              FailsWith(ErrorCode::kInvalidArgument, "commit_index=3"));
  expect_clean(2);
}

TEST_F(LayerTest, DamageNamesItsLayerAndSurvivesAnOverwriteAboveIt) {
  write({0, 1});
  const LogIndex snapshot = create_snapshot();
  wait_until_idle();
  damage_data_block(0);
  EXPECT_THAT(read(kVolume, {0, 1})->damaged_versions, ElementsAre(1));
  write({0, 1});
  EXPECT_EQ(read_version(0), 3);
  EXPECT_THAT(read(kVolume, {0, 1}, snapshot)->damaged_blocks, ElementsAre(0));
  ASSERT_TRUE(install(kVolume, make_batch({0, 1, 1}, {{1, 3}}), 0));
  EXPECT_EQ(read_version(0, snapshot), 1);
  expect_clean(2);
}

TEST_F(LayerTest, RepairOfAnUpperPageRevealsTheBlocksThatItNeverHad) {
  write({0, 10});
  const LogIndex snapshot = create_snapshot();
  force_checkpoint();
  write({9, 10});
  damage_newest_page();
  EXPECT_THAT(read(kVolume, {0, 1})->damaged_versions, ElementsAre(3));
  EXPECT_EQ(read_version(0, snapshot), 1);
  wait_until_idle();
  EXPECT_THAT(damaged_layer_versions, ElementsAre(3));
  ASSERT_TRUE(install(kVolume, make_batch({0, 9, 0, ExtentKind::kTombstone}, {{1, 4}}), 0));
  ASSERT_TRUE(install(kVolume, make_batch({9, 1, 3}, {{1, 4}}), 1));
  EXPECT_THAT((std::array{read_version(0), read_version(9)}), ElementsAre(1, 3));
  expect_clean(11);
}

TEST_F(LayerTest, MergeWaitsForARepairThatNeedsNoFreeSpace) {
  write({0, 10});
  const LogIndex snapshot = create_snapshot();
  force_checkpoint();
  write({9, 10});
  damage_newest_page();
  delete_snapshot(snapshot);
  world.run_for(1min);
  EXPECT_TRUE(store->get_layer_usage(kVolume).front().is_merging);
  ASSERT_TRUE(install(kVolume, make_batch({0, 9, 1}, {{1, 5}}), 0));
  ASSERT_TRUE(install(kVolume, make_batch({9, 1, 3}, {{1, 5}}), 0));
  wait_until_idle();
  EXPECT_FALSE(store->get_layer_usage(kVolume).front().is_merging);
  EXPECT_THAT(read(kVolume, {0, 10})->damaged_blocks, IsEmpty());
  expect_clean(10);
}

TEST_F(LayerTest, RepairOfAMergingLayerUsesTheSpaceOfEachDamagedPage) {
  write({0, 10});
  const LogIndex snapshot = create_snapshot();
  write({20, 21});
  force_checkpoint();
  lose_power();
  damage_blocks({geometry.get_page_offset(), geometry.get_data_offset()});
  ASSERT_TRUE(open());
  store->set_damaged_block_count(kVolume, 21);
  ASSERT_EQ(read(kVolume, {0, 1}, snapshot)->damaged_blocks.size(), 1);
  delete_snapshot(snapshot);
  wait_until_idle();

  EXPECT_TRUE(install(kVolume, make_batch({0, 10, 1}, {{1, 5}}), 0));
  EXPECT_TRUE(install(kVolume, make_batch({20, 1, 3}, {{1, 5}}), 0));
  EXPECT_THAT(install(kVolume, make_batch({10, 1, 1}, {{1, 5}}), 0),
              FailsWith(ErrorCode::kNoSpace, "install needs 1 blocks"));
}

TEST_F(LayerTest, DamagedPageThatIsNewerThanTheCheckpointKeepsItsSpaceAcrossARestart) {
  options.map_cache_pages = 1;
  write({0, 10});
  store->set_metadata(2, "");
  write({0, 1}, 2);
  force_checkpoint();
  ASSERT_TRUE(restart());
  write({10, 20});
  wait_until_idle();
  for (int count = 0; count < 3; ++count) {  // Evicts the new page.
    ASSERT_TRUE(read(2, {0, 1}));
  }
  image.flip_bit(
      image.list_written_offsets({geometry.get_page_offset(), geometry.get_data_offset()}).back());
  ASSERT_EQ(read(kVolume, {0, 1})->damaged_blocks.size(), 1);
  ASSERT_TRUE(restart());

  store->set_damaged_block_count(kVolume, 20);

  EXPECT_EQ(store->get_layer_usage(kVolume).front().repair_blocks, 20);
  EXPECT_TRUE(install(kVolume, make_batch({0, 20, 2}, {{1, 5}}), 0));
}

// The source has lost blocks 0 and 1 of the lower layer, which this replica holds. It has no later
// write of the first, and may lack one of the second.
TEST_F(LayerTest, RepairExposesAnIntactBlockBelowALostPageOfADeletedSnapshot) {
  write({0, 10});
  const LogIndex snapshot = create_snapshot();
  force_checkpoint();
  write({9, 10});
  damage_newest_page();
  ASSERT_EQ(read_version(0, snapshot), 1);

  delete_snapshot(snapshot);
  ASSERT_TRUE(install(kVolume, make_batch({0, 1, 1, ExtentKind::kLost}, {{1, 5}}), 0));
  ASSERT_TRUE(install(kVolume, make_batch({1, 1, 1, ExtentKind::kLost}, {{1, 3}}), 0));

  ASSERT_TRUE(restart());
  EXPECT_EQ(read_version(0), 1);
  EXPECT_THAT(read(kVolume, {0, 2})->damaged_blocks, ElementsAre(1));
}

// Full-sized pages, and more entries in each layer than one lookup or one step of a merge takes.
class LargeLayerTest : public LayerTest {
 protected:
  static constexpr std::uint64_t kBlockCount = 6000;
  static constexpr VolumeId kCopy = 2;
  using Versions = std::vector<LogIndex>;  // Of each block, and 0 without data.

  LargeLayerTest() : LayerTest(make_geometry(20 * kBlockCount), {.map_cache_pages = 20}) {
    store->mark_complete(kVolume);
    for (int count = 0; count < 12; ++count) {
      change_random_blocks(1500);
      const LogIndex snapshot = create_snapshot();
      views_[snapshot] = views_[kLiveView];
    }
  }

  void change_random_blocks(int count) {
    for (; count != 0; --count) {
      const std::uint64_t block = random_() % kBlockCount;
      const bool has_data = random_() % 3 != 0;
      const LogIndex index = append(kVolume, {block, block + 1}, has_data);
      store->commit(kVolume, index, {});
      views_[kLiveView][block] = has_data ? index : LogIndex{0};
    }
    sync();
  }

  void delete_random_snapshots(int count) {
    for (; count != 0; --count) {
      const LogIndex snapshot =
          layout_.snapshot_indexes[random_() % layout_.snapshot_indexes.size()];
      views_.erase(snapshot);
      delete_snapshot(snapshot);
    }
  }

  void verify_views(VolumeId volume) {
    for (const auto& [view_index, expected] : views_) {
      Versions versions(kBlockCount);
      for (std::uint64_t block = 0; block < kBlockCount; block += 60) {
        Buffer data = read(volume, {block, block + 60}, view_index)->blocks.data;
        for (std::uint64_t offset = 0; !data.empty(); ++offset) {
          versions[block + offset] =
              data.take_prefix(kBlockSize).take_value<std::array<LogIndex, 2>>()->back();
        }
      }
      ASSERT_TRUE(versions == expected) << "view_index=" << view_index;
      for (Interval range{0, kBlockCount}; range.begin < range.end;) {
        const AllocatedBlocks result = find_allocated(volume, range, 300, view_index).value();
        for (; range.begin < result.next_block; ++range.begin) {
          ASSERT_EQ(result.blocks.contains(range.begin), expected[range.begin] != 0);
        }
      }
    }
  }

  // Returns the number of distinct data blocks in all views.
  [[nodiscard]] std::uint64_t count_visible_blocks() const {
    std::set<LogIndex> versions{0};
    for (const auto& [view_index, view] : views_) {
      versions.insert(view.begin(), view.end());
    }
    return versions.size() - 1;
  }

  std::mt19937_64 random_{1};
  std::map<LogIndex, Versions> views_{{kLiveView, Versions(kBlockCount)}};
};

TEST_F(LargeLayerTest, MergeUnderWritesSurvivesPowerLosses) {
  options.merge_time_per_entry = 0ns;  // A paced merge fills no log group between two losses.
  delete_random_snapshots(10);
  int loss_count = 0;
  for (; std::ranges::any_of(store->get_layer_usage(kVolume), &LayerUsage::is_merging);
       ++loss_count) {
    change_random_blocks(50);
    world.run_for(1us * (random_() % 2000));
    lose_power();
    ASSERT_TRUE(open());
  }
  EXPECT_GT(loss_count, 2);
  verify_views(kVolume);
  expect_clean(count_visible_blocks());
}

TEST_F(LargeLayerTest, MergeKeepsItsRateOnlyWhileGuestsUseTheStore) {
  const auto is_merging = [this] {
    return std::ranges::any_of(store->get_layer_usage(kVolume), &LayerUsage::is_merging);
  };
  delete_random_snapshots(12);
  for (int round = 0; round < 50; ++round) {
    ASSERT_TRUE(read(kVolume, {0, 1}));
    world.run_for(10ms);
  }
  EXPECT_TRUE(is_merging());

  world.run_for(300ms);

  EXPECT_FALSE(is_merging());
}

TEST_F(LargeLayerTest, CopyFromAnOlderLayoutEqualsTheMergedSource) {
  LayerLayout copy_layout{.index = layout_.index + 1,
                          .snapshot_indexes = {layout_.snapshot_indexes[7]}};
  store->set_metadata(kCopy, "");
  store->commit_layout(kCopy, copy_layout.index, {}, copy_layout, "");
  std::swap(layout_, copy_layout);
  for (const LogIndex view_index : layout_.list_views()) {
    for (ScanRequest request = make_scan(view_index); request.range.begin < request.range.end;) {
      ScanResult result = scan(kVolume, request).value();
      ASSERT_TRUE(install(kCopy, result.batch, kMaxTransferBlockCount));
      request.range.begin = result.next_block;
    }
  }
  std::erase_if(views_, [this](const auto& view) { return !layout_.has_view(view.first); });
  verify_views(kCopy);
  change_layout([](LogIndex) {});
  expect_clean(2 * count_visible_blocks());
  const StoreReport report = check().value();
  EXPECT_EQ(report.replicas.at(0).digest, report.replicas.at(1).digest);
}

// The page cache is far smaller than the maps, so nearly every lookup reads its page.
class LayerCostTest : public LayerTest {
 protected:
  static constexpr std::uint64_t kBlockCount = 20'000;

  LayerCostTest() : LayerTest(make_geometry(3 * kBlockCount), {.map_cache_pages = 8}) {
    fill_blocks({0, kBlockCount});
    for (int count = 0; count < 100; ++count) {
      create_snapshot();
      for (int write_count = 0; write_count < 200; ++write_count) {
        const std::uint64_t block = random_() % kBlockCount;
        write({block, block + 1});
      }
    }
    wait_until_idle();
  }

  std::uint64_t count_disk_reads(auto function) {
    const std::uint64_t previous_count = disk->get_counters().read_count;
    function();
    return disk->get_counters().read_count - previous_count;
  }

  void expect_one_page_per_read() {
    const auto read_blocks = [this] {
      for (int count = 0; count < 1000; ++count) {
        EXPECT_NE(read_version(random_() % kBlockCount), 0);
      }
    };
    EXPECT_LE(count_disk_reads(read_blocks), 2000);
  }

  std::mt19937_64 random_{1};
};

TEST_F(LayerCostTest, ReadThrough100LayersNeedsOnePageAlsoAfterARestartAMergeAndARevert) {
  expect_one_page_per_read();
  ASSERT_TRUE(restart());
  wait_until_idle();
  expect_one_page_per_read();
  delete_snapshot(layout_.snapshot_indexes[50]);
  delete_snapshot(layout_.snapshot_indexes[0]);
  wait_until_idle();
  expect_one_page_per_read();
  revert_to_snapshot(layout_.snapshot_indexes[60]);
  wait_until_idle();
  expect_one_page_per_read();
}

TEST_F(LayerCostTest, BlockIsErasedFromTheUpperMapsOfAMergeOnlyOnce) {
  write({0, 1});
  change_layout([this](LogIndex) { layout_.snapshot_indexes.clear(); });
  const std::uint64_t previous_count = get_probe_counts()["store.upper_entry_erased"];
  for (int count = 0; count < 10; ++count) {
    store->commit(kVolume, append(kVolume, {0, 1}, true), {});
    store->commit(kVolume, append(kVolume, {kBlockCount, kBlockCount + 1}, true), {});
  }
  EXPECT_EQ(get_probe_counts()["store.upper_entry_erased"] - previous_count, 100);
  expect_clean(kBlockCount + 1);
}

class MergeReplayTest : public LayerTest {
 protected:
  MergeReplayTest()
      : LayerTest(StoreGeometry::for_capacity(kGiB).value(), {.merge_time_per_entry = 1s}) {}
};

// A replay has no layer index, so it erases each written block from all 100 upper maps.
TEST_F(MergeReplayTest, WritesDuringAMergeOfManyLayersLeaveBoundedWork) {
  create_snapshot();
  fill_blocks({0, 5000});  // The merge pauses within these.
  for (std::uint64_t block = 0; block < 100; ++block) {
    create_snapshot();
    write({block, block + 1});
  }
  force_checkpoint();
  write({0, 1});
  change_layout([this](LogIndex) { layout_.snapshot_indexes.clear(); });
  fill_blocks({10'000, 50'000});
  sync();
  ASSERT_TRUE(store->get_layer_usage(kVolume).front().is_merging);

  lose_power();
  const std::uint64_t previous_count = get_probe_counts()["store.upper_entry_erased"];
  ASSERT_TRUE(open());

  EXPECT_LT(get_probe_counts()["store.upper_entry_erased"] - previous_count, 3U << 20U);
}

TEST_F(LayerCostTest, ListOfChangesReadsOnlyThePagesOfItsLayers) {
  const std::vector<LogIndex>& snapshots = layout_.snapshot_indexes;
  const auto list_changes = [&] {
    const AllocatedBlocks changes =
        find_changes(kVolume, {snapshots[10] + 1, snapshots[12] + 1}, {0, kTebibyteBlocks}, 1000)
            .value();
    EXPECT_EQ(changes.next_block, kTebibyteBlocks);
    EXPECT_GT(changes.blocks.count_values(), 380);
  };
  EXPECT_LE(count_disk_reads(list_changes), 2);
}

}  // namespace
}  // namespace catena
