#include "config/catalog/host_groups.h"

#include <gmock/gmock.h>

namespace catena::config {
namespace {

using testing::ElementsAre;

NodeId make_server(std::uint32_t number) { return make_node_id(Role::kStorage, number); }

class HostGroupsTest : public testing::Test {
 protected:
  void set_server(std::uint32_t number, const std::string& address, const std::string& host) {
    proto::ServerRecord& record = servers_[make_server(number)].record;
    record.set_address(address);
    record.set_host(host);
  }

  // Returns the name under which the scheduler knows the host of each server.
  std::vector<std::string> list_hosts() {
    assign_host_groups(servers_);
    std::vector<std::string> hosts;
    hosts.reserve(servers_.size());
    for (const auto& [id, server] : servers_) {
      hosts.push_back(server.host_group.empty() ? format_node_id(id) : server.host_group);
    }
    return hosts;
  }

  std::map<NodeId, ServerEntry> servers_;
};

TEST_F(HostGroupsTest, RecordsOfFormatOneAreGroupedByAddress) {
  set_server(1, "10.0.0.1:7500", "");
  set_server(2, "10.0.0.2:7500", "");
  set_server(3, "10.0.0.1:7502", "");
  set_server(4, "", "");
  set_server(5, "", "");
  EXPECT_THAT(list_hosts(),
              ElementsAre("storage-1", "storage-2", "storage-1", "storage-4", "storage-5"));
}

TEST_F(HostGroupsTest, NameConnectsTwoAddressesUntilItsServerMoves) {
  set_server(1, "10.0.0.1:7500", "");
  set_server(2, "10.0.0.2:7502", "");
  set_server(3, "10.0.0.2:7504", "a");
  set_server(4, "10.0.0.1:7506", "a");
  EXPECT_THAT(list_hosts(), testing::Each("storage-1"));

  set_server(4, "10.0.0.4:7506", "b");
  EXPECT_THAT(assign_host_groups(servers_),
              ElementsAre(make_server(2), make_server(3), make_server(4)));
  EXPECT_THAT(list_hosts(), ElementsAre("storage-1", "storage-2", "storage-2", "storage-4"));
}

}  // namespace
}  // namespace catena::config
