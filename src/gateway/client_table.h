#pragma once

#include <list>
#include <set>
#include <string>

#include "base/lifetime.h"
#include "gateway/client_record.pb.h"
#include "gateway/write_window.h"

namespace catena {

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
  bool is_interrupted = false;  // A connection was lost, so the client is expected to return.
  // A connection has ended without NBD_CMD_DISC. Until then, a process that connects again does so
  // on purpose.
  bool was_interrupted = false;
  // Set while a connection has resumed the session and has not written. It may be another one than
  // that which was lost, so its disconnect does not end the session.
  bool is_unconfirmed = false;
  // The same for a fence that the session had when its client closed the socket.
  bool has_inherited_fence = false;
  // An anonymous connection has taken the place of a client that may still return.
  bool may_have_other_owner = false;
  // Set until its first request if an anonymous connection has got the fence of another one.
  std::optional<TimePoint> assumed_fence_time;
  bool has_succeeded = false;  // A write has, since the last connection started.
  Timer process_timer;
  Lifetime lifetime;
};

enum class Departure : std::uint8_t {
  kDisconnected,  // NBD_CMD_DISC.
  kSocketClosed,  // By the client, without NBD_CMD_DISC.
  kInterrupted,   // By the gateway or the network.
};

// The clients of one volume on one gateway. It decides which session a connection belongs to and
// when a session ends, and keeps the ClientStore up to date.
class ClientTable {
 public:
  ClientTable(GatewayContext& context, const proto::Volume& volume, RequestWindow::Handler& handler)
      : context_(context), volume_(volume), handler_(handler), removal_timer_(context.loop) {}

  // Oldest first. No session is removed inside a call of this class.
  std::list<ClientSession>& get_sessions() { return sessions_; }
  [[nodiscard]] bool is_empty() const { return sessions_.empty(); }
  // Returns whether a connection of `identity` may be a reconnect to this volume.
  [[nodiscard]] bool is_bound(const proto::ClientIdentity& identity) const;
  // Returns the volume as `identity` must see it when it connects.
  [[nodiscard]] proto::VolumeSpec describe_volume(const proto::ClientIdentity& identity) const;

  // `version` is that of the chain's session table, as the config leader has last reported it.
  void set_known_session_version(std::uint32_t version) { known_session_version_ = version; }
  void restore_session(const proto::ClientRecord& record);
  ClientSession& add_connection(const proto::ClientIdentity& identity);
  void remove_connection(ClientSession& session, Departure departure);
  void handle_read_submitted(ClientSession& session, Interval range);
  void handle_write_submitted(ClientSession& session);
  void handle_write_succeeded(ClientSession& session);
  // Opens and closes the sessions in the chain, as their states require.
  void update_sessions();

 private:
  [[nodiscard]] proto::ClientIdentity resolve_identity(proto::ClientIdentity identity) const;
  // Returns the sessions of `identity` that `predicate` selects, the lowest generation first.
  std::vector<ClientSession*> select_sessions(const proto::ClientIdentity& identity,
                                              bool (*predicate)(const ClientSession&));
  ClientSession& connect_anonymous_client(const proto::ClientIdentity& identity);
  ClientSession& add_session(const proto::ClientIdentity& identity, std::uint32_t generation = 0,
                             bool is_fenced = false);
  ClientSession& resume_session(ClientSession& session, const proto::ClientIdentity& identity);
  void set_known_history(proto::ClientRecord& record, const proto::ClientIdentity& identity) const;
  [[nodiscard]] TimePoint get_connect_time(const proto::ClientIdentity& identity) const;
  void end_redundant_session(ClientSession& session);
  void update_record(ClientSession& session);
  void end_session(ClientSession& session, Departure departure);
  void set_state(ClientSession& session, proto::ClientRecord::State state);
  void save_session(ClientSession& session);
  void watch_process(ClientSession& session, Duration delay);
  [[nodiscard]] bool is_removable(const ClientSession& session) const;
  void remove_sessions();

  GatewayContext& context_;
  const proto::Volume& volume_;
  RequestWindow::Handler& handler_;
  std::list<ClientSession> sessions_;
  // Programs that are older than this gateway process, and have ended their sessions in it.
  std::set<std::string> closed_programs_;
  std::uint32_t known_session_version_ = 0;
  std::uint32_t last_generation_ = 0;  // The highest of the sessions that this table has opened.
  Timer removal_timer_;
};

}  // namespace catena
