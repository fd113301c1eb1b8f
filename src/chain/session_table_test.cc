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

  void open_session(std::uint32_t gateway_number, std::uint64_t token) {
    apply({.session_token = token,
           .gateway = make_node_id(Role::kGateway, gateway_number),
           .operation = Operation::kOpenSession});
  }

  bool is_fenced(std::uint64_t token) { return table_.is_fenced(*table_.find_session(token)); }

  SessionTable table_;
};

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

  apply({.request_number = 1,
         .gateway = make_node_id(Role::kGateway, 0),
         .operation = Operation::kAttachSession});
  EXPECT_FALSE(is_fenced(101));
  EXPECT_TRUE(is_fenced(200));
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
  EXPECT_FALSE(SessionTable::decode(table_.encode(encoding).subspan(1)));
}

}  // namespace
}  // namespace catena
