// Freshness stamps, and the commands that need --accept-loss without them.

#include <gmock/gmock.h>

#include <algorithm>

#include "config/catalog/volume_records.h"
#include "sim/cluster/scenario_fixture.h"

namespace catena::sim {
namespace {

using ::testing::HasSubstr;

constexpr Duration kStampWindow = 2s;  // As docs/guarantees.md states it.
constexpr std::string_view kAcceptLoss = "accept_loss: true";

class FreshnessTest : public ScenarioTest {
 protected:
  void start_chain(const ClusterOptions& options = {}) {
    chain_ = start_with_volume(options);
    world_.run_for(3s);
    epoch_ = get_record().epoch();
  }

  void copy_disks() {
    for (const NodeId server : chain_) {
      images_.push_back(cluster_->get_node(server).image);
    }
  }

  // Afterwards no process remembers anything, and only the servers are still stopped.
  void lose_power(std::size_t old_disk_count) {
    stop_servers();
    stop_config_service();
    cluster_->stop_node(kFirstGateway, StopMode::kPowerLoss);
    for (std::size_t index = 0; index < old_disk_count; ++index) {
      cluster_->get_node(chain_[index]).image = images_[index];
    }
    start_config_service();
  }

  void write_and_lose_power(std::size_t old_disk_count) {
    copy_disks();
    complete_write(kFirstBlock);
    world_.run_for(kStampWindow);
    lose_power(old_disk_count);
  }

  void start_servers_except(const std::vector<NodeId>& stopped_servers) {
    for (const NodeId server : cluster_->list_nodes(Role::kStorage)) {
      if (std::ranges::count(stopped_servers, server) == 0) {
        cluster_->start_node(server);
      }
    }
    world_.run_for(20s);
  }

  // Each returns the error message, or an empty string.
  std::string execute_request(const std::string& text) {
    const auto result = execute_admin_request(*cluster_, parse_admin_request(text));
    world_.run_for(10s);
    return result ? "" : result.error().message;
  }
  std::string remove_server(NodeId server, std::string_view fields = "") {
    return execute_request(fmt::format("remove_server {{ server: '{}' {} }}", server, fields));
  }
  std::string confirm_witness(NodeId server, std::string_view fields = "") {
    return execute_request(
        fmt::format("confirm_witness {{ name: 'v1' server: '{}' {} }}", server, fields));
  }

  admin::SkipReport skip_servers(const std::vector<NodeId>& servers) {
    const std::string text =
        fmt::format("skip_servers {{ servers: ['{}'] }}", fmt::join(servers, "', '"));
    return execute_admin_request(*cluster_, parse_admin_request(text)).value().skipped();
  }

  // Returns whether a restarted guest finishes its first requests within `timeout`.
  bool try_requests(Duration timeout) {
    cluster_->start_node(kFirstGateway);
    get_guest().queue_operations(4);
    return world_.run_until([this] { return workload_->is_idle(); }, timeout);
  }

  admin::VolumeExplanation explain_volume() {
    return execute_admin_request(*cluster_, parse_admin_request("explain_volume { name: 'v1' }"))
        ->explanation();
  }

  const proto::Volume& get_record() { return cluster_->get_metadata().find_volume(1)->volume(); }
  bool has_resumed() { return get_record().epoch() != epoch_; }

  void expect_recorded_loss() {
    ASSERT_TRUE(has_resumed());
    ASSERT_EQ(get_record().rollbacks_size(), 1);
    EXPECT_EQ(get_record().data_loss().epoch(), get_record().rollbacks(0).epoch());
  }

  void expect_every_write() {
    EXPECT_TRUE(has_resumed());
    EXPECT_FALSE(get_record().has_data_loss());
    cluster_->start_node(kFirstGateway);
    workload_->wait_until_idle("connection");
    workload_->read_volumes();
  }

  std::vector<NodeId> chain_;
  std::vector<DiskImage> images_;
  Epoch epoch_ = 0;
};

// The parameter is the time of the copy within the leader's tick, in twentieths.
class StampWindowTest : public FreshnessTest, public ::testing::WithParamInterface<int> {};

TEST_P(StampWindowTest, ThreeCopiesOfBusyDisksAreStaleTwoSecondsAfterAWrite) {
  start_chain();
  for (int step = 0; step < 40 + GetParam(); ++step) {
    complete_write(kFirstBlock);
    world_.run_for(50ms);
  }
  write_and_lose_power(3);
  start_servers_except({});
  EXPECT_FALSE(has_resumed());
  EXPECT_THAT(explain_volume().reason(), HasSubstr("old copies"));
  EXPECT_EQ(get_cluster_status(*cluster_).volumes().unavailable(), 1);
}

INSTANTIATE_TEST_SUITE_P(Phases, StampWindowTest, ::testing::Range(0, 20));

TEST_F(FreshnessTest, FirstStampOfANewServerWaitsForNoHeartbeat) {
  start_chain();
  cluster_->add_servers(1, cluster_->get_options().capacity_blocks);
  world_.run_for(200ms);
  EXPECT_EQ(cluster_->get_metadata().get_stamps().entries_size(),
            cluster_->list_nodes(Role::kStorage).size());
}

TEST_F(FreshnessTest, IdleZoneCommitsNothing) {
  start_chain();
  world_.run_for(2min);
  const std::uint64_t revision = cluster_->get_metadata().get_cluster().revision();
  world_.run_for(30s);
  EXPECT_EQ(cluster_->get_metadata().get_cluster().revision(), revision);
}

TEST_F(FreshnessTest, RemovalBesideOldDisksNeedsAnAcceptedLoss) {
  start_chain();
  write_and_lose_power(2);
  start_servers_except({chain_[2]});
  EXPECT_THAT(explain_volume().command(), HasSubstr("--accept-loss"));
  EXPECT_THAT(remove_server(chain_[2]), HasSubstr("--accept-loss"));
  EXPECT_THAT(remove_server(chain_[2], "force: true"), HasSubstr("--accept-loss"));
  EXPECT_THAT(confirm_witness(chain_[0]), HasSubstr("--accept-loss"));
  EXPECT_FALSE(has_resumed());

  cluster_->get_monitor().discard_history(1);
  EXPECT_EQ(remove_server(chain_[2], kAcceptLoss), "");
  expect_recorded_loss();
}

TEST_F(FreshnessTest, RemovalBeforeTheOldDisksReturnAcceptsNothing) {
  start_chain();
  write_and_lose_power(2);
  start_servers_except({chain_[2]});
  cluster_->stop_node(chain_[0], StopMode::kCrash);
  cluster_->stop_node(chain_[1], StopMode::kCrash);
  world_.run_for(5s);
  ASSERT_EQ(remove_server(chain_[2], kAcceptLoss), "");
  start_servers_except({chain_[2]});
  EXPECT_FALSE(has_resumed());

  cluster_->get_monitor().discard_history(1);
  EXPECT_EQ(confirm_witness(chain_[0], kAcceptLoss), "");
  expect_recorded_loss();
}

TEST_F(FreshnessTest, SalvageOfStaleDisksReportsThatTheLastWritesAreLost) {
  start_chain();
  write_and_lose_power(3);
  start_servers_except({});
  const auto report =
      execute_admin_request(*cluster_, parse_admin_request("salvage_volume { name: 'v1' }"));
  ASSERT_TRUE(report) << report.error().message;
  EXPECT_TRUE(report->salvage().lacks_last_writes());

  cluster_->get_monitor().discard_history(1);
  EXPECT_EQ(execute_request("salvage_volume { name: 'v1' accept_loss: true force: true }"), "");
  expect_recorded_loss();
}

TEST_F(FreshnessTest, OneFreshDiskBesideAnOldAndABlankOneNeedsNoOperator) {
  start_chain();
  write_and_lose_power(1);
  cluster_->erase_disk(chain_[1]);
  start_servers_except({});
  expect_every_write();
}

TEST_F(FreshnessTest, ConfirmationOfAFreshDiskRecordsNoLoss) {
  start_chain();
  write_and_lose_power(0);
  start_servers_except({chain_[0]});
  cluster_->stop_node(chain_[1], StopMode::kCrash);
  world_.run_for(10s);
  EXPECT_EQ(explain_volume().command(), fmt::format("catena volume confirm v1 {}", chain_[2]));
  EXPECT_EQ(confirm_witness(chain_[2]), "");
  expect_every_write();
}

TEST_F(FreshnessTest, LossThatTheOperatorAcceptsIsRecordedForAFreshDiskToo) {
  start_chain();
  write_and_lose_power(0);
  start_servers_except({chain_[0]});
  EXPECT_EQ(confirm_witness(chain_[2], kAcceptLoss), "");
  expect_recorded_loss();
}

TEST_F(FreshnessTest, SkipResumesAWaitingVolumeAndEndsWhenTheServerReturns) {
  start_chain();
  write_and_lose_power(0);
  start_servers_except({chain_[2]});
  EXPECT_FALSE(try_requests(10s));
  EXPECT_EQ(explain_volume().command(), fmt::format("catena server skip {}", chain_[2]));
  EXPECT_EQ(skip_servers({chain_[2]}).resumable_count(), 1);
  workload_->wait_until_idle("requests after the skip", 1s);
  expect_every_write();
  EXPECT_NE(config::find_retained(get_record(), chain_[2]), nullptr);

  start_servers_except({});
  EXPECT_NE(config::find_member(get_record(), chain_[2]), nullptr);
  EXPECT_FALSE(cluster_->get_metadata().get_servers().at(chain_[2]).is_skipped());
  EXPECT_EQ(get_cluster_status(*cluster_).recovery().new_copies_started(), 0);
}

TEST_F(FreshnessTest, SkipOfAnIdleVolumeOutlastsAnElection) {
  start_chain();
  write_and_lose_power(0);
  start_servers_except({chain_[0]});
  EXPECT_EQ(get_cluster_status(*cluster_).volumes().unavailable(), 1);
  skip_servers({chain_[0]});
  cluster_->get_metadata_cluster().depose_leader();
  world_.run_for(10s);
  EXPECT_EQ(get_cluster_status(*cluster_).volumes().unavailable(), 0);
  EXPECT_TRUE(try_requests(5s));
  expect_every_write();
}

TEST_F(FreshnessTest, SkipListsAVolumeWithOneFreshWitness) {
  start_chain();
  write_and_lose_power(1);
  start_servers_except({chain_[2]});
  EXPECT_FALSE(try_requests(10s));
  const admin::SkipReport report = skip_servers({chain_[2]});
  EXPECT_EQ(report.resumable_count(), 0);
  ASSERT_EQ(report.blocked_volumes_size(), 1);
  EXPECT_EQ(report.blocked_volumes(0).volume(), "v1");
  world_.run_for(30s);
  EXPECT_FALSE(has_resumed());
  start_servers_except({});
  expect_every_write();
}

TEST_F(FreshnessTest, SkipOfAnotherServerResumesNothing) {
  start_chain({.server_count = 6});
  write_and_lose_power(0);
  std::vector<NodeId> others = cluster_->list_nodes(Role::kStorage);
  std::erase_if(others, [this](NodeId server) { return std::ranges::count(chain_, server) != 0; });
  start_servers_except({others[0], chain_[1]});
  EXPECT_EQ(skip_servers({others[0], chain_[0]}).blocked_count(), 1);
  EXPECT_FALSE(try_requests(30s));
}

TEST_F(FreshnessTest, SkipDelayResumesAVolumeWithoutAnOperator) {
  start_chain();
  EXPECT_EQ(execute_request("set_setting { key: 'recovery.skip_delay' value: '40s' }"), "");
  write_and_lose_power(0);
  start_servers_except({chain_[1]});
  EXPECT_FALSE(try_requests(15s));
  workload_->wait_until_idle("requests after skip_delay", 15s);
  expect_every_write();
}

TEST_F(FreshnessTest, SkipIsRefusedBeforeTheFormatGate) {
  start_chain({.initial_format = Format::k2});
  EXPECT_THAT(execute_request(fmt::format("skip_servers {{ servers: '{}' }}", chain_[0])),
              HasSubstr("format=2"));
}

TEST_F(FreshnessTest, RemovalNeedsAnAcceptedLossBeforeTheFormatGate) {
  start_chain({.initial_format = Format::k2});
  write_and_lose_power(0);
  EXPECT_TRUE(cluster_->get_metadata().get_stamps().entries().empty());
  start_servers_except({chain_[2]});
  EXPECT_EQ(explain_volume().command(),
            fmt::format("catena server remove {} --accept-loss", chain_[2]));
  EXPECT_THAT(remove_server(chain_[2]), HasSubstr("--accept-loss"));
  start_servers_except({});
  expect_every_write();
}

TEST_F(FreshnessTest, RunningReplicasAreFreshOnceTheFormatGateHasOpened) {
  start_chain({.initial_format = Format::k2});
  open_format_gate();
  world_.run_for(3s);
  epoch_ = get_record().epoch();
  write_and_lose_power(0);
  start_servers_except({chain_[2]});
  EXPECT_EQ(remove_server(chain_[2]), "");
  expect_every_write();
}

TEST_F(FreshnessTest, StampsOfARestoredStoreVouchForNoDisk) {
  start_chain();
  const MetadataBatch backup = cluster_->get_metadata_cluster().make_snapshot();
  copy_disks();
  complete_write(kFirstBlock);
  world_.run_for(10s);
  lose_power(2);
  cluster_->roll_back_metadata(backup);
  start_servers_except({chain_[2]});
  ASSERT_EQ(execute_request("rebuild { force: true }"), "");
  EXPECT_THAT(remove_server(chain_[2], "force: true"), HasSubstr("--accept-loss"));
  start_servers_except({});
  expect_every_write();
}

class MissedChainTest : public FreshnessTest {
 protected:
  MissedChainTest() { start_chain({.server_count = 6, .rack_count = 6}); }

  void rebuild_without(const std::vector<NodeId>& servers) {
    for (const NodeId server : servers) {
      cluster_->stop_node(server, StopMode::kPowerLoss);
    }
    cluster_->roll_back_metadata({});
    cluster_->get_monitor().allow_outdated_record(1);
    cluster_->get_network().heal();
    world_.run_for(5s);
    ASSERT_EQ(execute_request("rebuild { force: true }"), "");
  }

  // The first two members keep running, and never learn of the chain that they have left.
  std::vector<NodeId> leave_former_members() {
    EXPECT_EQ(execute_request("pause_recovery {}"), "");
    cluster_->get_network().isolate(chain_[0]);
    cluster_->get_network().isolate(chain_[1]);
    complete_write(kFirstBlock);
    world_.run_for(10s);
    const std::vector<NodeId> later_chain = get_chain();
    EXPECT_EQ(later_chain.size(), 2);
    cluster_->stop_node(kFirstGateway, StopMode::kPowerLoss);
    return later_chain;
  }

  std::vector<NodeId> rebuild_without_later_chain() {
    const std::vector<NodeId> later_chain = leave_former_members();
    rebuild_without(later_chain);
    return later_chain;
  }

  void restart_on_blank_disk(NodeId server) {
    cluster_->stop_node(server, StopMode::kPowerLoss);
    cluster_->erase_disk(server);
    cluster_->start_node(server);
  }

  // No stamp proves the disk of `witness`, which has every write.
  void adopt_and_confirm(NodeId witness) {
    start_servers_except({});
    ASSERT_EQ(execute_request("rebuild {}"), "");
    EXPECT_EQ(confirm_witness(witness, kAcceptLoss), "");
    cluster_->start_node(kFirstGateway);
    get_guest().restart();
    workload_->wait_until_idle("connection");
    workload_->read_volumes();
  }

  void expect_wait_under_new_leader() {
    cluster_->get_metadata_cluster().depose_leader();
    world_.run_for(20min);  // Beyond the hold-down.
    EXPECT_FALSE(has_resumed());
    EXPECT_THAT(explain_volume().reason(), HasSubstr("may have moved"));
  }
};

TEST_F(MissedChainTest, RunningFormerMembersWaitForTwoMissingServers) {
  rebuild_without_later_chain();
  world_.run_for(20min);  // Beyond the hold-down.
  EXPECT_FALSE(has_resumed());
  EXPECT_THAT(explain_volume().reason(), HasSubstr("may have moved"));
  EXPECT_THAT(confirm_witness(chain_[0]), HasSubstr("--accept-loss"));
  start_servers_except({});
  ASSERT_EQ(execute_request("rebuild {}"), "");
  expect_every_write();
}

TEST_F(MissedChainTest, NewLeaderWaitsForServersThatHaveReportedALaterChain) {
  const std::vector<NodeId> later_chain = rebuild_without_later_chain();
  start_servers_except({});
  for (const NodeId server : later_chain) {
    cluster_->stop_node(server, StopMode::kPowerLoss);
  }
  expect_wait_under_new_leader();
  start_servers_except({});
  ASSERT_EQ(execute_request("rebuild {}"), "");
  expect_every_write();
}

TEST_F(MissedChainTest, ReportedLaterChainNeedsAnAcceptedLossOnceItsDisksAreLost) {
  const std::vector<NodeId> later_chain = rebuild_without_later_chain();
  start_servers_except({});
  cluster_->get_monitor().discard_history(1);
  std::ranges::for_each(later_chain, [this](NodeId server) { restart_on_blank_disk(server); });
  world_.run_for(10s);
  ASSERT_EQ(execute_request("rebuild {}"), "");
  expect_wait_under_new_leader();
  EXPECT_EQ(confirm_witness(chain_[0], kAcceptLoss), "");
  expect_recorded_loss();
}

TEST_F(MissedChainTest, BlankServerOutsideTheAdoptedChainCountsAsMissing) {
  const std::vector<NodeId> later_chain = leave_former_members();
  restart_on_blank_disk(later_chain[1]);
  rebuild_without({later_chain[0]});
  expect_wait_under_new_leader();
  adopt_and_confirm(later_chain[0]);
}

TEST_F(MissedChainTest, ServersThatFirstStartOnBlankDisksStayMissed) {
  const std::vector<NodeId> later_chain = rebuild_without_later_chain();
  for (const NodeId server : later_chain) {
    images_.push_back(cluster_->get_node(server).image);
    restart_on_blank_disk(server);
  }
  world_.run_for(10s);
  expect_wait_under_new_leader();
  for (std::size_t index = 0; index < later_chain.size(); ++index) {
    cluster_->stop_node(later_chain[index], StopMode::kPowerLoss);
    cluster_->get_node(later_chain[index]).image = images_[index];
  }
  start_servers_except({});
  ASSERT_EQ(execute_request("rebuild {}"), "");
  expect_every_write();
}

TEST_F(MissedChainTest, OnlyMissedServerNeedsNoRebuildAfterItsDiskIsReplaced) {
  rebuild_without({chain_[2]});
  restart_on_blank_disk(chain_[2]);
  complete_write(kFirstBlock);
  check_healing();
  EXPECT_EQ(get_cluster_status(*cluster_).problems_size(), 0);
  EXPECT_FALSE(get_record().has_data_loss());
}

TEST_F(MissedChainTest, DiskThatIsReplacedAfterItsReportStopsNothing) {
  std::vector<NodeId> others = cluster_->list_nodes(Role::kStorage);
  std::erase_if(others, [&](NodeId server) { return std::ranges::count(chain_, server) != 0; });
  rebuild_without({others[0]});
  restart_on_blank_disk(chain_[1]);
  world_.run_for(5s);
  complete_write(kFirstBlock);
  expect_every_write();
}

TEST_F(MissedChainTest, RemovalOfTheLastMissingServerNeedsAnAcceptedLoss) {
  const std::vector<NodeId> later_chain = rebuild_without_later_chain();
  ASSERT_EQ(remove_server(later_chain[0], "force: true"), "");
  EXPECT_THAT(remove_server(later_chain[1], "force: true"), HasSubstr("--accept-loss"));
  EXPECT_FALSE(has_resumed());

  cluster_->get_monitor().discard_history(1);
  EXPECT_EQ(remove_server(later_chain[1], "force: true accept_loss: true"), "");
  expect_recorded_loss();
}

TEST_F(MissedChainTest, VolumeContinuesOnceOnlyOneServerIsMissing) {
  std::vector<NodeId> others = cluster_->list_nodes(Role::kStorage);
  std::erase_if(others, [&](NodeId server) { return std::ranges::count(chain_, server) != 0; });
  rebuild_without({chain_[2], others[0]});
  EXPECT_EQ(get_cluster_status(*cluster_).volumes().unavailable(), 1);
  start_servers_except({chain_[2]});
  EXPECT_EQ(get_cluster_status(*cluster_).volumes().unavailable(), 0);
  complete_write(kFirstBlock);
  expect_every_write();
}

}  // namespace
}  // namespace catena::sim
