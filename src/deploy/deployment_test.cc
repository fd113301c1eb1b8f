#include "deploy/deployment.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/block.h"
#include "base/file.h"
#include "base/testing/temporary_directory.h"
#include "deploy/credential_files.h"
#include "settings/cluster_config.h"

namespace catena {
namespace {

using testing::HasSubstr;
using testing::Not;

Inventory make_inventory() {
  Inventory inventory{.defaults = {.capacity_bytes = kGiB}};
  for (const std::string name : {"a", "b", "c"}) {
    inventory.hosts.push_back({.name = name,
                               .address = name + ".example",
                               .rack = "rack-" + name,
                               .has_config_replica = true,
                               .server_count = 1});
  }
  inventory.hosts.push_back(
      {.name = "d", .address = "192.0.2.4", .rack = "rack-d", .devices = {"/dev/x", "/dev/y"}});
  inventory.hosts.push_back({.name = "e", .address = "2001:db8::5", .gateway_count = 2});
  return inventory;
}

class DeploymentTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_EQ(apply_inventory(), ""); }

  // Returns the error message, or an empty string.
  std::string apply_inventory(const Rotation& rotation = {}) {
    options_.rotation = rotation;
    const auto nodes = write_deployment(inventory_, directory_.get_path(), options_);
    return nodes ? "" : nodes.error().message;
  }

  Result<NodeConfig> load_node(const std::string& host, const std::string& node) {
    return load_node_config(directory_.get_path() / "hosts" / host / node / kNodeFileName);
  }

  std::string read_host_files(const std::string& host) {
    std::string content;
    for (const auto& entry :
         std::filesystem::recursive_directory_iterator(directory_.get_path() / "hosts" / host)) {
      content += entry.is_regular_file() ? read_file(entry.path()).value() : "";
    }
    return content;
  }

  TemporaryDirectory directory_;
  Inventory inventory_ = make_inventory();
  DeploymentOptions options_;
};

TEST_F(DeploymentTest, NodesOfOneHostGetDistinctAddresses) {
  EXPECT_EQ(load_node("d", "storage-4").value().listen_address, "192.0.2.4:7500");
  EXPECT_EQ(load_node("d", "storage-5").value().listen_address, "192.0.2.4:7502");
  EXPECT_EQ(load_node("e", "gateway-2").value().gateway.nbd_tls_address, "[2001:db8::5]:7413");
  EXPECT_EQ(load_node("e", "gateway-2").value().gateway.nbd_address, "");
  EXPECT_EQ(load_node("b", "config-2").value().data_directory, "/var/lib/catena/config-2");
}

TEST_F(DeploymentTest, FirstGatewayOfEveryHostHasTheSameSocketLink) {
  inventory_.hosts.push_back({.name = "f", .address = "192.0.2.6", .gateway_count = 1});
  ASSERT_EQ(apply_inventory(), "");
  const std::filesystem::path link = "/var/lib/catena/nbd.sock";
  EXPECT_EQ(load_node("e", "gateway-1").value().gateway.nbd_socket_link, link);
  EXPECT_EQ(load_node("e", "gateway-2").value().gateway.nbd_socket_link, "");
  EXPECT_EQ(load_node("f", "gateway-3").value().gateway.nbd_socket_link, link);
  const ClusterConfig cluster =
      load_cluster_config(directory_.get_path() / kClusterFileName).value();
  EXPECT_EQ(cluster.gateways.at(2).nbd_socket_link, link);
}

TEST_F(DeploymentTest, HostHoldsOnlyTheSecretsOfItsRoles) {
  const ClusterSecrets secrets = load_cluster_secrets(directory_.get_path()).value();
  EXPECT_THAT(read_host_files("a"), HasSubstr(secrets.admin_token));
  EXPECT_THAT(read_host_files("a"), Not(HasSubstr(secrets.control_authority.private_key)));
  EXPECT_THAT(read_host_files("d"), HasSubstr(format_secret(secrets.cluster_secret)));
  EXPECT_THAT(read_host_files("d"), Not(HasSubstr(secrets.admin_token)));
  for (const std::string& text :
       {format_secret(secrets.cluster_secret), secrets.admin_token,
        secrets.control_authority.certificate, secrets.nbd_authority.private_key}) {
    EXPECT_THAT(read_host_files("e"), Not(HasSubstr(text)));
  }
}

TEST_F(DeploymentTest, IdsFollowDevicesAndAreNotReused) {
  options_.removals = {"storage-4"};
  const std::uint64_t cluster_id = load_node("d", "storage-5").value().cluster_id;
  inventory_.hosts[3].devices = {"/dev/z", "/dev/y"};
  std::ranges::reverse(inventory_.hosts);
  ASSERT_EQ(apply_inventory(), "");

  EXPECT_FALSE(load_node("d", "storage-4"));
  EXPECT_EQ(load_node("d", "storage-5").value().storage.device, "/dev/y");
  EXPECT_EQ(load_node("d", "storage-6").value().storage.device, "/dev/z");
  EXPECT_EQ(load_node("a", "storage-1").value().cluster_id, cluster_id);
}

TEST_F(DeploymentTest, ServerKeepsItsPortAndARetiredSlotGetsANewId) {
  options_.removals = {"storage-4"};
  options_.removed_servers = std::set{make_node_id(Role::kStorage, 4)};
  inventory_.hosts[3].devices = {"/dev/y"};
  ASSERT_EQ(apply_inventory(), "");
  inventory_.hosts[3].devices = {"/dev/z", "/dev/y", "/dev/x"};
  ASSERT_EQ(apply_inventory(), "");

  EXPECT_FALSE(load_node("d", "storage-4"));
  EXPECT_EQ(load_node("d", "storage-5").value().listen_address, "192.0.2.4:7502");
  EXPECT_EQ(load_node("d", "storage-6").value().listen_address, "192.0.2.4:7504");
  EXPECT_EQ(load_node("d", "storage-7").value().listen_address, "192.0.2.4:7506");
}

TEST_F(DeploymentTest, MistypedHostNameDeletesNothingUnlessEachNodeIsNamed) {
  const std::string files = read_host_files("d");
  inventory_.hosts[3].name = "dd";
  EXPECT_THAT(apply_inventory(), HasSubstr("lacks storage-4 on d, storage-5 on d"));
  options_.removals = {"storage-4"};
  EXPECT_THAT(apply_inventory(), HasSubstr("lacks storage-5 on d,"));
  EXPECT_EQ(read_host_files("d"), files);
  EXPECT_FALSE(load_node("dd", "storage-6"));

  options_.removals = {"d"};
  ASSERT_EQ(apply_inventory(), "");
  EXPECT_FALSE(load_node("d", "storage-4"));
}

TEST_F(DeploymentTest, ServerWithANewDevicePathKeepsItsIdAndPort) {
  inventory_.hosts[3].devices = {"/dev/y", "/dev/z"};
  EXPECT_THAT(apply_inventory(), HasSubstr("--new-device storage-4=PATH"));
  for (const auto& [change, expected_error] :
       {std::pair{"storage-4=/dev/y", "would both use"},
        {"storage-4=/dev/typo", "has no device"},
        {"storage-1=/dev/z", "not a server with a device"}}) {
    options_.device_changes = {change};
    EXPECT_THAT(apply_inventory(), HasSubstr(expected_error));
  }
  options_.device_changes = {"storage-4=/dev/z"};
  ASSERT_EQ(apply_inventory(), "");
  EXPECT_EQ(load_node("d", "storage-4").value().storage.device, "/dev/z");
  EXPECT_EQ(load_node("d", "storage-4").value().listen_address, "192.0.2.4:7500");
}

TEST_F(DeploymentTest, RestoredDirectoryNeedsBothItsSecretsAndItsNodeIds) {
  const std::filesystem::path directory = directory_.get_path();
  std::filesystem::remove(directory / kClusterFileName);
  for (const std::string name : {"nodes.toml", "secrets.toml"}) {
    std::filesystem::rename(directory / name, directory / "saved");
    EXPECT_THAT(apply_inventory(), HasSubstr(name));
    std::filesystem::rename(directory / "saved", directory / name);
  }
  EXPECT_EQ(apply_inventory(), "");
}

TEST_F(DeploymentTest, NumberOfConfigReplicasCannotChange) {
  inventory_.hosts[3].has_config_replica = inventory_.hosts[4].has_config_replica = true;
  EXPECT_THAT(apply_inventory(), HasSubstr("was created with 3"));
}

TEST_F(DeploymentTest, OnlyOneConfigReplicaMovesInARun) {
  inventory_.hosts[0].name = "x";
  inventory_.hosts[1].name = "y";
  EXPECT_THAT(apply_inventory(), HasSubstr("lacks 2 of the config hosts"));
  EXPECT_TRUE(load_node("a", "config-1"));
}

TEST_F(DeploymentTest, ReplacementConfigReplicaTakesTheFreedId) {
  options_.removals = {"config-2"};
  inventory_.hosts[1].has_config_replica = false;
  inventory_.hosts[3].has_config_replica = true;
  ASSERT_EQ(apply_inventory(), "");

  EXPECT_FALSE(load_node("b", "config-2"));
  EXPECT_EQ(load_node("d", "config-2").value().get_own_replica().address, "192.0.2.4:7400");
}

TEST_F(DeploymentTest, RotationStepsAreOrderedAndRepeatableAndLeaveNoOldKey) {
  const auto load_secrets = [&] { return load_cluster_secrets(directory_.get_path()).value(); };
  const ClusterSecrets old_secrets = load_secrets();
  const std::string old_private_key =
      read_file(load_node("a", "config-1").value().credentials.private_key_file).value();
  EXPECT_THAT(apply_inventory({RotationStep::kSwitch}), HasSubstr("expected 'begin'"));
  ASSERT_EQ(apply_inventory({RotationStep::kBegin}), "");
  const Secret new_secret = load_secrets().alternate_cluster_secret;
  EXPECT_THAT(apply_inventory({RotationStep::kFinish}), HasSubstr("expected 'switch'"));
  ASSERT_EQ(apply_inventory({RotationStep::kBegin}), "");
  ASSERT_EQ(apply_inventory(), "");
  EXPECT_THAT(read_host_files("a"), HasSubstr(old_private_key));
  EXPECT_THAT(read_host_files("e"), Not(HasSubstr(format_secret(new_secret))));
  for (const RotationStep step :
       {RotationStep::kSwitch, RotationStep::kSwitch, RotationStep::kFinish}) {
    ASSERT_EQ(apply_inventory({step}), "");
    EXPECT_EQ(load_secrets().cluster_secret, new_secret);
  }
  for (const std::string& text : {format_secret(old_secrets.cluster_secret),
                                  old_secrets.control_authority.certificate, old_private_key}) {
    EXPECT_THAT(read_host_files("a"), Not(HasSubstr(text)));
  }
}

TEST_F(DeploymentTest, InvalidInventoryIsRefusedAndChangesNothing) {
  const std::string files = read_host_files("a");
  const auto expect_error = [&](const char* expected) {
    EXPECT_THAT(apply_inventory(), HasSubstr(expected));
    EXPECT_EQ(read_host_files("a"), files);
    inventory_ = make_inventory();
  };
  inventory_.hosts[1].name = "a";
  expect_error("duplicate host name 'a'");
  inventory_.hosts[1].address = "a.example";
  expect_error("hosts 'a' and 'b' both use a.example:74");
  inventory_.hosts[1].has_config_replica = false;
  expect_error("expected 3 or 5 config replicas");
  inventory_.hosts[3].rack = "";
  expect_error("host 'd': missing key 'rack'");
  inventory_.settings["settings.recovery.zone_bandwith"] = "1G";
  expect_error("recovery.zone_bandwith");
  inventory_.settings["settings.listen_address"] = "a:1";
  expect_error("'listen_address' cannot be the same on all nodes");
}

}  // namespace
}  // namespace catena
