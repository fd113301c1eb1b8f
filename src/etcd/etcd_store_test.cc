#include "etcd/etcd_store.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "etcd/store_layout.h"
#include "etcd/test_etcd.h"
#include "io/test_loop.h"

namespace catena {
namespace {

// A replica that keeps a copy of the store as the config service does.
struct Replica final : MetadataObserver {
  void handle_snapshot(MetadataBatch entries) override {
    ++snapshot_count;
    content.clear();
    handle_changes(std::move(entries));
  }
  void handle_changes(MetadataBatch changes) override {
    for (const auto& [key, value] : changes) {
      if (value) {
        content[key] = *value;
      } else {
        content.erase(key);
      }
    }
  }
  void handle_elected() override { is_leader = true; }
  void handle_leader_changed(NodeId /*leader*/) override { is_leader = false; }

  std::map<std::string, std::string> content;
  int snapshot_count = 0;
  bool is_leader = false;
  std::unique_ptr<EtcdStore> store;
};

class EtcdStoreTest : public testing::Test {
 protected:
  void start_replica(Replica& replica, std::uint32_t number) {
    NodeConfig config = etcd_.make_config(0);
    config.id = config.config_replicas.front().id = make_node_id(Role::kConfig, number);
    replica.store = EtcdStore::create(config, [this](Callback callback) {
                      loop_->post(std::move(callback));
                    }).value();
    replica.store->start(&replica);
  }

  // No message shows it that the leader runs, so it would campaign whenever etcd stalls for 800 ms.
  void start_passive_replica(Replica& replica, std::uint32_t number) {
    start_replica(replica, number);
    replica.store->resign(1h);
  }

  [[nodiscard]] bool wait_until_leader(const Replica& replica) {
    return run_until(*loop_, [&] { return replica.is_leader; });
  }

  Status commit(const Replica& replica, const MetadataBatch& changes) {
    std::optional<Status> status;
    replica.store->commit(changes, [&](Status result) { status = std::move(result); });
    CATENA_CHECK(run_until(*loop_, [&] { return status.has_value(); }), "no commit callback");
    return *status;
  }

  // Commits `count` incompressible values of `size` bytes, and deletes one earlier key.
  Status commit_random_values(const Replica& replica, std::size_t count, std::size_t size) {
    MetadataBatch changes;
    for (std::size_t index = 0; index <= count; ++index) {
      MetadataChange& change = changes.emplace_back(
          MetadataChange{std::to_string(next_key_++ % (3 * count + 1)), std::nullopt});
      expected_.erase(change.key);
      if (index != 0) {
        std::ranges::generate(change.value.emplace(size, '\0'), std::ref(random_));
        expected_[change.key] = *change.value;
      }
    }
    return commit(replica, changes);
  }

  std::size_t get_stored_bytes() {
    std::size_t byte_count = 0;
    const StoredContent content = read_content(client_, 10s).value();
    for (const EtcdEntry& entry : content.entries) {
      byte_count += entry.value.size();
    }
    return byte_count;
  }

  TestEtcd etcd_{1};
  EtcdClient client_ = EtcdClient::create(etcd_.make_config(0)).value();
  std::mt19937 random_{std::random_device()()};
  std::size_t next_key_ = 0;
  std::map<std::string, std::string> expected_;
  std::unique_ptr<UringLoop> loop_ = create_test_loop();
  Replica first_;
  Replica second_;
};

TEST_F(EtcdStoreTest, SuccessorHoldsEveryCommitWhenItIsElected) {
  start_replica(first_, 1);
  ASSERT_TRUE(wait_until_leader(first_));
  const std::string binary("\0\xff\n", 3);
  ASSERT_TRUE(commit(first_, {{"kept", binary}, {"deleted", "1"}, {"leader", "2"}}));
  start_replica(second_, 2);
  ASSERT_TRUE(run_until(*loop_, [&] { return second_.content.size() == 3; }));
  first_.store.reset();

  ASSERT_TRUE(wait_until_leader(second_));
  ASSERT_TRUE(commit(second_, {{"deleted", std::nullopt}, {"added", "3"}}));
  first_ = {};
  start_replica(first_, 1);
  second_.store.reset();
  ASSERT_TRUE(wait_until_leader(first_));
  EXPECT_EQ(first_.content,
            (decltype(first_.content){{"added", "3"}, {"kept", binary}, {"leader", "2"}}));
}

TEST_F(EtcdStoreTest, AcceptsTheLargestCommitAndLoadsManyPages) {
  start_replica(first_, 1);
  ASSERT_TRUE(wait_until_leader(first_));
  for (int number = 0; number < 300; ++number) {
    ASSERT_TRUE(commit_random_values(first_, 100, 1));
  }
  ASSERT_TRUE(commit_random_values(first_, kMaxCommitChangeCount - 1,
                                   kMaxCommitBytes / kMaxCommitChangeCount - 8));
  first_.is_leader = false;
  first_.store->resign(0ns);
  ASSERT_TRUE(wait_until_leader(first_));
  EXPECT_TRUE(first_.content == expected_);
}

TEST_F(EtcdStoreTest, CheckpointsBoundTheSizeAndInterruptNoWatch) {
  start_replica(first_, 1);
  ASSERT_TRUE(wait_until_leader(first_));
  start_passive_replica(second_, 2);
  ASSERT_TRUE(run_until(*loop_, [&] { return second_.snapshot_count == 1; }));
  for (int number = 0; number < 100; ++number) {
    ASSERT_TRUE(commit_random_values(first_, 200, 1000));  // 0.2 MB, of 0.6 MB that exist.
  }
  ASSERT_TRUE(run_until(*loop_, [&] { return second_.content == expected_; }));
  EXPECT_EQ(second_.snapshot_count, 1);
  EXPECT_TRUE(run_until(*loop_, [&] { return get_stored_bytes() < 2 * kMinLogBytes; }));

  second_ = {};
  start_passive_replica(second_, 2);
  ASSERT_TRUE(run_until(*loop_, [&] { return second_.snapshot_count == 1; }));
  EXPECT_TRUE(second_.content == expected_);
}

TEST_F(EtcdStoreTest, FollowerLoadsASnapshotOnlyIfItsWatchLacksAChange) {
  start_replica(first_, 1);
  ASSERT_TRUE(wait_until_leader(first_));
  start_passive_replica(second_, 2);
  ASSERT_TRUE(run_until(*loop_, [&] { return second_.snapshot_count == 1; }));
  ASSERT_TRUE(commit(first_, {{"deleted", "1"}}));
  ASSERT_TRUE(commit(first_, {{"deleted", std::nullopt}, {"first", "1"}}));
  ASSERT_TRUE(run_until(*loop_, [&] { return second_.content.contains("first"); }));
  EXPECT_EQ(second_.snapshot_count, 1);

  // A key outside the watched range uses up a revision, as if the watch had lost a commit.
  ASSERT_TRUE(client_.transact({"absent"}, {{"unwatched", "1"}}, 10s));
  ASSERT_TRUE(commit(first_, {{"second", "2"}}));
  ASSERT_TRUE(run_until(*loop_, [&] { return second_.content.contains("second"); }));
  EXPECT_EQ(second_.snapshot_count, 2);
}

TEST_F(EtcdStoreTest, LeaderThatResignsWithADelayIsSucceededByAnotherReplica) {
  start_replica(first_, 1);
  ASSERT_TRUE(wait_until_leader(first_));
  start_replica(second_, 2);
  first_.is_leader = false;
  first_.store->resign(1h);
  ASSERT_TRUE(wait_until_leader(second_));
  EXPECT_FALSE(first_.is_leader);
}

TEST_F(EtcdStoreTest, LeaderThatAnswersButDoesNotCommitToAWorkingStoreIsReplaced) {
  start_replica(first_, 1);
  ASSERT_TRUE(wait_until_leader(first_));
  start_replica(second_, 2);
  ASSERT_TRUE(run_until(*loop_, [&] { return second_.snapshot_count == 1; }));
  first_.store.reset();
  Timer timer(*loop_);
  const std::function<void()> report_contact = [&] {
    second_.store->record_leader_contact(make_node_id(Role::kConfig, 1));
    timer.start(20ms, report_contact);
  };
  report_contact();
  EXPECT_TRUE(wait_until_leader(second_));
}

TEST_F(EtcdStoreTest, CommitOfADeposedLeaderHasNoEffect) {
  start_replica(first_, 1);
  ASSERT_TRUE(wait_until_leader(first_));
  // A second process of the same replica takes over at once, before the first can know of it.
  start_replica(second_, 1);
  ASSERT_TRUE(wait_until_leader(second_));
  EXPECT_FALSE(commit(first_, {{"stale", "1"}}));
  ASSERT_TRUE(run_until(*loop_, [&] { return !first_.is_leader; }));

  ASSERT_TRUE(commit(second_, {{"current", "1"}}));
  second_.store.reset();
  first_.store->resign(0ns);
  ASSERT_TRUE(wait_until_leader(first_));
  EXPECT_EQ(first_.content, (decltype(first_.content){{"current", "1"}}));
}

TEST_F(EtcdStoreTest, CommitThatTimesOutIsRepeatedAndKeepsTheLeadership) {
  start_replica(first_, 1);
  ASSERT_TRUE(wait_until_leader(first_));
  etcd_.signal_members(SIGSTOP);
  Timer timer(*loop_);
  timer.start(600ms, [this] { etcd_.signal_members(SIGCONT); });
  EXPECT_TRUE(commit(first_, {{"key", "1"}}));
  EXPECT_TRUE(commit(first_, {{"key", "2"}}));
  EXPECT_TRUE(first_.is_leader);
}

TEST_F(EtcdStoreTest, LeaderStepsDownWithoutEtcdAndCommitsSurviveItsRestart) {
  start_replica(first_, 1);
  ASSERT_TRUE(wait_until_leader(first_));
  ASSERT_TRUE(commit(first_, {{"key", "1"}}));
  etcd_.kill_members();
  ASSERT_TRUE(run_until(*loop_, [&] { return !first_.is_leader; }));
  first_.store.reset();

  etcd_.start_members();
  start_replica(second_, 2);
  ASSERT_TRUE(wait_until_leader(second_));
  EXPECT_EQ(second_.content, (decltype(second_.content){{"key", "1"}}));
}

}  // namespace
}  // namespace catena
