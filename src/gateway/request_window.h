#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "base/backoff.h"
#include "base/lifetime.h"
#include "gateway/gateway_context.h"
#include "gateway/guest_request.h"
#include "gateway/volume_credit.h"
#include "wire/volume.pb.h"

namespace catena {

// The numbered, unanswered messages of one volume in one direction, and the policy for sending them
// again. A new epoch or a closed connection resends at once. After a timeout or a refusal only one
// message probes the chain, with backoff, and the rest follow once it is answered.
class RequestWindow {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;
    // The fragment has left the window.
    virtual void finish_fragment(const Fragment& fragment, IoStatus status) = 0;
    virtual void dispatch_requests() = 0;
  };

  // `hop_count` is the usual number of servers that a message visits.
  RequestWindow(GatewayContext& context, const proto::Volume& volume, Handler& handler,
                int hop_count = 1);
  virtual ~RequestWindow() = default;

  [[nodiscard]] bool is_empty() const { return entries_.empty(); }
  // Returns when the oldest message was added, or TimePoint::max() if there is none. The wait for
  // a turn is no stall of the chain, so a paced message counts from its turn.
  [[nodiscard]] TimePoint get_oldest_start_time() const;
  // Returns whether a message has been refused or has lost its connection since the last answer.
  [[nodiscard]] bool is_interrupted() const {
    return is_interrupted_ && !is_empty() && !is_suspended_;
  }
  [[nodiscard]] bool is_suspended() const { return is_suspended_; }

  // `next_request` is the first that waits for this window, or null.
  void update_share_wait(const GuestRequest* next_request);
  // Returns for how long requests have waited for the VolumeCredit since the last call.
  Duration take_share_wait(TimePoint now);
  [[nodiscard]] std::uint64_t get_fragment_size() const { return credit_.get_fragment_size(); }

  // Keeps the messages but sends none, and they count as no stall.
  void suspend();
  void handle_new_epoch();
  void handle_connection_closed(NodeId server);
  // Called periodically while the window is not empty, so that no message needs its own timer.
  void check_timeouts(TimePoint now);
  void fail_all(IoStatus status);

 protected:
  struct Route {
    NodeId server = NodeId::kNone;
    NodeId reply_server = NodeId::kNone;
  };
  enum class State : std::uint8_t {
    kQueued,   // To be sent as soon as the transport's queue is short, or in the next turn.
    kSent,     //
    kRefused,  // To be sent once the chain has answered another message.
  };
  struct Entry {
    std::optional<Fragment> fragment;  // Absent in a ControlWindow.
    TimePoint start_time;
    TimePoint send_time;
    Route route;
    BacklogQueue::Charge charge;
    Epoch epoch = 0;  // To which it was last sent.
    std::uint32_t send_count = 0;
    std::uint32_t excluded_members = 0;  // Bit i excludes member i of the current epoch.
    State state = State::kQueued;
    bool is_on_preferred_route = false;
    bool was_refused = false;  // In this epoch.
  };
  using EntryMap = std::map<std::uint64_t, Entry>;

  // Returns the route for `entry`, or nullopt to skip it. `route_index` 0 is the preferred route.
  virtual std::optional<Route> get_route(const Entry& entry, int route_index) = 0;
  [[nodiscard]] virtual int get_route_count() const = 0;
  virtual void send_entry(std::uint64_t number, const Entry& entry) = 0;
  // An entry with a higher number is queued until earlier ones have finished.
  [[nodiscard]] virtual std::uint64_t get_max_sendable_number() const { return UINT64_MAX; }

  // Ends a suspension, and sends every message again.
  void resume_sending();
  [[nodiscard]] bool has_byte_capacity(const GuestRequest& request) const;
  void add_entry(std::uint64_t number, std::optional<Fragment> fragment, TimePoint now);
  // Sends the entry, or queues it if the transport's queue is long.
  void transmit_entry(EntryMap::value_type& item, TimePoint now);
  void refuse_entry(Entry& entry, Duration retry_after);
  // Like refuse_entry, for an entry whose number has its final reply.
  void renumber_entry(EntryMap::iterator position, std::uint64_t number);
  // Removes an entry that has its final reply, and passes its fragment to the handler.
  void finish_entry(EntryMap::iterator position, IoStatus status);
  // Removes an entry that has its final reply, and returns its fragment, which is still unfinished.
  Fragment extract_fragment(EntryMap::iterator position);

  GatewayContext& context_;
  const proto::Volume& volume_;
  EntryMap entries_;

 private:
  [[nodiscard]] bool is_new_to_chain(const Entry& entry) const;
  bool is_reachable(const Route& route);
  std::optional<Route> select_route(const Entry& entry, TimePoint now);
  [[nodiscard]] Duration get_min_probe_interval() const;
  bool may_be_queued(const Entry& entry, TimePoint now);
  bool should_keep_route(const Entry& probe);
  void rotate_route(TimePoint now);
  void transmit_all(State state);
  void start_backlog(TimePoint stall_start_time);
  void request_turn(TimePoint now);
  void send_backlog();
  void set_refused(Entry& entry, bool was_refused);
  void retry_refused_entries();
  void record_answer(const Entry& entry, IoStatus status);

  Handler& handler_;
  VolumeCredit credit_;

  int route_index_ = 0;
  TimePoint route_expiry_time_;  // The preferred route is then tried again.

  Duration smoothed_latency_{};
  // When the latest resent message that was answered was sent. Earlier messages may be lost.
  TimePoint recovery_time_;
  TimePoint next_probe_time_;
  Backoff probe_backoff_;

  bool is_suspended_ = false;
  bool is_interrupted_ = false;
  bool has_refused_entries_ = false;
  int refusal_round_count_ = 0;  // Since the last answer.
  Backoff refusal_backoff_;
  Timer refusal_timer_;

  bool has_unsendable_entries_ = false;  // See get_max_sendable_number.
  Backoff queue_backoff_;
  Timer queue_timer_;

  // Until then, messages draw on the credit of the BacklogQueue.
  TimePoint backlog_end_time_ = TimePoint::min();
  std::optional<std::uint64_t> turn_cost_;  // During a turn, what it has sent.
  Timer turn_timer_;                        // Runs while a turn is awaited, and bounds the wait.
  Lifetime turn_lifetime_;
};

}  // namespace catena
