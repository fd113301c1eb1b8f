#include "sim/campaign/reserve_check.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probe.h"
#include "sim/checks/violation.h"
#include "sim/cluster/admin_client.h"
#include "sim/cluster/convergence.h"

namespace catena::sim {
namespace {

constexpr std::uint64_t kSectorsPerBlock = kBlockSize / kSectorSize;
constexpr std::uint64_t kMaxWriteBlocks = 16;
constexpr std::uint64_t kMaxUsedPercent = 95;
constexpr Duration kSettlingTimeout = 1s;  // Until a store's count of used blocks is exact.
constexpr Duration kObservationWindow = 30s;
// In that window: a new copy may join and leave again, each time that its backoff ends.
constexpr std::uint64_t kMaxChangeCount = 6;

class ReserveCheck {
 public:
  ReserveCheck(Cluster& cluster, Workload& workload) : cluster_(cluster), workload_(workload) {}

  void execute() {
    count_probe("sim.reserve_checked");
    fill_zone();
    std::vector<NodeId> servers = cluster_.list_nodes(Role::kStorage);
    for (std::uint64_t round = 0, count = random_.draw_between(2, 5); round < count; ++round) {
      const NodeId server = random_.draw_element(servers);
      if (round == 0 && random_.draw_chance(0.7)) {
        decommission_server(cluster_, server);
        std::erase(servers, server);
      } else {
        toggle_fault(server);
      }
      world_.run_for(random_.draw_duration(0s, 2s));
      if (round != 0 || random_.draw_chance(0.3)) {
        overwrite_volumes(Selection::kWithoutCopy);
        overwrite_volumes(Selection::kAll);
      }
    }
    check_chain_changes();
    cluster_.get_network().heal();
    for (const NodeId server : servers) {
      cluster_.start_node(server);
    }
    overwrite_volumes(Selection::kAll);
    check_chain_changes();
    confirm_unstamped_witnesses();
    // With the smallest budget, filling the new servers would outlast the timeout.
    execute_request("set_setting { key: 'recovery.rebalance' value: 'false' }");
    cluster_.add_servers(3, 4 * cluster_.get_options().capacity_blocks);
    workload_.wait_until_idle("liveness in a zone at the reserve");
    wait_until_healthy(cluster_);
    check_used_space();
  }

 private:
  // kWithoutCopy leaves out the volumes that are being copied, so that temporary members fill the
  // servers before those copies do.
  enum class Selection : std::uint8_t { kAll, kWithoutCopy };

  void fill_zone() {
    const ClusterOptions& options = cluster_.get_options();
    const std::uint64_t volumes_per_server = random_.draw_choice({3, 5});
    block_count_ = options.capacity_blocks * random_.draw_between(76, 86) / 100 / kCopyCount /
                   volumes_per_server;
    for (std::uint64_t index = 0; index < options.server_count * volumes_per_server; ++index) {
      workload_.create_volume(block_count_, {make_node_id(Role::kGateway, index % 2)},
                              {.restart_share = 0.3}, {IoStatus::kNoSpace});
      workload_.wait_until_idle("liveness of volume creation");
    }
    for (Guest& guest : workload_.get_guests()) {
      guest.write({0, block_count_ * kSectorsPerBlock});
      workload_.wait_until_idle("liveness of a fill");
      guest.get_volume().expected_errors.clear();
    }
    world_.run_for(30s);
    wait_until_healthy(cluster_);
    for (const NodeId server : cluster_.list_nodes(Role::kStorage)) {
      initial_used_blocks_[server] = cluster_.get_node(server).store->get_space_usage().used_blocks;
    }
  }

  void toggle_fault(NodeId server) {
    if (!cluster_.get_node(server).process) {
      cluster_.start_node(server);
    } else if (random_.draw_chance(0.5)) {
      cluster_.stop_node(server, StopMode::kCrash);
    } else {
      spdlog::info("fault: isolate {}", server);
      cluster_.get_network().isolate(server);
    }
  }

  // Without stamps, the restarted peers of a removed member wait for the operator.
  void confirm_unstamped_witnesses() {
    if (cluster_.get_metadata().get_format() >= Format::k3) {
      return;
    }
    const auto is_removed = [this](const proto::Member& member) {
      return cluster_.get_node(NodeId{member.server()}).is_decommissioned;
    };
    for (Guest& guest : workload_.get_guests()) {
      const GuestVolume& volume = guest.get_volume();
      const auto members = cluster_.get_metadata().find_volume(volume.id)->volume().members();
      if (std::ranges::none_of(members, is_removed) ||
          !execute_request(fmt::format("explain_volume {{ name: '{}' }}", volume.name))
               .explanation()
               .reason()
               .contains("may hold an old disk; waiting for the original disk")) {
        continue;
      }
      count_probe("sim.unstamped_witness_confirmed");
      execute_request(fmt::format("confirm_witness {{ name: '{}' server: '{}' accept_loss: true }}",
                                  volume.name,
                                  NodeId{std::ranges::find_if_not(members, is_removed)->server()}));
    }
  }

  admin::Response execute_request(const std::string& text) {
    return execute_admin_request(cluster_, parse_admin_request(text)).value();
  }

  [[nodiscard]] bool is_being_copied(VolumeId id) const {
    return std::ranges::any_of(
        cluster_.get_metadata().find_volume(id)->volume().members(),
        [](const proto::Member& member) { return !member.is_full() && !member.is_temporary(); });
  }

  // A guest skips the writes that are due while it is stalled.
  void overwrite_volumes(Selection selection, std::uint64_t min_write_blocks = 1) {
    const std::uint64_t write_blocks =
        std::max(min_write_blocks, random_.draw_choice({1UL, 4UL, kMaxWriteBlocks}));
    std::vector<Guest*> guests;
    for (Guest& guest : workload_.get_guests()) {
      if (selection == Selection::kAll || !is_being_copied(guest.get_volume().id)) {
        guests.push_back(&guest);
      }
    }
    for (std::uint64_t block = 0; block < block_count_; block += write_blocks) {
      for (Guest* guest : guests) {
        if (guest->is_idle()) {
          guest->write({block * kSectorsPerBlock,
                        std::min(block + write_blocks, block_count_) * kSectorsPerBlock});
        }
      }
      std::ignore =
          world_.run_until([&] { return workload_.is_idle(); }, 2s * write_blocks / block_count_);
    }
    check_used_space();
  }

  void check_used_space() {
    for (const NodeId server : cluster_.list_nodes(Role::kStorage)) {
      const Node& node = cluster_.get_node(server);
      const auto has_reserve = [&] {
        const SpaceUsage usage = node.store->get_space_usage();
        return usage.used_blocks <= std::max(initial_used_blocks_[server],
                                             usage.capacity_blocks * kMaxUsedPercent / 100);
      };
      // A busy store also counts the blocks that it has just overwritten.
      if (node.store && !world_.run_until(has_reserve, kSettlingTimeout)) {
        const SpaceUsage usage = node.store->get_space_usage();
        require(false, "I6: recovery has filled {} to used_blocks={} of capacity_blocks={}", server,
                usage.used_blocks, usage.capacity_blocks);
      }
    }
  }

  void overwrite_for(Duration duration) {
    for (const Duration end_time = world_.get_time() + duration; world_.get_time() < end_time;) {
      overwrite_volumes(Selection::kAll, kMaxWriteBlocks);
      world_.run_for(3s);
    }
  }

  // A volume that is stalled, or whose copy has no space for its writes, must not keep trying.
  void check_chain_changes() {
    overwrite_for(kObservationWindow / 3);
    std::map<VolumeId, std::uint64_t> initial_counts;
    for (const Guest& guest : workload_.get_guests()) {
      const VolumeId id = guest.get_volume().id;
      initial_counts[id] = cluster_.get_monitor().count_activations(id);
    }
    overwrite_for(kObservationWindow);
    for (const Guest& guest : workload_.get_guests()) {
      const VolumeId id = guest.get_volume().id;
      const std::uint64_t count = cluster_.get_monitor().count_activations(id) - initial_counts[id];
      count_probe(guest.is_idle() ? "sim.volume_working_in_full_zone"
                                  : "sim.volume_stalled_in_full_zone");
      require(count <= kMaxChangeCount,
              "I8: volume={} with is_stalled={} had change_count={} without a new fault", id,
              !guest.is_idle(), count);
    }
  }

  Cluster& cluster_;
  Workload& workload_;
  World& world_ = cluster_.get_world();
  Random& random_ = world_.get_random();
  std::uint64_t block_count_ = 0;  // Of each volume.
  std::map<NodeId, std::uint64_t> initial_used_blocks_;
};

}  // namespace

ClusterOptions draw_reserve_options(Random& random, ClusterOptions options) {
  options.server_count = options.rack_count = random.draw_choice({4, 5, 6, 8});
  options.row_count = options.servers_per_host = 1;
  options.capacity_blocks = random.draw_choice({500, 1000});
  options.server_bandwidth = random.draw_choice({32 * kKiB, 32 * kKiB, kMiB});
  options.zone_bandwidth = 8 * options.server_bandwidth;
  options.limits = {.max_request_bytes = options.limits.max_request_bytes};
  return options;
}

void check_space_reserve(Cluster& cluster, Workload& workload) {
  ReserveCheck(cluster, workload).execute();
}

}  // namespace catena::sim
