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
// More than the ids that the sessions of one identity occupy, at 128 connections to a volume.
constexpr std::uint32_t kAlternativeIdCount = 512;

bool is_anonymous(const ClientIdentity& identity) { return identity.process().empty(); }
bool is_pinned(const ClientIdentity& identity) { return identity.pinned_volume_id() != 0; }

bool is_released(const ClientSession& session) {
  return session.record.state() == ClientRecord::RELEASED;
}

bool is_session_of(const ClientSession& session, const ClientIdentity& identity) {
  const ClientIdentity& owner = session.record.identity();
  if (session.record.state() == ClientRecord::ENDED) {
    return false;
  }
  if (is_anonymous(identity)) {
    return owner.program() == identity.program() && is_pinned(owner) == is_pinned(identity);
  }
  // A daemon's program changes when the process that forked it exits.
  return owner.program() == identity.program() || owner.process() == identity.process();
}

// Returns whether a connection of the session's client may replace one that was lost.
bool may_reconnect(const ClientSession& session) {
  return session.record.state() == ClientRecord::ATTACHED &&
         (session.was_interrupted || is_anonymous(session.record.identity()));
}

SessionGoal get_goal(const ClientSession& session) {
  if (session.record.state() != ClientRecord::ATTACHED) {
    return SessionGoal::kClosed;
  }
  // Also without a connection, because the session keeps the volume attached.
  return SessionGoal::kOpen;
}

bool is_interrupted(const ClientSession& session) {
  return session.record.state() == ClientRecord::ATTACHED && session.connection_count == 0;
}

bool is_connected_writer(const ClientSession& session) {
  return session.connection_count > 0 && session.record.has_written();
}

// Is highest for the newest session. One without a generation is about to get the highest.
std::uint32_t get_age_order(const ClientSession& session) {
  const std::uint32_t generation = session.write_window.get_generation();
  return generation == 0 ? UINT32_MAX : generation;
}

// Orders sessions by the right to write.
std::uint32_t get_rank(const ClientSession* session) {
  return session->record.is_fenced() ? 0 : get_age_order(*session);
}

}  // namespace

ClientSession::ClientSession(GatewayContext& context, const proto::Volume& volume,
                             RequestWindow::Handler& handler, ClientRecord initial_record)
    : record(std::move(initial_record)),
      write_window(context, volume, handler, record),
      process_timer(context.loop) {}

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
    if (is_session_of(session, identity) && predicate(session)) {
      selected.push_back(&session);
    }
  }
  std::ranges::stable_sort(selected, {}, get_rank);
  return selected;
}

// An anonymous client has one connection, and nothing tells whose a new one is. It therefore gets
// the lowest rank of the clients that it may belong to.
ClientSession& ClientTable::connect_anonymous_client(const ClientIdentity& identity) {
  for (ClientSession& session : sessions_) {
    end_redundant_session(session);
  }
  if (const auto interrupted = select_sessions(identity, is_interrupted); !interrupted.empty()) {
    ClientSession* lowest = interrupted.front();
    // `volume attach` raises a generation without the gateway's knowledge.
    if (interrupted.size() > 1 && !lowest->record.is_fenced() &&
        lowest->record.known_attachment_sequence() < volume_.spec().attachment_sequence()) {
      lowest = &add_session(identity, lowest->record.generation(), true);
      lowest->is_interrupted = true;
    }
    for (ClientSession* other : interrupted) {
      if (other != lowest) {
        count_probe("gateway.ambiguous_session_ended");
        lowest->record.set_has_written(lowest->record.has_written() || other->record.has_written());
        end_session(*other, Departure::kSocketClosed);
      }
    }
    save_session(*lowest);
    return resume_session(*lowest, identity);
  }
  const auto writers = select_sessions(identity, is_connected_writer);
  if (const auto released = select_sessions(identity, is_released);
      !released.empty() && (writers.empty() || (released.front()->record.has_written() &&
                                                released.front()->record.is_fenced()))) {
    const auto fenced = std::ranges::find_if(
        released, [](const ClientSession* session) { return session->record.has_written(); });
    return resume_session(**(fenced == released.end() ? released.begin() : fenced), identity);
  }
  if (writers.empty()) {
    return add_session(identity);
  }
  // This may be the client whose place a connected writer has taken.
  const ClientRecord& predecessor = writers.front()->record;
  if (std::ranges::any_of(writers, [](const ClientSession* writer) {
        return writer->may_have_other_owner && writer->has_succeeded;
      })) {
    ClientSession& session = add_session(identity, predecessor.generation(), true);
    session.assumed_fence_time = get_connect_time(identity);
    return session;
  }
  // Or a connected one that has lost its connection without the gateway's knowledge.
  ClientSession& session = add_session(identity, predecessor.generation(), predecessor.is_fenced());
  session.write_window.request_renewal(Renewal::kIfUnfenced, get_connect_time(identity),
                                       predecessor.id());
  return session;
}

TimePoint ClientTable::get_connect_time(const ClientIdentity& identity) const {
  const TimePoint now = context_.loop.get_time();
  return identity.accept_time_ns() == 0
             ? now
             : std::min(now, TimePoint(Duration(identity.accept_time_ns())));
}

void ClientTable::set_known_history(ClientRecord& record, const ClientIdentity& identity) const {
  if (identity.has_waited()) {
    return;  // The gateway may have heard of newer clients since.
  }
  record.set_known_session_version(
      std::max({known_session_version_, last_generation_, volume_.spec().fence().generation()}));
  record.set_known_attachment_sequence(volume_.spec().attachment_sequence());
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
  record.set_id(compute_crc32c(to_bytes(identity.program())));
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
  record.set_is_fenced(is_fenced);
  record.set_has_written(false);
  set_known_history(record, identity);
  ClientSession& session = sessions_.emplace_back(context_, volume_, handler_, std::move(record));
  session.write_window.mark_new(get_connect_time(identity));
  save_session(session);
  return session;
}

ClientSession& ClientTable::resume_session(ClientSession& session, const ClientIdentity& identity) {
  ClientRecord& record = session.record;
  const std::string previous = record.SerializeAsString();
  if (is_released(session) &&
      (is_anonymous(identity) || !is_pinned(identity) || record.was_released())) {
    session.write_window.request_renewal(
        is_anonymous(identity) ? Renewal::kAlways : Renewal::kIfUnused, get_connect_time(identity));
    set_known_history(record, identity);
    if (record.has_written()) {
      session.assumed_fence_time = get_connect_time(identity);
    }
    session.has_inherited_fence = record.has_written();
    session.may_have_other_owner = record.has_written() && record.is_fenced();
  }
  // `volume resize --reconnect` asks the client to return, so the next connection counts as its
  // own.
  const bool was_asked_to_reconnect =
      record.volume().reconnect_sequence() < volume_.spec().reconnect_sequence();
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
  if (std::exchange(session.is_interrupted, false)) {
    session.is_unconfirmed = true;
    session.may_have_other_owner = is_anonymous(identity) && !was_asked_to_reconnect;
  }
  session.process_timer.cancel();
  if (record.SerializeAsString() != previous) {
    save_session(session);
  }
  return session;
}

// QEMU reads the partition table when it creates a virtio-blk or IDE device, also as the target of
// a migration. A reconnect starts with a request of the guest instead.
void ClientTable::handle_read_submitted(ClientSession& session, Interval range) {
  const std::optional<TimePoint> connect_time = std::exchange(session.assumed_fence_time, {});
  if (connect_time && range.begin == 0 && range.end == kSectorSize) {
    session.record.set_has_written(false);
    session.write_window.request_renewal(Renewal::kAlways, *connect_time);
  }
}

// A reader that started fenced beside a writer would do so again, so the writer need not resume it.
void ClientTable::end_redundant_session(ClientSession& session) {
  const ClientRecord& record = session.record;
  if (is_interrupted(session) && is_anonymous(record.identity()) && record.is_fenced() &&
      !record.has_written() && std::ranges::any_of(sessions_, [&](const ClientSession& other) {
        return other.record.has_written() && other.record.generation() == record.generation() &&
               is_session_of(other, record.identity());
      })) {
    end_session(session, Departure::kDisconnected);
  }
}

void ClientTable::handle_write_submitted(ClientSession& session) {
  session.assumed_fence_time.reset();
  if (!is_anonymous(session.record.identity())) {
    session.is_unconfirmed = false;
    if (session.record.was_released()) {
      session.record.set_was_released(false);
      save_session(session);
    }
  } else if (!session.record.has_written()) {
    session.record.set_has_written(true);
    save_session(session);
  }
}

// The writer now stands for every client of its identity that another session only waited for.
void ClientTable::handle_write_succeeded(ClientSession& session) {
  if (session.record.written_generation() != session.write_window.get_generation()) {
    session.record.set_written_generation(session.write_window.get_generation());
    context_.client_store.save_record(session.record, [] {});  // No request waits for it.
  }
  if (std::exchange(session.has_succeeded, true) || !is_anonymous(session.record.identity())) {
    return;
  }
  session.is_unconfirmed = session.has_inherited_fence = false;
  for (ClientSession& other : sessions_) {
    if (&other == &session || !is_session_of(other, session.record.identity()) ||
        !(other.is_unconfirmed || other.has_inherited_fence ||
          (is_released(other) && other.record.has_written()))) {
      continue;
    }
    session.may_have_other_owner = true;
    other.is_unconfirmed = other.has_inherited_fence = false;
    if (other.connection_count == 0) {
      end_session(other, Departure::kDisconnected);
    }
  }
}

void ClientTable::remove_connection(ClientSession& session, Departure departure) {
  session.is_interrupted |= departure == Departure::kInterrupted;
  session.was_interrupted |= departure != Departure::kDisconnected;
  if (--session.connection_count > 0) {
    return;
  }
  session.is_interrupted |= session.is_unconfirmed && is_anonymous(session.record.identity());
  if (!session.is_interrupted) {
    session.was_interrupted = false;
    end_session(session, departure);
  }
  session.assumed_fence_time.reset();
  end_redundant_session(session);
  watch_process(session, kProcessCheckInterval);
}

// Without NBD_CMD_DISC the client may still run. An anonymous one then needs a record to keep its
// fence, if it has one, and to bind its plain name, which one record does for its whole identity.
void ClientTable::end_session(ClientSession& session, Departure departure) {
  ClientRecord& record = session.record;
  bool may_return = departure != Departure::kDisconnected || record.was_released();
  if (is_anonymous(record.identity())) {
    record.set_was_released(may_return && !is_pinned(record.identity()) &&
                            std::ranges::none_of(sessions_, [&](const ClientSession& other) {
                              return &other != &session && other.record.was_released() &&
                                     is_session_of(other, record.identity());
                            }));
    if (departure == Departure::kDisconnected && !session.has_inherited_fence) {
      record.set_has_written(false);
    }
    may_return = record.was_released() || record.has_written();
  } else if (session.is_unconfirmed) {
    // The process may have another connection that has not returned yet.
    record.set_was_released(true);
    may_return = true;
  }
  session.is_interrupted = session.is_unconfirmed = false;
  session.has_inherited_fence = session.may_have_other_owner = false;
  set_state(session, may_return ? ClientRecord::RELEASED : ClientRecord::ENDED);
}

void ClientTable::set_state(ClientSession& session, ClientRecord::State state) {
  session.record.set_state(state);
  save_session(session);
}

void ClientTable::save_session(ClientSession& session) {
  ++session.pending_save_count;
  context_.client_store.save_record(session.record, session.lifetime.guard([this, &session] {
    --session.pending_save_count;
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
  if (record.generation() != window.get_generation() || record.is_fenced() != window.is_fenced()) {
    record.set_generation(window.get_generation());
    record.set_is_fenced(window.is_fenced());
    save_session(session);
  }
  if (is_released(session) && record.has_written() &&
      (volume_.is_deleted() || (window.is_closed() && !window.is_fenced()))) {
    end_session(session, Departure::kDisconnected);
  }
}

// The head relies on the sessions of one gateway being opened in the order of their clients.
void ClientTable::update_sessions() {
  std::uint32_t newest_generation = 0;
  for (const ClientSession& session : sessions_) {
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
