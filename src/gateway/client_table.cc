#include "gateway/client_table.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/probe.h"

namespace catena {
namespace {

using proto::ClientIdentity;
using proto::ClientRecord;

// How often the process of a client without a connection is looked for.
constexpr Duration kProcessCheckInterval = 250ms;
// Clients that connect within this time may rank in either order until one has written.
constexpr Duration kMaxConcurrentStartGap = 1s;
// More than the ids that the sessions of one identity occupy, at 128 connections to a volume.
constexpr std::uint32_t kAlternativeIdCount = 512;
constexpr std::uint64_t kUnknownSequence = UINT64_MAX;

// Returns whether the client has no connection, and the gateway may never see its exit.
bool is_lost(const ClientSession& session) {
  const ClientIdentity& identity = session.record.identity();
  return session.connection_count == 0 && session.record.state() == ClientRecord::ATTACHED &&
         (is_anonymous(identity) || !identity.anonymous_program().empty());
}

bool is_lost_reader(const ClientSession& session) {
  return is_lost(session) && is_anonymous(session.record.identity()) &&
         !session.record.has_written();
}

// Returns whether a connection of the session's client may replace one that was lost.
bool may_reconnect(const ClientSession& session) {
  return session.record.state() == ClientRecord::ATTACHED &&
         (session.was_interrupted || is_anonymous(session.record.identity()));
}

}  // namespace

// A client that an earlier gateway process could not identify stays anonymous while its session may
// be the client's.
ClientIdentity ClientTable::resolve_identity(ClientIdentity identity) const {
  const auto session = std::ranges::find_if(sessions_, [&](const ClientSession& candidate) {
    const ClientIdentity& owner = candidate.record.identity();
    return !identity.anonymous_program().empty() && is_anonymous(owner) &&
           candidate.record.state() == ClientRecord::ATTACHED &&
           owner.program().ends_with(identity.anonymous_program()) &&
           owner.tenant() == identity.tenant() && is_pinned(owner) == is_pinned(identity);
  });
  if (session != sessions_.end() &&
      std::ranges::none_of(sessions_, [&](const ClientSession& candidate) {
        return is_session_of(candidate, identity);
      })) {
    identity.set_program(session->record.identity().program());
    identity.clear_process();
  }
  return identity;
}

bool ClientTable::is_bound(const ClientIdentity& peer) const {
  const ClientIdentity identity = resolve_identity(peer);
  return std::ranges::any_of(sessions_, [&](const ClientSession& session) {
    return is_session_of(session, identity) &&
           (is_pinned(identity) || ((may_reconnect(session) || is_released(session)) &&
                                    !is_pinned(session.record.identity())));
  });
}

// QEMU rejects a read-only export for a disk that it has opened for writing, and reconnects
// forever. Such a client is told that the volume is writable, and its writes fail.
proto::VolumeSpec ClientTable::describe_volume(const ClientIdentity& peer) const {
  const ClientIdentity identity = resolve_identity(peer);
  proto::VolumeSpec spec = volume_.spec();
  // Version 0.1.0 recorded neither clients nor the use of names.
  const bool may_be_unrecorded = spec.name_history().first_use_time() == 0 &&
                                 identity.start_time() != 0 &&
                                 identity.start_time() < context_.client_store.get_start_time();
  if (is_pinned(identity) || may_be_unrecorded ||
      std::ranges::any_of(sessions_, [&](const ClientSession& session) {
        return is_session_of(session, identity) && !session.record.volume().is_read_only() &&
               may_reconnect(session);
      })) {
    spec.set_is_read_only(false);
  }
  return spec;
}

void ClientTable::restore_session(const ClientRecord& record) {
  count_probe("gateway.session_restored");
  const auto successor = std::ranges::find_if(sessions_, [&](const ClientSession& other) {
    return other.record.identity().accept_time_ns() > record.identity().accept_time_ns();
  });
  ClientSession& session = *sessions_.emplace(successor, context_, volume_, handler_, record);
  session.is_interrupted = session.was_interrupted = record.state() == ClientRecord::ATTACHED;
  // The saved spec may lack an attachment from when the client was connected.
  session.departure_attachment_sequence = kUnknownSequence;
  if (!session.record.has_has_written()) {
    session.record.set_has_written(session.is_interrupted && is_anonymous(record.identity()));
  }
  watch_process(session, 0ns);
}

ClientSession& ClientTable::add_connection(const ClientIdentity& peer) {
  const ClientIdentity identity = resolve_identity(peer);
  ClientSession* session = nullptr;
  if (is_anonymous(identity)) {
    session = &connect_anonymous_client(identity);
    session->anonymous_connection.identity = identity;
  } else if (const auto own = select_sessions(identity, [](const ClientSession&) { return true; });
             !own.empty()) {
    session = &resume_session(*own.front(), identity);
  } else {
    session = &add_session(identity);
  }
  ++session->connection_count;
  session->has_succeeded = false;
  return *session;
}

std::vector<ClientSession*> ClientTable::select_sessions(const ClientIdentity& identity,
                                                         bool (*predicate)(const ClientSession&)) {
  std::vector<ClientSession*> selected;
  for (ClientSession& session : sessions_) {
    if (may_belong_to(session, identity) && predicate(session)) {
      selected.push_back(&session);
    }
  }
  std::ranges::stable_sort(selected, {}, get_rank);
  return selected;
}

TimePoint ClientTable::get_connect_time(const ClientIdentity& identity) const {
  const TimePoint now = context_.loop.get_time();
  return identity.accept_time_ns() == 0
             ? now
             : std::min(now, TimePoint(Duration(identity.accept_time_ns())));
}

void ClientTable::observe_record(const proto::Volume& record) {
  const TimePoint now = context_.loop.get_time();
  // Only config replicas' clocks are compared. An event without a time is from an earlier version.
  const auto get_event_time = [&](double unix_time) {
    return unix_time == 0 ? TimePoint::min()
                          : now - from_seconds(std::max(record.answer_time() - unix_time, 0.0));
  };
  const proto::VolumeSpec& spec = record.spec();
  session_versions_.add_value(spec.fence().generation(),
                              get_event_time(spec.fence().record_time()));
  session_versions_.add_value(record.session_version(),
                              now - Duration(record.session_version_age_ns()));
  if (record.has_session_version()) {
    undated_session_version_ = record.is_session_version_undated() ? record.session_version() : 0;
  }
  attachment_sequences_.add_value(spec.attachment_sequence(),
                                  get_event_time(spec.attachment_time()));
  for (ClientSession& session : sessions_) {
    if (session.departure_attachment_sequence == kUnknownSequence) {
      session.departure_attachment_sequence = spec.attachment_sequence();
    }
  }
}

// A lookup that has waited also tells of clients that have started since `identity` connected.
void ClientTable::set_known_history(ClientRecord& record, const ClientIdentity& identity) const {
  if (identity.has_waited()) {
    return;  // The gateway may have heard of newer clients since.
  }
  const TimePoint connect_time = get_connect_time(identity);
  record.set_known_session_version(std::max(
      static_cast<std::uint32_t>(session_versions_.get_value(connect_time)), last_generation_));
  record.set_has_undated_sessions(undated_session_version_ > record.known_session_version());
  record.set_known_attachment_sequence(attachment_sequences_.get_value(connect_time));
}

// Returns whether a later client has got its session first, so that `identity` would outrank it.
bool ClientTable::is_overtaken(const ClientIdentity& identity, Duration reader_margin) const {
  const TimePoint connect_time = get_connect_time(identity);
  return std::ranges::any_of(sessions_, [&](const ClientSession& other) {
    const TimePoint other_time(Duration(other.record.identity().accept_time_ns()));
    const Duration margin = other.record.written_generation() != 0 ? 0ns : reader_margin;
    // A time in the future is from an earlier boot.
    return other.record.state() == ClientRecord::ATTACHED && other_time > connect_time + margin &&
           other_time <= context_.loop.get_time();
  });
}

ClientSession& ClientTable::add_session(const ClientIdentity& identity, std::uint32_t generation,
                                        bool is_fenced) {
  ClientRecord record;
  *record.mutable_volume() = describe_volume(identity);
  *record.mutable_identity() = identity;
  if (closed_programs_.contains(identity.program())) {
    record.mutable_identity()->clear_may_predate_gateway();
  }
  // The id follows from the identity, so the chain recognizes a client whose record was lost.
  const std::string start_id = identity.start_id() == 0 ? "" : std::to_string(identity.start_id());
  record.set_id(compute_crc32c(to_bytes(identity.program() + start_id)));
  while (record.id() == 0 || std::ranges::any_of(sessions_, [&](const ClientSession& session) {
           return session.record.id() == record.id();
         })) {
    record.set_id(record.id() + 1);
  }
  // The following ids are those that this identity gets beside a session of its own.
  record.set_alternative_id_count(kAlternativeIdCount);
  for (const ClientSession& other : sessions_) {
    record.set_alternative_id_count(
        std::min(record.alternative_id_count(), other.record.id() - record.id() - 1));
  }
  record.set_generation(generation);
  record.set_is_fenced(is_fenced || is_overtaken(identity, kMaxConcurrentStartGap));
  record.set_has_written(false);
  record.set_may_change_address(!identity.credential().empty());
  set_known_history(record, identity);
  ClientSession& session = sessions_.emplace_back(context_, volume_, handler_, std::move(record));
  session.write_window.mark_new(get_connect_time(identity));
  save_session(session);
  return session;
}

ClientSession& ClientTable::resume_session(ClientSession& session, const ClientIdentity& identity) {
  ClientRecord& record = session.record;
  const std::string previous = record.SerializeAsString();
  if (is_anonymous(identity)) {
    resume_anonymous_session(session, identity);
  } else if (is_released(session) && (!is_pinned(identity) || record.was_released())) {
    renew_session(session, identity, Renewal::kIfUnused);
  }
  const bool was_read_only = record.volume().is_read_only();
  const bool is_only_connection = session.connection_count == 0;
  const std::string name = record.volume().name();  // The client keeps it after a renaming.
  *record.mutable_volume() = describe_volume(identity);
  record.mutable_volume()->set_name(name);
  if (!is_only_connection && !was_read_only) {
    record.mutable_volume()->set_is_read_only(false);
  }
  if (!is_pinned(identity)) {
    record.mutable_identity()->clear_pinned_volume_id();
  }
  record.set_state(ClientRecord::ATTACHED);
  session.is_unconfirmed |=
      std::exchange(session.is_interrupted, false) && record.identity().cookie_base() == 0;
  session.process_timer.cancel();
  if (record.SerializeAsString() != previous) {
    save_session(session);
  }
  return session;
}

void ClientTable::renew_session(ClientSession& session, const ClientIdentity& identity,
                                Renewal renewal) {
  session.write_window.request_renewal(renewal, get_connect_time(identity));
  set_known_history(session.record, identity);
}

void ClientTable::handle_write_submitted(ClientSession& session) {
  if (is_anonymous(session.record.identity())) {
    handle_anonymous_write(session);
    return;
  }
  session.is_unconfirmed = false;
  if (session.record.was_released()) {
    session.record.set_was_released(false);
    save_session(session);
  }
}

void ClientTable::handle_write_succeeded(ClientSession& session) {
  if (session.record.written_generation() != session.write_window.get_generation()) {
    session.record.set_written_generation(session.write_window.get_generation());
    context_.client_store.save_record(session.record, [] {});  // No request waits for it.
  }
  const bool is_first_success = !std::exchange(session.has_succeeded, true);
  if (is_first_success && is_anonymous(session.record.identity())) {
    confirm_anonymous_session(session);
  }
  const std::uint32_t fence_generation = volume_.spec().fence().generation();
  const bool has_new_fence =
      std::exchange(session.last_fence_generation, fence_generation) != fence_generation;
  if (!session.record.identity().credential().empty() &&
      (is_first_success || has_new_fence || !session.record.may_change_address())) {
    supersede_other_addresses(session);
  }
}

void ClientTable::remove_connection(ClientSession& session, Departure departure) {
  session.is_interrupted |= departure == Departure::kInterrupted;
  session.was_interrupted |= departure != Departure::kDisconnected;
  if (departure == Departure::kDisconnected) {
    remove_user(session, session.anonymous_connection.identity.cookie_base());
  }
  if (departure != Departure::kInterrupted && is_anonymous(session.record.identity())) {
    record_counter_cookies(session);
  }
  if (--session.connection_count > 0) {
    return;
  }
  session.departure_attachment_sequence = volume_.spec().attachment_sequence();
  session.is_interrupted |= session.is_unconfirmed && is_anonymous(session.record.identity());
  if (!session.is_interrupted) {
    session.was_interrupted = false;
    end_session(session, departure);
  }
  end_redundant_session(session);
  watch_process(session, kProcessCheckInterval);
}

// Without NBD_CMD_DISC the client may still run.
void ClientTable::end_session(ClientSession& session, Departure departure) {
  ClientRecord& record = session.record;
  bool may_return = departure != Departure::kDisconnected || record.was_released();
  if (is_anonymous(record.identity())) {
    may_return = release_anonymous_session(session, departure);
  } else if (session.is_unconfirmed) {
    // The process may have another connection that has not returned yet.
    record.set_was_released(true);
    may_return = true;
  }
  session.is_interrupted = session.is_unconfirmed = false;
  session.has_inherited_generation = session.may_have_other_owner = false;
  set_state(session, may_return ? ClientRecord::RELEASED : ClientRecord::ENDED);
}

void ClientTable::set_state(ClientSession& session, ClientRecord::State state) {
  session.record.set_state(state);
  save_session(session);
}

void ClientTable::save_session(ClientSession& session) {
  if (session.pending_save_count++ == 0) {
    session.unsaved_time = context_.loop.get_time();
  }
  context_.client_store.save_record(session.record, session.lifetime.guard([this, &session] {
    if (--session.pending_save_count == 0) {
      for (Callback& callback : std::exchange(session.save_callbacks, {})) {
        callback();
      }
    }
    handler_.dispatch_requests();
  }));
}

void ClientTable::watch_process(ClientSession& session, Duration delay) {
  if (is_anonymous(session.record.identity()) || session.record.state() == ClientRecord::ENDED) {
    return;
  }
  session.process_timer.start(delay, [this, &session] {
    const ClientIdentity& identity = session.record.identity();
    if (context_.client_store.is_process_running(identity.process()) ||
        context_.client_store.is_process_running(identity.program())) {
      watch_process(session, kProcessCheckInterval);
    } else {
      count_probe("gateway.client_exited");
      set_state(session, ClientRecord::ENDED);
    }
  });
}

void ClientTable::update_record(ClientSession& session) {
  ClientRecord& record = session.record;
  const WriteWindow& window = session.write_window;
  if (record.generation() != window.get_generation() || record.is_fenced() != window.is_fenced() ||
      (record.has_predecessor_id() && window.was_opened())) {
    record.clear_predecessor_id();
    record.set_generation(window.get_generation());
    record.set_is_fenced(window.is_fenced());
    save_session(session);
  }
  if (window.is_fenced() && session.may_have_other_owner && !session.has_succeeded &&
      std::exchange(session.anonymous_connection.has_read_partition_table, false)) {
    session.write_window.request_generation_reset();
  }
  if (record.is_preferred() != is_preferred(session)) {
    record.set_is_preferred(!record.is_preferred());
    session.write_window.request_reopening();
    save_session(session);
  }
  // Only a plain name leads to another volume.
  if (volume_.is_deleted() && is_released(session) && is_anonymous(record.identity()) &&
      is_pinned(record.identity())) {
    discard_session(session);
  }
}

// The chain tells a session of its fence only when it writes.
bool ClientTable::is_known_fenced(const ClientSession& session) const {
  const std::uint32_t generation = get_age_order(session);
  return session.write_window.is_fenced() || generation < volume_.spec().fence().generation() ||
         std::ranges::any_of(
             sessions_,
             [&](const ClientSession& other) {
               return generation < other.record.written_generation();
             });
}

// A session without a connection keeps the volume attached, unless another one does.
SessionGoal ClientTable::get_goal(const ClientSession& session) const {
  const bool is_dispensable =
      is_lost_reader(session) && std::ranges::any_of(sessions_, [&](const ClientSession& other) {
        return other.connection_count > 0 && !is_known_fenced(other) &&
               get_age_order(other) < get_age_order(session);
      });
  return session.record.state() == ClientRecord::ATTACHED && !is_dispensable ? SessionGoal::kOpen
                                                                             : SessionGoal::kClosed;
}

// A lost client may be dead for good, and `volume attach` would always select it. It may also be
// idle, so it gets one such command.
bool ClientTable::is_preferred(const ClientSession& session) const {
  if (session.connection_count == 0) {
    return false;
  }
  bool has_newer_session = false;
  for (const ClientSession& other : sessions_) {
    if (other.record.state() != ClientRecord::ATTACHED ||
        get_age_order(other) <= get_age_order(session)) {
      continue;
    }
    if (!is_lost(other) || !other.has_missed_attachment) {
      return false;
    }
    has_newer_session = true;
  }
  return has_newer_session && is_known_fenced(session);
}

bool ClientTable::is_fence_writer(const ClientSession& session) const {
  const proto::Fence& fence = volume_.spec().fence();
  return NodeId{fence.writer_gateway()} == strip_shard(context_.node) &&
         fence.writer_client() == session.record.id();
}

// Returns whether the last fence has another writer than a lost client of this gateway.
bool ClientTable::has_other_writer() const {
  return volume_.spec().fence().writer_client() != 0 &&
         std::ranges::none_of(sessions_, [&](const ClientSession& session) {
           return is_fence_writer(session) && is_lost(session);
         });
}

// The head relies on the sessions of one gateway being opened in the order of their clients.
void ClientTable::update_sessions() {
  std::uint32_t newest_generation = 0;
  for (ClientSession& session : sessions_) {
    // The fence shows that the chain has applied an attachment.
    session.has_missed_attachment =
        is_lost(session) &&
        NodeId{volume_.spec().attached_gateway()} == strip_shard(context_.node) &&
        !has_other_writer() &&
        (session.has_missed_attachment ||
         (volume_.spec().fence().attachment_sequence() == volume_.spec().attachment_sequence() &&
          volume_.spec().attachment_sequence() > session.departure_attachment_sequence));
    if (get_goal(session) == SessionGoal::kOpen) {
      newest_generation = std::max(newest_generation, get_age_order(session));
    }
  }
  bool has_unopened_predecessor = false;
  for (ClientSession& session : sessions_) {
    update_record(session);
    WriteWindow& window = session.write_window;
    const SessionGoal goal = get_goal(session);
    window.set_newest(goal == SessionGoal::kOpen && get_age_order(session) == newest_generation);
    if (window.was_opened()) {
      last_generation_ = std::max(last_generation_, window.get_generation());
    } else if (session.record.known_session_version() < last_generation_) {
      session.record.set_known_session_version(last_generation_);
    }
    if (!volume_.is_deleted() && session.is_saved() &&
        (window.was_opened() || !has_unopened_predecessor)) {
      window.update_session(goal);
    }
    has_unopened_predecessor |=
        !window.was_opened() && (goal == SessionGoal::kOpen || window.is_opening());
    if (is_removable(session) && !removal_timer_.is_running()) {
      removal_timer_.start(0ns, [this] { remove_sessions(); });
    }
  }
}

bool ClientTable::is_removable(const ClientSession& session) const {
  const ClientRecord& record = session.record;
  return record.state() == ClientRecord::ENDED && session.reference_count == 0 &&
         (volume_.is_deleted() || session.write_window.is_closed());
}

void ClientTable::remove_sessions() {
  sessions_.remove_if([this](const ClientSession& session) {
    if (!is_removable(session)) {
      return false;
    }
    if (const ClientIdentity& identity = session.record.identity();
        identity.may_predate_gateway() && !is_anonymous(identity) &&
        session.write_window.was_opened()) {
      closed_programs_.insert(identity.program());
    }
    context_.client_store.erase_record(session.record);
    return true;
  });
}

}  // namespace catena
