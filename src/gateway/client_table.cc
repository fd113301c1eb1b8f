#include "gateway/client_table.h"

#include <algorithm>
#include <ranges>

#include "base/probe.h"
#include "wire/nvme_export.h"

namespace catena {
namespace {

using proto::ClientIdentity;
using proto::ClientRecord;
using proto::OwnerQuery;

// How often the process of a client without a connection is looked for.
constexpr Duration kProcessCheckInterval = 250ms;

bool is_session_of(const ClientSession& session, const ClientIdentity& identity) {
  return session.record.state() != ClientRecord::ENDED &&
         is_same_client(session.record.identity(), identity);
}

// Returns whether a connection of the session's client may replace one that has ended. Otherwise a
// process that connects again does so on purpose.
bool may_reconnect(const ClientSession& session) {
  return session.was_disconnected || session.record.state() == ClientRecord::RELEASED;
}

bool is_removable(const ClientSession& session) {
  return session.record.state() == ClientRecord::ENDED && session.reference_count == 0 &&
         session.is_idle();
}

// Clients of version 2 are older than the others.
std::pair<std::uint64_t, std::uint32_t> get_open_order(const ClientRecord& record) {
  return {record.generation() != 0 ? 0 : record.client_number(), record.generation()};
}

}  // namespace

bool ClientTable::is_bound(const ClientIdentity& identity) const {
  return std::ranges::any_of(sessions_, [&](const ClientSession& session) {
    return is_session_of(session, identity) &&
           (is_pinned(identity) ||
            (may_reconnect(session) && !is_pinned(session.record.identity())));
  });
}

bool ClientTable::has_known_client(const ClientIdentity& identity) const {
  return std::ranges::any_of(sessions_, [&](const ClientSession& session) {
    return is_session_of(session, identity) && !session.has_unknown_past();
  });
}

// QEMU rejects a read-only export for a disk that it has opened for writing, and reconnects
// forever. Such a client is told that the volume is writable, and its writes fail.
proto::VolumeSpec ClientTable::describe_volume(const ClientIdentity& identity) const {
  proto::VolumeSpec spec = volume_.spec();
  if (is_pinned(identity) || std::ranges::any_of(sessions_, [&](const ClientSession& session) {
        return is_session_of(session, identity) && !session.record.volume().is_read_only() &&
               session.was_disconnected;
      })) {
    spec.set_is_read_only(false);
  }
  return spec;
}

ClientSession* ClientTable::find_numbered_client(std::uint64_t client_number) {
  const auto session = std::ranges::find_if(sessions_, [&](const ClientSession& candidate) {
    return candidate.record.client_number() == client_number && !candidate.record.is_rolled_back();
  });
  return session == sessions_.end() ? nullptr : &*session;
}

ClientSession* ClientTable::find_newest_client() {
  for (ClientSession& session : std::views::reverse(sessions_)) {
    if (session.record.state() == ClientRecord::ATTACHED && !session.record.is_rolled_back() &&
        check_process(session)) {
      return &session;
    }
  }
  return nullptr;
}

OwnerQuery::State ClientTable::check_owner(std::uint64_t client_number) {
  ClientSession* owner = find_numbered_client(client_number);
  if (owner == nullptr) {
    return context_.client_store.may_have_client(volume_.spec().id(), client_number)
               ? OwnerQuery::UNKNOWN
               : OwnerQuery::ENDED;
  }
  if (!owner->may_own()) {
    return OwnerQuery::ENDED;
  }
  // A socket can outlast the process that connected it, as when the kernel is the initiator.
  const bool is_alive =
      owner->connection_count > 0
          ? handler_.has_active_connection(*owner)
          : owner->record.state() == ClientRecord::ATTACHED && check_process(*owner);
  return is_alive ? OwnerQuery::ALIVE : OwnerQuery::ENDING;
}

void ClientTable::restore_session(const ClientRecord& record) {
  count_probe("gateway.session_restored");
  const auto successor = std::ranges::find_if(sessions_, [&](const ClientSession& other) {
    return get_open_order(other.record) > get_open_order(record);
  });
  ClientSession& session = *sessions_.emplace(successor, context_, volume_, handler_, record);
  session.mark_restored();
  if (!is_identified(record.identity())) {
    session.record.set_state(ClientRecord::ENDED);
  }
  session.is_interrupted = session.was_disconnected =
      session.record.state() == ClientRecord::ATTACHED;
  watch_process(session, 0ns);
}

ClientSession& ClientTable::add_connection(const ClientIdentity& identity) {
  for (ClientSession& session : sessions_) {
    if (session.is_interrupted && session.record.state() == ClientRecord::ATTACHED) {
      check_process(session);  // The new connection may be that of its fork.
    }
  }
  const auto own = std::ranges::find_if(
      sessions_, [&](const ClientSession& session) { return is_session_of(session, identity); });
  if (own != sessions_.end()) {
    resume_session(*own, identity);
  }
  ClientSession& session = own != sessions_.end() ? *own : add_session(identity);
  ++session.connection_count;
  return session;
}

ClientSession& ClientTable::add_session(const ClientIdentity& identity) {
  ClientRecord record;
  *record.mutable_volume() = describe_volume(identity);
  *record.mutable_identity() = identity;
  while (record.id() == 0 || std::ranges::any_of(sessions_, [&](const ClientSession& session) {
           return session.record.id() == record.id();
         })) {
    record.set_id(static_cast<std::uint32_t>(context_.loop.get_random()));
  }
  if (may_have_unrecorded_past(identity, context_.client_store)) {
    count_probe("gateway.unknown_past");
    record.set_first_access_index(0);
  }
  ClientSession& session = sessions_.emplace_back(context_, volume_, handler_, std::move(record));
  if (!context_.is_format_3_enabled()) {
    session.save_record();  // Otherwise a restart could leave its session open.
  }
  return session;
}

void ClientTable::resume_session(ClientSession& session, const ClientIdentity& identity) {
  ClientRecord& record = session.record;
  const auto get_durable_fields = [&record] {
    return std::tuple(record.state(), record.volume().size_bytes(), record.volume().is_read_only(),
                      is_pinned(record.identity()), record.identity().credential());
  };
  const auto previous_fields = get_durable_fields();
  const bool was_read_only = record.volume().is_read_only();
  const std::string name = record.volume().name();  // The client keeps it after a renaming.
  *record.mutable_volume() = describe_volume(identity);
  record.mutable_volume()->set_name(name);
  if (session.connection_count > 0 && !was_read_only) {
    record.mutable_volume()->set_is_read_only(false);
  }
  if (!is_pinned(identity)) {
    record.mutable_identity()->clear_pinned_volume_id();
  }
  record.mutable_identity()->set_description(identity.description());
  record.mutable_identity()->set_credential(identity.credential());
  record.set_state(ClientRecord::ATTACHED);
  if (std::exchange(session.is_interrupted, false)) {
    record.set_has_lost_connection(true);
  }
  session.process_timer.cancel();
  // A reconnect that changes none of them succeeds even if the gateway's disk is full.
  if (get_durable_fields() != previous_fields) {
    session.save_record();
  }
}

void ClientTable::remove_connection(ClientSession& session, DisconnectReason reason) {
  session.is_interrupted |= reason == DisconnectReason::kInterrupted;
  session.was_disconnected |= reason != DisconnectReason::kRequested;
  if (--session.connection_count > 0) {
    return;
  }
  const ClientRecord& record = session.record;
  if (!is_identified(record.identity()) || record.open_epoch() == 0) {
    detach_session(session, ClientRecord::ENDED);
  } else if (!session.is_interrupted) {
    session.was_disconnected = false;
    const bool may_return = reason != DisconnectReason::kRequested || record.has_lost_connection();
    detach_session(session, may_return ? ClientRecord::RELEASED : ClientRecord::ENDED);
  }
  watch_process(session, kProcessCheckInterval);
}

// Nothing waits for the record: a restarted gateway finds out by itself that the client has left.
void ClientTable::detach_session(ClientSession& session, ClientRecord::State state) {
  session.record.set_state(state);
  context_.client_store.save_record(session.record, [] {});
}

void ClientTable::watch_process(ClientSession& session, Duration delay) {
  if (session.record.state() != ClientRecord::ENDED) {
    session.process_timer.start(delay, [this, &session] {
      if (check_process(session)) {
        watch_process(session, kProcessCheckInterval);
      }
      handler_.dispatch_requests();
    });
  }
}

bool ClientTable::check_process(ClientSession& session) {
  const ClientIdentity& identity = session.record.identity();
  // An NVMe export lasts until it is deleted.
  if (session.connection_count > 0 ||
      (is_export_process(identity.process_id()) &&
       !is_deleted_export(volume_.spec(), identity.process_id())) ||
      context_.client_store.is_process_running(identity.process()) ||
      context_.client_store.is_process_running(identity.program())) {
    return true;
  }
  count_probe("gateway.client_exited");
  session.process_timer.cancel();
  const bool has_fork = session.is_interrupted && pass_to_fork(session);
  session.is_interrupted = false;
  detach_session(session, has_fork ? ClientRecord::RELEASED : ClientRecord::ENDED);
  watch_process(session, kProcessCheckInterval);
  return false;
}

// A daemon that was forked after the connect has inherited the lost connection, and must not return
// as a new client. The fork may be unrelated, so it inherits no ownership.
bool ClientTable::pass_to_fork(ClientSession& session) {
  ClientIdentity& identity = *session.record.mutable_identity();
  for (const ClientIdentity& fork : context_.client_store.list_forks(identity)) {
    if (std::ranges::none_of(
            sessions_, [&](const ClientSession& other) { return is_session_of(other, fork); })) {
      count_probe("gateway.client_passed_to_fork");
      identity.MergeFrom(fork);
      session.record.set_has_lost_connection(true);
      return true;
    }
  }
  return false;
}

void ClientTable::update_sessions() {
  for (ClientSession& session : sessions_) {
    if (session.record.is_rolled_back() &&
        find_numbered_client(session.record.client_number()) != nullptr) {
      session.skip_release();
    }
    session.advance();
    if (is_removable(session) && !removal_timer_.is_running()) {
      removal_timer_.start(0ns, [this] { remove_sessions(); });
    }
  }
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
