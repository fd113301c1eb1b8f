// An empty config store, which may be new or lost.

#include <gmock/gmock.h>

#include "sim/cluster/scenario_fixture.h"

namespace catena::sim {
namespace {

using ::testing::HasSubstr;

class BootstrapTest : public ScenarioTest {
 protected:
  // Loses the store while no server can reveal that.
  BootstrapTest() {
    start_with_volume();
    world_.run_for(10s);
    stop_servers();
    cluster_->roll_back_metadata({});
    world_.run_for(10s);
  }

  Result<admin::Response> execute_request(const std::string& text) {
    return execute_admin_request(*cluster_, parse_admin_request(text));
  }

  // Returns an empty string if the request succeeds.
  std::string get_error_message(const std::string& text) {
    const auto result = execute_request(text);
    return result ? "" : result.error().message;
  }

  bool has_records() { return !cluster_->get_metadata_cluster().make_snapshot().empty(); }
};

TEST_F(BootstrapTest, EmptyStoreCommitsNothingAndNamesWhatItAwaits) {
  EXPECT_THAT(get_error_message("set_tenant { name: 'acme' }"), HasSubstr("config bootstrap"));
  EXPECT_EQ(get_cluster_status(*cluster_).problems(0).kind(), "config_empty");
  EXPECT_FALSE(has_records());
}

TEST_F(BootstrapTest, BootstrapIsRefusedOnceAServerHasRevealedTheLoss) {
  start_servers();
  world_.run_for(5s);
  EXPECT_THAT(get_error_message("bootstrap {}"), HasSubstr("run `catena config rebuild`"));
  EXPECT_EQ(get_error_message("rebuild {}"), "");
  check_healing();
}

TEST_F(BootstrapTest, RefusedRebuildLeavesTheStoreEmpty) {
  EXPECT_THAT(get_error_message("rebuild {}"), HasSubstr("no server has reported"));
  EXPECT_FALSE(has_records());
  EXPECT_TRUE(execute_request("bootstrap {}")->bootstrapped().was_empty());
  EXPECT_FALSE(execute_request("bootstrap {}")->bootstrapped().was_empty());
}

TEST_F(BootstrapTest, MistakenBootstrapLosesNoVolume) {
  ASSERT_EQ(get_error_message("bootstrap {}"), "");
  start_servers();
  world_.run_for(5s);
  EXPECT_EQ(get_error_message("rebuild {}"), "");
  check_healing();
}

}  // namespace
}  // namespace catena::sim
