#pragma once

#include <memory>
#include <optional>

#include "front_end/request_memory.h"
#include "gateway/attachment.h"
#include "io/stream.h"
#include "nbd/backlog.h"
#include "nbd/keepalive.h"
#include "nbd/negotiation.h"
#include "nbd/reply_writer.h"

namespace catena::nbd {

// One connection in the transmission phase. It stops reading its socket while too many requests or
// reply bytes are outstanding, and while its next request waits for the MemoryBudget.
class Connection final : private StreamHandler, private MemoryBudget::GrantHandler {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;
    // Called when a connection of the volume has released its attachment.
    virtual void start_waiting_connections(VolumeId volume) = 0;
    // Returns the oldest first.
    virtual const std::vector<std::unique_ptr<Connection>>& get_connections(VolumeId volume) = 0;
    // Returns false if the connections have logged too many lines recently.
    virtual bool has_log_budget() = 0;
    // Destroys the connection.
    virtual void remove_connection(Connection* connection) = 0;
  };

  // Reads no request before start. `volume` is what the client has been told.
  Connection(UringLoop& loop, DetachedStream stream, ClientState state, proto::VolumeSpec volume,
             MemoryBudget& memory_budget, FrontEndStatistics& statistics, Handler& handler);

  // Disconnects if `attachment` is null.
  void attach(std::unique_ptr<Attachment> attachment);
  void start();

  [[nodiscard]] bool was_attached() const { return was_attached_; }
  [[nodiscard]] bool has_started() const { return has_started_; }
  // Returns whether the end of this connection decides which session `later` gets.
  [[nodiscard]] bool may_pass_session_to(const Connection& later);
  // Returns whether `later` may not start yet.
  [[nodiscard]] bool must_precede(const Connection& later);
  // Makes the writes of `successor` wait for the requests that its client has sent here. A TCP
  // client may have abandoned them without any sign, because its FIN waits behind them or was lost.
  void mark_backlog(Connection& successor);
  // See StalledClientDetector.
  bool check_stalled();
  [[nodiscard]] bool has_dead_client_host() const {
    return state_.principal && !is_identified(state_.identity) &&
           is_client_host_dead(stream_.get_socket());
  }
  [[nodiscard]] VolumeId get_volume_id() const { return volume_.id(); }
  [[nodiscard]] const ClientState& get_state() const { return state_; }

 private:
  void handle_input() override;
  void handle_output_sent() override;
  bool handle_hangup(ByteSpan input) override;
  void handle_close(const Error& reason) override;
  void handle_memory_granted() override;
  bool prepare_queued_request() override;
  void handle_spec_changed();

  // Returns whether the client has left, although not all that it sent may have been executed.
  [[nodiscard]] bool is_disconnecting() const;
  [[nodiscard]] bool has_client_closed_socket() const;
  [[nodiscard]] bool poll_socket(short events) const;
  [[nodiscard]] bool has_capacity() const;
  void resume_if_possible();
  // Returns false if it needs more input.
  bool read_request();
  // Returns the first unstarted request that `predicate` selects. `input` is the stream's.
  [[nodiscard]] std::optional<Request> find_unread_request(ByteSpan input,
                                                           bool (*predicate)(Command)) const;
  // Reads ahead. Returns whether the input of the stream may have a write that has not started.
  bool may_have_unread_write();
  // For a client that has left. Returns false if it has sent no write.
  bool may_still_write();
  // Returns false, and pauses the connection, while pending_request_ waits for memory.
  bool reserve_memory();
  MemoryBudget::Reservation take_pending_memory();

  // In write_order.cc.
  // Returns false, and closes the connection, if `request` may not write any more.
  bool check_write_order(const Request& request);
  // Returns false, and pauses the connection, while the write pending_request_ may not start.
  bool check_predecessors();
  // Returns whether no earlier sibling has a marked backlog. Only replies wait for that, because
  // its writes may as well be later ones.
  bool check_proxy_backlogs();
  // Returns whether the writes that reached the siblings before pending_request_ have started.
  bool check_earlier_writes();
  // Returns whether `other` is a sibling that may have unread writes.
  [[nodiscard]] bool has_competing_backlog(const Connection& other) const;
  // Returns whether the next request is a write that was incomplete, and so not abandoned, when the
  // socket had the bytes up to `position`.
  [[nodiscard]] bool was_sending_write(std::uint64_t position) const;
  void record_arrivals();
  // Calls record_arrivals periodically while this connection is paused and has a sibling.
  void start_arrival_timer();
  void wait_for_predecessors(Duration delay);
  void wake_waiting_siblings();
  // Returns whether `other` reads requests for the same session.
  [[nodiscard]] bool is_sibling(const Connection& other) const;
  // Returns whether a proxy may still hold writes from before the last mark_backlog.
  bool has_marked_backlog();
  // The client may have sent a write again because its original waits on a sibling. Once answered,
  // it may overwrite the range, so the reply waits until the original has started.
  void release_write_replies();
  void send_held_replies(std::size_t reply_count);

  std::optional<Buffer> read_write_payload(std::size_t length);
  // Returns an empty string for a valid request.
  [[nodiscard]] std::string describe_request_error(const Request& request) const;
  void execute_request(const Request& request, Buffer payload);
  void execute_write_zeroes(const Request& request);
  Attachment::Completion make_completion(const Request& request);
  void finish_request(const Request& request, TimePoint start_time, const IoResult& result,
                      MemoryBudget::Reservation memory, std::size_t sent_bytes = 0);
  void send_error(const Request& request, ErrorNumber error, std::string_view message);

  // In split_request.cc.
  // Limits pending_request_ to one extent, which fits the private pool, while memory is blocked.
  void limit_block_status();
  [[nodiscard]] bool must_split_request() const;
  // Returns whether the output ends inside a message, so that no other reply may be sent.
  [[nodiscard]] bool has_incomplete_reply() const;
  // Returns false if it needs more input.
  bool start_request_part();
  void finish_request_part(const IoResult& result, MemoryBudget::Reservation memory);

  // Ends the session's use by this connection, once its requests are answered.
  void disconnect_cleanly();
  // Answers the requests in progress and closes the socket, keeping the session.
  void disconnect_for_reconnect();
  void close_stream();

  UringLoop& loop_;
  FrontEndStatistics& statistics_;
  Handler& handler_;
  ClientState state_;
  proto::VolumeSpec volume_;
  Stream stream_;
  ReplyWriter writer_;
  std::unique_ptr<Attachment> attachment_;

  enum class Phase : std::uint8_t { kServing, kDraining, kClosingAttachment, kClosingStream };
  Phase phase_ = Phase::kServing;
  bool was_attached_ = false;
  bool has_started_ = false;
  bool is_paused_ = true;
  bool is_stream_closed_ = false;
  bool has_logged_failure_ = false;

  TimePoint resume_time_ = TimePoint::min();      // When reading last resumed after backpressure.
  TimePoint completion_time_ = TimePoint::min();  // Of the last request.
  std::uint64_t received_bytes_ = 0;
  std::uint64_t transferred_bytes_ = 0;  // Of reads and writes; at least a block for each request.
  std::uint64_t backlog_end_ = 0;        // A value of transferred_bytes_.
  std::shared_ptr<Backlog> backlog_;     // Null after Phase::kServing.
  bool may_write_ = false;
  bool has_passed_proxy_backlogs_ = false;
  Timer predecessor_timer_;
  bool is_write_ordered_ = false;  // pending_request_ has passed check_earlier_writes.
  Timer arrival_timer_{loop_};

  std::vector<Request> held_replies_;    // The successful writes that are not answered yet.
  std::size_t barrier_reply_count_ = 0;  // The first of them, which wait for reply_barrier_.
  BacklogBarrier reply_barrier_;
  Timer reply_timer_;

  std::optional<Request> pending_request_;  // It waits for a predecessor, memory or its payload.
  std::size_t discarded_byte_count_ = 0;    // Of the payload of an oversized write.
  std::size_t request_count_ = 0;
  struct SplitRequest {
    TimePoint start_time;
    std::size_t started_bytes = 0;
    std::size_t part_length = 0;  // Of the part that has memory.
    IoResult result;              // Of the first part that failed.
    bool has_incomplete_reply = false;
  };
  std::optional<SplitRequest> split_request_;  // The progress of pending_request_.
  Timer part_timer_{loop_};

  MemoryBudget::Account memory_account_;
  std::optional<MemoryBudget::Reservation> pending_memory_;  // Of pending_request_.
  bool is_waiting_for_memory_ = false;
  std::uint64_t last_write_end_ = 0;  // A value of received_bytes_.
  ReplyMemory reply_memory_{stream_};
  StalledClientDetector stall_detector_;
};

}  // namespace catena::nbd
