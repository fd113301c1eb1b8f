#include "chain/session_table.h"

#include <gtest/gtest.h>

namespace catena {
namespace {

class SessionTableTest : public testing::Test {
 protected:
  static RecordTag make_write(std::uint64_t token, std::uint64_t number, std::uint64_t watermark) {
    return {.session_token = token, .request_number = number, .watermark = watermark};
  }

  void apply(const RecordTag& tag) {
    Record record;
    set_tag(record, tag);
    table_.apply(record);
  }

  static NodeId get_gateway(std::uint32_t number) { return make_node_id(Role::kGateway, number); }

  // Returns the session's generation.
  std::uint32_t open_session(std::uint32_t gateway_number, std::uint64_t token,
                             const SessionClaim& claim = {.client = 1},
                             const ClaimDetails& details = {}) {
    WriteRequest request{.session_token = token,
                         .gateway = get_gateway(gateway_number),
                         .operation = Operation::kOpenSession};
    set_session_claim(request, claim);
    apply(table_.make_session_tag(request, details));
    return table_.find_session(token)->generation;
  }

  void close_session(std::uint64_t token) {
    apply({.session_token = token, .operation = Operation::kCloseSession});
  }

  // The session has generation 1 and token 100.
  void load_format_1_session(std::uint32_t writer_generation) {
    struct {
      SessionTable::Counters counters;
      NodeId gateway = get_gateway(0);
      std::uint32_t generation = 1;
      std::uint64_t token = 100;
      std::array<std::uint64_t, 5> applied_requests{};
    } const stored{{.version = 2, .writer_generation = writer_generation}};
    table_ = SessionTable::decode(get_object_bytes(stored)).value();
  }

  bool is_fenced(std::uint64_t token) { return table_.is_fenced(*table_.find_session(token)); }

  SessionTable table_;
};

TEST_F(SessionTableTest, RaisedVersionFencesNobodyAndKeepsDiscardedGenerations) {
  open_session(0, 100);
  apply(table_.make_version_tag(1000));
  EXPECT_FALSE(is_fenced(100));
  apply(table_.make_version_tag(1000));
  EXPECT_EQ(table_.get_counters().writer_generation, 0);
  EXPECT_EQ(open_session(1, 200), 1002);
  EXPECT_EQ(open_session(2, 300, {.client = 1, .generation = 7}), 7);
  EXPECT_EQ(open_session(0, 101, {.client = 1, .generation = 9}), 9);
}

// Version 0.2.0 ignores the token of a kAttachSession record.
TEST_F(SessionTableTest, PreviousReleaseComputesTheSameCountersForARaisedVersion) {
  open_session(0, 100);
  open_session(1, 200);
  apply(make_write(200, 1, 0));
  SessionTable previous_table = table_;
  while (table_.get_counters().version <= 1000) {
    RecordTag tag = table_.make_version_tag(1000);
    apply(tag);
    tag.session_token = 0;
    Record record;
    set_tag(record, tag);
    previous_table.apply(record);
  }
  EXPECT_EQ(table_.get_counters().writer_generation, 2);
  EXPECT_EQ(previous_table.get_counters().writer_generation, 2);
  EXPECT_EQ(previous_table.get_counters().version, table_.get_counters().version);
}

TEST_F(SessionTableTest, RemembersAnEvictedClientUntilItIsFenced) {
  for (std::uint32_t number = 0; number <= SessionTable::kMaxSessionCount; ++number) {
    EXPECT_FALSE(table_.has_evicted_client());
    open_session(number, 100 + number);
  }
  SessionTable::Encoding encoding;
  table_ = SessionTable::decode(table_.encode(encoding)).value();
  EXPECT_TRUE(table_.has_evicted_client());
  apply(make_write(100 + SessionTable::kMaxSessionCount, 1, 0));
  EXPECT_FALSE(table_.has_evicted_client());
}

TEST_F(SessionTableTest, NewerSessionFencesOnlyWithItsFirstWrite) {
  open_session(0, 100);
  open_session(1, 200);
  EXPECT_FALSE(is_fenced(100));

  apply(make_write(200, 1, 0));
  EXPECT_TRUE(is_fenced(100));
  EXPECT_FALSE(is_fenced(200));
}

TEST_F(SessionTableTest, RestartedGatewayStaysFencedUntilItIsAttached) {
  open_session(0, 100);
  open_session(1, 200);
  apply(make_write(200, 1, 0));

  open_session(0, 101);
  EXPECT_EQ(table_.find_session(100), nullptr);
  EXPECT_TRUE(is_fenced(101));

  apply(table_.make_attach_tag(get_gateway(0), 1));
  EXPECT_FALSE(is_fenced(101));
  EXPECT_TRUE(is_fenced(200));
}

TEST_F(SessionTableTest, RestoredFenceSparesTheWriterThatARollbackHasForgotten) {
  open_session(0, 100);
  apply(make_write(100, 1, 0));

  apply(table_.make_fence_tag(7, 3));
  EXPECT_EQ(table_.get_counters().attachment_sequence, 3);
  EXPECT_EQ(open_session(1, 200, {.client = 1, .generation = 7}), 7);
  open_session(2, 300, {.client = 1, .generation = 6});
  EXPECT_TRUE(is_fenced(100));
  EXPECT_FALSE(is_fenced(200));
  EXPECT_TRUE(is_fenced(300));
  EXPECT_GT(open_session(3, 400), 7);
}

TEST_F(SessionTableTest, RequestNumberIsNotConfusedWithTheOneAWindowEarlier) {
  open_session(0, 100);
  apply(make_write(100, 2, 0));
  EXPECT_FALSE(table_.has_applied(make_write(100, 1, 0)));
  EXPECT_TRUE(table_.has_applied(make_write(100, 2, 0)));
  EXPECT_FALSE(table_.has_applied(make_write(100, 2 + kRequestWindow, 2)));

  apply(make_write(100, 3, 2));
  EXPECT_TRUE(table_.has_applied(make_write(100, 1, 0)));
  EXPECT_FALSE(table_.has_applied(make_write(100, 2 + kRequestWindow, 2)));
}

TEST_F(SessionTableTest, FullTableKeepsTheWriterAndSurvivesEncoding) {
  open_session(0, 100);
  apply(make_write(100, 5, 0));
  for (std::uint32_t number = 1; number <= SessionTable::kMaxSessionCount; ++number) {
    open_session(number, 100 + number);
  }

  SessionTable::Encoding encoding;
  const auto decoded = SessionTable::decode(table_.encode(encoding));
  ASSERT_TRUE(decoded);
  EXPECT_TRUE(decoded->has_applied(make_write(100, 5, 0)));
  EXPECT_EQ(decoded->find_session(101), nullptr);
  EXPECT_NE(decoded->find_session(102), nullptr);
  EXPECT_FALSE(SessionTable::decode(table_.encode(encoding).subspan(2)));
}

TEST_F(SessionTableTest, AttachFencesAllButTheNewestClientOfItsGateway) {
  open_session(0, 100, {.client = 1});
  open_session(0, 200, {.client = 2});
  open_session(1, 300);
  apply(table_.make_attach_tag(get_gateway(0), 1));
  EXPECT_TRUE(is_fenced(100));
  EXPECT_FALSE(is_fenced(200));
  EXPECT_EQ(table_.list_attached_gateways(), std::vector{get_gateway(0)});

  apply(table_.make_attach_tag(get_gateway(2), 2));
  EXPECT_TRUE(table_.list_attached_gateways().empty());
}

TEST_F(SessionTableTest, EvictedClientStaysFenced) {
  const std::uint32_t generation = open_session(0, 100);
  for (std::uint32_t client = 2; client <= SessionTable::kMaxSessionCount + 1; ++client) {
    open_session(0, 100 + client, {.client = client});
    apply(make_write(100 + client, 1, 0));
  }
  ASSERT_EQ(table_.find_session(100), nullptr);
  open_session(0, 101, {.client = 1, .generation = generation});
  EXPECT_TRUE(is_fenced(101));
}

TEST_F(SessionTableTest, RenewalNeedsItsCondition) {
  const std::uint32_t generation = open_session(0, 100);
  open_session(1, 200);
  apply(make_write(200, 1, 0));
  open_session(0, 101, {.client = 2, .generation = generation, .renewal = Renewal::kIfUnfenced});
  EXPECT_TRUE(is_fenced(101));
  open_session(0, 102, {.client = 1, .renewal = Renewal::kIfUnused});
  EXPECT_TRUE(is_fenced(102));

  close_session(200);
  const std::uint32_t renewed = open_session(0, 103, {.client = 1, .renewal = Renewal::kIfUnused});
  EXPECT_FALSE(is_fenced(103));
  EXPECT_GT(
      open_session(0, 104, {.client = 3, .generation = renewed, .renewal = Renewal::kIfUnfenced}),
      renewed);
}

TEST_F(SessionTableTest, TwoSessionsNeverShareAGeneration) {
  open_session(1, 200, {.client = 1, .generation = open_session(0, 100)});
  EXPECT_TRUE(is_fenced(200));
}

TEST_F(SessionTableTest, AttachSelectsANewerClientThatStartedFenced) {
  open_session(0, 100);
  open_session(0, 200, {.client = 2}, {.is_fenced = 1});
  ASSERT_TRUE(is_fenced(200));
  apply(table_.make_attach_tag(get_gateway(0), 1));
  EXPECT_FALSE(is_fenced(200));
}

TEST_F(SessionTableTest, AttachIgnoresAFencedClientThatHasReturned) {
  const std::uint32_t generation = open_session(0, 100);
  open_session(0, 200, {.client = 2});
  apply(table_.make_attach_tag(get_gateway(0), 1));
  close_session(100);
  open_session(0, 101, {.client = 1, .generation = generation}, {.is_fenced = 1, .may_be_new = 1});
  apply(table_.make_attach_tag(get_gateway(0), 2));
  EXPECT_FALSE(is_fenced(200));
}

TEST_F(SessionTableTest, ClientThatMayBeTheFencedOneIsRenewedOnlyIfTheVolumeIsUnused) {
  const SessionClaim claim{.client = 1, .renewal = Renewal::kAlways};
  open_session(1, 200);
  open_session(0, 100, claim, {.is_fenced = 1, .keeps_fence = 1});
  EXPECT_TRUE(is_fenced(100));
  close_session(200);
  open_session(0, 101, claim, {.is_fenced = 1, .keeps_fence = 1});
  EXPECT_FALSE(is_fenced(101));
}

TEST_F(SessionTableTest, FencedSessionOfFormat1FencesEveryOlderClient) {
  load_format_1_session(2);
  EXPECT_TRUE(is_fenced(100));

  open_session(0, 200, {.client = 1});
  EXPECT_FALSE(is_fenced(200));
  for (const std::uint8_t may_be_new : {1, 0, 1, 0}) {
    open_session(0, 300, {.client = 2, .may_adopt = 1}, {.may_be_new = may_be_new});
    EXPECT_TRUE(is_fenced(300));
    close_session(300);
  }
}

TEST_F(SessionTableTest, OnlyAnOlderClientAdoptsASessionOfFormat1) {
  load_format_1_session(1);
  EXPECT_NE(open_session(0, 200, {.client = 1}), 1);
  EXPECT_NE(open_session(0, 300, {.client = 2, .may_adopt = 1}, {.may_be_new = 1}), 1);
  EXPECT_EQ(open_session(0, 400, {.client = 3, .may_adopt = 1}), 1);
  EXPECT_EQ(table_.find_session(100), nullptr);
}

}  // namespace
}  // namespace catena
