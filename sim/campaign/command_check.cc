#include "sim/campaign/command_check.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "sim/checks/violation.h"
#include "sim/cluster/convergence.h"

namespace catena::sim {
namespace {

constexpr std::uint64_t kBlockCount = 4;
constexpr Interval kSectors{0, 8};
constexpr Duration kMaxStallDuration = 30s;  // Several attempts of a command.
constexpr Duration kCommandTimeout = 15s;

class CommandCheck {
 public:
  CommandCheck(Cluster& cluster, Workload& workload) : cluster_(cluster), workload_(workload) {
    const std::vector<NodeId> gateways = cluster.list_nodes(Role::kGateway);
    const std::size_t guest_count = workload.get_guests().size();
    workload.create_volume(kBlockCount, {random_.draw_element(gateways)}, {});
    workload.wait_until_idle("liveness of volume creation");
    guest_ = &workload.get_guests().at(guest_count);
    guest_->write(kSectors);
    workload.wait_until_idle("liveness of a first write");
  }

  void run_snapshot_command(SnapshotUser& snapshots) {
    GuestVolume& volume = guest_->get_volume();
    snapshots.create_snapshot(volume);
    snapshots.wait_until_idle();
    const std::vector<std::uint64_t> ids = snapshots.list_snapshots(volume);
    if (ids.empty()) {
      return;
    }
    stop_guest();
    const NodeId head = list_members().front();
    for (const NodeId server : cluster_.list_nodes(Role::kStorage)) {
      if (server != head) {
        network_.isolate(server);
      }
    }
    if (const double choice = random_.draw_fraction(); choice < 0.6) {
      snapshots.revert_volume(volume, ids.back(), /*stops_guests=*/false);
    } else if (choice < 0.8) {
      snapshots.delete_snapshot(volume, ids.back());
    } else {
      snapshots.create_snapshot(volume);
    }
    for (int half = 0; half < 2; ++half) {
      world_.run_for(random_.draw_duration(0s, kMaxStallDuration / 2));
      if (random_.draw_chance(0.3)) {
        cluster_.get_metadata_cluster().depose_leader();
      }
    }
    network_.heal();
    wait_until_healthy(cluster_);
    snapshots.wait_until_idle();
  }

  void run_deletion() {
    GuestVolume& volume = guest_->get_volume();
    stop_guest();
    split_network();
    guest_->restart();
    const auto is_idle = [this] { return guest_->is_idle(); };
    const bool is_in_use = world_.run_until(is_idle, 5s);
    if (is_in_use && random_.draw_chance(0.7)) {
      guest_->write(kSectors);
    }
    world_.run_for(random_.draw_duration(0s, 5s));
    if (is_in_use) {
      count_probe("sim.deletion_of_used_volume_tried");
      submit_unforced_deletion(volume);
      std::ignore = world_.run_until([this] { return !is_deletion_pending_; }, kCommandTimeout);
    }
    if (!is_deletion_pending_) {
      reuse_name(volume);
    }
    network_.heal();
    require(world_.run_until([this] { return !is_deletion_pending_; }, kLivenessTimeout),
            "liveness: the deletion of {} has no answer", volume.name);
    workload_.wait_until_idle("liveness after the commands");
    world_.run_for(2 * cluster_.get_options().network.connection_timeout);
  }

  // A client starts and writes while an unforced deletion runs. At most one of them may succeed.
  void run_deletion_race() {
    count_probe("sim.deletion_raced_with_client");
    GuestVolume& volume = guest_->get_volume();
    stop_guest();
    if (random_.draw_chance(0.5)) {
      for (const NodeId replica : cluster_.list_nodes(Role::kConfig)) {
        network_.partition(guest_->get_gateway(), replica);
      }
    }
    Duration& commit_delay = cluster_.get_metadata_cluster().get_options().commit_delay;
    const Duration usual_delay = std::exchange(commit_delay, random_.draw_duration(1ms, 200ms));
    volume.expected_errors.insert(IoStatus::kDeleted);
    std::optional<Result<admin::Response>> response;
    submit_admin_request(cluster_, make_unforced_deletion(volume),
                         [&response](const Result<admin::Response>& result) { response = result; });
    world_.run_for(random_.draw_duration(0s, random_.draw_choice<Duration>({5ms, commit_delay})));
    if (random_.draw_chance(0.3)) {
      cluster_.get_metadata_cluster().depose_leader();
    }
    const std::uint64_t success_count = guest_->get_success_count();
    guest_->restart();
    guest_->queue_operations(2);
    std::ignore = world_.run_until([&] { return response.has_value(); }, kCommandTimeout);
    commit_delay = usual_delay;
    network_.heal();
    require(world_.run_until([&] { return response.has_value(); }, kLivenessTimeout),
            "liveness: the deletion of {} has no answer", volume.name);
    workload_.wait_until_idle("liveness after an unforced deletion");
    const bool was_served = guest_->get_success_count() != success_count;
    require(!*response || !was_served,
            "command: the unforced deletion of {} succeeded, although it has served a client",
            volume.name);
    require(*response || may_have_effect(response->error()) || was_served,
            "command: {} serves no client, although its deletion was refused", volume.name);
    guest_->exit();
    workload_.delete_volume(volume);
    workload_.wait_until_idle("liveness after the commands");
    world_.run_for(2 * cluster_.get_options().network.connection_timeout);
  }

 private:
  static admin::Request make_unforced_deletion(const GuestVolume& volume) {
    return parse_admin_request(fmt::format("delete_volume {{ name: '{}' }}", volume.name));
  }

  std::vector<NodeId> list_members() const {
    std::vector<NodeId> members;
    for (const proto::Member& member :
         cluster_.get_metadata().find_volume(guest_->get_volume().id)->volume().members()) {
      members.push_back(NodeId{member.server()});
    }
    return members;
  }

  void stop_guest() {
    guest_->exit();
    wait_until_healthy(cluster_);
    world_.run_for(2s);
  }

  // The config service loses the guest's gateway and some members. Either those serve together with
  // the others, or they are the survivors of an exclusion and serve alone.
  void split_network() {
    std::vector<NodeId> unheard_nodes = list_members();
    const NodeId heard_member = random_.draw_element(unheard_nodes);
    std::erase(unheard_nodes, heard_member);
    std::vector<NodeId> heard_nodes = cluster_.list_nodes(Role::kConfig);
    if (random_.draw_chance(0.5)) {
      network_.isolate(heard_member);
      if (world_.run_until([this] { return cluster_.get_metadata().get_exclusion().epoch() != 0; },
                           3s)) {
        count_probe("sim.deletion_in_exclusion");
        world_.run_for(random_.draw_duration(0s, 100ms));
      }
      network_.heal();
      heard_nodes.push_back(heard_member);
    } else {
      std::erase_if(unheard_nodes, [this](NodeId) { return random_.draw_chance(0.3); });
    }
    unheard_nodes.push_back(guest_->get_gateway());
    spdlog::info("fault: {} are cut off from {}", fmt::join(unheard_nodes, ", "),
                 fmt::join(heard_nodes, ", "));
    for (const NodeId unheard : unheard_nodes) {
      for (const NodeId heard : heard_nodes) {
        network_.partition(unheard, heard);
      }
    }
  }

  void submit_unforced_deletion(const GuestVolume& volume) {
    is_deletion_pending_ = true;
    submit_admin_request(
        cluster_, make_unforced_deletion(volume),
        [this, &volume](const Result<admin::Response>& response) {
          is_deletion_pending_ = false;
          require(!response && !may_have_effect(response.error()),
                  "command: the unforced deletion of {} was not refused, although it has a client",
                  volume.name);
        });
  }

  // The new guest's check of its volume's identity judges the reuse.
  void reuse_name(GuestVolume& volume) {
    guest_->exit();
    workload_.delete_volume(volume,
                            [&workload = workload_, &volume, gateway = guest_->get_gateway()] {
                              workload.create_volume(kBlockCount, {gateway}, {}, {}, volume.name);
                            });
    std::ignore = world_.run_until([this] { return workload_.is_idle(); }, kCommandTimeout);
  }

  Cluster& cluster_;
  Workload& workload_;
  World& world_ = cluster_.get_world();
  Network& network_ = cluster_.get_network();
  Random& random_ = world_.get_random();
  Guest* guest_ = nullptr;
  bool is_deletion_pending_ = false;
};

}  // namespace

void check_commands(Cluster& cluster, Workload& workload, SnapshotUser* snapshots) {
  count_probe("sim.commands_checked");
  wait_until_healthy(cluster);
  CommandCheck check(cluster, workload);
  if (snapshots != nullptr) {
    check.run_snapshot_command(*snapshots);
  }
  check.run_deletion();
  CommandCheck(cluster, workload).run_deletion_race();
}

}  // namespace catena::sim
