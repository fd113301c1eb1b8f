#pragma once

#include <list>
#include <set>
#include <string>
#include <vector>

#include "gateway/client_session.h"
#include "gateway/counter_history.h"

namespace catena {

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
  // Returns the cookie bases of the anonymous clients that a connection of `identity` may belong
  // to. A client without one appears as 0.
  [[nodiscard]] std::set<std::uint64_t> list_cookie_bases(
      const proto::ClientIdentity& identity) const;
  // Returns the volume as `identity` must see it when it connects.
  [[nodiscard]] proto::VolumeSpec describe_volume(const proto::ClientIdentity& identity) const;

  // Notes by when the sessions and the attachment in `record`, which has just arrived, existed.
  void observe_record(const proto::Volume& record);
  void restore_session(const proto::ClientRecord& record);
  ClientSession& add_connection(const proto::ClientIdentity& identity);
  // Returns the session that the anonymous connection of `session` uses from now on. See
  // Attachment::set_cookie_base.
  ClientSession& set_cookie_base(ClientSession& session, std::uint64_t cookie_base);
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
  ClientSession& add_session(const proto::ClientIdentity& identity, std::uint32_t generation = 0,
                             bool is_fenced = false);
  ClientSession& resume_session(ClientSession& session, const proto::ClientIdentity& identity);
  void set_known_history(proto::ClientRecord& record, const proto::ClientIdentity& identity) const;
  [[nodiscard]] bool is_overtaken(const proto::ClientIdentity& identity,
                                  Duration reader_margin) const;
  [[nodiscard]] TimePoint get_connect_time(const proto::ClientIdentity& identity) const;
  void renew_session(ClientSession& session, const proto::ClientIdentity& identity,
                     Renewal renewal);
  [[nodiscard]] SessionGoal get_goal(const ClientSession& session) const;
  [[nodiscard]] bool is_known_fenced(const ClientSession& session) const;
  [[nodiscard]] bool is_preferred(const ClientSession& session) const;
  [[nodiscard]] bool is_fence_writer(const ClientSession& session) const;
  [[nodiscard]] bool has_other_writer() const;
  void update_record(ClientSession& session);
  void end_session(ClientSession& session, Departure departure);
  void set_state(ClientSession& session, proto::ClientRecord::State state);
  void save_session(ClientSession& session);
  void watch_process(ClientSession& session, Duration delay);
  [[nodiscard]] bool is_removable(const ClientSession& session) const;
  void remove_sessions();

  // In anonymous_clients.cc.
  ClientSession& connect_anonymous_client(const proto::ClientIdentity& identity);
  [[nodiscard]] std::uint32_t get_write_order(const ClientSession& session) const;
  [[nodiscard]] const ClientSession* find_moved_client(const proto::ClientIdentity& identity) const;
  ClientSession& add_successor(const proto::ClientIdentity& identity,
                               const proto::ClientRecord& predecessor);
  ClientSession& add_moved_client(const proto::ClientIdentity& identity,
                                  const ClientSession& predecessor);
  ClientSession& merge_absent_sessions(const proto::ClientIdentity& identity,
                                       const std::vector<ClientSession*>& absent);
  void resume_anonymous_session(ClientSession& session, const proto::ClientIdentity& identity);
  void record_counter_cookies(ClientSession& session);
  void handle_anonymous_write(ClientSession& session);
  void confirm_anonymous_session(ClientSession& session);
  void supersede_other_addresses(ClientSession& writer);
  // Returns whether the record is still needed.
  bool release_anonymous_session(ClientSession& session, Departure departure);
  // Ends a session whose clients another record stands for, or none needs to.
  void discard_session(ClientSession& session);
  void end_redundant_session(ClientSession& session);
  void limit_absent_sessions(const proto::ClientIdentity& identity);
  void make_exclusive(ClientSession& session);
  void limit_absent_addresses(const proto::ClientIdentity& identity);
  void limit_absent_start_ids(const proto::ClientIdentity& identity);
  [[nodiscard]] bool has_retired_start_id(const proto::ClientIdentity& identity) const;
  [[nodiscard]] bool may_be_forgotten(const proto::ClientIdentity& identity) const;
  void reinstate_start_id(const proto::ClientIdentity& identity);
  void remove_user(ClientSession& session, std::uint64_t cookie_base);
  void retire_users(ClientSession& session, std::uint64_t kept_cookie_base);
  void retire_cookie_base(const proto::ClientIdentity& identity, std::uint64_t cookie_base);

  GatewayContext& context_;
  const proto::Volume& volume_;
  RequestWindow::Handler& handler_;
  std::list<ClientSession> sessions_;
  // Programs that are older than this gateway process, and have ended their sessions in it.
  std::set<std::string> closed_programs_;
  CounterHistory session_versions_;  // Of the chain's session table.
  CounterHistory attachment_sequences_;
  std::uint32_t undated_session_version_ = 0;  // See Volume.is_session_version_undated.
  std::uint32_t last_generation_ = 0;  // The highest of the sessions that this table has opened.
  Timer removal_timer_;
};

}  // namespace catena
