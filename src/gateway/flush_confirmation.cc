// The part of ClientSession that fails the flush of an outdated client. See
// Attachment::needs_flush_confirmation. It suffices that the source of a migration was current at
// some time after the target had connected, because a later write then outdates the target.
#include <algorithm>

#include "base/probe.h"
#include "gateway/client_past.h"
#include "gateway/client_session.h"

namespace catena {
namespace {

using proto::OwnershipRequest;

// No takeover, start of a target and migration fit into this time after a reply. The flush that
// follows a guest's write therefore costs nothing.
constexpr Duration kConfirmationLifetime = 50ms;
// The reply to an older request may have waited in a paused or partitioned gateway.
constexpr Duration kMaxConfirmationAge = 1s;
constexpr Duration kRelatedClientRetryDelay = 500ms;

}  // namespace

void ClientSession::mark_current(TimePoint start_time) {
  current_until_ = std::max(
      current_until_,
      std::min(context_.loop.get_time() + kConfirmationLifetime, start_time + kMaxConfirmationAge));
}

// An unidentified connection cannot serve a machine.
bool ClientSession::needs_flush_confirmation() const {
  return context_.loop.get_time() >= current_until_ && is_identified(record.identity()) &&
         record.client_number() != 0;
}

void ClientSession::send_flush_query() {
  if (flush_retry_timer_.is_running()) {
    return;
  }
  count_probe("gateway.flush_query");
  OwnershipRequest request;
  request.set_operation(OwnershipRequest::QUERY);
  request.set_is_flush(true);
  request.set_client_number(record.client_number());
  request.set_first_access_index(record.has_first_access_index() ? record.first_access_index()
                                                                 : inherited_access_index_);
  request.set_handover_index(record.handover_index());
  sent_flushes_ = std::exchange(waiting_flushes_, {});
  flush_query_time_ = context_.loop.get_time();
  control_window.send_request(std::move(request));
}

void ClientSession::finish_flushes(const proto::OwnershipReply& reply) {
  const TimePoint start_time = std::exchange(flush_query_time_, std::nullopt).value();
  // The query must cover what the process has seen on other gateways, which only a reply can tell.
  if (!record.has_first_access_index()) {
    const auto related_clients = context_.client_store.find_related_clients(record);
    if (!related_clients) {
      repeat_flush_query(kRelatedClientRetryDelay);
      return;
    }
    const std::uint64_t index = get_first_access_index(record, *related_clients, reply);
    const std::uint64_t inherited_index = index < reply.commit_index() ? index : UINT64_MAX;
    if (std::exchange(inherited_access_index_, inherited_index) != inherited_index) {
      repeat_flush_query(0ns);
      return;
    }
  }
  const bool is_flush_held = reply.result() == proto::OwnershipReply::HELD;
  if (is_flush_held && continue_flush_hold(reply)) {
    repeat_flush_query(std::chrono::milliseconds(reply.retry_after_ms()));
    return;
  }
  flush_hold_ = {};
  IoResult result;
  if (reply.is_outdated()) {
    count_probe("gateway.outdated_flush_refused");
    mark_outdated();
    result = {.status = IoStatus::kNotOwner, .cause = describe_outdated_client(reply)};
  } else if (is_flush_held || (record.has_expired_write() && reply.has_owner() &&
                               reply.owner().client_number() != record.client_number())) {
    // Its target would pass for that of the owner, whose later writes would not outdate it.
    result = {.status = IoStatus::kNotOwner, .cause = describe_held_client(reply)};
  } else {
    mark_current(start_time);
  }
  for (Attachment::Completion& callback : std::exchange(sent_flushes_, {})) {
    callback(result);
  }
}

void ClientSession::repeat_flush_query(Duration delay) {
  std::ranges::move(sent_flushes_, std::back_inserter(waiting_flushes_));
  sent_flushes_.clear();
  flush_retry_timer_.start(delay, [this] { handler_.dispatch_requests(); });
}

void ClientSession::fail_flushes(IoStatus status) {
  flush_hold_ = {};
  for (auto* flushes : {&sent_flushes_, &waiting_flushes_}) {
    for (Attachment::Completion& callback : std::exchange(*flushes, {})) {
      callback({.status = status});
    }
  }
}

}  // namespace catena
