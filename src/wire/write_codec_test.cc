#include "wire/write_codec.h"

#include <gtest/gtest.h>

#include <array>

namespace catena {
namespace {

constexpr std::uint64_t kGatewayWord = std::to_underlying(make_node_id(Role::kGateway, 3));

// The words are those that release 0.2.1 sends.
template <std::size_t Size>
Buffer make_body(const std::array<std::uint64_t, Size>& words) {
  return Buffer::copy_from(get_object_bytes(words));
}

TEST(WriteCodecTest, WriteOfVersion2LeavesItsPayload) {
  Buffer body = make_body<10>({1, 2, 3, 4, 5, 512, 1024, kGatewayWord, 0xFFFF'FFFF'0000'0001, 42});
  EXPECT_FALSE(parse_session_request(MessageType::kVersion2Request, body));
  const WriteRequest request = take_write_request(MessageType::kVersion2Request, body).value();
  EXPECT_EQ(request.request_number, 4);
  EXPECT_EQ(request.length, 1024);
  EXPECT_EQ(request.operation, Operation::kWrite);
  EXPECT_EQ(request.must_allocate, 1);
  EXPECT_EQ(request.may_split, 0);
  EXPECT_EQ(request.is_version_2, 1);
  EXPECT_EQ(body.take_value<std::uint64_t>(), 42);
}

TEST(WriteCodecTest, SessionRequestKeepsTheFenceThatItsGatewayKnows) {
  Buffer body = make_body<13>(
      {1, 2, 3, 0, 0, 0x0000'0007'0000'0006, 0, kGatewayWord, 0x0000'0009'0000'0003, 0, 0, 0, 1});
  EXPECT_FALSE(take_write_request(MessageType::kVersion2Request, body));
  const SessionRequest request = parse_session_request(MessageType::kVersion2Request, body).value();
  EXPECT_EQ(request.client, 6);
  EXPECT_EQ(request.generation, 7);
  EXPECT_EQ(request.table_version, 9);
  EXPECT_TRUE(request.is_fenced);
}

TEST(WriteCodecTest, FencedReplyOfVersion2MayMeanAReadOnlyVolume) {
  const auto parse_status = [](std::uint64_t result) {
    const Buffer body = make_body<7>({1, 2, 3, 4, kGatewayWord | (1ULL << 32U), 4, result});
    return parse_write_reply(MessageType::kVersion2Reply, body).value().status;
  };
  EXPECT_EQ(parse_status(17), ReplyStatus::kFenced);
  EXPECT_EQ(parse_status(0xFFFF'FFFF), ReplyStatus::kReadOnly);
}

TEST(WriteCodecTest, TruncatedMessageIsIgnored) {
  Buffer body = make_body<6>({});
  for (const MessageType type : {MessageType::kVersion2Request, MessageType::kWriteRequest}) {
    EXPECT_FALSE(take_write_request(type, body));
    EXPECT_FALSE(parse_session_request(type, body));
  }
  for (const MessageType type : {MessageType::kVersion2Reply, MessageType::kWriteReply}) {
    EXPECT_FALSE(parse_write_reply(type, body));
    EXPECT_FALSE(parse_session_reply(type, body));
  }
}

}  // namespace
}  // namespace catena
