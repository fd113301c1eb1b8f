#pragma once

#include <gtest/gtest.h>

#include <optional>

#include "sim/cluster/admin_client.h"
#include "sim/cluster/convergence.h"
#include "sim/cluster/workload.h"
#include "wire/message_type.h"

// Scripted faults on the simulated cluster. The monitors and the history checker are active, and
// abort the test on a violation.

namespace catena::sim {

inline constexpr std::uint64_t kSectorsPerBlock = kBlockSize / kSectorSize;
inline constexpr std::uint64_t kVolumeBlocks = 128;
inline constexpr Interval kFirstBlock{0, kSectorsPerBlock};
inline constexpr std::uint64_t kSlowBandwidth = 128 * kKiB;  // A full copy takes over 4 s.
inline constexpr NodeId kFirstGateway = make_node_id(Role::kGateway, 0);
inline constexpr NodeId kSecondGateway = make_node_id(Role::kGateway, 1);

class ScenarioTest : public ::testing::Test {
 protected:
  void start_cluster(const ClusterOptions& options) {
    workload_.emplace(cluster_.emplace(world_, options));
    world_.run_for(2s);
  }

  // Creates a volume and writes all of it through its first guest.
  void fill_volume(std::uint64_t block_count, std::vector<NodeId> gateways = {kFirstGateway}) {
    const std::size_t guest_index = workload_->get_guests().size();
    workload_->create_volume(block_count, std::move(gateways), {});
    workload_->wait_until_idle("volume creation");
    get_guest(guest_index).write({0, block_count * kSectorsPerBlock});
    workload_->wait_until_idle("prefill");
  }

  // Returns the chain, head first.
  std::vector<NodeId> start_with_volume(const ClusterOptions& options = {}) {
    start_cluster(options);
    fill_volume(kVolumeBlocks);
    return get_chain();
  }

  Guest& get_guest(std::size_t index = 0) { return workload_->get_guests().at(index); }

  std::vector<NodeId> get_chain() {
    std::vector<NodeId> chain;
    for (const proto::Member& member :
         cluster_->get_metadata().find_volume(1)->volume().members()) {
      chain.push_back(NodeId{member.server()});
    }
    return chain;
  }

  void complete_write(Interval sectors) {
    get_guest().write(sectors);
    workload_->wait_until_idle("write");
  }

  // Runs until `batch_count` more batches have been copied, and returns their destination.
  NodeId wait_for_copy(int batch_count) {
    NodeId destination = NodeId::kNone;
    cluster_->set_message_observer([&](const Message& message) {
      if (message.type == MessageType::kBlockReply) {
        destination = message.receiver;
        --batch_count;
      }
    });
    EXPECT_TRUE(world_.run_until([&] { return batch_count <= 0; }, 60s));
    cluster_->set_message_observer(nullptr);
    return destination;
  }

  void stop_servers() {
    for (const NodeId server : cluster_->list_nodes(Role::kStorage)) {
      cluster_->stop_node(server, StopMode::kPowerLoss);
    }
  }

  void start_servers() {
    for (const NodeId server : cluster_->list_nodes(Role::kStorage)) {
      if (!cluster_->get_node(server).is_decommissioned) {
        cluster_->start_node(server);
      }
    }
  }

  void stop_config_service() {
    for (const NodeId node : cluster_->list_nodes(Role::kConfig)) {
      cluster_->stop_node(node, StopMode::kPowerLoss);
    }
  }

  void start_config_service() {
    for (const NodeId node : cluster_->list_nodes(Role::kConfig)) {
      cluster_->start_node(node);
    }
  }

  // Requires ClusterOptions::initial_format = Format::k2, and that every node runs.
  void open_format_gate() {
    cluster_->upgrade_config_replicas();
    ASSERT_TRUE(world_.run_until([this] { return cluster_->is_format_3_enabled(); }, 30s));
  }

  void start_drain(NodeId server) {
    submit_admin_request(
        *cluster_, parse_admin_request(fmt::format("drain_server {{ server: '{}' }}", server)),
        [](const auto&) {});
  }

  // Runs until `predicate` has accepted a message that is being sent.
  void wait_for_message(const std::function<bool(const Message&)>& predicate) {
    bool is_found = false;
    cluster_->set_message_observer(
        [&](const Message& message) { is_found = is_found || predicate(message); });
    EXPECT_TRUE(world_.run_until([&] { return is_found; }, 60s));
    cluster_->set_message_observer(nullptr);
  }

  void expect_read_to_wait(Duration duration) {
    get_guest().read(kFirstBlock);
    world_.run_for(duration);
    EXPECT_FALSE(get_guest().is_idle());
  }

  // Returns the recovery counters.
  admin::ClusterStatus::Recovery check_healing() {
    workload_->wait_until_idle("pending I/O");
    wait_until_healthy(*cluster_);
    workload_->read_volumes();
    const admin::ClusterStatus status = get_cluster_status(*cluster_);
    check_healed_stores(*cluster_);
    return status.recovery();
  }

  World world_{1};
  std::optional<Cluster> cluster_;
  std::optional<Workload> workload_;
};

}  // namespace catena::sim
