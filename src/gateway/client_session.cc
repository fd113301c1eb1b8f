#include "gateway/client_session.h"

#include <algorithm>

namespace catena {

using proto::ClientIdentity;
using proto::ClientRecord;

ClientSession::ClientSession(GatewayContext& context, const proto::Volume& volume,
                             RequestWindow::Handler& handler, ClientRecord initial_record)
    : record(std::move(initial_record)),
      write_window(context, volume, handler, record),
      process_timer(context.loop) {}

bool is_session_of(const ClientSession& session, const ClientIdentity& identity) {
  const ClientIdentity& owner = session.record.identity();
  if (session.record.state() == ClientRecord::ENDED) {
    return false;
  }
  if (is_anonymous(identity)) {
    return (owner.program() == identity.program() ||
            (!owner.credential().empty() && owner.credential() == identity.credential())) &&
           is_pinned(owner) == is_pinned(identity);
  }
  // A daemon's program changes when the process that forked it exits.
  return owner.program() == identity.program() || owner.process() == identity.process();
}

bool has_same_arguments(const ClientSession& session, const ClientIdentity& identity) {
  const ClientIdentity& owner = session.record.identity();
  return is_session_of(session, identity) && owner.start_id() == identity.start_id() &&
         (owner.implementation() == identity.implementation() ||
          owner.implementation() == ClientIdentity::UNKNOWN ||
          identity.implementation() == ClientIdentity::UNKNOWN);
}

bool may_belong_to(const ClientSession& session, const ClientIdentity& identity) {
  const ClientIdentity& owner = session.record.identity();
  if (std::ranges::count(session.record.user_cookie_bases(), identity.cookie_base()) != 0) {
    return is_session_of(session, identity);
  }
  return has_same_arguments(session, identity) && owner.cookie_base() == identity.cookie_base() &&
         (!is_anonymous(identity) || identity.cookie_base() != 0 ||
          session.record.matches_any_address() || owner.program() == identity.program());
}

std::uint32_t get_age_order(const ClientSession& session) {
  const std::uint32_t generation = session.write_window.get_generation();
  return generation == 0 ? UINT32_MAX : generation;
}

std::uint32_t get_rank(const ClientSession* session) {
  return session->record.is_fenced() ? 0 : get_age_order(*session);
}

}  // namespace catena
