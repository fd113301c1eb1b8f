// Operator requests that are repeated after their answer was lost.

#include "base/checksum.h"
#include "config/api/request_log.h"
#include "sim/cluster/scenario_fixture.h"

namespace catena::sim {
namespace {

class RepeatedRequestTest : public ScenarioTest {
 protected:
  RepeatedRequestTest() { start_cluster({}); }

  Result<admin::Response> execute_request(const std::string& text) {
    return execute_admin_request(*cluster_, parse_admin_request(text));
  }

  void change_leader() {
    stop_config_service();
    start_config_service();
  }

  // Leaves the store as a leader does that fails between a change and the record of its result.
  void discard_results() {
    MetadataBatch records = cluster_->get_metadata_cluster().make_snapshot();
    ASSERT_EQ(
        std::erase_if(records, [](const auto& record) { return record.key.ends_with("/result"); }),
        1);
    cluster_->roll_back_metadata(records);
  }

  std::size_t count_volumes() { return cluster_->get_metadata().get_volume_names().size(); }
};

TEST_F(RepeatedRequestTest, NextLeaderReturnsTheResultOfADeletionAndKeepsTheNewerVolumes) {
  const std::string creation = "create_volume { name: 'v' size_bytes: 4096 count: 2 }";
  const std::string deletion = "idempotency_key: 'a' delete_volume { name: 'v' count: 2 }";
  ASSERT_TRUE(execute_request(creation));
  ASSERT_TRUE(execute_request(deletion));
  ASSERT_TRUE(execute_request(creation));
  change_leader();
  EXPECT_EQ(execute_request(deletion).value().deleted().deleted_count(), 2);
  EXPECT_EQ(count_volumes(), 2);
}

TEST_F(RepeatedRequestTest, InterruptedDeletionSucceedsAndNeverReachesANewerVolume) {
  const std::string creation = "create_volume { name: 'v' size_bytes: 4096 }";
  const std::string deletion = "idempotency_key: 'a' delete_volume { name: 'v' }";
  ASSERT_TRUE(execute_request(creation));
  ASSERT_TRUE(execute_request(deletion));
  discard_results();
  EXPECT_TRUE(execute_request(deletion));
  discard_results();
  ASSERT_TRUE(execute_request(creation));
  EXPECT_FALSE(execute_request(deletion));
  EXPECT_EQ(count_volumes(), 1);
}

TEST_F(RepeatedRequestTest, InterruptedCreationSucceedsOnlyForTheSameKeyAndRequest) {
  const std::string creation = " create_volume { name: 'v' size_bytes: 4096 count: 2 }";
  ASSERT_TRUE(execute_request("idempotency_key: 'a'" + creation));
  discard_results();
  EXPECT_TRUE(execute_request("idempotency_key: 'a'" + creation));
  EXPECT_FALSE(execute_request("idempotency_key: 'b'" + creation));
  EXPECT_FALSE(execute_request(creation));
  EXPECT_FALSE(
      execute_request("idempotency_key: 'a' create_volume { name: 'v0' size_bytes: 512 }"));
  EXPECT_EQ(count_volumes(), 2);
}

TEST_F(RepeatedRequestTest, DeletionWithoutAKeyKeepsTheVolumeOfAnotherTenant) {
  const std::string deletion = "delete_volume { name: 'v' }";
  ASSERT_TRUE(execute_request("set_tenant { name: 't' }"));
  ASSERT_TRUE(execute_request("create_volume { name: 'v' size_bytes: 4096 }"));
  ASSERT_TRUE(execute_request(deletion));
  ASSERT_TRUE(execute_request("create_volume { name: 'v' size_bytes: 4096 tenant: 't' }"));
  for (int attempt = 0; attempt < 2; ++attempt) {
    ASSERT_FALSE(execute_request(deletion));
    world_.run_for(config::RequestLog::kRetentionTime / 2);
  }
  EXPECT_TRUE(execute_request(deletion));
}

TEST_F(RepeatedRequestTest, DeletionWithoutAKeyKeepsANewerVolumeAtTheNextLeader) {
  const std::string creation = "create_volume { name: 'v' size_bytes: 4096 }";
  const std::string deletion = "delete_volume { name: 'v' }";
  ASSERT_TRUE(execute_request(creation));
  ASSERT_TRUE(execute_request(deletion));
  change_leader();
  ASSERT_FALSE(execute_request(deletion));
  ASSERT_TRUE(execute_request(creation));
  ASSERT_FALSE(execute_request(deletion));
  EXPECT_TRUE(execute_request("idempotency_key: 'a' " + deletion));
}

TEST_F(RepeatedRequestTest, RequestsWithEqualChecksumsAreNoRepetitions) {
  ASSERT_EQ(compute_crc32c(to_bytes("edknxurb")), compute_crc32c(to_bytes("vrsvxkqp")));
  ASSERT_TRUE(execute_request("set_tenant { name: 't' }"));
  ASSERT_TRUE(execute_request("create_volume { name: 'edknxurb' size_bytes: 4096 }"));
  ASSERT_TRUE(execute_request("create_volume { name: 'vrsvxkqp' size_bytes: 4096 tenant: 't' }"));
  ASSERT_TRUE(execute_request("delete_volume { name: 'edknxurb' }"));
  EXPECT_TRUE(execute_request("delete_volume { name: 'vrsvxkqp' }"));
}

TEST_F(RepeatedRequestTest, TenantReusesANameWithoutKeys) {
  for (int round = 0; round < 3; ++round) {
    ASSERT_TRUE(execute_request("create_volume { name: 'v' size_bytes: 4096 }"));
    ASSERT_TRUE(execute_request("update_volume { name: 'v' size_bytes: 8192 }"));
    ASSERT_TRUE(execute_request("delete_volume { name: 'v' }"));
  }
}

TEST_F(RepeatedRequestTest, DeletionKeepsTheNewerTenant) {
  const std::string deletion = "idempotency_key: 'a' delete_tenant { name: 't' }";
  for (int round = 0; round < 2; ++round) {
    ASSERT_TRUE(execute_request("set_tenant { name: 't' }"));
    ASSERT_TRUE(execute_request(deletion));
  }
  EXPECT_TRUE(cluster_->get_metadata().get_tenants().contains("t"));
}

TEST_F(RepeatedRequestTest, InterruptedTenantDeletionSucceedsAndNeverReachesANewerTenant) {
  const std::string deletion = "idempotency_key: 'a' delete_tenant { name: 't' }";
  ASSERT_TRUE(execute_request("set_tenant { name: 't' }"));
  ASSERT_TRUE(execute_request(deletion));
  discard_results();
  EXPECT_TRUE(execute_request(deletion));
  discard_results();
  ASSERT_TRUE(execute_request("set_tenant { name: 't' }"));
  EXPECT_FALSE(execute_request(deletion));
  EXPECT_TRUE(cluster_->get_metadata().get_tenants().contains("t"));
}

TEST_F(RepeatedRequestTest, KnownIssueDeletionWithoutAKeyReachesTheNewerTenant) {
  for (int round = 0; round < 2; ++round) {
    ASSERT_TRUE(execute_request("set_tenant { name: 't' }"));
    ASSERT_TRUE(execute_request("delete_tenant { name: 't' }"));
  }
  EXPECT_FALSE(cluster_->get_metadata().get_tenants().contains("t"));
}

TEST_F(RepeatedRequestTest, DelayedAttemptOfARefusedRequestHasNoEffect) {
  const std::string deletion = "idempotency_key: 'a' delete_tenant { name: 't' }";
  ASSERT_FALSE(execute_request(deletion));
  ASSERT_TRUE(execute_request("idempotency_key: 'a' set_tenant { name: 't' }"));
  change_leader();
  const Result<admin::Response> response = execute_request(deletion);
  ASSERT_FALSE(response);
  EXPECT_EQ(response.error().code, ErrorCode::kNotFound);
}

TEST_F(RepeatedRequestTest, LaterRequestsEraseExpiredRecords) {
  ASSERT_TRUE(execute_request("idempotency_key: 'a' create_volume { name: 'v' size_bytes: 4096 }"));
  ASSERT_TRUE(execute_request("idempotency_key: 'b' delete_volume { name: 'v' }"));
  EXPECT_EQ(cluster_->get_metadata().get_requests().size(), 3);
  world_.run_for(config::RequestLog::kRetentionTime);
  ASSERT_TRUE(execute_request("idempotency_key: 'c' pause_recovery {}"));
  EXPECT_EQ(cluster_->get_metadata().get_requests().size(), 1);
}

}  // namespace
}  // namespace catena::sim
