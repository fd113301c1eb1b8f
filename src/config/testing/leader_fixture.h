#pragma once

#include <gtest/gtest.h>

#include "config/catalog/zone.h"
#include "sim/cluster/metadata_cluster.h"
#include "sim/runtime/process.h"

namespace catena::config {

// A leader's state that commits nothing, and in which no volume is evaluated unless the test does.
class LeaderFixture : public testing::Test {
 protected:
  sim::World world_{1};
  sim::Network network_{world_};
  sim::MetadataCluster metadata_{network_};
  ConfigOptions options_{.self = make_node_id(Role::kConfig, 1)};
  sim::Process process_{network_, options_.self};
  std::unique_ptr<MetadataStore> store_ = metadata_.connect(options_.self, process_.get_loop());
  MetadataState committed_;
  GatewayDirectory gateways_{process_.get_loop(), process_.get_transport(), committed_};
  ServiceCounters counters_;
  Zone zone_{{process_.get_loop(), process_.get_transport(), *store_, options_, committed_,
              gateways_, counters_},
             [](const Result<MetadataBatch>&) {},
             [](VolumeState&) {}};
};

}  // namespace catena::config
