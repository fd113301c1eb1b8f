#include "admin/admin_client.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <mutex>

#include "admin/api_handler.h"
#include "http/test_tls.h"

namespace catena {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

constexpr const char* kToken = "0123456789abcdef";

// Runs the real handler in front of replicas that give scripted outcomes.
class AdminClientTest : public testing::Test {
 protected:
  std::string start_replica(std::deque<AdminOutcome> outcomes) {
    const auto backend = [this, outcomes](admin::Request request,
                                          std::optional<Duration> /*stale_timeout*/,
                                          ApiHandler::OutcomeCallback callback) mutable {
      const std::lock_guard lock(mutex_);
      requests_.push_back(std::move(request));
      callback(outcomes.front());
      if (outcomes.size() > 1) {
        outcomes.pop_front();
      }
    };
    servers_.push_back(
        HttpServer::start("127.0.0.1:0", tls_.get_files(), ApiHandler(token_file_, backend))
            .value());
    return servers_.back()->get_address();
  }

  std::string start_silent_replica() {
    const auto handler = [this](const HttpRequest&, HttpServer::Responder respond) {
      const std::lock_guard lock(mutex_);
      responders_.push_back(std::move(respond));
    };
    servers_.push_back(HttpServer::start("127.0.0.1:0", tls_.get_files(), handler).value());
    return servers_.back()->get_address();
  }

  static AdminOutcome make_stale(std::uint64_t term, bool is_leader) {
    return {.staleness =
                Staleness{term, is_leader, 1,
                          fmt::format("term {} of a {}", term, is_leader ? "leader" : "follower")}};
  }

  AdminClient create_client(std::vector<std::string> addresses, const std::string& token = kToken) {
    return AdminClient::create({.admin_addresses = std::move(addresses),
                                .ca_file = tls_.get_files().ca_certificate,
                                .admin_token_file = tls_.add_file("token", token + "\r\n")})
        .value();
  }

  std::vector<admin::Request> get_requests() {
    const std::lock_guard lock(mutex_);
    return requests_;
  }

  static AdminOutcome make_failure(ErrorCode code, std::string leader_address = "") {
    return {make_error(code, "scripted failure"), std::move(leader_address)};
  }

  TestTls tls_;
  std::filesystem::path token_file_ = tls_.add_file("replica.token", kToken);
  admin::Request request_;
  std::mutex mutex_;
  std::vector<admin::Request> requests_;
  std::vector<std::unique_ptr<HttpServer>> servers_;
  std::vector<HttpServer::Responder> responders_;
};

TEST_F(AdminClientTest, SkipsAStoppedReplicaFollowsARedirectAndRemembersTheLeader) {
  const std::string leader = start_replica({AdminOutcome{}});
  const std::string follower = start_replica({make_failure(ErrorCode::kUnavailable, leader)});
  const std::string stopped = start_replica({AdminOutcome{}});
  servers_.pop_back();
  AdminClient client = create_client({stopped, follower});
  request_.mutable_get_status();
  EXPECT_TRUE(client.call(request_));
  servers_.pop_back();  // The follower, without which the client could not find the leader again.
  EXPECT_TRUE(client.call(request_));
}

TEST_F(AdminClientTest, ReadPrefersACurrentAnswerToASilentReplicaAndAStaleOne) {
  AdminClient client = create_client({start_silent_replica(), start_replica({make_stale(1, false)}),
                                      start_replica({make_stale(1, true), {}})});
  request_.mutable_get_status();
  EXPECT_TRUE(client.read(request_));
  EXPECT_FALSE(client.get_staleness());
}

TEST_F(AdminClientTest, ReadTakesTheStaleAnswerOfTheLeaderOfTheHighestTerm) {
  AdminClient client =
      create_client({start_replica({make_stale(1, true)}), start_replica({make_stale(2, true)}),
                     start_replica({make_stale(2, false)}), start_silent_replica()});
  request_.mutable_get_status();
  EXPECT_TRUE(client.read(request_));
  EXPECT_EQ(client.get_staleness().value_or(Staleness()).reason, "term 2 of a leader");
}

TEST_F(AdminClientTest, ReadFailsIfNoReplicaAcceptsAConnection) {
  const std::string address = start_replica({AdminOutcome{}});
  servers_.clear();
  AdminClient client = create_client({address});
  request_.mutable_get_status();
  EXPECT_EQ(client.read(request_).error().code, ErrorCode::kUnavailable);
}

TEST_F(AdminClientTest, WaitsForRetryAfter) {
  AdminClient client = create_client({start_replica({make_failure(ErrorCode::kUnavailable), {}})});
  request_.mutable_get_status();
  const auto start_time = std::chrono::steady_clock::now();
  EXPECT_TRUE(client.call(request_));
  EXPECT_GE(std::chrono::steady_clock::now() - start_time, 1s);
  EXPECT_EQ(client.get_retry_after_count(), 1);
}

TEST_F(AdminClientTest, RepeatsACreationWithTheSameRequestId) {
  request_.mutable_create_volume()->set_name("disk");
  EXPECT_TRUE(
      create_client({start_replica({make_failure(ErrorCode::kTimeout), {}})}).call(request_));
  const std::vector<admin::Request> requests = get_requests();
  ASSERT_EQ(requests.size(), 2);
  EXPECT_NE(requests[0].create_volume().request_id(), 0);
  EXPECT_EQ(requests[0].create_volume().request_id(), requests[1].create_volume().request_id());
}

TEST_F(AdminClientTest, RepeatsADeletionWithItsKeyAndReportsNotFound) {
  AdminClient client = create_client(
      {start_replica({make_failure(ErrorCode::kTimeout), make_failure(ErrorCode::kNotFound)})});
  request_.mutable_delete_volume()->set_name("disk");
  request_.set_expected_id(1);
  ASSERT_FALSE(client.call(request_));
  EXPECT_EQ(client.call(request_).error().code, ErrorCode::kNotFound);
  const auto requests = get_requests();
  ASSERT_EQ(requests.size(), 3);
  EXPECT_EQ(requests[0].idempotency_key(), requests[1].idempotency_key());
  EXPECT_NE(requests[1].idempotency_key(), requests[2].idempotency_key());
}

TEST_F(AdminClientTest, RepeatsAChangeWithTheIdThatItLookedUpFirst) {
  admin::Response volume;
  volume.mutable_volume()->set_id(7);
  request_.mutable_delete_volume()->set_name("disk");
  EXPECT_TRUE(create_client({start_replica({{volume}, make_failure(ErrorCode::kTimeout), {}})})
                  .call(request_));
  const auto requests = get_requests();
  ASSERT_EQ(requests.size(), 3);
  EXPECT_EQ(requests[1].expected_id(), 7);
  EXPECT_EQ(requests[2].expected_id(), 7);
}

TEST_F(AdminClientTest, SaysThatAnUnansweredChangeMayHaveTakenEffect) {
  AdminClient client = create_client({start_replica({make_failure(ErrorCode::kTimeout)})});
  request_.mutable_pause_recovery();
  const Error error = client.call(request_, 6s).error();
  EXPECT_EQ(error.code, ErrorCode::kOutcomeUnknown);
  EXPECT_THAT(error.message, StartsWith("outcome unknown: "));
}

TEST_F(AdminClientTest, RefusalDoesNotRefuteAnEarlierAttempt) {
  AdminClient client = create_client({start_replica(
      {make_failure(ErrorCode::kTimeout), make_failure(ErrorCode::kFailedPrecondition)})});
  request_.mutable_pause_recovery();
  EXPECT_EQ(client.call(request_).error().code, ErrorCode::kOutcomeUnknown);
  EXPECT_EQ(client.call(request_).error().code, ErrorCode::kFailedPrecondition);
}

TEST_F(AdminClientTest, PendingChangeIsNotRepeated) {
  AdminClient client = create_client({start_replica({make_failure(ErrorCode::kPending), {}})});
  request_.mutable_pause_recovery();
  EXPECT_EQ(client.call(request_).error().message, "pending: scripted failure");
}

TEST_F(AdminClientTest, RedirectDoesNotHideTheLeadersError) {
  const std::string leader = start_replica({{make_error(ErrorCode::kTimeout, "cause")}});
  const std::string follower = start_replica({make_failure(ErrorCode::kUnavailable, leader)});
  request_.mutable_pause_recovery();
  EXPECT_THAT(create_client({leader, follower, follower}).call(request_, 6s).error().message,
              HasSubstr("unknown: cause;"));
}

TEST_F(AdminClientTest, WrongTokenReachesNoService) {
  AdminClient client = create_client({start_replica({AdminOutcome{}})}, "0123456789abcdeF");
  request_.mutable_get_status();
  EXPECT_EQ(client.call(request_).error().code, ErrorCode::kPermissionDenied);
  EXPECT_TRUE(get_requests().empty());
}

}  // namespace
}  // namespace catena
