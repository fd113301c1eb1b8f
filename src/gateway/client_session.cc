#include "gateway/client_session.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/assign_or_return.h"
#include "base/block.h"
#include "base/check.h"
#include "base/probe.h"
#include "wire/nvme_export.h"

namespace catena {
namespace {

using proto::ClientRecord;
using proto::OwnershipReply;
using proto::OwnershipRequest;

constexpr Duration kHoldTimeout = 60s;
// A longer time between two answers to a held write is a stall of the chain, and counts as this.
constexpr Duration kMaxHoldInterval = 1s;
// Above the delay with which Linux reconnects after a reset, and resends its requests.
constexpr Duration kMaxReconnectDelay = 30s;
// A client's first refusal waits this long for the name of the other client's host.
constexpr Duration kHostQueryDelay = 100ms;
constexpr Duration kMinRetryDelay = 1ms;
constexpr Duration kMaxRetryDelay = kMaxHoldInterval / 2;

// QEMU reads the partition table at its start to guess a geometry, also as a migration target.
bool is_geometry_probe(const GuestRequest& request) {
  return request.kind == RequestKind::kRead && request.remaining_range == Interval{0, kSectorSize};
}

}  // namespace

ClientSession::ClientSession(GatewayContext& context, const proto::Volume& volume, Handler& handler,
                             ClientRecord initial_record)
    : record(std::move(initial_record)),
      control_window(context, volume, handler),
      write_window(context, volume, handler),
      context_(context),
      volume_(volume),
      handler_(handler),
      retry_timer_(context.loop) {
  record.set_gateway(std::to_underlying(strip_shard(context.node)));
}

ClientSession::~ClientSession() { end_hold(); }

void ClientSession::mark_restored() {
  may_own_ = record.generation() != 0 || record.has_first_access_index() ||
             record.open_epoch() == 0;  // A session of version 2 is saved before it is opened.
}

bool ClientSession::can_read(const GuestRequest& request) const {
  return is_open() && (record.has_first_access_index() || is_geometry_probe(request) ||
                       !context_.is_format_3_enabled());
}

void ClientSession::save_record() {
  ++pending_save_count_;
  context_.client_store.save_record(record, lifetime_.guard([this] {
    --pending_save_count_;
    handler_.dispatch_requests();
  }));
}

void ClientSession::publish_record() {
  if (record.state() == ClientRecord::ENDED) {
    context_.client_store.end_client(record, has_written_ && !record.has_lost_connection());
  } else if (record.client_number() != 0) {
    std::ignore = context_.client_store.publish_client(record, sockets);
  }
}

void ClientSession::handle_submitted_write() {
  has_written_ = true;
  record.clear_has_lost_connection();
}

void ClientSession::add_open_callback(Callback callback) {
  if (open_callbacks_.empty()) {
    open_wait_time_ = context_.loop.get_time();
  }
  open_callbacks_.push_back(std::move(callback));
}

void ClientSession::advance() {
  if (!open_callbacks_.empty() && (is_open() || volume_.is_deleted())) {
    for (Callback& callback : std::exchange(open_callbacks_, {})) {
      callback();
    }
  }
  if (is_awaiting_handover() && (!is_attached() || volume_.is_deleted())) {
    for (PendingHandover& handover : std::exchange(handovers_, {})) {
      handover.callback(make_error(ErrorCode::kNotFound, "its newest client has just left"));
    }
  }
  if (!is_attached() || volume_.is_deleted()) {
    fail_flushes(IoStatus::kNotOwner);
  }
  if (volume_.is_deleted()) {
    return;
  }
  if (write_window.is_version_2() && context_.is_format_3_enabled()) {
    write_window.suspend();
  }
  // A refused write, as one that waits for space, must not delay the release of a client that left.
  if (connection_count == 0 && !is_attached() && context_.is_format_3_enabled() &&
      write_window.is_interrupted()) {
    write_window.suspend();
  }
  if (!can_write() && connection_count == 0) {
    write_window.fail_all(IoStatus::kNotOwner);  // They are abandoned.
  }
  if (is_held() && !has_waiting_write()) {
    is_export_process(record.identity().process_id()) ? suspend_hold() : end_hold();
  }
  if (!control_window.is_empty()) {
    return;
  }
  if (!context_.is_format_3_enabled()) {
    if (is_saved()) {
      advance_session();
    }
    return;
  }
  // A release rests on no record, and must not wait for a full disk.
  if (const auto operation = choose_operation();
      operation && (is_saved() || operation == OwnershipRequest::RELEASE)) {
    send_operation(*operation);
  } else if (!waiting_flushes_.empty()) {
    send_flush_query();
  }
}

std::optional<OwnershipRequest::Operation> ClientSession::choose_operation() const {
  if (needs_import(record)) {
    return retry_timer_.is_running() ? std::nullopt : std::optional(OwnershipRequest::IMPORT);
  }
  if (!is_attached()) {
    return may_own_ && write_window.is_empty() ? std::optional(OwnershipRequest::RELEASE)
                                               : std::nullopt;
  }
  if (record.client_number() == 0) {
    return retry_timer_.is_running() ? std::nullopt : std::optional(OwnershipRequest::OPEN);
  }
  // An unanswered write that another client has overwritten would take effect a second time.
  if (is_awaiting_handover() && write_window.is_empty()) {
    return OwnershipRequest::QUERY;
  }
  if (retry_timer_.is_running()) {
    return std::nullopt;
  }
  if (!record.has_first_access_index() &&
      (has_waiting_write() || !std::ranges::all_of(waiting_reads, is_geometry_probe))) {
    return OwnershipRequest::ACCESS;
  }
  // A write that may follow the revocation of its credential must not make its client the owner.
  if (write_window.is_empty() && !waiting_writes.empty() &&
      !handler_.check_credential_lease(waiting_writes.front())) {
    return std::nullopt;
  }
  return has_waiting_write() ? std::optional(OwnershipRequest::ACQUIRE) : std::nullopt;
}

void ClientSession::send_operation(OwnershipRequest::Operation operation) {
  OwnershipRequest request;
  request.set_operation(operation);
  request.set_client_number(record.client_number());
  request.set_table_version(table_version_);
  if (operation == OwnershipRequest::OPEN) {
    request.set_process_id(record.identity().process_id());
  } else if (operation == OwnershipRequest::IMPORT) {
    request.set_session_client(record.id());
    request.set_process_id(record.identity().process_id());
    request.set_session_generation(record.generation());
  } else if (operation == OwnershipRequest::ACQUIRE) {
    CATENA_CHECK(is_open() && record.has_first_access_index(),
                 "client_number={} acquires volume={} before its first access is saved",
                 record.client_number(), volume_.spec().id());
    may_own_ = true;
    request.set_session_token(write_window.get_token());
    request.set_first_access_index(record.first_access_index());
    request.set_handover_index(record.handover_index());
    request.set_owner_silence_ms(is_held() ? owner_silence_ms_ : 0);
    request.set_process_id(record.identity().process_id());
    request.set_never_expires(is_export_process(request.process_id()));
  } else if (operation == OwnershipRequest::RELEASE) {
    write_window.suspend();
    if (record.client_number() == 0) {
      may_own_ = false;
      return;
    }
  }
  control_window.send_request(std::move(request));
}

void ClientSession::handle_reply(const OwnershipReply& reply) {
  const bool is_release = reply.operation() == OwnershipRequest::RELEASE;
  if (flush_query_time_) {
    finish_flushes(reply);
    return;
  }
  if (record.is_rolled_back() && !is_release) {
    return;
  }
  table_version_ = reply.table_version();
  owner_silence_ms_ = reply.owner_silence_ms();
  if (succeed_export(reply)) {
    return;
  }
  // The reply to a resent ACQUIRE no longer shows it.
  const bool was_awaited = std::exchange(
      was_awaited_, reply.result() == OwnershipReply::STALE_VERSION && reply.acquire_index() != 0);
  switch (reply.result()) {
    case OwnershipReply::OK:
      finish_operation(
          reply, reply.has_later_reader() && !was_awaited && !has_connected_after_readers(reply));
      break;
    case OwnershipReply::HELD:
      start_retry_timer(std::chrono::milliseconds(reply.retry_after_ms()));
      if (reply.operation() == OwnershipRequest::ACQUIRE && has_waiting_write()) {
        handle_held_write(reply);
      }
      break;
    case OwnershipReply::OUTDATED:
      handle_outdated_write(reply);
      break;
    case OwnershipReply::READ_ONLY:
      refuse_writes(IoStatus::kReadOnly);
      break;
    case OwnershipReply::INVALID:  // The log does not have the record that named this client.
      may_own_ = may_own_ && !is_release;
      handler_.fail_rolled_back_client(*this);
      break;
    default:  // STALE_VERSION.
      break;
  }
}

// Such a reader has not succeeded this client. The margin covers the rates of the two clocks.
bool ClientSession::has_connected_after_readers(const OwnershipReply& reply) const {
  return connection_count > 0 && std::chrono::milliseconds(reply.access_age_ms()) * 9 / 10 >
                                     context_.loop.get_time() - connect_time;
}

void ClientSession::finish_operation(const OwnershipReply& reply, bool has_later_reader) {
  switch (reply.operation()) {
    case OwnershipRequest::RELEASE:
      may_own_ = false;
      return;
    case OwnershipRequest::ACQUIRE:
      // The writes of a client that has left would only outdate its successor.
      if ((is_held() || !write_window.is_empty() || has_later_reader) &&
          !handler_.has_active_connection(*this)) {
        refuse_writes(IoStatus::kNotOwner, "the client has disconnected");
        if (has_later_reader) {
          return;  // Its unread writes are refused in the same way.
        }
      }
      end_hold();
      write_window.resume(LogIndex{reply.acquire_index()});
      if (record.has_expired_write()) {
        record.clear_has_expired_write();
        context_.client_store.save_record(record, [] {});
      }
      if (record.identity().has_handover()) {
        record.mutable_identity()->clear_has_handover();
        save_record();
      }
      return;
    case OwnershipRequest::QUERY:
      refuse_outdated_handovers(reply.table_version());
      if (!is_awaiting_handover()) {
        return;
      }
      record.set_handover_index(reply.commit_index());
      record.clear_is_outdated();
      record.clear_has_expired_write();
      record.set_commit_epoch(reply.epoch());
      record.set_commit_index(reply.commit_index());
      save_record();
      retry_timer_.cancel();
      add_open_callback([handovers = std::exchange(handovers_, {}),
                         description = record.identity().description()]() mutable {
        for (PendingHandover& handover : handovers) {
          handover.callback(description);
        }
      });
      return;
    default:
      if (const Status status = finish_registration(reply); !status) {
        if (!std::exchange(has_logged_wait_, true)) {
          spdlog::error("the requests of new clients wait: {}", status.error().message);
        }
        start_retry_timer(kMaxRetryDelay);
      }
  }
}

Status ClientSession::finish_registration(const OwnershipReply& reply) {
  ClientStore& store = context_.client_store;
  CATENA_ASSIGN_OR_RETURN(const auto related_clients, store.find_related_clients(record));
  ClientRecord next = record;
  if (reply.operation() == OwnershipRequest::ACCESS) {
    next.set_first_access_index(get_first_access_index(record, related_clients, reply));
  } else {
    next.set_client_number(reply.client_number());
    next.set_open_epoch(record.open_epoch() == 0 ? reply.epoch() : record.open_epoch());
  }
  next.set_commit_epoch(reply.epoch());
  next.set_commit_index(reply.commit_index());
  if (next.state() != ClientRecord::ENDED) {
    CATENA_RETURN_IF_ERROR(store.publish_client(next, sockets));
  }
  record = std::move(next);
  save_record();
  if (std::ranges::any_of(related_clients, [this](const ClientRecord& related) {
        return has_lost_state(related, volume_);
      })) {
    handler_.fail_rolled_back_client(*this);
  }
  return {};
}

// The export itself precedes this client if the gateway has lost its record.
bool ClientSession::is_preceding_export(const proto::Writer& writer) const {
  const proto::ClientIdentity& identity = record.identity();
  if (!is_export_process(writer.process_id()) || !is_export_process(identity.process_id())) {
    return false;
  }
  return writer.process_id() == identity.process_id()
             ? NodeId{writer.gateway()} == strip_shard(context_.node)
             : identity.has_handover() && writer.process_id() < identity.process_id();
}

// The handover is made only now, because one that preceded the migration would end with the first
// write of a source that had not written yet. See choose_operation for the window.
bool ClientSession::succeed_export(const OwnershipReply& reply) {
  const bool is_prevented_by_predecessors =
      (reply.result() == OwnershipReply::HELD ||
       (reply.result() == OwnershipReply::OUTDATED && is_preceding_export(reply.last_writer()))) &&
      (!reply.has_owner() || is_preceding_export(reply.owner()));
  if (reply.operation() != OwnershipRequest::ACQUIRE || !is_prevented_by_predecessors ||
      !write_window.is_empty() || !handler_.has_active_connection(*this)) {
    return false;
  }
  count_probe("gateway.export_succeeded");
  record.clear_is_outdated();
  record.set_handover_index(reply.commit_index());
  record.set_commit_epoch(reply.epoch());
  record.set_commit_index(reply.commit_index());
  save_record();
  return true;
}

void ClientSession::start_retry_timer(Duration delay) {
  retry_timer_.start(std::clamp(delay, kMinRetryDelay, kMaxRetryDelay),
                     [this] { handler_.dispatch_requests(); });
}

void ClientSession::handle_outdated_write(const OwnershipReply& reply) {
  if (handler_.request_host(reply.last_writer()) && !std::exchange(has_awaited_host_, true)) {
    start_retry_timer(kHostQueryDelay);
    return;
  }
  count_probe("gateway.outdated_write_refused");
  mark_outdated();
  refuse_writes(IoStatus::kNotOwner, describe_outdated_client(reply));
}

void ClientSession::mark_outdated() {
  if (!record.is_outdated()) {
    record.set_is_outdated(true);
    context_.client_store.save_record(record, [] {});  // The refusal does not wait for a full disk.
  }
}

void ClientSession::handle_held_write(const OwnershipReply& reply) {
  const TimePoint now = context_.loop.get_time();
  if (!is_held()) {
    count_probe("gateway.write_held");
    ++context_.statistics.held_client_count;
  }
  if (const auto hold = std::exchange(suspended_hold_, std::nullopt);
      hold && now - hold->time <= kMaxReconnectDelay) {
    held_duration_ = hold->duration + (now - hold->time);
  }
  held_duration_ += std::min(now - held_time_.value_or(now), kMaxHoldInterval);
  held_time_ = now;
  if (check_hold_expired(held_duration_, reply)) {
    count_probe("gateway.held_write_refused");
    refuse_writes(IoStatus::kNotOwner, describe_held_client(reply));
  }
}

bool ClientSession::continue_flush_hold(const OwnershipReply& reply) {
  const TimePoint now = context_.loop.get_time();
  flush_hold_.duration += std::min(now - flush_hold_.time.value_or(now), kMaxHoldInterval);
  flush_hold_.time = now;
  return !record.has_expired_write() && !check_hold_expired(flush_hold_.duration, reply);
}

bool ClientSession::check_hold_expired(Duration duration, const OwnershipReply& reply) {
  if (duration >= kHoldTimeout - kMaxHoldInterval) {
    handler_.request_host(reply.owner());
  }
  if (duration >= kHoldTimeout && !record.has_expired_write()) {
    record.set_has_expired_write(true);
    context_.client_store.save_record(record, [] {});
  }
  return duration >= kHoldTimeout || !handler_.has_active_connection(*this);
}

// `volume attach` has no effect on an owner of the same gateway.
std::string ClientSession::describe_held_client(const OwnershipReply& reply) {
  const NodeId gateway = strip_shard(context_.node);
  const std::string& name = volume_.spec().name();
  return fmt::format(
      "the volume is owned by {}; stop that client, or {}", handler_.describe_writer(reply.owner()),
      NodeId{reply.owner().gateway()} == gateway
          ? fmt::format("if this one is its migration target, run `catena volume handover {} {}`",
                        name, gateway)
          : fmt::format("run `catena volume attach {} {}` and restart this one", name, gateway));
}

std::string ClientSession::describe_outdated_client(const OwnershipReply& reply) {
  const std::string writer = reply.has_last_writer()
                                 ? handler_.describe_writer(reply.last_writer()) + " has written"
                                 : "`catena volume attach` or a revert has taken effect";
  return fmt::format(
      "this client is outdated: {}{}; {}, or if it is the target of a migration, run `catena "
      "volume handover {} {}`",
      has_unknown_past() ? "the gateway does not know what it has read, and " : "", writer,
      is_identified(record.identity()) ? "restart it once the volume has no owner"
                                       : "connect through the Unix socket of a local gateway",
      volume_.spec().name(), strip_shard(context_.node));
}

void ClientSession::refuse_writes(IoStatus status, std::string cause) {
  end_hold();
  refusal_cause_ = std::move(cause);
  handler_.cancel_writes(*this, status);
  write_window.fail_all(status);
}

// Linux resets the controller after 30 s and repeats the write, which would never reach
// kHoldTimeout.
void ClientSession::suspend_hold() {
  const SuspendedHold hold{context_.loop.get_time(), held_duration_};
  end_hold();
  suspended_hold_ = hold;
}

void ClientSession::end_hold() {
  suspended_hold_.reset();
  if (std::exchange(held_time_, std::nullopt)) {
    --context_.statistics.held_client_count;
    held_duration_ = 0ns;
    // The wait for another client is no latency of the volume.
    for (GuestRequest& request : waiting_writes) {
      request.arrival_time = context_.loop.get_time();
    }
  }
}

void ClientSession::request_handover(std::optional<std::uint64_t> owner_version,
                                     HandoverCallback callback) {
  handovers_.push_back({owner_version, std::move(callback)});
}

void ClientSession::refuse_outdated_handovers(std::uint64_t owner_version) {
  for (PendingHandover& handover : std::exchange(handovers_, {})) {
    if (handover.owner_version.value_or(owner_version) == owner_version) {
      handovers_.push_back(std::move(handover));
    } else {
      count_probe("gateway.outdated_handover_refused");
      handover.callback(
          make_error(ErrorCode::kFailedPrecondition, "its owner has changed since the command"));
    }
  }
}

void ClientSession::mark_rolled_back() {
  if (!record.is_rolled_back()) {
    count_probe("gateway.client_rolled_back");
    record.set_is_rolled_back(true);
    record.set_open_epoch(std::max(record.open_epoch(), volume_.epoch()));
    save_record();
    publish_record();
  }
  write_window.suspend();
  refuse_writes(IoStatus::kRolledBack);
}

void ClientSession::handle_deletion() {
  may_own_ = false;
  control_window.fail_all(IoStatus::kDeleted);
  refuse_writes(IoStatus::kDeleted);
}

}  // namespace catena
