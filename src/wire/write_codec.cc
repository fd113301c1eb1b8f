#include "wire/write_codec.h"

#include <cstring>
#include <utility>

namespace catena {
namespace {

struct Version2Request {
  VolumeId volume{};
  Epoch epoch{};
  std::uint64_t session_token = 0;
  std::uint64_t request_number = 0;
  std::uint64_t watermark = 0;
  std::uint64_t offset = 0;  // To open a session: the client, and above it the generation.
  std::uint64_t length = 0;
  NodeId gateway = NodeId::kNone;
  NodeId reply_server = NodeId::kNone;
  std::uint32_t operation = 0;
  std::uint32_t argument = 0;  // The table version, kAllocatingWrite or kSplittableWrite.
};
static_assert(sizeof(Version2Request) == 72);

struct Version2Reply {
  VolumeId volume{};
  Epoch epoch{};
  std::uint64_t session_token = 0;
  std::uint64_t request_number = 0;
  NodeId gateway = NodeId::kNone;
  std::uint32_t operation = 0;
  ReplyStatus status = ReplyStatus::kOk;
  std::uint16_t retry_after_ms = 0;
  std::uint16_t reserved = 0;
  // The table version, the generation, the commit index with kCommitIndexFlag, or kReadOnlyVolume.
  std::uint64_t result = 0;
};
static_assert(sizeof(Version2Reply) == 56);

constexpr std::uint32_t kAllocatingWrite = 0xFFFF'FFFF;
constexpr std::uint32_t kSplittableWrite = 0xFFFF'FFFE;
constexpr std::uint32_t kReadOnlyVolume = 0xFFFF'FFFF;  // With ReplyStatus::kFenced.
constexpr std::uint64_t kCommitIndexFlag = std::uint64_t{1} << 63U;
constexpr std::size_t kIsFencedOffset = sizeof(Version2Request) + 24;

template <typename Value>
std::optional<Value> parse_prefix(const Buffer& body) {
  Value value;
  if (body.size() < sizeof(value)) {
    return std::nullopt;
  }
  std::memcpy(static_cast<void*>(&value), body.data(), sizeof(value));
  return value;
}

bool is_session_operation(std::uint32_t operation) {
  return SessionOperation{operation} == SessionOperation::kOpen ||
         SessionOperation{operation} == SessionOperation::kClose;
}

}  // namespace

void send_write_request(Transport& transport, NodeId receiver, const WriteRequest& request,
                        const Buffer& first, const Buffer& second) {
  if (request.is_version_2 == 0) {
    transport.send(receiver, Lane::kData, MessageType::kWriteRequest, get_object_bytes(request),
                   first, second);
    return;
  }
  Version2Request encoded{.volume = request.volume,
                          .epoch = request.epoch,
                          .session_token = request.session_token,
                          .request_number = request.request_number,
                          .watermark = request.watermark,
                          .offset = request.offset,
                          .length = request.length,
                          .gateway = request.gateway,
                          .reply_server = request.reply_server,
                          .operation = std::to_underlying(request.operation)};
  // Only a sub-block write can leave a hole, and only a write of several blocks can be split.
  if (request.may_split != 0 && request.length > kBlockSize) {
    encoded.argument = kSplittableWrite;
  } else if (request.must_allocate != 0) {
    encoded.argument = kAllocatingWrite;
  }
  transport.send(receiver, Lane::kData, MessageType::kVersion2Request, get_object_bytes(encoded),
                 first, second);
}

void send_write_reply(Transport& transport, NodeId receiver, const WriteReply& reply) {
  if (reply.is_version_2 == 0) {
    transport.send(receiver, Lane::kData, MessageType::kWriteReply, get_object_bytes(reply));
    return;
  }
  Version2Reply encoded{.volume = reply.volume,
                        .epoch = reply.epoch,
                        .session_token = reply.session_token,
                        .request_number = reply.request_number,
                        .gateway = reply.gateway,
                        .operation = std::to_underlying(reply.operation),
                        .status = reply.status,
                        .retry_after_ms = reply.retry_after_ms};
  if (reply.status == ReplyStatus::kOk) {
    encoded.result = kCommitIndexFlag | static_cast<std::uint64_t>(reply.commit_index);
  } else if (reply.status == ReplyStatus::kReadOnly) {
    encoded.status = ReplyStatus::kFenced;
    encoded.result = kReadOnlyVolume;
  }
  transport.send(receiver, Lane::kData, MessageType::kVersion2Reply, get_object_bytes(encoded));
}

void send_session_request(Transport& transport, NodeId receiver, const SessionRequest& request) {
  const Version2Request encoded{
      .volume = request.volume,
      .epoch = request.epoch,
      .session_token = request.session_token,
      .offset = request.client | (std::uint64_t{request.generation} << 32U),
      .gateway = request.gateway,
      .reply_server = request.reply_server,
      .operation = std::to_underlying(request.operation),
      .argument = request.table_version};
  transport.send(receiver, Lane::kData, MessageType::kVersion2Request, get_object_bytes(encoded));
}

void send_session_reply(Transport& transport, NodeId receiver, const SessionReply& reply) {
  const Version2Reply encoded{
      .volume = reply.volume,
      .epoch = reply.epoch,
      .session_token = reply.session_token,
      .gateway = reply.gateway,
      .operation = std::to_underlying(reply.operation),
      .status = reply.status,
      .retry_after_ms = reply.retry_after_ms,
      .result = reply.status == ReplyStatus::kOk ? reply.generation : reply.table_version};
  transport.send(receiver, Lane::kData, MessageType::kVersion2Reply, get_object_bytes(encoded));
}

std::optional<WriteRequest> take_write_request(MessageType type, Buffer& body) {
  if (type == MessageType::kWriteRequest) {
    return body.take_value<WriteRequest>();
  }
  const auto encoded = parse_prefix<Version2Request>(body);
  if (type != MessageType::kVersion2Request || !encoded ||
      is_session_operation(encoded->operation)) {
    return std::nullopt;
  }
  body = body.slice(sizeof(*encoded), body.size() - sizeof(*encoded));
  return WriteRequest{
      .volume = encoded->volume,
      .epoch = encoded->epoch,
      .session_token = encoded->session_token,
      .request_number = encoded->request_number,
      .watermark = encoded->watermark,
      .offset = encoded->offset,
      .length = encoded->length,
      .gateway = encoded->gateway,
      .reply_server = encoded->reply_server,
      .operation = Operation{encoded->operation},
      .must_allocate = static_cast<std::uint8_t>(encoded->argument == kAllocatingWrite),
      .may_split = static_cast<std::uint8_t>(encoded->argument == kSplittableWrite),
      .is_version_2 = 1};
}

std::optional<WriteReply> parse_write_reply(MessageType type, const Buffer& body) {
  if (type == MessageType::kWriteReply) {
    return parse_prefix<WriteReply>(body);
  }
  const auto encoded = parse_prefix<Version2Reply>(body);
  if (type != MessageType::kVersion2Reply || !encoded || is_session_operation(encoded->operation)) {
    return std::nullopt;
  }
  WriteReply reply{.volume = encoded->volume,
                   .epoch = encoded->epoch,
                   .session_token = encoded->session_token,
                   .request_number = encoded->request_number,
                   .gateway = encoded->gateway,
                   .operation = Operation{encoded->operation},
                   .status = encoded->status,
                   .retry_after_ms = encoded->retry_after_ms,
                   .is_version_2 = 1};
  if (reply.status == ReplyStatus::kOk) {
    reply.commit_index = LogIndex{encoded->result & ~kCommitIndexFlag};
  } else if (reply.status == ReplyStatus::kFenced && encoded->result == kReadOnlyVolume) {
    reply.status = ReplyStatus::kReadOnly;
  }
  return reply;
}

std::optional<SessionRequest> parse_session_request(MessageType type, const Buffer& body) {
  const auto encoded = parse_prefix<Version2Request>(body);
  if (type != MessageType::kVersion2Request || !encoded ||
      !is_session_operation(encoded->operation)) {
    return std::nullopt;
  }
  return SessionRequest{.volume = encoded->volume,
                        .epoch = encoded->epoch,
                        .session_token = encoded->session_token,
                        .gateway = encoded->gateway,
                        .reply_server = encoded->reply_server,
                        .operation = SessionOperation{encoded->operation},
                        .table_version = encoded->argument,
                        .client = static_cast<std::uint32_t>(encoded->offset),
                        .generation = static_cast<std::uint32_t>(encoded->offset >> 32U),
                        .is_fenced = body.size() > kIsFencedOffset &&
                                     body.get_bytes()[kIsFencedOffset] != std::byte{0}};
}

std::optional<SessionReply> parse_session_reply(MessageType type, const Buffer& body) {
  const auto encoded = parse_prefix<Version2Reply>(body);
  if (type != MessageType::kVersion2Reply || !encoded ||
      !is_session_operation(encoded->operation)) {
    return std::nullopt;
  }
  const auto result = static_cast<std::uint32_t>(encoded->result);
  const bool is_ok = encoded->status == ReplyStatus::kOk;
  return SessionReply{.volume = encoded->volume,
                      .epoch = encoded->epoch,
                      .session_token = encoded->session_token,
                      .gateway = encoded->gateway,
                      .operation = SessionOperation{encoded->operation},
                      .status = encoded->status,
                      .retry_after_ms = encoded->retry_after_ms,
                      .table_version = is_ok ? 0 : result,
                      .generation = is_ok ? result : 0};
}

}  // namespace catena
