#include "sim/campaign/operator_rollback.h"

#include <algorithm>

#include "base/probe.h"
#include "sim/checks/violation.h"
#include "sim/cluster/admin_client.h"
#include "sim/cluster/convergence.h"

namespace catena::sim {
namespace {

constexpr VolumeId kVolume = 1;
constexpr std::uint64_t kBlockCount = 24;
constexpr std::uint64_t kSectorsPerBlock = kBlockSize / kSectorSize;
constexpr Duration kCommitDelay =
    3s;  // Until every member has stored an idle chain's commit index.
constexpr Duration kRetryInterval = 500ms;

class OperatorRollback {
 public:
  OperatorRollback(Cluster& cluster, Workload& workload, SnapshotUser* snapshots)
      : cluster_(cluster), workload_(workload), snapshots_(snapshots) {
    workload_.create_volume(kBlockCount, {cluster_.list_nodes(Role::kGateway).front()},
                            {.restart_share = 0.3});
    workload_.wait_until_idle("liveness of volume creation");
    write_blocks();
    wait_until_healthy(cluster_);
    world_.run_for(kCommitDelay);
    // No new copy may replace the survivor, or fill a temporary member.
    execute_until_accepted("pause_recovery {}");
    std::vector<NodeId> members = list_members();
    survivor_ = random_.draw_element(members);
    saved_checker_ = get_guest().get_volume().checker;
    saved_model_ = cluster_.get_monitor().get_model(kVolume);
  }

  void confirm_old_disk() {
    restart_survivor_on_old_disk();
    confirm_survivor();
  }

  void confirm_lone_witness() {
    for (const NodeId server : restart_survivor_on_old_disk()) {
      if (random_.draw_chance(0.4)) {
        cluster_.erase_disk(server);
        cluster_.start_node(server);
      } else {
        remove_server(server);
      }
    }
    if (!has_accepted_loss_) {
      confirm_survivor();
    }
  }

  void force_rebuild() {
    const MetadataBatch backup = cluster_.get_metadata_cluster().make_snapshot();
    const bool has_restarted = random_.draw_chance(0.5);
    has_restarted ? cluster_.stop_node(survivor_, StopMode::kPowerLoss)
                  : cluster_.get_network().isolate(survivor_);
    // The survivor must not find a write in its socket buffer when it returns.
    wait_until_dropped(survivor_);
    write_blocks();
    world_.run_for(kCommitDelay);
    stop_holders(survivor_);
    cluster_.roll_back_metadata(backup);
    // The monitor also follows the first rebuild, which loses the epoch in either case.
    const bool is_epoch_adopted = random_.draw_chance(0.3);
    is_epoch_adopted ? cluster_.get_monitor().discard_history(kVolume) : discard_writes();
    cluster_.get_network().heal();
    cluster_.start_node(survivor_);
    execute_until_accepted("rebuild { force: true }");
    if (is_epoch_adopted) {
      adopt_missed_epoch();
      return;
    }
    confirm_survivor();
  }

  void salvage_old_copy() {
    cluster_.stop_node(survivor_, StopMode::kPowerLoss);
    write_blocks();
    lose_servers(stop_holders(survivor_));
    discard_writes();
    cluster_.start_node(survivor_);
    salvage_volume();
  }

  void salvage_merged_replicas() {
    snapshots_ = nullptr;  // The model cannot follow a log with a gap.
    cluster_.stop_node(survivor_, StopMode::kPowerLoss);
    write_blocks();
    world_.run_for(kCommitDelay);
    const std::vector<NodeId> holders = list_members();
    get_guest().get_volume().checker = *saved_checker_;
    cluster_.stop_node(holders.back(), StopMode::kPowerLoss);
    write_blocks();
    for (const NodeId server : holders) {
      cluster_.stop_node(server, StopMode::kPowerLoss);
    }
    lose_servers(holders);
    cluster_.get_monitor().discard_history(kVolume);
    cluster_.start_node(survivor_);
    salvage_volume();
  }

  // Writes fewer or more records than were discarded, before and while the other servers return.
  void finish() {
    execute_until_accepted("resume_recovery {}");
    restart_stopped_guest();
    workload_.read_volumes();
    std::vector<NodeId> servers = cluster_.list_nodes(Role::kStorage);
    for (int round = 0; round < 6; ++round) {
      get_guest().queue_operations(random_.draw_choice({0, 2, 40}));
      world_.run_for(random_.draw_duration(0s, 2s));
      const NodeId server = random_.draw_element(servers);
      if (random_.draw_chance(0.3)) {
        cluster_.stop_node(server, StopMode::kPowerLoss);
      }
      return_server(server);
    }
    for (const NodeId server : servers) {
      return_server(server);
    }
    check_healed_volume();
    if (discarded_image_ && random_.draw_chance(0.3)) {
      count_probe("sim.discarded_disk_restored");
      cluster_.stop_node(discarded_image_->first, StopMode::kPowerLoss);
      cluster_.get_node(discarded_image_->first).image = discarded_image_->second;
      cluster_.start_node(discarded_image_->first);
      get_guest().queue_operations(10);
      check_healed_volume();
    }
    cluster_.get_monitor().finish_rollback(kVolume);
  }

 private:
  Guest& get_guest() { return workload_.get_guests().front(); }

  const proto::Volume& get_record() {
    return cluster_.get_metadata().find_volume(kVolume)->volume();
  }

  std::vector<NodeId> list_members() {
    std::vector<NodeId> members;
    for (const proto::Member& member : get_record().members()) {
      members.push_back(NodeId{member.server()});
    }
    return members;
  }

  void write_blocks() {
    for (std::uint64_t count = random_.draw_between(1, 20); count > 0; --count) {
      const std::uint64_t block = random_.draw_below(kBlockCount);
      const Interval sectors{block * kSectorsPerBlock, (block + 1) * kSectorsPerBlock};
      random_.draw_chance(0.15) ? get_guest().zero(sectors) : get_guest().write(sectors);
      workload_.wait_until_idle("liveness of a write before a rollback");
      if (snapshots_ != nullptr && random_.draw_chance(0.15)) {
        random_.draw_chance(0.7) ? snapshots_->create_snapshots() : snapshots_->delete_snapshots();
      }
    }
  }

  void wait_until_dropped(NodeId server) {
    world_.run_for(cluster_.get_options().lease_duration);
    workload_.read_volumes();
    const auto is_dropped = [&] { return std::ranges::count(list_members(), server) == 0; };
    // The successor of an exclusion serves first, and is committed before that is closed.
    const auto is_committed = [&] {
      return is_dropped() || cluster_.get_metadata().get_exclusion().epoch() == 0;
    };
    require(world_.run_until(is_committed, 5s) && is_dropped(), "liveness: {} was not dropped",
            server);
  }

  // Stops the members other than `spared`, and returns them.
  std::vector<NodeId> stop_holders(NodeId spared) {
    std::vector<NodeId> members = list_members();
    std::erase(members, spared);
    for (const NodeId server : members) {
      cluster_.stop_node(server, StopMode::kPowerLoss);
    }
    discarded_image_.emplace(members.front(), cluster_.get_node(members.front()).image);
    return members;
  }

  std::vector<NodeId> restart_survivor_on_old_disk() {
    DiskImage image = cluster_.get_node(survivor_).image;
    write_blocks();
    world_.run_for(random_.draw_choice<Duration>({0s, kCommitDelay}));
    const std::vector<NodeId> others = stop_holders(survivor_);
    cluster_.stop_node(survivor_, StopMode::kPowerLoss);
    cluster_.get_node(survivor_).image = std::move(image);
    discard_writes();
    cluster_.start_node(survivor_);
    return others;
  }

  // A guest that has seen a discarded write must not continue.
  void restart_stopped_guest() {
    std::set<IoStatus>& expected_errors = get_guest().get_volume().expected_errors;
    expected_errors.insert(IoStatus::kRolledBack);
    workload_.read_volumes();
    require(get_guest().get_last_status() == IoStatus::kRolledBack || !discarded_image_,
            "rollback: the guest of discarded writes has read with status={}",
            std::to_underlying(get_guest().get_last_status()));
    expected_errors.erase(IoStatus::kRolledBack);
    get_guest().restart();
    workload_.wait_until_idle("liveness of a restart after a rollback");
  }

  void discard_writes() {
    get_guest().get_volume().checker = *saved_checker_;
    cluster_.get_monitor().discard_history(kVolume);
    cluster_.get_monitor().get_model(kVolume) = saved_model_;
  }

  // Returns false if an error contains a nonempty `final_error`.
  bool execute_until_accepted(const std::string& text, std::string_view final_error = {}) {
    const Duration deadline = world_.get_time() + kLivenessTimeout;
    for (;;) {
      const auto response = execute_admin_request(cluster_, parse_admin_request(text));
      if (response || (!final_error.empty() && response.error().message.contains(final_error))) {
        return response.has_value();
      }
      require(world_.get_time() < deadline, "liveness: {}: {}", text, response.error().message);
      world_.run_for(kRetryInterval);
    }
  }

  void confirm_survivor() {
    const Epoch epoch = get_record().epoch();
    world_.run_for(kCommitDelay);
    require(get_record().epoch() == epoch, "rollback: epoch={} started without a confirmation",
            get_record().epoch());
    execute_until_accepted(
        fmt::format("confirm_witness {{ name: 'v1' server: '{}' accept_loss: true }}", survivor_));
  }

  // Without a change since the first rebuild, a second one loses nothing.
  void adopt_missed_epoch() {
    count_probe("sim.missed_epoch_adopted");
    discarded_image_.reset();
    for (const NodeId server : cluster_.list_nodes(Role::kStorage)) {
      cluster_.start_node(server);
    }
    world_.run_for(kCommitDelay);
    execute_until_accepted("rebuild {}");
  }

  void remove_server(NodeId server) {
    const std::string text = fmt::format("remove_server {{ server: '{}' force: true", server);
    if (!execute_until_accepted(text + " }", "--accept-loss")) {
      has_accepted_loss_ = true;
      execute_until_accepted(text + " accept_loss: true }");
    }
    removed_servers_.insert(server);
  }

  void lose_servers(const std::vector<NodeId>& servers) {
    for (const NodeId server : servers) {
      remove_server(server);
    }
  }

  void salvage_volume() {
    execute_until_accepted("resume_recovery {}");
    world_.run_for(kCommitDelay);
    execute_until_accepted("salvage_volume { name: 'v1' accept_loss: true force: true }");
    require(get_record().data_loss().cause() == proto::DataLoss::SALVAGE,
            "salvage: the record does not name the loss");
  }

  void return_server(NodeId server) {
    cluster_.start_node(server);
    if (removed_servers_.erase(server) != 0) {
      execute_until_accepted(fmt::format("add_server {{ server: '{}' }}", server));
    }
  }

  void check_healed_volume() {
    workload_.wait_until_idle("liveness after a rollback");
    // A power loss ends only when its connections have timed out. Later checks assume no fault.
    world_.run_for(2 * cluster_.get_options().network.connection_timeout);
    wait_until_healthy(cluster_);
    workload_.read_volumes();
    if (snapshots_ != nullptr) {
      snapshots_->read_snapshots();
    }
    check_healed_stores(cluster_);
  }

  Cluster& cluster_;
  Workload& workload_;
  SnapshotUser* snapshots_;
  World& world_ = cluster_.get_world();
  Random& random_ = world_.get_random();
  NodeId survivor_ = NodeId::kNone;
  std::optional<VolumeChecker> saved_checker_;  // Knows only the writes that the survivor has.
  LogModel saved_model_;
  std::optional<std::pair<NodeId, DiskImage>> discarded_image_;
  std::set<NodeId> removed_servers_;
  bool has_accepted_loss_ = false;  // With a removal.
};

}  // namespace

void run_operator_rollback(Cluster& cluster, Workload& workload, SnapshotUser* snapshots,
                           RollbackKind kind) {
  OperatorRollback rollback(cluster, workload, snapshots);
  switch (kind) {
    case RollbackKind::kConfirm:
      count_probe("fault.confirm_old_disk");
      rollback.confirm_old_disk();
      break;
    case RollbackKind::kLoneWitness:
      count_probe("fault.lone_old_disk");
      rollback.confirm_lone_witness();
      break;
    case RollbackKind::kForcedRebuild:
      count_probe("fault.forced_rebuild");
      rollback.force_rebuild();
      break;
    case RollbackKind::kSalvageOldCopy:
      count_probe("fault.salvage_old_copy");
      rollback.salvage_old_copy();
      break;
    case RollbackKind::kSalvageMerged:
      count_probe("fault.salvage_merged_replicas");
      rollback.salvage_merged_replicas();
      break;
  }
  rollback.finish();
}

}  // namespace catena::sim
