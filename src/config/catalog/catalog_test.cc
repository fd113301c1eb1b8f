#include "config/catalog/catalog.h"

#include <gmock/gmock.h>

#include "config/api/admin_servers.h"
#include "config/testing/leader_fixture.h"

namespace catena::config {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Pair;

constexpr VolumeId kVolume = 1;

class CatalogTest : public LeaderFixture {
 protected:
  CatalogTest() {
    proto::Volume volume;
    volume.mutable_spec()->set_id(kVolume);
    volume.mutable_spec()->set_name(make_incomplete_name("disk", 1));
    volume.mutable_spec()->set_tenant(std::string(kDefaultTenant));
    volume.mutable_spec()->set_size_bytes(kMiB);
    write_new_volume(volume);
  }

  void change_volume(Catalog::Editor<void, proto::Volume> edit) {
    catalog_.change_volume(kVolume, VolumeWrite::kPrompt,
                           [&](proto::VolumeRecord& record) { edit(*record.mutable_volume()); });
  }

  const TenantState& get_tenant() { return catalog_.get_tenants().find(kDefaultTenant)->second; }
};

TEST_F(CatalogTest, NamesTotalsAndSetsFollowTheRecord) {
  EXPECT_THAT(catalog_.get_creating_volumes(), ElementsAre(kVolume));
  EXPECT_THAT(catalog_.get_incomplete_volumes(), ElementsAre(kVolume));

  change_volume([this](proto::Volume& volume) {
    volume.set_epoch(2);
    volume.mutable_spec()->set_size_bytes(3 * kMiB);
    catalog_.assign_name(*volume.mutable_spec(), "disk");
  });
  EXPECT_THAT(catalog_.get_creating_volumes(), IsEmpty());
  EXPECT_THAT(catalog_.get_incomplete_volumes(), IsEmpty());
  EXPECT_THAT(catalog_.get_volume_names(), ElementsAre(Pair("disk", kVolume)));
  EXPECT_EQ(get_tenant().provisioned_bytes, 3 * kMiB);
  EXPECT_EQ(get_tenant().volume_count, 1);

  leader_.chains.delete_volume(kVolume);
  EXPECT_THAT(catalog_.get_volume_names(), IsEmpty());
  EXPECT_EQ(get_tenant().provisioned_bytes, 0);
  EXPECT_EQ(get_tenant().volume_count, 0);
}

TEST_F(CatalogTest, RolledBackStoreQueuesNoChange) {
  catalog_.mark_rolled_back();
  const std::size_t queue_length = catalog_.get_queue_length();
  change_volume([](proto::Volume& volume) { volume.set_epoch(2); });
  register_server(1, "rack");
  EXPECT_EQ(catalog_.get_queue_length(), queue_length);
}

TEST_F(CatalogTest, OverrideOfARemovedSettingCanBeResetOnce) {
  const std::string key = "recovery.plain_retries";
  catalog_.change_cluster(
      [&](proto::ClusterRecord& cluster) { (*cluster.mutable_settings())[key] = "true"; });
  EXPECT_TRUE(set_setting(leader_.admin_context, key, ""));
  EXPECT_TRUE(catalog_.get_cluster().settings().empty());
  EXPECT_FALSE(set_setting(leader_.admin_context, key, ""));
}

using CatalogDeathTest = CatalogTest;

TEST_F(CatalogDeathTest, VolumeCannotShrink) {
  EXPECT_DEATH(
      change_volume([](proto::Volume& volume) { volume.mutable_spec()->set_size_bytes(1); }),
      "volume=1 goes from");
}

}  // namespace
}  // namespace catena::config
