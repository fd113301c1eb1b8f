#include "gateway/control_window.h"

#include "base/check.h"
#include "wire/codec.h"
#include "wire/write_codec.h"

namespace catena {

using proto::OwnershipReply;
using proto::OwnershipRequest;

void ControlWindow::send_request(OwnershipRequest request) {
  CATENA_CHECK(is_empty(), "volume={} has an undecided control request", volume_.spec().id());
  request.set_volume_id(volume_.spec().id());
  request.set_gateway(std::to_underlying(context_.node));
  request.set_request_id(context_.loop.get_random());
  request_ = std::move(request);
  add_entry(0, std::nullopt, context_.loop.get_time());
}

void ControlWindow::send_request(const SessionRequest& request) {
  CATENA_CHECK(is_empty(), "volume={} has an undecided control request", volume_.spec().id());
  SessionRequest& addressed = request_.emplace<SessionRequest>(request);
  addressed.volume = volume_.spec().id();
  addressed.gateway = context_.node;
  add_entry(0, std::nullopt, context_.loop.get_time());
}

std::optional<RequestWindow::Route> ControlWindow::get_route(const Entry& /*entry*/,
                                                             int route_index) {
  const NodeId server{volume_.members(route_index).server()};
  return Route{server, server};
}

void ControlWindow::send_entry(std::uint64_t /*number*/, const Entry& entry) {
  if (auto* request = std::get_if<OwnershipRequest>(&request_)) {
    request->set_epoch(entry.epoch);
    send_protobuf(context_.transport, entry.route.server, Lane::kData,
                  MessageType::kOwnershipRequest, *request);
  } else {
    auto& session_request = std::get<SessionRequest>(request_);
    session_request.epoch = entry.epoch;
    session_request.reply_server = entry.route.reply_server;
    send_session_request(context_.transport, entry.route.server, session_request);
  }
}

bool ControlWindow::take_reply(const OwnershipReply& reply) {
  const auto* request = std::get_if<OwnershipRequest>(&request_);
  return request != nullptr && reply.request_id() == request->request_id() &&
         finish_request(reply.epoch(),
                        reply.result() != OwnershipReply::RETRY_LATER &&
                            reply.result() != OwnershipReply::STALE_EPOCH,
                        reply.retry_after_ms());
}

bool ControlWindow::take_reply(const SessionReply& reply) {
  const auto* request = std::get_if<SessionRequest>(&request_);
  return request != nullptr && reply.session_token == request->session_token &&
         reply.operation == request->operation &&
         finish_request(reply.epoch,
                        reply.status == ReplyStatus::kOk ||
                            reply.status == ReplyStatus::kNotOwner ||
                            reply.status == ReplyStatus::kFormatChanged,
                        reply.retry_after_ms);
}

// A rollback may have discarded what an earlier epoch has decided.
bool ControlWindow::finish_request(Epoch epoch, bool is_decided, std::uint32_t retry_after_ms) {
  if (is_empty() || epoch != volume_.epoch()) {
    return false;
  }
  if (is_decided) {
    finish_entry(entries_.begin(), IoStatus::kOk);
  } else {
    refuse_entry(entries_.begin()->second, std::chrono::milliseconds(retry_after_ms));
  }
  return is_decided;
}

}  // namespace catena
