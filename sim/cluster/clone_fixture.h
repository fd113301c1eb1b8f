#pragma once

#include "sim/checks/violation.h"
#include "sim/cluster/clone_workload.h"
#include "sim/cluster/scenario_fixture.h"

namespace catena::sim {

inline constexpr std::uint64_t kImageBlocks = 64;
inline constexpr std::uint64_t kImageSectors = kImageBlocks * kSectorsPerBlock;

class CloneTest : public ScenarioTest {
 protected:
  // Creates the full volume "image", its snapshot "base", and "clone".
  void start_with_clone(ClusterOptions options = {.server_count = 6, .rack_count = 6}) {
    start_cluster(options);
    clones_.emplace(*cluster_).preferred_gateway = kFirstGateway;
    clones_->create_volume("image", kImageSectors);
    clones_->write_sectors("image", {{0, kImageSectors}});
    clones_->create_snapshot("image@base");
    clones_->clone_snapshot("image@base", "clone");
    clones_->wait_until_idle();
  }

  // Returns the error message, or an empty string.
  std::string execute_request(const std::string& text) {
    const auto response = execute_admin_request(*cluster_, parse_admin_request(text));
    return response ? "" : response.error().message;
  }

  const proto::Volume& get_record(const std::string& name) {
    const MetadataState& metadata = cluster_->get_metadata();
    return metadata.find_volume(metadata.get_volume_names().at(name))->volume();
  }

  std::vector<NodeId> list_members(const std::string& name) {
    std::vector<NodeId> members;
    for (const proto::Member& member : get_record(name).members()) {
      members.push_back(NodeId{member.server()});
    }
    return members;
  }

  void expect_used_blocks(std::uint64_t block_count) {
    const std::uint64_t expected_bytes = kCopyCount * block_count * kBlockSize;
    for (int attempt = 0;
         attempt < 30 && get_cluster_status(*cluster_).space().used_bytes() != expected_bytes;
         ++attempt) {
      world_.run_for(1s);
    }
    EXPECT_EQ(get_cluster_status(*cluster_).space().used_bytes(), expected_bytes);
  }

  void wait_until_released(const std::string& name) {
    ASSERT_TRUE(
        world_.run_until([&] { return get_record(name).spec().parent().is_released(); }, 120s));
  }

  // Connects the same process each time, to the first gateway.
  void connect_client(const std::string& name) {
    Gateway& gateway = *cluster_->get_node(kFirstGateway).gateway;
    proto::ClientIdentity identity;
    identity.set_program("qemu");
    identity.set_process("qemu");
    identity.set_start_time(to_seconds(world_.get_time()));
    gateway.find_volume(name, identity, [&](const Result<proto::VolumeSpec>& spec) {
      attachment_ = gateway.attach_volume(spec.value().id(), identity);
    });
    require(world_.run_until([&] { return attachment_ != nullptr; }, 30s), "no connection");
    world_.run_for(1s);
  }

  IoResult read_first_block() {
    std::optional<IoResult> result;
    attachment_->read(0, kBlockSize, [&](IoResult value) { result = std::move(value); });
    require(world_.run_until([&] { return result.has_value(); }, 30s), "the read has no result");
    return result.value();
  }

  std::optional<CloneWorkload> clones_;
  std::unique_ptr<Attachment> attachment_;
};

}  // namespace catena::sim
