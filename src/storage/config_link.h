#pragma once

#include <cstdint>

#include "base/backoff.h"
#include "io/event_loop.h"
#include "io/transport.h"
#include "storage/storage_options.h"
#include "wire/server.pb.h"

namespace catena {

// A storage server's heartbeats, and its knowledge of which config replica leads.
class ConfigLink {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;

    // Adds the state of the server.
    virtual void fill_heartbeat(proto::Heartbeat& heartbeat) = 0;
    // Repeated with backoff for as long as the leader asks.
    virtual void register_server() = 0;
    virtual void handle_stop_permission() = 0;
  };

  ConfigLink(EventLoop& loop, Transport& transport, const StorageOptions& options,
             Listener& listener);

  void handle_heartbeat_reply(NodeId sender, const proto::HeartbeatReply& reply);
  void handle_registration_reply(const proto::RegistrationReply& reply);
  void handle_connection_closed(NodeId peer, Lane lane);
  // Records that `sender` acts as the leader of `term`.
  void observe_leader(NodeId sender, std::uint64_t term);
  // Sends a heartbeat ahead of its schedule.
  void send_heartbeat();
  // Like send_heartbeat, at a bounded rate. The next periodic heartbeat follows in any case.
  void send_early_heartbeat();
  // Drops the message if no leader is known.
  void send_to_leader(MessageType type, const google::protobuf::MessageLite& message,
                      Lane lane = Lane::kBulk);

  [[nodiscard]] std::uint64_t get_incarnation() const { return incarnation_; }
  // Returns whether a leader has answered recently.
  [[nodiscard]] bool has_leader() const;
  [[nodiscard]] bool is_leader_backlogged() const { return is_leader_backlogged_ && has_leader(); }

 private:
  // Returns whether no config replica has answered for a while.
  [[nodiscard]] bool is_isolated() const;
  void renew_leader_deadline();
  void schedule_heartbeat(Duration delay);
  void schedule_registration(Duration delay);
  [[nodiscard]] proto::Heartbeat make_heartbeat();

  EventLoop& loop_;
  Transport& transport_;
  const StorageOptions& options_;
  Listener& listener_;
  std::uint64_t incarnation_;
  Duration heartbeat_interval_;

  NodeId leader_ = NodeId::kNone;
  std::uint64_t leader_term_ = 0;
  TimePoint leader_deadline_ = TimePoint::min();
  TimePoint reply_time_ = loop_.get_time();  // Of any replica.
  TimePoint isolation_end_time_ = TimePoint::min();
  Duration response_delay_ = 0ns;  // Since the last heartbeat.
  bool is_leader_backlogged_ = false;
  TimePoint next_early_heartbeat_time_ = TimePoint::min();
  Timer heartbeat_timer_;

  Timer registration_timer_;
  TimePoint next_registration_time_ = TimePoint::min();
  Backoff registration_backoff_{1s, 8s};
};

}  // namespace catena
