// Operator requests that are repeated after their answer was lost.

#include "config/api/request_log.h"
#include "sim/cluster/scenario_fixture.h"

namespace catena::sim {
namespace {

class RepeatedRequestTest : public ScenarioTest {
 protected:
  RepeatedRequestTest() { start_cluster({}); }

  Result<admin::Response> execute_request(const std::string& text) {
    return execute_api_request(*cluster_, parse_admin_request(text));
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

  void expect_error(const std::string& text, ErrorCode code) {
    const Result<admin::Response> response = execute_request(text);
    ASSERT_FALSE(response) << text;
    EXPECT_EQ(response.error().code, code) << text;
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
  EXPECT_TRUE(execute_request(deletion));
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

TEST_F(RepeatedRequestTest, InterruptedChangeDoesNotUndoALaterOne) {
  ASSERT_TRUE(execute_request("create_volume { name: 'v' size_bytes: 4096 }"));
  const auto get_spec = [this] {
    return cluster_->get_metadata().find_volume(1)->volume().spec().DebugString();
  };
  ASSERT_TRUE(execute_request("create_nvme_export { name: 'v' host: 'h' }"));
  for (const auto& [change, later_change] :
       std::map<std::string, std::string>{{"attach_volume { name: 'v' gateway: 'gateway-0' }",
                                           "attach_volume { name: 'v' gateway: 'gateway-1' }"},
                                          {"delete_nvme_export { name: 'v' host: 'h' }",
                                           "create_nvme_export { name: 'v' host: 'h' }"},
                                          {"update_volume { name: 'v' iops_limit: 100 }",
                                           "update_volume { name: 'v' iops_limit: 200 }"}}) {
    ASSERT_TRUE(execute_request("idempotency_key: 'a' " + change));
    ASSERT_TRUE(execute_request(later_change));
    const std::string expected_spec = get_spec();
    discard_results();
    std::ignore = execute_request("idempotency_key: 'a' " + change);
    EXPECT_EQ(get_spec(), expected_spec) << change;
    world_.run_for(config::RequestLog::kRetentionTime);
  }
}

TEST_F(RepeatedRequestTest, InterruptedCreationDoesNotRecreateADeletedVolume) {
  const std::string creation =
      "idempotency_key: 'a' create_volume { name: 'v' size_bytes: 4096 count: 2 }";
  ASSERT_TRUE(execute_request(creation));
  ASSERT_TRUE(execute_request("delete_volume { name: 'v1' }"));
  discard_results();
  EXPECT_TRUE(execute_request(creation));
  EXPECT_EQ(count_volumes(), 1);
}

TEST_F(RepeatedRequestTest, PendingResizeReconnectsItsClientsOnce) {
  ASSERT_TRUE(execute_request("create_volume { name: 'v' size_bytes: 4096 }"));
  const std::string resize =
      "idempotency_key: 'a' update_volume { name: 'v' size_bytes: 8192 reconnect_clients: true }";
  const auto get_sequence = [this] {
    return cluster_->get_metadata().find_volume(1)->volume().spec().reconnect_sequence();
  };
  stop_servers();
  expect_error(resize, ErrorCode::kPending);
  EXPECT_EQ(get_sequence(), 0);
  change_leader();
  start_servers();
  world_.run_for(30s);
  EXPECT_EQ(get_sequence(), 1);
  EXPECT_EQ(execute_request(resize).value().volume().size_bytes(), 8192);
  EXPECT_EQ(get_sequence(), 1);
}

TEST_F(RepeatedRequestTest, RepeatedRebuildReturnsItsResult) {
  ASSERT_TRUE(execute_request("create_volume { name: 'v' size_bytes: 4096 }"));
  cluster_->roll_back_metadata({});
  world_.run_for(5s);
  for (int round = 0; round < 2; ++round) {
    const auto response = execute_request("idempotency_key: 'a' rebuild {}");
    ASSERT_TRUE(response) << response.error().message;
    EXPECT_EQ(response->rebuilt().volume_count(), 1);
    world_.run_for(5s);
  }
  expect_error("idempotency_key: 'b' rebuild {}", ErrorCode::kFailedPrecondition);
}

TEST_F(RepeatedRequestTest, InterruptedRangeDeletionKeepsAnOlderVolumeThatWasRenamed) {
  ASSERT_TRUE(execute_request("create_volume { name: 'kept' size_bytes: 4096 }"));
  ASSERT_TRUE(execute_request("create_volume { name: 'v' size_bytes: 4096 count: 2 }"));
  const std::string deletion =
      "idempotency_key: 'a' expected_id: 3 delete_volume { name: 'v' count: 2 }";
  ASSERT_TRUE(execute_request(deletion));
  ASSERT_TRUE(execute_request("rename_volume { name: 'kept' new_name: 'v1' }"));
  discard_results();
  EXPECT_EQ(execute_request(deletion).value().deleted().deleted_count(), 2);
  EXPECT_EQ(count_volumes(), 1);
}

TEST_F(RepeatedRequestTest, InterruptedCloningSucceedsWithoutItsSnapshot) {
  ASSERT_TRUE(execute_request("create_volume { name: 'v' size_bytes: 4096 }"));
  ASSERT_TRUE(execute_request("create_snapshot { name: 'v' snapshot: 's' }"));
  const std::string cloning =
      "idempotency_key: 'a' clone_volume { name: 'v' snapshot: 's' new_name: 'clone' }";
  ASSERT_TRUE(execute_request(cloning));
  ASSERT_TRUE(execute_request("delete_snapshot { name: 'v' snapshot: 's' }"));
  discard_results();
  EXPECT_TRUE(execute_request(cloning));
}

TEST_F(RepeatedRequestTest, DeletedParentAcceptsNoChange) {
  ASSERT_TRUE(execute_request("create_volume { name: 'v' size_bytes: 4096 }"));
  ASSERT_TRUE(execute_request("create_snapshot { name: 'v' snapshot: 's' }"));
  ASSERT_TRUE(execute_request("clone_volume { name: 'v' snapshot: 's' new_name: 'clone' }"));
  stop_servers();
  expect_error("delete_volume { name: 'v' force: true }", ErrorCode::kPending);
  for (const char* change : {"update_volume { name: 'v' read_only: false }",
                             "attach_volume { name: 'v' gateway: 'gateway-0' }",
                             "create_nvme_export { name: 'v' host: 'h' }"}) {
    expect_error(change, ErrorCode::kNotFound);
  }
}

TEST_F(RepeatedRequestTest, ChangeOfAReusedVolumeNameNeedsTheIdForEver) {
  const std::string creation = "create_volume { name: 'v0' size_bytes: 4096 }";
  ASSERT_TRUE(execute_request(creation));
  ASSERT_TRUE(execute_request("update_volume { name: 'v0' size_bytes: 8192 }"));
  const std::uint64_t old_id = cluster_->get_metadata().get_volume_names().at("v0");
  ASSERT_TRUE(execute_request("delete_volume { name: 'v0' }"));
  ASSERT_TRUE(execute_request(creation));
  for (int round = 0; round < 2; ++round) {
    for (const std::string change :
         {"delete_volume { name: 'v0' }", "delete_volume { name: 'v' count: 2 }",
          "update_volume { name: 'v0' read_only: true }",
          "attach_volume { name: 'v0' gateway: 'gateway-0' }",
          "salvage_volume { name: 'v0' accept_loss: true }"}) {
      expect_error(change, ErrorCode::kIdRequired);
      expect_error(fmt::format("idempotency_key: 'k{}' {}", round, change), ErrorCode::kIdRequired);
      expect_error(fmt::format("expected_id: {} {}", old_id, change),
                   ErrorCode::kFailedPrecondition);
    }
    change_leader();
    world_.run_for(2 * config::RequestLog::kRetentionTime);
  }
  const std::uint64_t id = cluster_->get_metadata().get_volume_names().at("v0");
  EXPECT_TRUE(execute_request(fmt::format("expected_id: {} delete_volume {{ name: 'v0' }}", id)));
  EXPECT_EQ(count_volumes(), 0);
}

TEST_F(RepeatedRequestTest, EveryNameNeedsTheIdAfterARebuild) {
  ASSERT_TRUE(execute_request("create_volume { name: 'v' size_bytes: 4096 }"));
  cluster_->roll_back_metadata({});
  world_.run_for(5s);
  ASSERT_TRUE(execute_request("rebuild {}"));
  world_.run_for(5s);
  expect_error("delete_volume { name: 'v' }", ErrorCode::kIdRequired);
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
  EXPECT_TRUE(execute_request(deletion));
  EXPECT_TRUE(cluster_->get_metadata().get_tenants().contains("t"));
}

TEST_F(RepeatedRequestTest, ChangeOfAReusedTenantNameNeedsTheId) {
  const std::uint64_t old_id = execute_request("set_tenant { name: 't' }").value().tenant().id();
  ASSERT_TRUE(execute_request("delete_tenant { name: 't' }"));
  expect_error(fmt::format("expected_id: {} set_tenant {{ name: 't' }}", old_id),
               ErrorCode::kNotFound);
  ASSERT_TRUE(execute_request("set_tenant { name: 't' }"));
  change_leader();
  const std::uint64_t id = execute_request("set_tenant { name: 't' }").value().tenant().id();
  for (const std::string change :
       {"set_tenant { name: 't' quota_bytes: 1 }", "add_credential { tenant: 't' identity: 'i' }",
        "delete_tenant { name: 't' }"}) {
    expect_error(change, ErrorCode::kIdRequired);
    expect_error(fmt::format("expected_id: {} {}", old_id, change), ErrorCode::kFailedPrecondition);
    EXPECT_TRUE(execute_request(fmt::format("expected_id: {} {}", id, change)));
  }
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
  EXPECT_EQ(cluster_->get_metadata().get_requests().size(), 4);
  world_.run_for(config::RequestLog::kRetentionTime);
  ASSERT_TRUE(execute_request("idempotency_key: 'c' pause_recovery {}"));
  EXPECT_EQ(cluster_->get_metadata().get_requests().size(), 1);
}

}  // namespace
}  // namespace catena::sim
