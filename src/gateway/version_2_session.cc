// Until the format gate opens, a ClientSession writes through a session of wire version 2. The
// chain then orders the clients by when their sessions were opened, and the newest writer wins.
#include "gateway/client_session.h"

namespace catena {

void ClientSession::advance_session() {
  if (record.is_rolled_back() || (has_unknown_past() && record.generation() == 0)) {
    may_own_ = false;  // Any session that it opened would be the newest.
    if (record.open_epoch() == 0 && volume_.epoch() != 0) {
      record.set_open_epoch(volume_.epoch());
      save_record();
    }
  } else if (is_attached()) {
    if (!can_write() && (record.open_epoch() == 0 || has_waiting_write()) && !has_unknown_past()) {
      send_session_operation(SessionOperation::kOpen);
    }
  } else if (may_own_ && write_window.is_empty()) {
    // Closing requires the session's token, which only an opening by this process provides.
    send_session_operation(can_write() ? SessionOperation::kClose : SessionOperation::kOpen);
  }
  if (has_unknown_past() && !waiting_writes.empty()) {
    refusal_cause_ =
        "this client may be outdated, and the upgrade of the cluster is not finished; restart it "
        "on the Unix socket of a local gateway";
    handler_.cancel_writes(*this, IoStatus::kNotOwner);
  }
}

void ClientSession::send_session_operation(SessionOperation operation) {
  may_own_ = true;
  write_window.suspend();
  if (operation == SessionOperation::kOpen) {
    write_window.replace_token();  // A late success of an earlier attempt is then ignored.
  }
  control_window.send_request(
      SessionRequest{.session_token = write_window.get_token(),
                     .operation = operation,
                     .table_version = static_cast<std::uint32_t>(table_version_),
                     .client = record.id(),
                     .generation = record.generation()});
}

void ClientSession::handle_reply(const SessionReply& reply) {
  if (reply.status == ReplyStatus::kFormatChanged) {
    return;
  }
  if (reply.status == ReplyStatus::kNotOwner) {
    table_version_ = reply.table_version;
  } else if (reply.operation == SessionOperation::kClose) {
    may_own_ = false;
  } else if (!record.is_rolled_back()) {
    refusal_cause_ = "a newer client has written to the volume; restart this one";
    if (reply.generation != record.generation() || record.open_epoch() == 0) {
      if (reply.generation == 0) {
        record.set_first_access_index(0);  // It is fenced from its start.
      } else {
        record.set_generation(reply.generation);
      }
      if (record.open_epoch() == 0) {
        record.set_open_epoch(reply.epoch);
      }
      save_record();
    }
    write_window.resume(std::nullopt);
  }
}

}  // namespace catena
