#include "chain/snapshot_table.h"

#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

#include <random>

#include "base/block.h"

namespace catena {
namespace {

class SnapshotTableTest : public testing::Test {
 protected:
  // Commits a change for the current table at the next index.
  Status apply_change(const std::string& text) {
    proto::SnapshotChange change;
    change.set_table_index(table_.get_message().index());
    EXPECT_TRUE(google::protobuf::TextFormat::MergeFromString(text, &change)) << text;
    const std::string previous_encoding = table_.encode();
    Status status = table_.apply_change(++last_index_, change);
    EXPECT_EQ(table_.encode() != previous_encoding, status.has_value());
    return status;
  }
  Status create_snapshot(std::uint64_t id, const std::string& name) {
    return apply_change(fmt::format("create {{ id: {} name: '{}' }}", id, name));
  }
  static std::optional<ErrorCode> get_code(const Status& status) {
    return status ? std::nullopt : std::optional(status.error().code);
  }

  SnapshotTable table_;
  LogIndex last_index_ = 0;
};

TEST_F(SnapshotTableTest, EmptyEncodingIsTheTableOfAVolumeWithoutSnapshots) {
  EXPECT_EQ(table_.encode(), "");
  EXPECT_TRUE(SnapshotTable::decode("").value().make_layout() == LayerLayout());
}

TEST_F(SnapshotTableTest, SnapshotHasTheIndexOfItsRecordWhateverTheRequestSays) {
  last_index_ = 9;
  ASSERT_TRUE(apply_change("create { id: 7 name: 'a' size_bytes: 4096 index: 3 is_hidden: true }"));
  ASSERT_NE(table_.find_by_name("a"), nullptr);
  EXPECT_EQ(table_.find_by_name("a")->size_bytes(), 4096);
  EXPECT_TRUE(table_.make_layout() == (LayerLayout{10, {10}}));
}

TEST_F(SnapshotTableTest, RefusesInvalidAndDuplicateSnapshots) {
  ASSERT_TRUE(create_snapshot(1, "a"));
  EXPECT_EQ(get_code(create_snapshot(1, "b")), ErrorCode::kAlreadyExists);
  EXPECT_EQ(get_code(create_snapshot(2, "a")), ErrorCode::kAlreadyExists);
  EXPECT_EQ(get_code(create_snapshot(0, "b")), ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_code(create_snapshot(2, "")), ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_code(create_snapshot(2, std::string(129, 'b'))), ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_code(apply_change("")), ErrorCode::kInvalidArgument);
  for (const char* field : {"hide_id", "delete_id", "revert_id"}) {
    EXPECT_EQ(get_code(apply_change(fmt::format("{}: 2", field))), ErrorCode::kNotFound);
  }
}

TEST_F(SnapshotTableTest, DelayedChangeHasNoEffect) {
  ASSERT_TRUE(create_snapshot(1, "a"));
  ASSERT_TRUE(apply_change("revert_id: 1"));
  EXPECT_EQ(get_code(apply_change("table_index: 1 revert_id: 1")), ErrorCode::kFailedPrecondition);
  ASSERT_TRUE(apply_change("delete_id: 1"));
  EXPECT_EQ(get_code(apply_change("table_index: 0 create { id: 1 name: 'a' }")),
            ErrorCode::kFailedPrecondition);
}

TEST_F(SnapshotTableTest, LargestTableFitsIntoTheStore) {
  last_index_ = LogIndex{1} << 59U;
  for (std::uint64_t count = 0; count < kMaxSnapshotCount; ++count) {
    ASSERT_TRUE(apply_change(
        fmt::format("create {{ id: {0} name: '{0:0{1}}' size_bytes: {0} creation_time_ns: {0} }}",
                    ~count, SnapshotTable::kMaxNameSize)));
  }
  EXPECT_EQ(get_code(create_snapshot(1, "a")), ErrorCode::kNoSpace);
  EXPECT_LT(table_.encode().size(), 24 * kKiB);
}

TEST_F(SnapshotTableTest, HiddenSnapshotFreesItsNameAndSurvivesReverts) {
  ASSERT_TRUE(create_snapshot(1, "a") && create_snapshot(2, "b") && apply_change("hide_id: 2"));
  EXPECT_EQ(table_.find_by_name("b"), nullptr);
  ASSERT_TRUE(create_snapshot(3, "b"));
  EXPECT_TRUE(SnapshotTable::decode(table_.encode()));
  EXPECT_EQ(get_code(apply_change("revert_id: 1")), ErrorCode::kFailedPrecondition);
  ASSERT_TRUE(apply_change("delete_id: 2") && apply_change("revert_id: 1"));
  EXPECT_TRUE(table_.make_layout() == (LayerLayout{7, {1}, {{2, 8}}}));
  // That frees the live layer of a deleted volume whose clones remain.
  EXPECT_TRUE(apply_change("hide_id: 1") && apply_change("revert_id: 1"));
}

TEST_F(SnapshotTableTest, RevertsToOneSnapshotShareAnIntervalAndOthersAreLimited) {
  for (std::uint64_t id = 1; id <= kMaxDiscardedIntervalCount; ++id) {
    ASSERT_TRUE(create_snapshot(id, std::to_string(id)));
    for (int count = 0; count < 3; ++count) {
      ASSERT_TRUE(apply_change(fmt::format("revert_id: {}", id)));
    }
  }
  ASSERT_TRUE(create_snapshot(100, "last"));
  EXPECT_EQ(get_code(apply_change("revert_id: 100")), ErrorCode::kUnavailable);
  ASSERT_TRUE(apply_change("forget_discarded_versions: true"));
  EXPECT_FALSE(table_.make_layout().discarded_versions.contains(2));
  EXPECT_TRUE(apply_change("revert_id: 100"));
}

TEST_F(SnapshotTableTest, LayoutKeepsTheParentWhileASnapshotNeedsIt) {
  table_ = SnapshotTable(true);
  ASSERT_TRUE(create_snapshot(1, "a") && apply_change("detach_parent: true"));
  EXPECT_TRUE(table_.has_parent(1) && !table_.has_parent(kLiveView));
  EXPECT_TRUE(table_.make_layout().has_parent);
  ASSERT_TRUE(apply_change("revert_id: 1"));
  EXPECT_TRUE(table_.has_parent(kLiveView));
  ASSERT_TRUE(apply_change("detach_parent: true") && apply_change("delete_id: 1"));
  EXPECT_FALSE(table_.make_layout().has_parent);
}

TEST_F(SnapshotTableTest, DecodingRefusesInconsistentTables) {
  EXPECT_FALSE(SnapshotTable::decode("\xff"));
  for (const char* text :
       {"index: 1 snapshots { id: 1 name: 'a' index: 2 }",
        "index: 9 snapshots { id: 1 name: 'a' index: 2 } snapshots { id: 1 name: 'b' index: 3 }",
        "index: 9 snapshots { id: 1 name: 'a' index: 3 } snapshots { id: 2 name: 'b' index: 2 }",
        "index: 9 discarded_versions { begin: 5 end: 11 }"}) {
    proto::SnapshotTable message;
    ASSERT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &message));
    EXPECT_FALSE(SnapshotTable::decode(message.SerializeAsString())) << text;
  }
}

// A member may miss any number of records, and then installs the latest table.
TEST_F(SnapshotTableTest, StoreAcceptsEveryLaterLayoutAfterEveryEarlierOne) {
  const std::array operations = {"create {{ id: {0} name: 'n{0}' }}",
                                 "create {{ id: {0} name: 'n{1}' }}",
                                 "delete_id: {0}",
                                 "revert_id: {0}",
                                 "hide_id: {0}",
                                 "detach_parent: true",
                                 "forget_discarded_versions: true"};
  for (std::uint64_t seed = 0; seed < 50; ++seed) {
    std::mt19937_64 random(seed);
    table_ = SnapshotTable(seed % 2 == 0);
    last_index_ = 0;
    std::vector<std::pair<LayerLayout, LogIndex>> history;
    for (int step = 0; step < 150; ++step) {
      const std::size_t choice = random() % (random() % 8 == 0 ? operations.size() : 4);
      const std::uint64_t id = 1 + (random() % 6);
      std::ignore =
          apply_change(fmt::format(fmt::runtime(operations[choice]), id, 1 + (random() % 6)));
      last_index_ += random() % 3;
      ASSERT_EQ(SnapshotTable::decode(table_.encode()).value().encode(), table_.encode());
      history.emplace_back(table_.make_layout(), last_index_);
      for (const auto& [layout, index] : history) {
        const Status status =
            validate_layout_change(layout, index, history.back().first, last_index_);
        ASSERT_TRUE(status) << "seed=" << seed << ": " << status.error().message;
      }
    }
  }
}

}  // namespace
}  // namespace catena
