#include "chain/ownership_handler.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probe.h"
#include "chain/replies.h"
#include "wire/codec.h"
#include "wire/nvme_export.h"
#include "wire/writer_description.h"

namespace catena {
namespace {

using proto::OwnershipReply;
using proto::OwnershipRequest;

constexpr Duration kMaxUnconfirmedSilence = 1s;
constexpr std::size_t kMaxIdleClientCount = 16;

bool is_copy(const OwnershipRequest& left, const OwnershipRequest& right) {
  return left.gateway() == right.gateway() && left.request_id() == right.request_id() &&
         left.table_version() == right.table_version();
}

bool is_copy(const SessionRequest& left, const SessionRequest& right) {
  return left.session_token == right.session_token && left.operation == right.operation;
}

bool is_copy(const auto& /*left*/, const auto& /*right*/) { return false; }

}  // namespace

OwnershipHandler::OwnershipHandler(ChainContext& context, const ChainPosition& position,
                                   const ReplicaLog& log, Replicator& replicator)
    : context_(context),
      position_(position),
      log_(log),
      replicator_(replicator),
      last_access_time_(context.loop.get_time()),
      table_(log.get_owner_table()) {
  CATENA_CHECK(log.get_records().empty(), "volume={} commit_index={} last_index={}",
               log.get_volume(), log.get_commit_index(), log.get_last_index());
}

void OwnershipHandler::handle_request(NodeId sender, Request request) {
  for (std::list<Entry>* entries : {&queue_, &executed_}) {
    for (Entry& entry : *entries) {
      if (std::visit([](const auto& left, const auto& right) { return is_copy(left, right); },
                     entry.request, request)) {
        entry.sender = sender;
        return;
      }
    }
  }
  if (queue_.size() + executed_.size() >= kMaxRequestCount) {
    std::visit(
        [&](const auto& refused) {
          send_refusal(context_.transport, sender, refused, ReplyStatus::kRetryLater);
        },
        request);
    return;
  }
  queue_.push_back({sender, std::move(request)});
  admit_requests();
}

void OwnershipHandler::admit_requests() {
  while (has_queued_requests() && replicator_.can_append()) {
    if (is_attachment_due()) {
      append_attachment();
      continue;
    }
    if (is_owner_deleted()) {
      release_owner();
      continue;
    }
    if (table_.find_sessions() != nullptr &&
        std::holds_alternative<OwnershipRequest>(queue_.front().request)) {
      append_tag(OwnerTag{.kind = RecordKind::kEndSessions});
      continue;
    }
    const auto entry = queue_.begin();
    executed_.splice(executed_.end(), queue_, entry);
    std::visit(
        [&](const auto& request) {
          auto reply = execute(request);
          replicator_.wait_for_commit(log_.get_last_index(),
                                      [this, entry, reply = std::move(reply)] {
                                        send_reply(context_.transport, entry->sender, reply);
                                        executed_.erase(entry);
                                      });
        },
        entry->request);
  }
}

void OwnershipHandler::append(Record record) {
  record.index = log_.get_last_index() + 1;
  table_.apply(record);
  if (const OwnerTable::State& state = table_.get_state(); table_.find_sessions() == nullptr) {
    CATENA_CHECK((state.owner.number != 0 || state.acquire_index == 0) &&
                     state.last_writer.number <= state.min_client_number &&
                     state.min_client_number <= state.client_count + 1 &&
                     state.owner.number <= state.client_count,
                 "volume={} index={} owner={} acquire_index={} last_writer={} min_client_number={} "
                 "client_count={}",
                 position_.volume, record.index, state.owner.number, state.acquire_index,
                 state.last_writer.number, state.min_client_number, state.client_count);
  }
  replicator_.append(std::move(record));
}

bool OwnershipHandler::is_attachment_due() const {
  return log_.get_activation().spec().attachment_sequence() > table_.get_attachment_sequence();
}

bool OwnershipHandler::is_owner_deleted() const {
  return is_deleted_export(log_.get_activation().spec(), table_.get_state().owner.process_id);
}

template <typename Tag>
void OwnershipHandler::append_tag(const Tag& tag) {
  Record record;
  set_tag(record, tag);
  append(std::move(record));
  // The config service learns from the status who owns the volume, and where it is read.
  if (tag.kind != RecordKind::kBarrier) {
    replicator_.wait_for_commit(log_.get_last_index(),
                                [this] { context_.host.report_status(position_.volume); });
  }
}

bool OwnershipHandler::try_end_sessions() {
  if (table_.find_sessions() != nullptr && replicator_.can_append()) {
    append_tag(OwnerTag{.kind = RecordKind::kEndSessions});
  }
  return replicator_.can_append();
}

void OwnershipHandler::release_ended_owner() {
  if (const OwnerTable::State& state = table_.get_state(); state.owner.number != 0) {
    monitor_.record_wait(state, context_.loop.get_time());
    // A silent owner may still run, and would read the reverted data without an error.
    monitor_.should_release(/*never_expires=*/true) ? release_owner() : query_owner();
  }
}

void OwnershipHandler::outdate_clients() {
  append_tag(OwnerTag{.number = table_.get_attachment_sequence(), .kind = RecordKind::kAttach});
}

void OwnershipHandler::append_attachment() {
  count_probe("chain.attachment_applied");
  const proto::VolumeSpec& spec = log_.get_activation().spec();
  const NodeId gateway{spec.attached_gateway()};
  if (const SessionTable* sessions = table_.find_sessions()) {
    append_tag(sessions->make_attach_tag(gateway, spec.attachment_sequence()));
  } else {
    append_tag(OwnerTag{
        .number = spec.attachment_sequence(), .gateway = gateway, .kind = RecordKind::kAttach});
  }
}

SessionReply OwnershipHandler::execute(const SessionRequest& request) {
  const SessionTable* sessions = table_.find_sessions();
  if (sessions == nullptr) {
    return make_reply(request, ReplyStatus::kFormatChanged);
  }
  const bool is_opening = request.operation == SessionOperation::kOpen;
  if (request.session_token == 0 || (is_opening && request.client == 0)) {
    return make_reply(request, ReplyStatus::kInvalid);
  }
  SessionReply reply = make_reply(request, ReplyStatus::kOk);
  if (const bool is_open = sessions->find_session(request.session_token) != nullptr;
      is_open != is_opening) {
    if (is_opening && request.table_version != sessions->get_counters().version) {
      reply.status = ReplyStatus::kNotOwner;
      reply.table_version = sessions->get_counters().version;
      return reply;
    }
    append_tag(sessions->make_session_tag(request));
  }
  if (const Session* session = sessions->find_session(request.session_token)) {
    reply.generation = session->generation;
  }
  return reply;
}

OwnershipReply OwnershipHandler::execute(const OwnershipRequest& request) {
  OwnershipReply reply = make_reply(request, OwnershipReply::OK);
  if (!is_valid(request)) {
    reply.set_result(OwnershipReply::INVALID);
    return reply;
  }
  const OwnerTable::State& state = table_.get_state();
  switch (request.operation()) {
    case OwnershipRequest::OPEN:
      append_tag(OwnerTag{.process_id = context_.is_format_4_enabled() ? request.process_id() : 0,
                          .gateway = strip_shard(NodeId{request.gateway()}),
                          .kind = RecordKind::kOpenClient,
                          .keeps_reader_list = context_.is_format_4_enabled() ? 1U : 0U});
      reply.set_client_number(state.client_count);
      if (request.process_id() != 0) {
        add_idle_client(state.client_count);
      }
      break;
    case OwnershipRequest::IMPORT:
      reply.set_client_number(table_.get_imported_number(
          NodeId{request.gateway()}, request.session_client(), request.session_generation()));
      reply.set_result(execute_import(request, reply.client_number()));
      break;
    case OwnershipRequest::ACCESS:
      reply.set_result(execute_access(request));
      if (reply.result() == OwnershipReply::OK) {
        idle_clients_.erase(request.client_number());
        last_access_time_ = context_.loop.get_time();
      }
      break;
    case OwnershipRequest::ACQUIRE: {
      // An owner acquires again after a restart of its gateway. Later readers have waited for it,
      // unless its writes were voided. One that has not written may have just been refused.
      const bool was_awaited = state.owner.number == request.client_number() &&
                               state.acquire_index != 0 &&
                               state.last_write_index >= state.acquire_index;
      reply.set_has_later_reader(
          !was_awaited &&
          table_.has_later_reader(request.client_number(), strip_shard(NodeId{request.gateway()})));
      if (request.client_number() == state.last_writer.number) {
        reply.set_access_age_ms((context_.loop.get_time() - last_access_time_) / 1ms);
      }
      reply.set_result(execute_acquire(request));
      if (reply.result() == OwnershipReply::OK ||
          (reply.result() == OwnershipReply::STALE_VERSION && was_awaited)) {
        reply.set_acquire_index(state.acquire_index);
      }
      break;
    }
    case OwnershipRequest::RELEASE:
      reply.set_result(execute_release(request));
      break;
    default:
      reply.set_is_outdated(
          request.is_flush() && !has_priority(request) &&
          table_.is_outdated(request.client_number(), request.first_access_index()));
      reply.set_min_client_number(request.is_flush() ? state.min_client_number : 0);
      reply.set_result(execute_query(request));
      break;
  }
  if (reply.result() == OwnershipReply::HELD) {
    query_owner();
    // The reply waits for this record, so a head that is cut off stops counting the silence.
    if (std::chrono::abs(monitor_.get_silence() - confirmed_silence_) >= kMaxUnconfirmedSilence) {
      confirmed_silence_ = monitor_.get_silence();
      append_tag(OwnerTag{.kind = RecordKind::kBarrier});
    }
    reply.set_owner_silence_ms(static_cast<std::uint32_t>(monitor_.get_silence() / 1ms));
    reply.set_retry_after_ms(static_cast<std::uint32_t>(monitor_.get_retry_delay() / 1ms));
  }
  reply.set_commit_index(log_.get_last_index());
  reply.set_size_bytes(log_.get_activation().spec().size_bytes());
  table_.fill_reply(reply);
  return reply;
}

OwnershipHandler::Result OwnershipHandler::execute_import(const OwnershipRequest& request,
                                                          std::uint64_t client_number) {
  const OwnerTable::State& state = table_.get_state();
  if (client_number > state.client_count) {  // A rollback has discarded the session.
    return OwnershipReply::INVALID;
  }
  // A session did not name its process. Without a token, this acquisition allows no write.
  if (const NodeId gateway = strip_shard(NodeId{request.gateway()});
      state.owner.number == client_number && state.owner.gateway == gateway &&
      state.owner_token == 0 && state.owner.process_id != request.process_id()) {
    append_tag(OwnerTag{.number = client_number,
                        .process_id = request.process_id(),
                        .gateway = gateway,
                        .kind = RecordKind::kAcquire});
  }
  return OwnershipReply::OK;
}

// The writes of an owner that has ended must precede the access. They would otherwise make the
// client outdated although it is the only one.
OwnershipHandler::Result OwnershipHandler::execute_access(const OwnershipRequest& request) {
  const OwnerTable::State& state = table_.get_state();
  if (state.acquire_index != 0 && state.owner.number != request.client_number()) {
    monitor_.record_wait(state, context_.loop.get_time());
    switch (monitor_.take_verdict(request.client_number())) {
      case OwnerMonitor::Verdict::kUnknown:
        return OwnershipReply::HELD;
      case OwnerMonitor::Verdict::kEnded:
        release_owner();
        return OwnershipReply::OK;
      case OwnerMonitor::Verdict::kSilent:
        count_probe("chain.owner_writes_voided");
        if (state.owner.number == state.last_writer.number) {
          set_target_count(state.client_count);
        }
        append_tag(OwnerTag{.kind = RecordKind::kVoidWrites});
        return OwnershipReply::OK;
      case OwnerMonitor::Verdict::kAlive:
        break;
    }
  }
  append_tag(OwnerTag{.kind = RecordKind::kBarrier});
  return OwnershipReply::OK;
}

// The flush of a client that has read may complete its migration. Its target would then pass for
// that of the owner, whose later writes would not outdate it. A flush releases nobody, because a
// silent owner may still run and must prevent a revert.
OwnershipHandler::Result OwnershipHandler::execute_query(const OwnershipRequest& request) {
  const OwnerTable::State& state = table_.get_state();
  const std::uint64_t number = request.client_number();
  if (request.is_flush() && request.first_access_index() != UINT64_MAX && !has_priority(request) &&
      !table_.is_outdated(number, request.first_access_index()) && may_have_target(number) &&
      state.owner.number != 0) {
    monitor_.record_wait(state, context_.loop.get_time());
    if (!monitor_.should_pass_flush(state.acquire_index == 0)) {
      count_probe("chain.flush_held");
      return OwnershipReply::HELD;
    }
    query_owner();  // The monitor has counted this wait, and must hear of the owner's return.
  }
  if (request.is_flush() && number == state.last_writer.number) {
    set_target_count(state.client_count);
  } else {
    append_tag(OwnerTag{.kind = RecordKind::kBarrier});
  }
  return OwnershipReply::OK;
}

void OwnershipHandler::add_idle_client(std::uint64_t client_number) {
  idle_clients_.insert(client_number);
  if (idle_clients_.size() > kMaxIdleClientCount) {
    untracked_client_count_ = idle_clients_.extract(idle_clients_.begin()).value();
  }
}

bool OwnershipHandler::may_have_target(std::uint64_t client_number) const {
  return untracked_client_count_ > client_number ||
         idle_clients_.upper_bound(client_number) != idle_clients_.end();
}

bool OwnershipHandler::has_priority(const OwnershipRequest& request) const {
  return table_.get_state().owner.number == request.client_number() ||
         table_.is_handover_valid(request.client_number(), request.handover_index());
}

OwnershipHandler::Result OwnershipHandler::execute_acquire(const OwnershipRequest& request) {
  const OwnerTable::State& state = table_.get_state();
  const std::uint64_t number = request.client_number();
  if (const proto::VolumeSpec& spec = log_.get_activation().spec();
      spec.is_read_only() || is_deleted_export(spec, request.process_id())) {
    return OwnershipReply::READ_ONLY;
  }
  if (state.owner.number == number && state.owner_token == request.session_token() &&
      state.acquire_index != 0) {
    return OwnershipReply::OK;
  }
  if (!has_priority(request)) {
    if (table_.is_outdated(number, request.first_access_index())) {
      count_probe("chain.outdated_client_refused");
      return OwnershipReply::OUTDATED;
    }
    if (state.owner.number != 0) {
      monitor_.record_wait(state, context_.loop.get_time());
      if (request.table_version() == state.version) {
        monitor_.inherit_silence(std::chrono::milliseconds(request.owner_silence_ms()));
      }
      if (!monitor_.should_release(state.owner_never_expires != 0)) {
        count_probe("chain.acquisition_held");
        return OwnershipReply::HELD;
      }
      release_owner();
    }
  }
  if (request.table_version() != state.version) {
    return OwnershipReply::STALE_VERSION;
  }
  append_tag(OwnerTag{.session_token = request.session_token(),
                      .number = number,
                      .process_id = request.process_id(),
                      .never_expires = request.never_expires() ? 1U : 0U,
                      .gateway = strip_shard(NodeId{request.gateway()}),
                      .kind = RecordKind::kAcquire});
  return OwnershipReply::OK;
}

OwnershipHandler::Result OwnershipHandler::execute_release(const OwnershipRequest& request) {
  if (request.table_version() != table_.get_state().version) {
    return OwnershipReply::STALE_VERSION;
  }
  append_release(request.client_number(), strip_shard(NodeId{request.gateway()}));
  return OwnershipReply::OK;
}

// An owner whose writes are void has completed no migration since its last flush. That does not
// hold for an NVMe export, whose flushes do not reach the chain, and an imported session has no
// token.
void OwnershipHandler::append_release(std::uint64_t client_number, NodeId gateway) {
  const OwnerTable::State& state = table_.get_state();
  const bool is_void = state.owner_token != 0 && state.acquire_index == 0 &&
                       !is_export_process(state.owner.process_id);
  const std::uint64_t target_count = state.released_client_count;
  append_tag(OwnerTag{.number = client_number, .gateway = gateway, .kind = RecordKind::kRelease});
  if (is_void && state.released_client_count != target_count) {
    set_target_count(target_count);
  }
}

void OwnershipHandler::set_target_count(std::uint64_t client_count) {
  append_tag(OwnerTag{.number = context_.is_format_4_enabled() ? client_count : 0,
                      .kind = RecordKind::kBarrier});
}

bool OwnershipHandler::is_valid(const OwnershipRequest& request) const {
  const bool is_known_client =
      request.client_number() != 0 && request.client_number() <= table_.get_state().client_count;
  switch (request.operation()) {
    case OwnershipRequest::QUERY:
    case OwnershipRequest::OPEN:
      return true;
    case OwnershipRequest::IMPORT:
      return request.session_client() != 0 && request.session_generation() != 0;
    case OwnershipRequest::ACCESS:
    case OwnershipRequest::RELEASE:
      return is_known_client;
    case OwnershipRequest::ACQUIRE:
      return is_known_client && request.session_token() != 0;
    default:
      return false;
  }
}

void OwnershipHandler::release_owner() {
  count_probe("chain.owner_released_by_head");
  const OwnerTable::Client& owner = table_.get_state().owner;
  spdlog::info("volume={} releases its owner, {} on {}: it has ended or does not answer",
               position_.volume, describe_process(owner.process_id), owner.gateway);
  append_release(owner.number, owner.gateway);
}

// The owner's gateway may reach only some of the members.
void OwnershipHandler::query_owner() {
  const std::optional<std::uint64_t> query_number = monitor_.take_query_number();
  if (!query_number) {
    return;
  }
  proto::OwnerQuery query;
  query.set_volume_id(position_.volume);
  query.set_epoch(position_.epoch);
  query.set_gateway(std::to_underlying(table_.get_state().owner.gateway));
  query.set_client_number(table_.get_state().owner.number);
  query.set_query_number(*query_number);
  send_owner_query(context_.transport, query);
  for (const NodeId member : position_.members) {
    if (member != context_.self) {
      send_protobuf(context_.transport, member, Lane::kData, MessageType::kOwnerQuery, query);
    }
  }
}

}  // namespace catena
