#include "sim/campaign/old_disks.h"

#include <spdlog/spdlog.h>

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
constexpr Duration kStampWindow = 2s;  // As docs/guarantees.md states it.
constexpr int kStampMessageCount = 4;  // Each may be delayed, which extends the window.
constexpr Duration kSettlingDelay = 3s;

class OldDiskCheck {
 public:
  OldDiskCheck(Cluster& cluster, Workload& workload) : cluster_(cluster), workload_(workload) {
    workload_.create_volume(kBlockCount, {gateway_}, {.restart_share = 0.3});
    workload_.wait_until_idle("liveness of volume creation");
  }

  void run_round() {
    write_blocks();
    wait_until_settled();
    const bool is_stamped =
        cluster_.get_metadata().get_format() >= Format::k3 && random_.draw_chance(0.7);
    count_probe(is_stamped ? "fault.stamped_old_disks" : "fault.unstamped_old_disks");
    write_and_lose_power(is_stamped);
    const proto::Volume record = get_record();
    replace_disks(record, is_stamped);
    for (std::uint64_t count = random_.draw_between(4, 16); count > 0; --count) {
      take_random_step(record, is_stamped);
      world_.run_for(random_.draw_duration(0s, random_.draw_choice<Duration>({20ms, 3s})));
    }
    restore_cluster(record.epoch());
    require(!get_record().has_data_loss(), "old disks: a loss is recorded, but none was accepted");
  }

 private:
  Guest& get_guest() { return workload_.get_guests().front(); }

  const proto::Volume& get_record() {
    return cluster_.get_metadata().find_volume(kVolume)->volume();
  }

  void write_blocks() {
    for (std::uint64_t count = random_.draw_between(1, 10); count > 0; --count) {
      const std::uint64_t block = random_.draw_below(kBlockCount);
      get_guest().write({block * kSectorsPerBlock, (block + 1) * kSectorsPerBlock});
      workload_.wait_until_idle("liveness of a write before a power loss");
      world_.run_for(random_.draw_duration(0s, 300ms));
    }
  }

  void set_power(Role role, bool is_on) {
    for (const NodeId node : cluster_.list_nodes(role)) {
      is_on ? cluster_.start_node(node) : cluster_.stop_node(node, StopMode::kPowerLoss);
    }
  }

  void write_and_lose_power(bool is_stamped) {
    const bool has_outage = !is_stamped && random_.draw_chance(0.5);
    set_power(Role::kConfig, !has_outage);
    write_blocks();
    for (const NodeId server : cluster_.list_nodes(Role::kStorage)) {
      old_images_.insert_or_assign(server, cluster_.get_node(server).image);
      old_images_.at(server).lose_power(random_.draw_bits());
    }
    write_blocks();
    if (is_stamped) {
      world_.run_for(kStampWindow +
                     (kStampMessageCount * cluster_.get_options().network.maximum_delay));
    }
    for (const Role role : {Role::kStorage, Role::kConfig, Role::kGateway}) {
      if (role == Role::kStorage || random_.draw_chance(0.7)) {
        set_power(role, false);
      }
    }
    set_power(Role::kConfig, true);
    set_power(Role::kGateway, true);
  }

  void replace_disks(const proto::Volume& record, bool is_stamped) {
    kept_server_ = is_stamped ? NodeId::kNone
                              : NodeId{record.members(random_.draw_choice({0, 1, 2})).server()};
    for (const proto::Member& member : record.members()) {
      const NodeId server{member.server()};
      if (server == kept_server_ || random_.draw_chance(0.2)) {
        continue;
      }
      original_images_.emplace(server, cluster_.get_node(server).image);
      if (random_.draw_chance(0.25)) {
        cluster_.erase_disk(server);
      } else {
        spdlog::info("fault: {} gets an old disk", server);
        cluster_.get_node(server).image = old_images_.at(server);
      }
    }
  }

  // A restart must not turn a stale disk into a fresh one, and neither must an election.
  void take_random_step(const proto::Volume& record, bool is_stamped) {
    const NodeId member{record.members(random_.draw_choice({0, 1, 2})).server()};
    const std::uint64_t step = random_.draw_below(11);
    if (step < 4) {
      cluster_.start_node(random_.draw_chance(0.7) ? member : draw_server());
    } else if (step == 4) {
      cluster_.stop_node(member, StopMode::kPowerLoss);
      cluster_.start_node(member);
    } else if (step == 5) {
      cluster_.get_metadata_cluster().depose_leader();
    } else if (step == 6 && member != kept_server_) {
      submit_request(fmt::format("remove_server {{ server: '{}' }}", member));
    } else if (step == 7 && is_stamped) {
      submit_request(fmt::format("confirm_witness {{ name: 'v1' server: '{}' }}", member));
    } else if (step == 8 && is_stamped) {
      submit_request(fmt::format("skip_servers {{ servers: '{}' }}", member));
    } else {
      get_guest().queue_operations(4);
    }
  }

  NodeId draw_server() {
    const std::vector<NodeId> servers = cluster_.list_nodes(Role::kStorage);
    return random_.draw_element(servers);
  }

  void submit_request(const std::string& text) {
    ++pending_request_count_;
    submit_admin_request(cluster_, parse_admin_request(text),
                         [this](const auto&) { --pending_request_count_; });
  }

  void wait_for_answers() {
    require(world_.run_until([this] { return pending_request_count_ == 0; }, kLivenessTimeout),
            "liveness: {} operator requests have no answer", pending_request_count_);
  }

  // A volume that has not left `epoch` must resume on the original disks without an operator.
  void restore_cluster(Epoch epoch) {
    set_power(Role::kStorage, true);
    wait_for_answers();
    world_.run_for(kSettlingDelay);
    set_power(Role::kStorage, false);
    world_.run_for(kSettlingDelay);
    const bool has_resumed = get_record().epoch() != epoch;
    count_probe(has_resumed ? "sim.resumed_beside_old_disks" : "sim.original_disks_restored");
    for (auto& [server, image] : std::exchange(original_images_, {})) {
      if (!has_resumed) {
        spdlog::info("fault: {} gets its original disk", server);
        cluster_.get_node(server).image = std::move(image);
      }
    }
    for (const auto& [server, record] : cluster_.get_metadata().get_servers()) {
      if (record.mode() != proto::ServerRecord::ACTIVE) {
        submit_request(fmt::format("add_server {{ server: '{}' }}", server));
      }
    }
    set_power(Role::kStorage, true);
    wait_for_answers();
    workload_.wait_until_idle("liveness after old disks");
    workload_.read_volumes();
    wait_until_settled();
    check_healed_stores(cluster_);
  }

  // A power loss ends only when its connections have timed out.
  void wait_until_settled() {
    world_.run_for(2 * cluster_.get_options().network.connection_timeout);
    wait_until_healthy(cluster_);
  }

  Cluster& cluster_;
  Workload& workload_;
  World& world_ = cluster_.get_world();
  Random& random_ = world_.get_random();
  NodeId gateway_ = cluster_.list_nodes(Role::kGateway).front();
  NodeId kept_server_ = NodeId::kNone;  // It keeps its current disk, and is not removed.
  std::map<NodeId, DiskImage> old_images_;
  std::map<NodeId, DiskImage> original_images_;
  int pending_request_count_ = 0;
};

}  // namespace

void check_old_disks(Cluster& cluster, Workload& workload) {
  OldDiskCheck check(cluster, workload);
  for (int count = cluster.get_world().get_random().draw_choice({1, 2}); count > 0; --count) {
    check.run_round();
  }
}

}  // namespace catena::sim
