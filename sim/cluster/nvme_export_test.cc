// The ownership of NVMe exports. The test plays the NVMe server's part above the gateway.

#include <gmock/gmock.h>

#include <deque>

#include "gateway/export_identity.h"
#include "sim/cluster/scenario_fixture.h"

namespace catena::sim {
namespace {

constexpr Duration kIoTimeout = 5min;

class NvmeExportTest : public ScenarioTest {
 protected:
  struct Host {
    NodeId gateway;
    proto::ClientIdentity identity;
    std::unique_ptr<Attachment> attachment;
  };

  void start_with_empty_volume(const ClusterOptions& options = {}) {
    cluster_.emplace(world_, options);
    cluster_->add_gateway_observer([this](const Node& node, bool /*is_running*/) {
      for (Host& host : hosts_) {
        if (host.gateway == node.id) {
          host.attachment.reset();
        }
      }
    });
    world_.run_for(2s);
    ASSERT_TRUE(execute_request("create_volume { name: 'v' size_bytes: 65536 }"));
  }
  void TearDown() override { hosts_.clear(); }

  Result<admin::Response> execute_request(const std::string& text) {
    return execute_admin_request(*cluster_, parse_admin_request(text));
  }

  const proto::VolumeSpec& get_spec() {
    return cluster_->get_metadata().find_volume(1)->volume().spec();
  }

  Host& create_export(NodeId gateway, bool has_handover) {
    const auto response =
        execute_request(fmt::format("create_nvme_export {{ name: 'v' host: 'h{}' handover: {} }}",
                                    hosts_.size(), has_handover));
    const proto::NvmeExport* entry = find_export(get_spec(), response->nvme_export().number());
    return hosts_.emplace_back(gateway, make_export_identity(1, *entry, /*start_time=*/1e9));
  }

  void delete_export(std::size_t index) {
    ASSERT_TRUE(
        execute_request(fmt::format("delete_nvme_export {{ name: 'v' host: 'h{}' }}", index)));
  }

  void connect(Host& host) {
    Gateway& gateway = *cluster_->get_node(host.gateway).gateway;
    bool is_open = host.attachment != nullptr;
    if (!is_open) {
      gateway.find_volume("v", host.identity, [&](const Result<proto::VolumeSpec>& spec) {
        host.attachment = gateway.attach_volume(spec.value().id(), host.identity);
        host.attachment->wait_until_open([&] { is_open = true; });
      });
    }
    ASSERT_TRUE(world_.run_until([&] { return is_open; }, kIoTimeout));
  }

  // Runs `inject_fault` while the write is in progress, and resends it after a lost connection.
  std::optional<IoStatus> write_block(
      Host& host, char fill, Duration timeout = kIoTimeout,
      const std::function<void()>& inject_fault = [] {}) {
    connect(host);
    const auto status = std::make_shared<std::optional<IoStatus>>();
    host.attachment->write(0, Buffer::copy_from(to_bytes(std::string(kBlockSize, fill))),
                           [status](const IoResult& result) { *status = result.status; });
    inject_fault();
    if (!*status && host.attachment == nullptr) {
      return write_block(host, fill, timeout);
    }
    world_.run_until([&] { return status->has_value(); }, timeout);
    return *status;
  }

  char read_block(Host& host) {
    connect(host);
    std::optional<IoResult> result;
    host.attachment->read(0, kBlockSize, [&](IoResult value) { result = std::move(value); });
    world_.run_until([&] { return result.has_value(); }, kIoTimeout);
    return to_string_view(result.value().data.at(0).get_bytes()).front();
  }

  void restart_node(NodeId node) {
    cluster_->stop_node(node, StopMode::kPowerLoss);
    cluster_->start_node(node);
  }

  std::deque<Host> hosts_;
};

// The faults fall into each step of the handover in turn.
TEST_F(NvmeExportTest, MigrationsThroughFaultsFailNoWriteOfTheTargetAndAdmitNoneOfTheSource) {
  constexpr std::size_t kMigrationCount = 90;
  start_with_empty_volume();
  ASSERT_EQ(write_block(create_export(kFirstGateway, false), 'a'), IoStatus::kOk);
  for (std::size_t index = 0; index < kMigrationCount; ++index) {
    SCOPED_TRACE(index);
    Host& source = hosts_.back();
    Host& target = create_export(index % 2 == 0 ? kSecondGateway : kFirstGateway, true);
    read_block(target);
    ASSERT_EQ(write_block(source, 's'), IoStatus::kOk);
    const auto inject_fault = [&] {
      world_.run_for(static_cast<int>(index / 3) * 150us);
      restart_node(std::array{target.gateway, source.gateway, get_chain().front()}[index % 3]);
    };
    ASSERT_EQ(write_block(target, 't', kIoTimeout, inject_fault), IoStatus::kOk);
    ASSERT_EQ(write_block(source, 'x'), IoStatus::kNotOwner);
    source.attachment.reset();
    wait_until_healthy(*cluster_);
    delete_export(index);
    ASSERT_EQ(read_block(target), 't');
  }
}

TEST_F(NvmeExportTest, OwnerOnACutOffGatewayLastsUntilItsExportIsDeleted) {
  start_with_empty_volume();
  Host& owner = create_export(kFirstGateway, false);
  ASSERT_EQ(write_block(owner, 'a'), IoStatus::kOk);
  cluster_->get_network().isolate(kFirstGateway);
  Host& successor = create_export(kSecondGateway, false);
  EXPECT_EQ(write_block(successor, 'b'), IoStatus::kNotOwner);  // After it was held for 60 s.
  delete_export(0);
  EXPECT_EQ(write_block(successor, 'c', 1s), IoStatus::kOk);
}

TEST_F(NvmeExportTest, DeletedExportCannotAcquireThroughAGatewayThatLacksTheConfigService) {
  start_with_empty_volume();
  Host& host = create_export(kFirstGateway, true);
  ASSERT_EQ(write_block(host, 'a'), IoStatus::kOk);
  for (const NodeId replica : cluster_->list_nodes(Role::kConfig)) {
    cluster_->get_network().partition(kFirstGateway, replica);
  }
  delete_export(0);
  EXPECT_EQ(write_block(host, 'b'), IoStatus::kReadOnly);
  EXPECT_EQ(read_block(create_export(kSecondGateway, false)), 'a');
}

TEST_F(NvmeExportTest, ExportOutlastsAConfigOutageAndARebuild) {
  start_with_empty_volume();
  const MetadataBatch backup = cluster_->get_metadata_cluster().make_snapshot();
  Host& host = create_export(kFirstGateway, false);
  ASSERT_EQ(write_block(host, 'a'), IoStatus::kOk);
  stop_config_service();
  restart_node(kFirstGateway);
  EXPECT_EQ(write_block(host, 'b'), IoStatus::kOk);
  EXPECT_NE(find_export(host.attachment->get_spec(), 1), nullptr);
  start_config_service();
  cluster_->roll_back_metadata(backup);
  world_.run_for(5s);
  ASSERT_TRUE(execute_request("rebuild {}"));
  world_.run_for(5s);
  EXPECT_NE(find_export(get_spec(), 1), nullptr);
  EXPECT_EQ(write_block(host, 'c'), IoStatus::kOk);
}

TEST_F(NvmeExportTest, ExportIsRefusedBeforeTheFormatGate) {
  start_with_empty_volume({.initial_format = Format::k2});
  const std::string request = "create_nvme_export { name: 'v' host: 'h' }";
  EXPECT_THAT(execute_request(request).error().message, testing::HasSubstr("upgraded"));
  open_format_gate();
  EXPECT_TRUE(execute_request(request));
}

}  // namespace
}  // namespace catena::sim
