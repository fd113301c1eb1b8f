#include "config/metadata/metadata_state.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace catena {
namespace {

using testing::ElementsAre;
using testing::Optional;

void commit_tenant(MetadataState& state, const std::string& name, std::uint64_t revision) {
  proto::ClusterRecord cluster;
  cluster.set_credentials_revision(revision);
  state.apply_changes({{.key = std::string(kClusterKey), .value = cluster.SerializeAsString()},
                       {.key = make_tenant_key(name), .value = std::string()}});
}

TEST(MetadataStateTest, ListsChangedTenantsOnlySinceARecentRevisionOfItsOwnHistory) {
  MetadataState state;
  commit_tenant(state, "a", 10);
  commit_tenant(state, "b", 20);
  commit_tenant(state, "c", 30);
  EXPECT_THAT(state.list_changed_tenants(10), Optional(ElementsAre("b", "c")));
  EXPECT_THAT(state.list_changed_tenants(20), Optional(ElementsAre("c")));
  EXPECT_FALSE(state.list_changed_tenants(0));
  EXPECT_FALSE(state.list_changed_tenants(25));  // From before a rollback.
  for (std::uint64_t revision = 31; revision < 2000; ++revision) {
    commit_tenant(state, "d", revision);
  }
  EXPECT_FALSE(state.list_changed_tenants(20));
  EXPECT_THAT(state.list_changed_tenants(1990), Optional(ElementsAre("d")));
}

}  // namespace
}  // namespace catena
