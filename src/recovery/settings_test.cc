#include "recovery/settings.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace catena {
namespace {

using ::testing::HasSubstr;

TEST(RecoverySettingsTest, ListedValuesRestoreTheSettings) {
  const RecoverySettings expected{
      .zone_bandwidth = 1536 * kMiB, .replace_delay = 90s, .max_neighbors = 7, .is_paused = true};
  RecoverySettings settings;
  for (const RecoverySettingEntry& entry : list_recovery_settings(expected)) {
    ASSERT_TRUE(set_recovery_setting(settings, entry.key, entry.value).has_value()) << entry.key;
    EXPECT_EQ(get_recovery_setting(settings, entry.key).value(), entry.value);
  }
  EXPECT_EQ(settings, expected);
}

TEST(RecoverySettingsTest, RejectsBadInputAndNamesIt) {
  RecoverySettings settings;
  for (const auto& [key, value] : {std::pair("recovery.zone_bandwidth", "1k"),
                                   {"recovery.server_bandwidth", "fast"},
                                   {"recovery.replace_delay", "10"},
                                   {"recovery.max_neighbors", "-1"},
                                   {"recovery.paused", "maybe"}}) {
    const Status status = set_recovery_setting(settings, key, value);
    ASSERT_FALSE(status.has_value()) << key;
    EXPECT_THAT(status.error().message, ::testing::AllOf(HasSubstr(key), HasSubstr(value)));
  }
  EXPECT_EQ(set_recovery_setting(settings, "recovery.speed", "1").error().code,
            ErrorCode::kNotFound);
  EXPECT_EQ(settings, RecoverySettings{});
}

}  // namespace
}  // namespace catena
