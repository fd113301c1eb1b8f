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

bool is_session_of(const ClientSession& session, const ClientIdentity& identity) {
  return session.record.state() != ClientRecord::ENDED &&
         is_same_client(session.record.identity(), identity);
}

// Returns whether a connection of the session's client may replace one that has ended. Otherwise a
// process that connects again does so on purpose.
bool may_reconnect(const ClientSession& session) {
  return session.was_disconnected || session.record.state() == ClientRecord::RELEASED;
}

bool is_export(const ClientSession& session) {
  return is_export_process(session.record.identity().process_id());
}

// A daemon that was forked after the connect has inherited the connection, and must not return as a
// new client.
void pass_to_fork(ClientSession& session, const ClientIdentity& fork) {
  count_probe("gateway.client_passed_to_fork");
  ClientIdentity& identity = *session.record.mutable_identity();
  const ClientIdentity previous = std::exchange(identity, fork);
  identity.clear_socket();
  identity.set_pinned_volume_id(previous.pinned_volume_id());
  identity.set_tenant(previous.tenant());
  identity.set_credential(previous.credential());
  *identity.mutable_sibling_processes() = previous.sibling_processes();
  *identity.mutable_presumed_forks() = previous.presumed_forks();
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

bool ClientTable::has_used_name(const ClientIdentity& identity, const std::string& name) const {
  return std::ranges::any_of(sessions_, [&](const ClientSession& session) {
    return is_session_of(session, identity) && session.record.volume().name() == name;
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

proto::VolumeSpec ClientTable::describe_opened_volume(const ClientIdentity& identity) const {
  proto::VolumeSpec spec = describe_volume(identity);
  if (!identity.volume_name().empty()) {
    spec.set_name(identity.volume_name());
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
  if (volume_.is_deleted()) {
    session.handle_deletion();
  }
  if (!is_identified(record.identity())) {
    session.record.set_state(ClientRecord::ENDED);
  }
  session.is_interrupted = session.was_disconnected =
      session.record.state() == ClientRecord::ATTACHED;
  session.publish_record();
  watch_process(session);
}

std::vector<ClientRecord> ClientTable::take_idle_records() {
  std::vector<ClientRecord> records;
  sessions_.remove_if([&](const ClientSession& session) {
    const bool is_idle = session.exit_callback != nullptr && session.reference_count == 0;
    if (is_idle) {
      records.push_back(session.record);
    }
    return is_idle;
  });
  return records;
}

bool ClientTable::has_only_exports() const {
  auto attached = sessions_ | std::views::filter([](const ClientSession& session) {
                    return session.record.state() == ClientRecord::ATTACHED;
                  });
  return !attached.empty() && std::ranges::all_of(attached, is_export);
}

bool ClientTable::has_connected_export() const {
  return std::ranges::any_of(sessions_, [](const ClientSession& session) {
    return session.connection_count > 0 && is_export(session);
  });
}

ClientSession& ClientTable::add_connection(const ClientIdentity& identity) {
  const auto own = std::ranges::find_if(
      sessions_, [&](const ClientSession& session) { return is_session_of(session, identity); });
  ClientSession* session = own != sessions_.end() ? &*own : find_parent_session(identity);
  // A presumed fork may be unrelated, so it takes over only a record that nothing else uses.
  if (session != nullptr && (own != sessions_.end() || session->record.identity().is_presumed() ||
                             (session->connection_count == 0 &&
                              !context_.processes.is_running(session->record.identity())))) {
    resume_session(*session, identity);
  } else {
    session = &add_session(identity, session);
  }
  if (session->connection_count++ == 0) {
    session->connect_time = context_.loop.get_time();
  }
  session->sockets.push_back(identity.socket());
  session->publish_record();
  return *session;
}

ClientSession* ClientTable::find_parent_session(const ClientIdentity& identity) {
  const auto parent = std::ranges::find_if(sessions_, [&](const ClientSession& session) {
    const ClientIdentity& client = session.record.identity();
    return session.record.state() != ClientRecord::ENDED &&
           (std::ranges::count(client.presumed_forks(), identity.program()) != 0 ||
            (may_have_fork(client, session.is_interrupted) && may_be_fork_of(identity, client) &&
             !context_.processes.is_running(client)));
  });
  return parent == sessions_.end() ? nullptr : &*parent;
}

ClientSession& ClientTable::add_session(const ClientIdentity& identity,
                                        const ClientSession* parent) {
  ClientRecord record;
  *record.mutable_volume() = describe_opened_volume(identity);
  *record.mutable_identity() = identity;
  record.mutable_identity()->clear_socket();
  while (record.id() == 0 || std::ranges::any_of(sessions_, [&](const ClientSession& session) {
           return session.record.id() == record.id();
         })) {
    record.set_id(static_cast<std::uint32_t>(context_.loop.get_random()));
  }
  if (may_have_unrecorded_past(identity, context_.client_store)) {
    count_probe("gateway.unknown_past");
    record.set_first_access_index(0);
  } else if (parent != nullptr && parent->record.has_first_access_index()) {
    // It may hold what its parent has read.
    record.set_first_access_index(
        parent->record.is_rolled_back() ? 0 : parent->record.first_access_index());
  }
  ClientSession& session = sessions_.emplace_back(context_, volume_, handler_, std::move(record));
  if (!context_.is_format_3_enabled()) {
    session.save_record();  // Otherwise a restart could leave its session open.
  }
  return session;
}

void ClientTable::resume_session(ClientSession& session, const ClientIdentity& identity) {
  ClientRecord& record = session.record;
  const auto get_required_fields = [&record] {
    return std::tuple(record.state(), record.volume().name(), is_pinned(record.identity()));
  };
  const auto get_other_fields = [&record] {
    return std::tuple(record.volume().size_bytes(), record.volume().is_read_only(),
                      record.identity().credential(), record.identity().process(),
                      record.identity().is_presumed());
  };
  const auto required_fields = get_required_fields();
  const auto other_fields = get_other_fields();
  if (record.identity().is_presumed() && !is_same_client(record.identity(), identity)) {
    auto& forks = *record.mutable_identity()->mutable_presumed_forks();
    std::ranges::replace(forks, identity.program(), record.identity().program());
    pass_to_fork(session, identity);
  }
  record.mutable_identity()->clear_is_presumed();
  if (identity.process() != record.identity().process() &&
      !context_.processes.is_running(record.identity())) {
    pass_to_fork(session, identity);
  }
  const bool is_new_sibling = !has_process(record.identity(), identity.process());
  if (is_new_sibling) {
    erase_exited_siblings(session);
    record.mutable_identity()->add_sibling_processes(identity.process());
  }
  const bool was_read_only = record.volume().is_read_only();
  *record.mutable_volume() = describe_opened_volume(identity);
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
  session.exit_callback = nullptr;
  session.forks_callback = nullptr;
  // The reconnect of a running machine succeeds even if the gateway's disk is full.
  if (is_new_sibling || get_required_fields() != required_fields) {
    session.save_record();
  } else if (get_other_fields() != other_fields) {
    context_.client_store.save_record(record, [] {});
  }
}

void ClientTable::remove_connection(ClientSession& session, const std::string& socket,
                                    DisconnectReason reason) {
  session.is_interrupted |= reason == DisconnectReason::kInterrupted;
  session.was_disconnected |= reason != DisconnectReason::kRequested;
  session.sockets.erase(std::ranges::find(session.sockets, socket));
  if (--session.connection_count > 0) {
    session.publish_record();
    return;
  }
  const ClientRecord& record = session.record;
  if (!is_identified(record.identity()) || record.open_epoch() == 0) {
    detach_session(session, ClientRecord::ENDED);
  } else if (!session.is_interrupted) {
    session.was_disconnected = false;
    const bool may_return = reason != DisconnectReason::kRequested || record.has_lost_connection();
    detach_session(session, may_return ? ClientRecord::RELEASED : ClientRecord::ENDED);
  } else {
    session.publish_record();
  }
  watch_process(session);
}

// Nothing waits for the record: a restarted gateway finds out by itself that the client has left.
void ClientTable::detach_session(ClientSession& session, ClientRecord::State state) {
  session.record.set_state(state);
  session.publish_record();
  context_.client_store.save_record(session.record, [] {});
}

void ClientTable::watch_process(ClientSession& session) {
  if (session.record.state() != ClientRecord::ENDED && !is_export(session)) {
    session.exit_callback = std::make_shared<Callback>([this, &session] {
      handle_exit(session);
      handler_.dispatch_requests();
    });
    context_.processes.watch_client(session.record.identity(), session.exit_callback);
  }
}

bool ClientTable::check_process(ClientSession& session) {
  if (session.exit_callback != nullptr &&
      !context_.processes.is_running(session.record.identity())) {
    handle_exit(session);
  }
  return session.record.state() == ClientRecord::ATTACHED;
}

void ClientTable::erase_exited_siblings(ClientSession& session) {
  auto& siblings = *session.record.mutable_identity()->mutable_sibling_processes();
  const auto exited = std::ranges::remove_if(siblings, [this](const std::string& process) {
    return !context_.client_store.is_process_running(process);
  });
  siblings.erase(exited.begin(), exited.end());
}

void ClientTable::handle_exit(ClientSession& session) {
  session.exit_callback = nullptr;
  erase_exited_siblings(session);
  if (ClientIdentity& identity = *session.record.mutable_identity();
      !identity.sibling_processes().empty()) {
    identity.set_process(identity.sibling_processes(0));
    watch_process(session);
    return;
  }
  count_probe("gateway.client_exited");
  if (ClientIdentity& identity = *session.record.mutable_identity();
      !identity.presumed_forks().empty()) {
    identity.set_process(identity.presumed_forks(0));
    identity.set_program(identity.process());
    identity.set_is_presumed(true);
    identity.mutable_presumed_forks()->DeleteSubrange(0, 1);
    detach_session(session, ClientRecord::RELEASED);
    watch_process(session);
    return;
  }
  if (!may_have_fork(session.record.identity(), session.is_interrupted)) {
    handle_forks(session, {});
    return;
  }
  // The fork may be unrelated, so it inherits no ownership.
  session.record.set_state(ClientRecord::RELEASED);
  session.forks_callback = std::make_shared<ClientStore::ForksCallback>(
      [this, &session](const std::vector<ClientIdentity>& forks) {
        handle_forks(session, forks);
        handler_.dispatch_requests();
      });
  context_.client_store.find_forks(
      session.record.identity(),
      [weak_callback = std::weak_ptr(session.forks_callback)](std::vector<ClientIdentity> forks) {
        if (const auto callback = weak_callback.lock()) {
          (*callback)(std::move(forks));
        }
      });
}

void ClientTable::handle_forks(ClientSession& session, const std::vector<ClientIdentity>& forks) {
  const auto fork = std::ranges::find_if(forks, [&](const ClientIdentity& candidate) {
    return std::ranges::none_of(sessions_, [&](const ClientSession& other) {
      return &other != &session && is_session_of(other, candidate);
    });
  });
  session.forks_callback = nullptr;
  session.is_interrupted = false;
  if (fork != forks.end()) {
    pass_to_fork(session, *fork);
    session.record.mutable_identity()->set_is_presumed(fork->layout_id().empty());
    for (auto other = fork + 1; fork->layout_id().empty() && other != forks.end(); ++other) {
      session.record.mutable_identity()->add_presumed_forks(other->program());
    }
    session.record.set_has_lost_connection(true);
  }
  detach_session(session, fork != forks.end() ? ClientRecord::RELEASED : ClientRecord::ENDED);
  watch_process(session);
}

void ClientTable::update_sessions() {
  for (ClientSession& session : sessions_) {
    // An NVMe export lasts until it or its volume is deleted.
    if (session.connection_count == 0 && is_export(session) &&
        session.record.state() != ClientRecord::ENDED &&
        (volume_.is_deleted() || volume_.spec().is_hidden() ||
         is_deleted_export(volume_.spec(), session.record.identity().process_id()))) {
      detach_session(session, ClientRecord::ENDED);
    }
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
