#include "sim/campaign/healing_check.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "base/probe.h"
#include "sim/checks/violation.h"
#include "sim/cluster/admin_client.h"
#include "sim/cluster/convergence.h"

namespace catena::sim {
namespace {

const MemoryDiskFaults kHungDiskFaults{.min_latency = 24h, .max_latency = 24h};

class HealingCheck {
 public:
  HealingCheck(Cluster& cluster, Workload& workload) : cluster_(cluster), workload_(workload) {}

  void readmit_servers() {
    for (const NodeId server : cluster_.list_nodes(Role::kStorage)) {
      if (cluster_.get_metadata().get_servers().at(server).mode() ==
          proto::ServerRecord::DRAINING) {
        execute_request(fmt::format("add_server {{ server: '{}' }}", server));
      }
    }
  }

  void start_fault(LastingFault fault) {
    const MetadataState& metadata = cluster_.get_metadata();
    const proto::Volume volume =
        metadata.find_volume(metadata.get_volume_names().begin()->second)->volume();
    const int index = random_.draw_choice({0, 1, 2});
    const NodeId server{volume.members(index).server()};
    spdlog::info("fault: lasting fault={} at {}", std::to_underlying(fault), server);
    faulty_servers_ = {server};
    MemoryDiskFaults& disk_faults = cluster_.get_node(server).disk->get_faults();
    switch (fault) {
      case LastingFault::kCrashLoop:
        crash_repeatedly(server);
        break;
      case LastingFault::kMaintenance:
        faulty_servers_.insert(NodeId{volume.members((index + 1) % 3).server()});
        start_maintenance();
        break;
      case LastingFault::kBlockedDrain:
        restart_in_blocked_drain(server);
        break;
      case LastingFault::kHungDisk:
        disk_faults = kHungDiskFaults;
        break;
      case LastingFault::kHungReads:
        hang_reads(cluster_.get_node(server), volume.spec().id());
        break;
      case LastingFault::kPartialPartition:
        for (const NodeId peer : cluster_.list_nodes(Role::kStorage)) {
          cluster_.get_network().partition(server, peer);
        }
        break;
    }
  }

  void wait_for_copies(std::uint32_t copy_count, bool has_load) {
    const Duration deadline = world_.get_time() + kLivenessTimeout;
    while (count_fewest_copies() < copy_count) {
      if (world_.get_time() >= deadline) {
        admin::ClusterStatus status = get_cluster_status(cluster_);
        status.clear_racks();
        require(false, "healing: a volume has {} copies during a lasting fault, expected {}: {}",
                count_fewest_copies(), copy_count, status.ShortDebugString());
      }
      if (has_load) {
        complete_operations();
      }
      world_.run_for(1s);
      follow_drain_advice();
    }
  }

  void end_fault() {
    timer_.cancel();
    cluster_.get_network().heal();
    for (const NodeId server : faulty_servers_) {
      cluster_.stop_node(server, StopMode::kCrash);
      cluster_.start_node(server);
    }
    for (const std::string& text : undo_requests_) {
      execute_request(text);
    }
    readmit_servers();
  }

 private:
  void execute_request(const std::string& text) {
    const auto response = execute_admin_request(cluster_, parse_admin_request(text));
    require(response.has_value(), "healing: {} failed: {}", text,
            response ? "" : response.error().message);
  }

  // The loss of a rack's last server is left to the operator.
  void follow_drain_advice() {
    const admin::ClusterStatus status = get_cluster_status(cluster_);
    for (const auto& problem : status.problems()) {
      if (problem.reason().contains("because too few servers or racks would remain") &&
          faulty_servers_.contains(parse_node_id(problem.nodes(0)).value())) {
        execute_request(fmt::format("drain_server {{ server: '{}' }}", problem.nodes(0)));
      }
    }
  }

  void complete_operations() {
    for (Guest& guest : workload_.get_guests()) {
      guest.queue_operations(2);
    }
    workload_.wait_until_idle("liveness during a lasting fault", 60s);
  }

  // Returns the lowest number of full members that a volume has outside `faulty_servers_`.
  [[nodiscard]] std::uint32_t count_fewest_copies() const {
    const auto is_copy = [this](const proto::Member& member) {
      return member.is_full() && !faulty_servers_.contains(NodeId{member.server()});
    };
    std::uint32_t count = kCopyCount;
    for (const auto& [id, record] : cluster_.get_metadata().get_volumes()) {
      count =
          std::min<std::uint32_t>(count, std::ranges::count_if(record.volume().members(), is_copy));
    }
    return count;
  }

  void crash_repeatedly(NodeId server) {
    cluster_.stop_node(server, StopMode::kCrash);
    timer_.start(random_.draw_duration(100ms, 2s), [this, server] {
      cluster_.start_node(server);
      timer_.start(random_.draw_duration(0ms, 400ms), [this, server] { crash_repeatedly(server); });
    });
  }

  void enable_maintenance(NodeId server) {
    execute_request(fmt::format("set_maintenance {{ server: '{}' enabled: true }}", server));
    undo_requests_.push_back(fmt::format("set_maintenance {{ server: '{}' }}", server));
  }

  void start_maintenance() {
    for (const NodeId server : faulty_servers_) {
      enable_maintenance(server);
      cluster_.stop_node(server, StopMode::kCrash);
    }
  }

  // Only two servers take new replicas, so some replicas of the drained ones fit nowhere else.
  void restart_in_blocked_drain(NodeId server) {
    std::vector<NodeId> servers = cluster_.list_nodes(Role::kStorage);
    std::ranges::rotate(servers, std::ranges::find(servers, server));
    enable_maintenance(servers.back());
    servers.resize(servers.size() - kCopyCount);
    for (const NodeId drained_server : servers) {
      execute_request(fmt::format("drain_server {{ server: '{}' }}", drained_server));
    }
    world_.run_for(random_.draw_duration(0s, 5s));
    const NodeId restarted_server = random_.draw_element(servers);
    cluster_.stop_node(restarted_server, StopMode::kCrash);
    complete_operations();
    cluster_.start_node(restarted_server);
    faulty_servers_.clear();
  }

  // The hung read is one of a scrub, so no guest waits for it.
  void hang_reads(Node& node, VolumeId volume) {
    for (Guest& guest : workload_.get_guests()) {
      guest.write({0, kBlockSize / kSectorSize});
    }
    workload_.wait_until_idle("liveness before a lasting fault");
    // Before format 3, unidentified clients cannot write, so a scrub may have nothing to read.
    if (cluster_.get_monitor().get_model(volume).count_used_blocks() == 0) {
      node.disk->get_faults() = kHungDiskFaults;
      return;
    }
    node.disk->get_faults().ignores_reads = true;
    execute_request("set_setting { key: 'recovery.scrub_interval' value: '5s' }");
    undo_requests_.emplace_back("set_setting { key: 'recovery.scrub_interval' }");
  }

  Cluster& cluster_;
  Workload& workload_;
  World& world_ = cluster_.get_world();
  Random& random_ = world_.get_random();
  std::set<NodeId> faulty_servers_;
  std::vector<std::string> undo_requests_;
  Timer timer_{world_.get_loop()};
};

}  // namespace

void check_healing_during_fault(Cluster& cluster, Workload& workload, LastingFault fault) {
  count_probe("sim.healing_during_fault_checked");
  HealingCheck check(cluster, workload);
  check.readmit_servers();
  wait_until_healthy(cluster);
  check.start_fault(fault);
  // Only requests reveal a partial partition.
  const bool has_load =
      fault == LastingFault::kPartialPartition || cluster.get_world().get_random().draw_chance(0.5);
  check.wait_for_copies(fault == LastingFault::kMaintenance ? 2 : kCopyCount, has_load);
  check.end_fault();
  wait_until_healthy(cluster);
}

}  // namespace catena::sim
