#pragma once

#include <gtest/gtest.h>

#include "config/leader_components.h"
#include "sim/cluster/metadata_cluster.h"
#include "sim/runtime/process.h"

namespace catena::config {

// The components of a leader that commits nothing, and evaluates no volume unless the test does.
class LeaderFixture : public testing::Test {
 protected:
  ReplicaContext make_context() {
    return {process_.get_loop(),
            process_.get_transport(),
            *store_,
            options_,
            committed_,
            gateways_,
            counters_};
  }

  // Makes the server reachable, with a heartbeat that has `space`.
  NodeId register_server(std::uint32_t number, const std::string& rack = {},
                         const proto::SpaceStatus& space = {}) {
    const NodeId id = make_node_id(Role::kStorage, number);
    catalog_.add_server(id);
    send_heartbeat(id, space);
    catalog_.change_server(id, [&](proto::ServerRecord& record) {
      record.set_rack(rack);
      record.set_capacity_bytes(space.capacity_bytes());
    });
    leader_.health.handle_registered(id);
    return id;
  }

  void send_heartbeat(NodeId server, const proto::SpaceStatus& space) {
    proto::Heartbeat heartbeat;
    heartbeat.set_incarnation(1);
    *heartbeat.mutable_space() = space;
    leader_.apply_heartbeat(server, heartbeat);
  }

  // Adds and writes `volume`, whose spec has an id.
  VolumeState& write_new_volume(const proto::Volume& volume) {
    proto::VolumeRecord record;
    *record.mutable_volume() = volume;
    VolumeState& state = chains_.add_volume(std::move(record));
    chains_.write_volume(state, VolumeWrite::kPrompt);
    return state;
  }

  sim::World world_{1};
  sim::Network network_{world_};
  sim::MetadataCluster metadata_{network_};
  ConfigOptions options_{.self = make_node_id(Role::kConfig, 1)};
  sim::Process process_{network_, options_.self};
  std::unique_ptr<MetadataStore> store_ = metadata_.connect(options_.self, process_.get_loop());
  MetadataState committed_;
  GatewayDirectory gateways_{process_.get_loop(), process_.get_transport(), committed_};
  ServiceCounters counters_;
  LeaderComponents leader_{make_context(), [](const Result<MetadataBatch>&) {}};
  Catalog& catalog_ = leader_.catalog;
  ChainTable& chains_ = leader_.chains.chains_;
  const ZoneView& zone_ = leader_.view;
};

}  // namespace catena::config
