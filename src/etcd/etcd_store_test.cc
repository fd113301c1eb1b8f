#include "etcd/etcd_store.h"

#include <gtest/gtest.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <map>

#include "etcd/run_etcd.h"
#include "http/test_tls.h"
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

// Runs one real etcd member, on a loopback address that is unique to this process.
class EtcdStoreTest : public testing::Test {
 protected:
  EtcdStoreTest() {
    config_.id = make_node_id(Role::kConfig, 1);
    config_.etcd_data_directory = tls_.get_directory() / "etcd";
    config_.credentials = {.ca_file = tls_.get_files().ca_certificate,
                           .certificate_file = tls_.get_files().certificate,
                           .private_key_file = tls_.get_files().private_key};
    config_.config_replicas = {{config_.id, "", "", host_ + ":2479", host_ + ":2480"}};
    start_etcd();
  }
  ~EtcdStoreTest() override { kill_etcd(); }

  // Forks, so no store may be running.
  void start_etcd() {
    etcd_ = fork();
    if (etcd_ == 0) {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      fmt::print(stderr, "{}\n", run_etcd(config_).error().message);
      _exit(1);
    }
  }

  void kill_etcd() const {
    kill(etcd_, SIGKILL);
    waitpid(etcd_, nullptr, 0);
  }

  void start_replica(Replica& replica, std::uint32_t number) {
    NodeConfig config = config_;
    config.id = config.config_replicas.front().id = make_node_id(Role::kConfig, number);
    replica.store = EtcdStore::create(config, [this](Callback callback) {
                      loop_->post(std::move(callback));
                    }).value();
    replica.store->start(&replica);
  }

  [[nodiscard]] bool wait_until_leader(const Replica& replica) {
    return run_until(*loop_, [&] { return replica.is_leader; });
  }

  Status commit(const Replica& replica, MetadataBatch changes) {
    std::optional<Status> status;
    replica.store->commit(std::move(changes), [&](Status result) { status = std::move(result); });
    CATENA_CHECK(run_until(*loop_, [&] { return status.has_value(); }), "no commit callback");
    return *status;
  }

  const std::string host_ =
      fmt::format("127.{}.{}.{}", 128 + (getpid() >> 16), (getpid() >> 8) & 255, getpid() & 255);
  TestTls tls_{host_};
  NodeConfig config_;
  pid_t etcd_ = 0;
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
  constexpr std::size_t kCommitCount = 21;
  for (std::size_t number = 0; number < kCommitCount; ++number) {
    const std::size_t value_size = number == 0 ? kMaxCommitBytes / kMaxCommitChangeCount - 8 : 1;
    MetadataBatch changes;
    for (std::size_t index = 0; index < kMaxCommitChangeCount; ++index) {
      changes.push_back({fmt::format("{:04}{:04}", number, index), std::string(value_size, 'x')});
    }
    ASSERT_TRUE(commit(first_, std::move(changes)));
  }
  first_.is_leader = false;
  first_.store->resign(0ns);
  ASSERT_TRUE(wait_until_leader(first_));
  EXPECT_EQ(first_.content.size(), kCommitCount * kMaxCommitChangeCount);
}

TEST_F(EtcdStoreTest, FollowerLoadsASnapshotOnlyIfItsWatchLacksAChange) {
  start_replica(first_, 1);
  ASSERT_TRUE(wait_until_leader(first_));
  start_replica(second_, 2);
  ASSERT_TRUE(run_until(*loop_, [&] { return second_.snapshot_count == 1; }));
  ASSERT_TRUE(commit(first_, {{"deleted", "1"}}));
  ASSERT_TRUE(commit(first_, {{"deleted", std::nullopt}, {"first", "1"}}));
  ASSERT_TRUE(run_until(*loop_, [&] { return second_.content.contains("first"); }));
  EXPECT_EQ(second_.snapshot_count, 1);

  // etcd sends no event for the deletion of an absent key, as if the watch had lost it.
  ASSERT_TRUE(commit(first_, {{"absent", std::nullopt}, {"second", "2"}}));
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
  kill(etcd_, SIGSTOP);
  Timer timer(*loop_);
  timer.start(600ms, [this] { kill(etcd_, SIGCONT); });
  EXPECT_TRUE(commit(first_, {{"key", "1"}}));
  EXPECT_TRUE(commit(first_, {{"key", "2"}}));
  EXPECT_TRUE(first_.is_leader);
}

TEST_F(EtcdStoreTest, LeaderStepsDownWithoutEtcdAndCommitsSurviveItsRestart) {
  start_replica(first_, 1);
  ASSERT_TRUE(wait_until_leader(first_));
  ASSERT_TRUE(commit(first_, {{"key", "1"}}));
  kill_etcd();
  ASSERT_TRUE(run_until(*loop_, [&] { return !first_.is_leader; }));
  first_.store.reset();

  start_etcd();
  start_replica(second_, 2);
  ASSERT_TRUE(wait_until_leader(second_));
  EXPECT_EQ(second_.content, (decltype(second_.content){{"key", "1"}}));
}

}  // namespace
}  // namespace catena
