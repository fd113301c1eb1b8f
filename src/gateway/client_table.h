#pragma once

#include <list>

#include "gateway/client_session.h"

namespace catena {

enum class DisconnectReason : std::uint8_t {
  kRequested,     // NBD_CMD_DISC.
  kSocketClosed,  // By the client, without NBD_CMD_DISC.
  kInterrupted,   // By the gateway.
};

// The clients of one volume on one gateway. It decides which client a connection belongs to, and
// when a client gives the volume up or ends.
class ClientTable {
 public:
  ClientTable(GatewayContext& context, const proto::Volume& volume, ClientSession::Handler& handler)
      : context_(context), volume_(volume), handler_(handler), removal_timer_(context.loop) {}

  // Oldest first. Only take_idle_records removes a session inside its call.
  std::list<ClientSession>& get_sessions() { return sessions_; }
  [[nodiscard]] bool is_empty() const { return sessions_.empty(); }
  // Returns whether a connection of `identity` may be a reconnect to this volume.
  [[nodiscard]] bool is_bound(const proto::ClientIdentity& identity) const;
  // Returns whether `identity` is a client that has last opened this volume as `name`.
  [[nodiscard]] bool has_used_name(const proto::ClientIdentity& identity,
                                   const std::string& name) const;
  // Returns whether `identity` is a client whose use of this volume is recorded from its start.
  [[nodiscard]] bool has_known_client(const proto::ClientIdentity& identity) const;
  // Returns the volume as `identity` must see it when it connects.
  [[nodiscard]] proto::VolumeSpec describe_volume(const proto::ClientIdentity& identity) const;
  // Returns null unless `client_number` is that of a client which is not rolled back.
  ClientSession* find_numbered_client(std::uint64_t client_number);
  // Returns the newest client that has not given the volume up, or null.
  ClientSession* find_newest_client();
  // Returns UNKNOWN while the owner may be a client of another shard, or one that is not imported
  // yet.
  proto::OwnerQuery::State check_owner(std::uint64_t client_number);

  void restore_session(const proto::ClientRecord& record);
  // For a deleted volume. Removes the sessions that only wait for their process, but not their
  // saved records.
  std::vector<proto::ClientRecord> take_idle_records();
  // Returns whether an NVMe host is connected.
  [[nodiscard]] bool has_connected_export() const;
  // Returns whether it has attached clients, and all are NVMe exports.
  [[nodiscard]] bool has_only_exports() const;
  ClientSession& add_connection(const proto::ClientIdentity& identity);
  void remove_connection(ClientSession& session, const std::string& socket,
                         DisconnectReason reason);
  // Advances every session, and schedules the removal of those that have ended.
  void update_sessions();

 private:
  // Returns the session whose exited process may have forked `identity`, or null.
  ClientSession* find_parent_session(const proto::ClientIdentity& identity);
  // `parent` may be null.
  ClientSession& add_session(const proto::ClientIdentity& identity, const ClientSession* parent);
  [[nodiscard]] proto::VolumeSpec describe_opened_volume(
      const proto::ClientIdentity& identity) const;
  void resume_session(ClientSession& session, const proto::ClientIdentity& identity);
  void detach_session(ClientSession& session, proto::ClientRecord::State state);
  void watch_process(ClientSession& session);
  // Detaches a client whose processes have exited. Returns whether it is still attached.
  bool check_process(ClientSession& session);
  void erase_exited_siblings(ClientSession& session);
  void handle_exit(ClientSession& session);
  void handle_forks(ClientSession& session, const std::vector<proto::ClientIdentity>& forks);
  void remove_sessions();

  GatewayContext& context_;
  const proto::Volume& volume_;
  ClientSession::Handler& handler_;
  std::list<ClientSession> sessions_;
  Timer removal_timer_;
};

// Returns whether a client of which `store` has no record may have used a volume before.
inline bool may_have_unrecorded_past(const proto::ClientIdentity& identity,
                                     const ClientStore& store) {
  return !is_identified(identity) || identity.start_time() < store.get_start_time();
}

}  // namespace catena
