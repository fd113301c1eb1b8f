#pragma once

#include "base/lifetime.h"
#include "gateway/client_record.pb.h"
#include "gateway/write_window.h"

namespace catena {

struct AnonymousConnection {
  proto::ClientIdentity identity;
  bool is_first_owner = false;  // Its session stands for no earlier client.
  // No earlier client that it may be has an unknown cookie base.
  bool has_only_counter_predecessors = true;
  bool has_read = false;
  bool has_written = false;
  bool has_read_partition_table = false;  // As its first request, as a starting QEMU does.
};

// One client's session on one volume. All connections of the client share it, and it outlasts them
// and the gateway process for as long as the client may return.
struct ClientSession {
  ClientSession(GatewayContext& context, const proto::Volume& volume,
                RequestWindow::Handler& handler, proto::ClientRecord initial_record);

  // No request is sent before the record is durable: a restarted gateway would take the client
  // for a new one.
  [[nodiscard]] bool is_saved() const { return pending_save_count == 0; }

  proto::ClientRecord record;
  WriteWindow write_window;
  GuestRequestList waiting_writes;  // The first request may have fragments in the window.
  GuestRequestList held_reads;      // Until is_saved.

  std::size_t connection_count = 0;
  std::size_t reference_count = 0;  // Includes the attachments that have disconnected cleanly.
  std::size_t pending_save_count = 0;
  TimePoint unsaved_time;                // Since when pending_save_count has been nonzero.
  std::vector<Callback> save_callbacks;  // Run when it reaches zero.
  bool is_interrupted = false;  // A connection was lost, so the client is expected to return.
  // A connection has ended without NBD_CMD_DISC. Until then, a process that connects again does so
  // on purpose.
  bool was_interrupted = false;
  // Set while a connection has resumed the session and has not written. It may be another one than
  // that which was lost, so its disconnect does not end the session.
  bool is_unconfirmed = false;
  // The same for the generation of an anonymous client that has closed its socket.
  bool has_inherited_generation = false;
  // An anonymous connection has taken the place of a client that may still return.
  bool may_have_other_owner = false;
  AnonymousConnection anonymous_connection;  // The last one.
  bool has_succeeded = false;                // A write has, since the last connection started.
  std::uint32_t last_fence_generation = 0;   // Of the volume, when a write last succeeded.
  std::uint64_t departure_attachment_sequence = 0;  // When the last connection ended.
  bool has_missed_attachment = false;  // `volume attach` has named this gateway since then.
  Timer process_timer;
  Lifetime lifetime;
};

inline bool is_anonymous(const proto::ClientIdentity& identity) {
  return identity.process().empty();
}
inline bool is_pinned(const proto::ClientIdentity& identity) {
  return identity.pinned_volume_id() != 0;
}
inline bool is_released(const ClientSession& session) {
  return session.record.state() == proto::ClientRecord::RELEASED;
}

// Compares anonymous clients only by their credential or user.
bool is_session_of(const ClientSession& session, const proto::ClientIdentity& identity);
// Also compares their start ids and implementations.
bool has_same_arguments(const ClientSession& session, const proto::ClientIdentity& identity);
// Also compares their cookie bases or else their addresses.
bool may_belong_to(const ClientSession& session, const proto::ClientIdentity& identity);
// Is highest for the newest session. One without a generation is about to get the highest.
std::uint32_t get_age_order(const ClientSession& session);
// Orders sessions by the right to write.
std::uint32_t get_rank(const ClientSession* session);

}  // namespace catena
