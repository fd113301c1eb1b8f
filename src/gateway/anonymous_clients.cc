// The rules of ClientTable for clients whose process the gateway cannot see. Each has one
// connection, which gets the lowest rank of the clients that it may belong to. It starts without a
// cookie base, and moves to another session if its first request shows that of an earlier client.
#include <algorithm>
#include <ranges>

#include "base/probe.h"
#include "gateway/client_table.h"

namespace catena {
namespace {

using proto::ClientIdentity;
using proto::ClientRecord;

// For one credential and volume.
constexpr std::size_t kMaxAbsentSessionCount = 8;   // With a cookie base.
constexpr std::size_t kMaxAbsentAddressCount = 64;  // Sessions without one.
constexpr int kMaxRetiredCookieBaseCount = 4096;
// Marks the record that has retired_cookie_bases. No client has this base.
constexpr std::uint64_t kRetiredListCookieBase = 1;

// QEMU reconnects without its guest's knowledge, so that is never a new use of the volume.
bool may_be_qemu(const ClientRecord& record) {
  return record.identity().implementation() != ClientIdentity::OTHER;
}

bool is_absent(const ClientSession& session) {
  return is_released(session) ? session.record.keeps_generation() && may_be_qemu(session.record)
                              : session.connection_count == 0;
}

bool has_user(const ClientSession& session) { return !session.record.user_cookie_bases().empty(); }

// Returns whether the session passes its fence on to a connection that does not resume it.
bool is_predecessor(const ClientSession& session) {
  return has_user(session) || (session.connection_count > 0 &&
                               (session.record.has_written() || session.may_have_other_owner ||
                                session.record.identity().cookie_base() != 0));
}

// Returns whether no client with a cookie base can be one that has had the session.
bool has_only_counter_cookies(const ClientSession* session) {
  return session->connection_count == 0
             ? session->record.has_only_counter_cookies()
             : session->anonymous_connection.has_only_counter_predecessors;
}

ClientIdentity make_list_identity(ClientIdentity identity) {
  identity.set_cookie_base(kRetiredListCookieBase);
  identity.clear_start_id();
  return identity;
}

}  // namespace

std::set<std::uint64_t> ClientTable::list_cookie_bases(const ClientIdentity& identity) const {
  std::set<std::uint64_t> cookie_bases;
  for (const ClientSession& session : sessions_) {
    if (const ClientRecord& record = session.record; is_session_of(session, identity)) {
      cookie_bases.insert(record.identity().cookie_base());
      cookie_bases.insert(record.user_cookie_bases().begin(), record.user_cookie_bases().end());
      if (record.was_released()) {
        cookie_bases.insert(0);
      }
      cookie_bases.insert(record.retired_cookie_bases().begin(),
                          record.retired_cookie_bases().end());
    }
  }
  return cookie_bases;
}

ClientSession& ClientTable::connect_anonymous_client(const ClientIdentity& identity) {
  for (ClientSession& session : sessions_) {
    end_redundant_session(session);
  }
  limit_absent_addresses(identity);
  limit_absent_start_ids(identity);
  const auto select_resumable_sessions = [&](bool (*predicate)(const ClientSession&)) {
    auto selected = select_sessions(identity, predicate);
    std::erase_if(selected, [&](const ClientSession* session) {
      return identity.cookie_base() == 0 && has_user(*session);
    });
    return selected;
  };
  if (const auto absent = select_resumable_sessions(is_absent); !absent.empty()) {
    return resume_session(merge_absent_sessions(identity, absent), identity);
  }
  const auto predecessors = select_sessions(identity, is_predecessor);
  auto released = select_resumable_sessions(is_released);
  std::ranges::stable_partition(
      released, [](const ClientSession* session) { return session->record.keeps_generation(); });
  if (!released.empty() && released.front()->record.keeps_generation() &&
      (predecessors.empty() || get_rank(released.front()) <= get_rank(predecessors.front()))) {
    return resume_session(*released.front(), identity);
  }
  if (predecessors.empty()) {
    const ClientSession* moved = find_moved_client(identity);
    if (moved == nullptr && !released.empty()) {
      return resume_session(*released.front(), identity);
    }
    const bool is_retired =
        has_retired_start_id(identity) || (moved == nullptr && may_be_forgotten(identity));
    if (is_retired || moved == nullptr) {
      ClientSession& session = add_session(identity, 0, is_retired);
      session.anonymous_connection = {.is_first_owner = true,
                                      .has_only_counter_predecessors = !is_retired};
      return session;
    }
    ClientSession& session = add_moved_client(identity, *moved);
    const bool has_counter_cookies = has_only_counter_cookies(moved);
    session.anonymous_connection = {.is_first_owner = !has_counter_cookies,
                                    .has_only_counter_predecessors = has_counter_cookies};
    return session;
  }
  // This may be the client whose place a connected writer has taken, or else a predecessor that has
  // lost its connection without the gateway's knowledge.
  const bool is_replaced = std::ranges::any_of(predecessors, [](const ClientSession* writer) {
    return writer->connection_count > 0 && writer->may_have_other_owner &&
           writer->anonymous_connection.has_written;
  });
  const ClientSession& predecessor = *predecessors.front();
  ClientSession& session = is_replaced
                               ? add_session(identity, predecessor.record.generation(), true)
                               : add_successor(identity, predecessor.record);
  session.anonymous_connection.has_only_counter_predecessors =
      std::ranges::all_of(predecessors, has_only_counter_cookies);
  return session;
}

// Is highest for the last writer. Only the fence shows that `volume attach` has selected a session.
std::uint32_t ClientTable::get_write_order(const ClientSession& session) const {
  return is_fence_writer(session)
             ? std::max(volume_.spec().fence().generation(), session.record.written_generation())
             : session.record.written_generation();
}

// Returns the session, usually at another address, that stands for the clients with these
// arguments. A connected reader counts if it may reconnect before the gateway sees its connection
// end.
const ClientSession* ClientTable::find_moved_client(const ClientIdentity& identity) const {
  const ClientSession* moved = nullptr;  // The last writer, or else the oldest.
  for (const ClientSession& session : sessions_) {
    const ClientRecord& record = session.record;
    if ((record.may_change_address() || is_fence_writer(session)) &&
        has_same_arguments(session, identity) && record.identity().cookie_base() == 0 &&
        identity.cookie_base() == 0 &&
        (is_absent(session) || is_predecessor(session) ||
         (may_be_qemu(record) && !is_released(session))) &&
        (moved == nullptr || get_write_order(session) > get_write_order(*moved))) {
      moved = &session;
    }
  }
  return moved;
}

// The new session is the newest, unless `predecessor` is fenced.
ClientSession& ClientTable::add_successor(const ClientIdentity& identity,
                                          const ClientRecord& predecessor) {
  ClientSession& session = add_session(identity, predecessor.generation(), predecessor.is_fenced());
  session.write_window.request_renewal(Renewal::kIfUnfenced, get_connect_time(identity),
                                       predecessor.id());
  session.record.set_predecessor_id(predecessor.id());
  save_session(session);
  return session;
}

// If `volume attach` has found no client on this gateway, this one is fenced only by a later write.
ClientSession& ClientTable::add_moved_client(const ClientIdentity& identity,
                                             const ClientSession& predecessor) {
  const proto::Fence& fence = volume_.spec().fence();
  if (NodeId{fence.attached_gateway()} == strip_shard(context_.node) &&
      fence.generation() >= get_age_order(predecessor)) {
    ClientRecord attachment;
    attachment.set_generation(fence.generation());
    return add_successor(identity, attachment);
  }
  // A new generation would outrank a machine that has replaced it on its host and not yet written.
  const auto is_replacement = [&](const ClientSession& other) {
    const ClientIdentity& owner = other.record.identity();
    return owner.start_id() != 0 && owner.start_id() != identity.start_id() &&
           owner.program() == predecessor.record.identity().program() &&
           other.connection_count > 0 && !is_known_fenced(other) &&
           get_age_order(other) > get_age_order(predecessor);
  };
  return predecessor.connection_count == 0 && std::ranges::any_of(sessions_, is_replacement)
             ? add_session(identity, predecessor.record.generation(), true)
             : add_successor(identity, predecessor.record);
}

// `absent` has the lowest rank first.
ClientSession& ClientTable::merge_absent_sessions(const ClientIdentity& identity,
                                                  const std::vector<ClientSession*>& absent) {
  ClientSession* lowest = absent.front();
  // `volume attach` raises a generation without the gateway's knowledge.
  const bool is_rank_unknown = absent.size() > 1 && lowest->record.known_attachment_sequence() <
                                                        volume_.spec().attachment_sequence();
  if (!lowest->record.is_fenced() && is_rank_unknown) {
    lowest = &add_session(identity, lowest->record.generation(), true);
    lowest->is_interrupted = true;
  }
  lowest->record.set_has_only_counter_cookies(
      std::ranges::all_of(absent, has_only_counter_cookies));
  for (ClientSession* other : absent) {
    if (other != lowest) {
      count_probe("gateway.ambiguous_session_ended");
      lowest->record.set_has_written(lowest->record.has_written() || other->record.has_written());
      lowest->record.set_matches_any_address(lowest->record.matches_any_address() ||
                                             other->record.matches_any_address());
      save_session(*lowest);
      other->record.set_was_released(identity.cookie_base() == 0);
      discard_session(*other);
    }
  }
  return *lowest;
}

void ClientTable::resume_anonymous_session(ClientSession& session, const ClientIdentity& identity) {
  ClientRecord& record = session.record;
  const bool is_first_owner = is_released(session) && !record.keeps_generation();
  session.anonymous_connection = {
      .is_first_owner = is_first_owner,
      .has_only_counter_predecessors = is_first_owner || record.has_only_counter_cookies()};
  record.clear_has_only_counter_cookies();  // Until this connection has shown its cookies.
  session.may_have_other_owner = !is_first_owner && record.identity().cookie_base() == 0;
  record.mutable_identity()->set_credential(identity.credential());
  if (!is_released(session)) {
    return;
  }
  session.has_inherited_generation = session.may_have_other_owner;
  if (is_first_owner || !may_be_qemu(record)) {
    record.mutable_identity()->set_implementation(identity.implementation());
    renew_session(session, identity, Renewal::kAlways);  // See ClaimDetails::keeps_fence.
  }
}

ClientSession& ClientTable::set_cookie_base(ClientSession& session, std::uint64_t cookie_base) {
  AnonymousConnection& connection = session.anonymous_connection;
  if (cookie_base == 0) {
    remove_user(session, connection.identity.cookie_base());
  }
  connection.identity.set_cookie_base(cookie_base);
  const ClientIdentity identity = connection.identity;
  if (cookie_base != 0 && may_belong_to(session, identity)) {
    return session;
  }
  if (cookie_base != 0 && list_cookie_bases(identity).contains(cookie_base)) {
    remove_connection(session, Departure::kDisconnected);
    if (select_sessions(identity, [](const ClientSession&) { return true; }).empty()) {
      add_session(identity, 0, true);  // The client was retired.
    }
    return add_connection(identity);
  }
  // A session that is opened now would outrank a client that has connected in the meantime.
  if (cookie_base != 0 && !connection.is_first_owner && connection.has_only_counter_predecessors &&
      !is_overtaken(identity, 0ns)) {
    remove_connection(session, Departure::kDisconnected);
    limit_absent_sessions(identity);
    return add_connection(identity);
  }
  connection.has_only_counter_predecessors = false;
  if (connection.is_first_owner || cookie_base == 0) {
    session.record.mutable_identity()->set_cookie_base(cookie_base);
  } else {
    session.record.add_user_cookie_bases(cookie_base);
    session.record.set_has_unranked_user(session.may_have_other_owner);
  }
  limit_absent_sessions(identity);
  save_session(session);
  return session;
}

// For a connection that has sent a request, or has ended and cannot return with an outdated view.
void ClientTable::record_counter_cookies(ClientSession& session) {
  if (session.anonymous_connection.has_only_counter_predecessors &&
      !session.record.has_only_counter_cookies() && session.record.identity().cookie_base() == 0) {
    session.record.set_has_only_counter_cookies(true);
    context_.client_store.save_record(session.record, [] {});  // No request waits for it.
  }
}

void ClientTable::handle_read_submitted(ClientSession& session, Interval range) {
  AnonymousConnection& connection = session.anonymous_connection;
  if (!std::exchange(connection.has_read, true) && is_anonymous(session.record.identity())) {
    connection.has_read_partition_table = range.begin == 0 && range.end == kSectorSize;
    record_counter_cookies(session);
  }
}

// That a connection looks like a starting QEMU proves nothing, so it never lifts a fence.
void ClientTable::handle_anonymous_write(ClientSession& session) {
  AnonymousConnection& connection = session.anonymous_connection;
  if (std::exchange(connection.has_written, true)) {
    return;
  }
  record_counter_cookies(session);
  ClientRecord& record = session.record;
  const std::string previous = record.SerializeAsString();
  record.set_has_written(true);
  if (session.may_have_other_owner && may_be_qemu(record)) {
    const std::uint64_t cookie_base = connection.identity.cookie_base();
    retire_users(session, cookie_base);
    // This client may be newer than those of higher rank, so whichever writes first fences the
    // rest.
    const auto outranks_session = [&](const ClientSession& other) {
      return may_belong_to(other, record.identity()) && get_rank(&other) > get_rank(&session);
    };
    if (cookie_base != 0 ? record.has_unranked_user()
                         : connection.has_read_partition_table ||
                               std::ranges::any_of(sessions_, outranks_session)) {
      renew_session(session, connection.identity, Renewal::kIfUnfenced);
    }
  }
  if (record.SerializeAsString() != previous) {
    save_session(session);
  }
}

// The writer now stands for every client of its identity that another session only waited for.
void ClientTable::confirm_anonymous_session(ClientSession& session) {
  session.is_unconfirmed = session.has_inherited_generation = false;
  reinstate_start_id(session.record.identity());
  if (session.record.has_unranked_user()) {
    session.record.clear_has_unranked_user();
    context_.client_store.save_record(session.record, [] {});  // No request waits for it.
  }
  for (ClientSession& other : sessions_) {
    if (&other == &session || !may_belong_to(other, session.record.identity()) ||
        !(has_user(other) || other.is_unconfirmed || other.has_inherited_generation ||
          (is_released(other) && other.record.keeps_generation()))) {
      continue;
    }
    session.may_have_other_owner = true;
    other.is_unconfirmed = other.has_inherited_generation = other.may_have_other_owner = false;
    if (!has_only_counter_cookies(&other)) {
      session.anonymous_connection.has_only_counter_predecessors = false;
      session.record.clear_has_only_counter_cookies();
      save_session(session);
    }
    if (has_user(other)) {
      make_exclusive(other);
    } else if (other.connection_count == 0) {
      discard_session(other);
    }
  }
}

// Leaves the session to its user.
void ClientTable::make_exclusive(ClientSession& session) {
  const std::uint64_t cookie_base = session.record.user_cookie_bases(0);
  retire_users(session, cookie_base);
  session.record.clear_user_cookie_bases();
  session.record.mutable_identity()->set_cookie_base(cookie_base);
  save_session(session);
}

// Otherwise a killed client would fence every later start and migration with its arguments.
void ClientTable::supersede_other_addresses(ClientSession& writer) {
  for (ClientSession& session : sessions_) {
    const bool is_writer = &session == &writer;
    if (session.record.may_change_address() != is_writer &&
        has_same_arguments(session, writer.record.identity()) &&
        (get_age_order(session) <= get_age_order(writer) || is_known_fenced(session))) {
      session.record.set_may_change_address(is_writer);
      context_.client_store.save_record(session.record, [] {});  // No request waits for it.
    }
  }
}

// A client that may return needs a record to keep its generation, and to bind its plain name. One
// record with was_released does the latter for all clients of its identity without a cookie base.
bool ClientTable::release_anonymous_session(ClientSession& session, Departure departure) {
  ClientRecord& record = session.record;
  const bool is_closed = departure != Departure::kDisconnected;
  // A client that has neither read nor written, like a QEMU that failed to start, has no outdated
  // view of the volume. Its return would equal a new start.
  const bool has_used_volume = session.anonymous_connection.has_read || record.has_written() ||
                               record.identity().cookie_base() != 0;
  const bool binds_name =
      record.was_released() || (is_closed && record.identity().cookie_base() == 0);
  record.set_was_released(binds_name && !is_pinned(record.identity()) &&
                          std::ranges::none_of(sessions_, [&](const ClientSession& other) {
                            return &other != &session && other.record.was_released() &&
                                   is_session_of(other, record.identity());
                          }));
  record.set_keeps_generation(
      ((is_closed && has_used_volume) || session.has_inherited_generation) &&
      (may_be_qemu(record) || record.has_written()));
  if (!record.keeps_generation()) {
    record.set_has_written(false);
    record.mutable_identity()->clear_cookie_base();
    retire_users(session, 0);
    record.clear_matches_any_address();
  }
  return record.was_released() || record.keeps_generation();
}

void ClientTable::discard_session(ClientSession& session) {
  session.has_inherited_generation = false;
  end_session(session, Departure::kDisconnected);
}

// A reader that started fenced beside a writer would do so again, so the writer need not resume it.
void ClientTable::end_redundant_session(ClientSession& session) {
  const ClientRecord& record = session.record;
  if (record.state() != ClientRecord::ENDED && is_absent(session) &&
      is_anonymous(record.identity()) && record.is_fenced() && !record.has_written() &&
      std::ranges::any_of(sessions_, [&](const ClientSession& other) {
        return other.record.has_written() && other.record.generation() == record.generation() &&
               may_belong_to(other, record.identity());
      })) {
    discard_session(session);
  }
}

// Nothing shows that a remote client has died, so each killed one would leave a session.
void ClientTable::limit_absent_sessions(const ClientIdentity& identity) {
  std::vector<ClientSession*> absent;
  for (ClientSession& session : sessions_) {
    if (is_session_of(session, identity) && is_absent(session) &&
        (session.record.identity().cookie_base() > kRetiredListCookieBase || has_user(session))) {
      absent.push_back(&session);
    }
  }
  if (absent.size() <= kMaxAbsentSessionCount) {
    return;
  }
  absent.erase(std::ranges::max_element(
      absent, {}, [this](const ClientSession* session) { return get_write_order(*session); }));
  absent.resize(absent.size() + 1 - kMaxAbsentSessionCount);
  for (ClientSession* session : absent) {
    if (!has_user(*session)) {  // The end of a session retires its user.
      retire_cookie_base(session->record.identity(), session->record.identity().cookie_base());
    }
    discard_session(*session);
  }
}

// The next connection from any address then takes over the oldest session, instead of adding one.
void ClientTable::limit_absent_addresses(const ClientIdentity& identity) {
  const auto is_counted = [&](const ClientSession& session) {
    return is_session_of(session, identity) && session.connection_count == 0 &&
           session.record.identity().cookie_base() == 0 &&
           session.record.identity().start_id() == identity.start_id() &&
           session.record.identity().implementation() == identity.implementation();
  };
  if (std::cmp_greater(std::ranges::count_if(sessions_, is_counted), kMaxAbsentAddressCount)) {
    ClientSession& oldest = *std::ranges::find_if(sessions_, is_counted);
    oldest.record.set_matches_any_address(true);
    save_session(oldest);
  }
}

// The start ids of `identity`, of the last writer and of the connected clients keep their sessions.
void ClientTable::limit_absent_start_ids(const ClientIdentity& identity) {
  std::set<std::uint64_t> kept_ids{0, identity.start_id()};
  std::vector<ClientSession*> sessions;
  for (ClientSession& session : sessions_) {
    if (is_session_of(session, identity) && session.record.identity().cookie_base() == 0) {
      sessions.push_back(&session);
    }
  }
  if (sessions.size() <= kMaxAbsentSessionCount) {
    return;
  }
  const ClientSession* last_writer = std::ranges::max(
      sessions, {}, [this](const ClientSession* session) { return get_write_order(*session); });
  for (const ClientSession* session : sessions) {
    if (session == last_writer || session->connection_count > 0) {
      kept_ids.insert(session->record.identity().start_id());
    }
  }
  const std::size_t max_kept_count = kept_ids.size() + kMaxAbsentSessionCount;
  for (ClientSession* session : std::views::reverse(sessions)) {
    const std::uint64_t start_id = session->record.identity().start_id();
    if (kept_ids.size() < max_kept_count) {
      kept_ids.insert(start_id);
    } else if (!kept_ids.contains(start_id)) {
      retire_cookie_base(session->record.identity(), start_id);
      discard_session(*session);
    }
  }
}

bool ClientTable::has_retired_start_id(const ClientIdentity& identity) const {
  return identity.start_id() != 0 && list_cookie_bases(identity).contains(identity.start_id());
}

bool ClientTable::may_be_forgotten(const ClientIdentity& identity) const {
  return identity.start_id() != 0 && std::ranges::any_of(sessions_, [&](const ClientSession& list) {
           return is_session_of(list, identity) &&
                  identity.start_id() <= list.record.max_forgotten_start_id();
         });
}

// Unlike a cookie base, a start id can return with a later start of the machine.
void ClientTable::reinstate_start_id(const ClientIdentity& identity) {
  for (ClientSession& list : sessions_) {
    if (!is_session_of(list, identity)) {
      continue;
    }
    auto& values = *list.record.mutable_retired_cookie_bases();
    const auto end = std::remove(values.begin(), values.end(), identity.start_id());
    if (end != values.end()) {
      values.erase(end, values.end());
      save_session(list);
    }
  }
}

void ClientTable::remove_user(ClientSession& session, std::uint64_t cookie_base) {
  auto& users = *session.record.mutable_user_cookie_bases();
  if (const auto user = std::ranges::find(users, cookie_base); user != users.end()) {
    users.erase(user);
    session.record.clear_has_unranked_user();
    save_session(session);
  }
}

void ClientTable::retire_users(ClientSession& session, std::uint64_t kept_cookie_base) {
  for (const std::uint64_t cookie_base :
       std::exchange(*session.record.mutable_user_cookie_bases(), {})) {
    if (cookie_base == kept_cookie_base) {
      session.record.add_user_cookie_bases(cookie_base);
    } else {
      retire_cookie_base(session.record.identity(), cookie_base);
    }
  }
}

// `identity` is that of the client's session.
void ClientTable::retire_cookie_base(const ClientIdentity& identity, std::uint64_t cookie_base) {
  const ClientIdentity list_identity = make_list_identity(identity);
  const auto lists = select_sessions(list_identity, is_released);
  ClientSession* previous = lists.empty() ? nullptr : lists.front();
  const bool is_full = previous != nullptr &&
                       previous->record.retired_cookie_bases_size() >= kMaxRetiredCookieBaseCount;
  ClientSession& list =
      previous == nullptr || is_full ? add_session(list_identity, 0, true) : *previous;
  ClientRecord& record = list.record;
  if (is_full) {
    record.set_max_retired_start_id(previous->record.max_retired_start_id());
    record.set_max_forgotten_start_id(record.max_retired_start_id());
  }
  record.add_retired_cookie_bases(cookie_base);
  record.set_max_retired_start_id(std::max(record.max_retired_start_id(), identity.start_id()));
  record.set_has_written(true);
  end_session(list, Departure::kSocketClosed);
  if (is_full) {
    // It becomes the fenced session of a client that any connection without a start id may belong
    // to.
    previous->record.clear_retired_cookie_bases();
    previous->record.mutable_identity()->clear_cookie_base();
    save_session(*previous);
  }
}

}  // namespace catena
