#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/block.h"
#include "base/file.h"
#include "base/testing/temporary_directory.h"
#include "settings/data_directory.h"
#include "settings/node_config.h"

namespace catena {
namespace {

using testing::HasSubstr;

constexpr char kStorageFile[] = R"(cluster_id = "00000000000000ab"
id = "storage-3"
rack = "rack-1"
listen_address = "[::1]:7500"
data_directory = "../data"
lease_duration = "0.5s"

[credentials]
node_key_file = "node.key"

[storage]
capacity = "1G"

[recovery]
zone_bandwidth = 1000

[[config_replicas]]
id = "config-1"
address = "host-a:7400"
)";

class SettingsTest : public testing::Test {
 protected:
  Result<NodeConfig> load_text(const std::string& text) {
    EXPECT_TRUE(write_file(directory_.get_path() / "node.toml", text, kPublicFileMode));
    return load_node_config(directory_.get_path() / "node.toml");
  }

  Result<NodeConfig> load_edited(const char* old_text, const char* new_text) {
    return load_text(absl::StrReplaceAll(kStorageFile, {{old_text, new_text}}));
  }

  std::string get_load_error(const char* old_text, const char* new_text) {
    const Result<NodeConfig> config = load_edited(old_text, new_text);
    return config ? "no error" : config.error().message;
  }

  std::string get_lock_error(std::uint64_t cluster_id, std::string_view node_name) {
    const auto lock = DataDirectoryLock::acquire(directory_.get_path(), cluster_id, node_name);
    return lock ? "" : lock.error().message;
  }

  TemporaryDirectory directory_;
};

TEST_F(SettingsTest, LoadsValuesAndResolvesPaths) {
  const NodeConfig config = load_text(kStorageFile).value();
  EXPECT_EQ(config.cluster_id, 0xab);
  EXPECT_EQ(config.id, make_node_id(Role::kStorage, 3));
  EXPECT_EQ(config.storage.capacity_bytes, kGiB);
  EXPECT_EQ(config.lease_duration, 500ms);
  EXPECT_EQ(config.failure_timeout, 1s);
  EXPECT_EQ(config.get_store_path(), directory_.get_path().parent_path() / "data/store");
  EXPECT_EQ(config.recovery_settings, (SettingMap{{"recovery.zone_bandwidth", "1000"}}));
}

TEST_F(SettingsTest, FormattedConfigurationLoadsUnchanged) {
  NodeConfig config = load_text(kStorageFile).value();
  config.data_directory = "/path with \"quotes\", 'é' and \\";
  config.storage.buffered_io = true;
  EXPECT_EQ(load_text(format_node_config(config)).value(), config);
}

TEST_F(SettingsTest, LineEndingsByteOrderMarkAndSizeSpellingDoNotMatter) {
  const NodeConfig expected = load_text(kStorageFile).value();
  EXPECT_EQ(load_edited("\n", "\r\n").value(), expected);
  EXPECT_EQ(load_text(std::string("\xEF\xBB\xBF") + kStorageFile).value(), expected);
  for (const char* size : {"\"1 GiB\"", "'1gb'", "1_073_741_824", "\"1024M\""}) {
    EXPECT_EQ(load_edited("\"1G\"", size).value(), expected) << size;
  }
}

TEST_F(SettingsTest, ErrorNamesLineKeyAndValue) {
  EXPECT_THAT(get_load_error("capacity", "capcity"),
              HasSubstr("node.toml:12: unknown key 'storage.capcity'"));
  EXPECT_THAT(get_load_error("[storage]", "[storge]"), HasSubstr("unknown key 'storge'"));
  EXPECT_THAT(get_load_error("1G", "1X"), HasSubstr(":12: storage.capacity: invalid size '1X'"));
  EXPECT_THAT(get_load_error(":7400", ":70000"), HasSubstr("invalid value 'host-a:70000'"));
  EXPECT_THAT(get_load_error("0.5s", "1ms"), HasSubstr("lease_duration: invalid value '1ms'"));
  EXPECT_THAT(get_load_error("\"../data\"", "\"\""), HasSubstr("missing key 'data_directory'"));
  EXPECT_THAT(get_load_error("rack =", "#"), HasSubstr("storage-3 requires rack"));
  EXPECT_THAT(get_load_error("\"1G\"", "1G"), HasSubstr(":12: invalid TOML 'capacity = 1G'"));
}

TEST_F(SettingsTest, DataDirectoryHasOneUserAtATime) {
  {
    const auto lock = DataDirectoryLock::acquire(directory_.get_path(), 1, "storage-1");
    ASSERT_TRUE(lock);
    EXPECT_THAT(get_lock_error(1, "storage-1"), HasSubstr("is in use"));
  }
  EXPECT_EQ(get_lock_error(1, "storage-1"), "");
}

TEST_F(SettingsTest, DataDirectoryKeepsItsOwner) {
  ASSERT_EQ(get_lock_error(1, "storage-1"), "");
  const auto names_owner = HasSubstr("belongs to storage-1 of cluster 0000000000000001");
  EXPECT_THAT(get_lock_error(2, "storage-1"), names_owner);
  EXPECT_THAT(get_lock_error(1, "storage-2"), names_owner);
}

}  // namespace
}  // namespace catena
