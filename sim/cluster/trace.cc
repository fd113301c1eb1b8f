#include "sim/cluster/trace.h"

#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include "config/metadata/records.pb.h"
#include "sim/checks/message_body.h"
#include "wire/chain.pb.h"
#include "wire/chain_messages.h"
#include "wire/client_messages.h"
#include "wire/exclusion.h"
#include "wire/gateway.pb.h"

namespace catena::sim {
namespace {

class VirtualTimeSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit VirtualTimeSink(const World& world) : world_(world) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    fmt::print("{:.6f} {}\n", to_seconds(world_.get_time()), message.payload);
    flush_();
  }
  void flush_() override { std::fflush(stdout); }

  const World& world_;
};

template <typename Body>
std::string describe_protobuf(const Buffer& buffer) {
  const Body body = parse_protobuf<Body>(buffer).value();
  return fmt::format("{} {}", Body::descriptor()->name(), body.ShortDebugString());
}

template <typename Header>
std::string describe_header(std::string_view name, const Header& header) {
  return fmt::format("{} volume={} epoch={}", name, header.volume, header.epoch);
}

template <typename Header>
std::string describe_write(std::string_view name, const Header& header) {
  return fmt::format("{} operation={} token={:x} request_number={}", describe_header(name, header),
                     std::to_underlying(header.operation), header.session_token,
                     header.request_number);
}

std::string describe_client_message(const Message& message) {
  if (const auto request = find_write_request(message)) {
    return fmt::format("{} acquire_index={} watermark={} offset={} length={} reply_server={}",
                       describe_write("WriteRequest", *request), request->acquire_index,
                       request->watermark, request->offset, request->length, request->reply_server);
  }
  if (const auto reply = parse_write_reply(message.type, message.body)) {
    return fmt::format("{} status={}", describe_write("WriteReply", *reply),
                       std::to_underlying(reply->status));
  }
  if (const auto request = parse_session_request(message.type, message.body)) {
    return fmt::format("{} operation={} token={:x} client={} generation={}",
                       describe_header("SessionRequest", *request),
                       std::to_underlying(request->operation), request->session_token,
                       request->client, request->generation);
  }
  if (const auto reply = parse_session_reply(message.type, message.body)) {
    return fmt::format("{} token={:x} status={} generation={}",
                       describe_header("SessionReply", *reply), reply->session_token,
                       std::to_underlying(reply->status), reply->generation);
  }
  if (message.type == MessageType::kReadRequest || message.type == MessageType::kChainRead) {
    const auto request = get_header<ReadRequest>(message);
    const char* name = message.type == MessageType::kChainRead ? "ChainRead" : "ReadRequest";
    return fmt::format("{} id={:x} first_block={} block_count={}", describe_header(name, request),
                       request.request_id, request.first_block, request.block_count);
  }
  const auto reply = get_header<ReadReply>(message);
  return fmt::format("{} id={:x} status={}", describe_header("ReadReply", reply), reply.request_id,
                     std::to_underlying(reply.status));
}

std::string describe_replication_message(const Message& message) {
  if (message.type == MessageType::kCommit) {
    const auto commit = get_header<Commit>(message);
    return fmt::format("{} commit_index={} resend_index={} credit={}/{} probe={} may_allocate={}",
                       describe_header("Commit", commit), commit.commit_index, commit.resend_index,
                       commit.credit_round, commit.credit_limit, commit.probe_number,
                       commit.may_allocate);
  }
  const auto progress = get_header<Progress>(message);
  return fmt::format(
      "{} last_index={} durable_index={} demand={}/{} probe={}",
      describe_header(message.type == MessageType::kAppend ? "Append" : "Progress", progress),
      progress.last_index, progress.durable_index, progress.credit_round, progress.credit_demand,
      progress.probe_number);
}

std::string describe_body(const Message& message) {
  Buffer body = message.body;
  switch (message.type) {
    case MessageType::kOwnershipRequest:
      return describe_protobuf<proto::OwnershipRequest>(body);
    case MessageType::kOwnershipReply:
      return describe_protobuf<proto::OwnershipReply>(body);
    case MessageType::kOwnerQuery:
    case MessageType::kOwnerQueryReply:
      return describe_protobuf<proto::OwnerQuery>(body);
    case MessageType::kVersion2Request:
    case MessageType::kVersion2Reply:
    case MessageType::kWriteRequest:
    case MessageType::kWriteReply:
    case MessageType::kReadRequest:
    case MessageType::kChainRead:
    case MessageType::kReadReply:
      return describe_client_message(message);
    case MessageType::kAppend:
    case MessageType::kProgress:
    case MessageType::kCommit:
      return describe_replication_message(message);
    case MessageType::kLeaseRequest:
      return describe_header("LeaseRequest", get_header<Lease>(message));
    case MessageType::kLeaseGrant:
      return describe_header("LeaseGrant", get_header<Lease>(message));
    case MessageType::kLeaseRevocation:
      return describe_header("LeaseRevocation", get_header<LeaseRevocation>(message));
    case MessageType::kLeaseRevocationReply:
      return describe_header("LeaseRevocationReply", get_header<LeaseRevocation>(message));
    case MessageType::kExclusionNotice:
      return describe_protobuf<proto::ExclusionNotice>(body);
    case MessageType::kExclusionRequest:
      return describe_header("ExclusionRequest", get_header<ExclusionRequest>(message));
    case MessageType::kExclusionRefusal:
      return describe_header("ExclusionRefusal", get_header<ExclusionRequest>(message));
    case MessageType::kCommitQuery:
      return describe_header("CommitQuery", get_header<CommitQuery>(message));
    case MessageType::kCommitQueryReply:
      return describe_header("CommitQueryReply", get_header<CommitQuery>(message));
    case MessageType::kLogRequest:
      return describe_header("LogRequest", get_header<LogRequest>(message));
    case MessageType::kLogReply:
      return describe_header("LogReply", get_header<LogReply>(message));
    case MessageType::kBlockReply:
      return describe_protobuf<proto::BlockReply>(
          body.take_prefix(body.take_value<std::uint32_t>().value()));
    case MessageType::kBlockRequest:
      return describe_protobuf<proto::BlockRequest>(body);
    case MessageType::kChangeRequest:
      return describe_protobuf<proto::ChangeRequest>(body);
    case MessageType::kChangeReply:
      return describe_protobuf<proto::ChangeReply>(body);
    case MessageType::kChainUpdate:
      return describe_protobuf<proto::Volume>(body);
    case MessageType::kRevocationExchange:
      return describe_protobuf<proto::RevocationExchange>(body);
    case MessageType::kHeartbeat:
      return describe_protobuf<proto::Heartbeat>(body);
    case MessageType::kHeartbeatReply:
      return describe_protobuf<proto::HeartbeatReply>(body);
    case MessageType::kRegistration:
      return describe_protobuf<proto::Registration>(body);
    case MessageType::kRegistrationReply:
      return describe_protobuf<proto::RegistrationReply>(body);
    case MessageType::kServerCommands:
      return describe_protobuf<proto::ServerCommands>(body);
    case MessageType::kServerReports:
      return describe_protobuf<proto::ServerReports>(body);
    case MessageType::kGatewayRequest:
      return describe_protobuf<proto::GatewayRequest>(body);
    case MessageType::kGatewayUpdate:
      return describe_protobuf<proto::GatewayUpdate>(body);
    default:
      return fmt::format("type={} size={}", std::to_underlying(message.type), body.size());
  }
}

}  // namespace

TraceLog::TraceLog(const World& world, bool is_enabled)
    : previous_logger_(spdlog::default_logger()) {
  auto logger = std::make_shared<spdlog::logger>("sim", std::make_shared<VirtualTimeSink>(world));
  logger->set_level(is_enabled ? spdlog::level::trace : spdlog::level::off);
  spdlog::set_default_logger(std::move(logger));
}

TraceLog::~TraceLog() { spdlog::set_default_logger(previous_logger_); }

std::string describe_message(const Message& message) {
  return fmt::format("{} > {} {}", message.sender, message.receiver, describe_body(message));
}

}  // namespace catena::sim
