#include "chain/session_table.h"

#include <gtest/gtest.h>

namespace catena {
namespace {

class SessionTableTest : public testing::Test {
 protected:
  static RecordTag make_write(std::uint64_t token, std::uint64_t number, std::uint64_t watermark) {
    return {.session_token = token,
            .request_number = number,
            .watermark = watermark,
            .kind = RecordKind::kSessionWrite};
  }

  void apply(const RecordTag& tag) {
    Record record;
    set_tag(record, tag);
    table_.apply(record);
  }

  static NodeId get_gateway(std::uint32_t number) { return make_node_id(Role::kGateway, number); }

  // Returns the session's generation.
  std::uint32_t open_session(std::uint32_t gateway_number, std::uint64_t token,
                             SessionRequest request = {.client = 1}) {
    request.session_token = token;
    request.gateway = get_gateway(gateway_number);
    apply(table_.make_session_tag(request));
    return table_.find_session(token)->generation;
  }

  void close_session(std::uint64_t token) {
    apply({.session_token = token, .kind = RecordKind::kCloseSession});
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

// Release 0.2.1 wrote these two records after a rollback.
TEST_F(SessionTableTest, RaisedVersionFencesNobodyAndKeepsDiscardedGenerations) {
  open_session(0, 100);
  for (const std::uint64_t watermark : {1000, 1}) {
    apply(
        {.session_token = UINT64_MAX, .watermark = watermark, .kind = RecordKind::kAttachSession});
  }
  EXPECT_FALSE(is_fenced(100));
  EXPECT_EQ(table_.get_counters().writer_generation, 0);
  EXPECT_EQ(open_session(1, 200), 1002);
  EXPECT_EQ(open_session(2, 300, {.client = 1, .generation = 7}), 7);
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

  apply({.request_number = 3, .watermark = 7, .kind = RecordKind::kAttachSession});
  EXPECT_EQ(table_.get_counters().attachment_sequence, 3);
  EXPECT_EQ(open_session(1, 200, {.client = 1, .generation = 7}), 7);
  open_session(2, 300, {.client = 1, .generation = 6});
  EXPECT_TRUE(is_fenced(100));
  EXPECT_FALSE(is_fenced(200));
  EXPECT_TRUE(is_fenced(300));
  EXPECT_GT(open_session(3, 400), 7);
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
  EXPECT_TRUE(decoded->find_session(100)->writes.contains(make_write(100, 5, 0)));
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

TEST_F(SessionTableTest, TwoSessionsNeverShareAGeneration) {
  open_session(1, 200, {.client = 1, .generation = open_session(0, 100)});
  EXPECT_TRUE(is_fenced(200));
}

TEST_F(SessionTableTest, AttachSelectsANewerClientThatStartedFenced) {
  open_session(0, 100);
  open_session(0, 200, {.client = 2, .is_fenced = true});
  ASSERT_TRUE(is_fenced(200));
  apply(table_.make_attach_tag(get_gateway(0), 1));
  EXPECT_FALSE(is_fenced(200));
}

TEST_F(SessionTableTest, AttachIgnoresAFencedClientThatHasReturned) {
  const std::uint32_t generation = open_session(0, 100);
  open_session(0, 200, {.client = 2});
  apply(table_.make_attach_tag(get_gateway(0), 1));
  close_session(100);
  open_session(0, 101, {.client = 1, .generation = generation});
  apply(table_.make_attach_tag(get_gateway(0), 2));
  EXPECT_FALSE(is_fenced(200));
}

TEST_F(SessionTableTest, FencedSessionOfFormat1StaysFenced) {
  load_format_1_session(2);
  EXPECT_TRUE(is_fenced(100));
  open_session(0, 200);
  EXPECT_FALSE(is_fenced(200));
}

TEST_F(SessionTableTest, StoredRecordAdoptsASessionOfFormat1) {
  load_format_1_session(1);
  apply({.session_token = 400,
         .watermark = 1,
         .gateway = get_gateway(0),
         .kind = RecordKind::kOpenSession,
         .client = 3});
  EXPECT_EQ(table_.find_session(100), nullptr);
  EXPECT_EQ(table_.find_writer(), table_.find_session(400));
}

}  // namespace
}  // namespace catena
