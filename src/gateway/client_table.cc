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
  return session.connection_count == 0 ? SessionGoal::kUnchanged : SessionGoal::kOpen;
}

}  // namespace

ClientSession::ClientSession(GatewayContext& context, const proto::Volume& volume,
                             RequestWindow::Handler& handler, ClientRecord initial_record)
    : record(std::move(initial_record)),
      write_window(context, volume, handler,
                   {.client = record.id(),
                    .generation = record.generation(),
                    .may_adopt = record.identity().may_predate_gateway() ? 1U : 0U}),
      process_timer(context.loop) {}

bool ClientTable::is_bound(const ClientIdentity& identity) const {
  return std::ranges::any_of(sessions_, [&](const ClientSession& session) {
    return is_session_of(session, identity) &&
           (is_pinned(identity) || ((may_reconnect(session) || is_released(session)) &&
                                    !is_pinned(session.record.identity())));
  });
}

// QEMU rejects a read-only export for a disk that it has opened for writing, and reconnects
// forever. Such a client is told that the volume is writable, and its writes fail.
proto::VolumeSpec ClientTable::describe_volume(const ClientIdentity& identity) const {
  proto::VolumeSpec spec = volume_.spec();
  if (is_pinned(identity) || std::ranges::any_of(sessions_, [&](const ClientSession& session) {
        return is_session_of(session, identity) && !session.record.volume().is_read_only() &&
               may_reconnect(session);
      })) {
    spec.set_is_read_only(false);
  }
  return spec;
}

void ClientTable::restore_session(const ClientRecord& record) {
  count_probe("gateway.session_restored");
  ClientSession& session = sessions_.emplace_back(context_, volume_, handler_, record);
  session.is_interrupted = session.was_interrupted = record.state() == ClientRecord::ATTACHED;
  watch_process(session, 0ns);
}

ClientSession& ClientTable::add_connection(const ClientIdentity& identity) {
  ClientSession* session = find_resumable_session(identity);
  if (session == nullptr) {
    session = &add_session(identity);
  } else {
    resume_session(*session, identity);
  }
  ++session->connection_count;
  return *session;
}

// An anonymous client has one connection, so a further connection is another client. If several
// such clients are disconnected, nothing tells which of them has returned, and only the session
// with the lowest generation is safe to give it.
ClientSession* ClientTable::find_resumable_session(const ClientIdentity& identity) {
  ClientSession* lowest = nullptr;
  ClientSession* released = nullptr;
  bool has_connected_session = false;
  for (ClientSession& session : sessions_) {
    if (!is_session_of(session, identity)) {
      continue;
    }
    if (!is_anonymous(identity)) {
      return &session;
    }
    if (is_released(session) || session.connection_count > 0) {
      released = is_released(session) ? &session : released;
      has_connected_session |= session.connection_count > 0;
      continue;
    }
    ClientSession* other = &session;
    if (lowest == nullptr || session.record.generation() < lowest->record.generation()) {
      std::swap(lowest, other);
    }
    if (other != nullptr) {
      count_probe("gateway.ambiguous_session_ended");
      end_session(*other, Departure::kSocketClosed);
    }
  }
  return lowest != nullptr || has_connected_session ? lowest : released;
}

ClientSession& ClientTable::add_session(const ClientIdentity& identity) {
  ClientRecord record;
  *record.mutable_volume() = describe_volume(identity);
  *record.mutable_identity() = identity;
  // The id follows from the identity, so the chain recognizes a client whose record was lost.
  record.set_id(compute_crc32c(to_bytes(identity.program())));
  while (record.id() == 0 || std::ranges::any_of(sessions_, [&](const ClientSession& session) {
           return session.record.id() == record.id();
         })) {
    record.set_id(record.id() + 1);
  }
  // This may be a connected anonymous client that has lost its connection without the gateway's
  // knowledge. It must not escape its fence that way.
  const auto predecessor = std::ranges::find_if(sessions_, [&](const ClientSession& session) {
    return is_session_of(session, identity) && !is_released(session);
  });
  const bool has_predecessor = predecessor != sessions_.end();
  record.set_generation(has_predecessor ? predecessor->record.generation() : 0);
  ClientSession& session = sessions_.emplace_back(context_, volume_, handler_, std::move(record));
  if (has_predecessor) {
    session.write_window.request_renewal(Renewal::kIfUnfenced);
  }
  save_session(session);
  return session;
}

void ClientTable::resume_session(ClientSession& session, const ClientIdentity& identity) {
  ClientRecord& record = session.record;
  const std::string previous = record.SerializeAsString();
  if (is_released(session) && !is_pinned(identity)) {
    session.write_window.request_renewal(is_anonymous(identity) ? Renewal::kAlways
                                                                : Renewal::kIfUnused);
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
  if (std::exchange(session.is_interrupted, false) && is_anonymous(identity)) {
    session.is_unconfirmed = true;
  }
  session.process_timer.cancel();
  if (record.SerializeAsString() != previous) {
    save_session(session);
  }
}

void ClientTable::remove_connection(ClientSession& session, Departure departure) {
  session.is_interrupted |= departure == Departure::kInterrupted;
  session.was_interrupted |= departure != Departure::kDisconnected;
  if (--session.connection_count > 0) {
    return;
  }
  session.is_interrupted |= session.is_unconfirmed;
  if (!session.is_interrupted) {
    session.was_interrupted = false;
    end_session(session, departure);
  }
  watch_process(session, kProcessCheckInterval);
}

// Without NBD_CMD_DISC the client may still run. An anonymous one then needs a record only to bind
// its plain name, and one record does that for all clients of its identity.
void ClientTable::end_session(ClientSession& session, Departure departure) {
  ClientRecord& record = session.record;
  bool may_return = departure != Departure::kDisconnected || record.was_released();
  if (may_return && is_anonymous(record.identity())) {
    may_return = !is_pinned(record.identity()) &&
                 std::ranges::none_of(sessions_, [&](const ClientSession& other) {
                   return &other != &session && other.record.was_released() &&
                          is_session_of(other, record.identity());
                 });
    record.set_was_released(may_return);
  }
  session.is_interrupted = session.is_unconfirmed = false;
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

void ClientTable::update_sessions() {
  for (ClientSession& session : sessions_) {
    if (session.record.generation() != session.write_window.get_generation()) {
      session.record.set_generation(session.write_window.get_generation());
      save_session(session);
    }
    if (!volume_.is_deleted() && session.is_saved()) {
      session.write_window.update_session(get_goal(session));
    }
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
    context_.client_store.erase_record(session.record);
    return true;
  });
}

}  // namespace catena
