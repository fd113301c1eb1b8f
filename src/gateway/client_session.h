#pragma once

#include <string>
#include <vector>

#include "base/lifetime.h"
#include "gateway/client_identity.h"
#include "gateway/client_past.h"
#include "gateway/control_window.h"
#include "gateway/write_window.h"

namespace catena {

struct CloneWrite;

// One client's dealings with the chain of one volume: its open record, its first access, and the
// acquisition and release of the volume. All connections of the client share it, and it outlasts
// them and the gateway process for as long as the client may return. It knows no block protocol.
class ClientSession {
 public:
  class Handler : public RequestWindow::Handler {
   public:
    // Returns whether a connection of the client is open and has not begun to disconnect.
    [[nodiscard]] virtual bool has_active_connection(const ClientSession& session) const = 0;
    // Returns whether `request` may start. Otherwise it renews the lease, and dispatches again.
    virtual bool check_credential_lease(const GuestRequest& /*request*/) { return true; }
    // Fails the client's waiting_writes, and completes none inside this call.
    virtual void cancel_writes(ClientSession& session, IoStatus status) = 0;
    // Calls mark_rolled_back, and fails the reads of the client.
    virtual void fail_rolled_back_client(ClientSession& session) = 0;
    // Asks for the writer's host name and returns true, unless that is known.
    virtual bool request_host(const proto::Writer& writer) = 0;
    // Returns the writer's process and host, for a message.
    virtual std::string describe_writer(const proto::Writer& writer) = 0;
  };
  // Receives the description of the client that has got the handover, or kFailedPrecondition if the
  // owner table no longer has the expected version.
  using HandoverCallback = std::move_only_function<void(Result<std::string>)>;

  ClientSession(GatewayContext& context, const proto::Volume& volume, Handler& handler,
                proto::ClientRecord initial_record);
  ClientSession(const ClientSession&) = delete;
  ClientSession& operator=(const ClientSession&) = delete;
  ~ClientSession();

  // For a client of an earlier gateway process, which may have acquired the volume for it.
  void mark_restored();
  // Sends the next request that the client's state and its waiting requests need, if none is
  // undecided. Completes no request of a connection.
  void advance();
  void save_record();
  // Tells the host's other gateways of a change of the record or of the connections. A failure
  // leaves them the last record, which has the client's number and first access.
  void publish_record();
  void handle_submitted_write();
  // Runs `callback` in a later call of advance, once is_open or the volume is deleted.
  void add_open_callback(Callback callback);
  void request_handover(std::optional<std::uint64_t> owner_version, HandoverCallback callback);
  // Records that the chain has found the client current, for a request of `start_time`.
  void mark_current(TimePoint start_time);
  // Asks the chain whether the client is outdated. `callback` may run inside any call.
  void add_flush(Attachment::Completion callback) {
    waiting_flushes_.push_back(std::move(callback));
  }
  // From now on the client neither reads nor writes.
  void mark_rolled_back();
  // For a rolled-back client whose number the chain has given to another, which it must not
  // release.
  void skip_release() { may_own_ = false; }
  void handle_deletion();

  void handle_reply(const proto::OwnershipReply& reply);
  void handle_reply(const SessionReply& reply);

  // Nothing rests on a change of the record before it is durable.
  [[nodiscard]] bool is_saved() const { return pending_save_count_ == 0; }
  [[nodiscard]] bool is_open() const { return record.open_epoch() != 0 && is_saved(); }
  [[nodiscard]] bool has_unknown_past() const {
    return record.has_first_access_index() && record.first_access_index() == 0;
  }
  [[nodiscard]] bool can_read(const GuestRequest& request) const;
  [[nodiscard]] bool needs_flush_confirmation() const;
  [[nodiscard]] bool can_write() const { return !write_window.is_suspended(); }
  // No write may be sent meanwhile.
  [[nodiscard]] bool is_awaiting_handover() const { return !handovers_.empty(); }
  // Returns whether its writes wait for another client's release.
  [[nodiscard]] bool is_held() const { return held_time_.has_value(); }
  // Returns since when an open callback has waited, or TimePoint::max().
  [[nodiscard]] TimePoint get_open_wait_time() const {
    return open_callbacks_.empty() ? TimePoint::max() : open_wait_time_;
  }
  [[nodiscard]] Duration get_held_duration() const { return held_duration_; }
  // Returns whether the chain may have it as the owner, or may have its session of version 2.
  [[nodiscard]] bool may_own() const { return may_own_; }
  [[nodiscard]] bool is_idle() const {
    return !may_own_ && control_window.is_empty() && write_window.is_empty();
  }
  // Explains the last write that has failed with IoStatus::kNotOwner.
  [[nodiscard]] const std::string& get_refusal_cause() const { return refusal_cause_; }

  proto::ClientRecord record;
  ControlWindow control_window;
  WriteWindow write_window;
  GuestRequestList waiting_writes;  // Any request may have fragments in the window.
  GuestRequestList waiting_reads;   // Until can_read.
  std::shared_ptr<std::list<CloneWrite>> clone_writes;  // See CloneAttachment.

  // These belong to the ClientTable.
  std::size_t connection_count = 0;
  std::vector<std::string> sockets;  // The ClientIdentity::socket of each connection.
  TimePoint connect_time;            // Since which it has had a connection.
  std::size_t reference_count = 0;   // Includes the attachments that have disconnected cleanly.
  bool is_interrupted = false;       // A connection was lost, so the client is expected to return.
  bool was_disconnected = false;     // A connection has ended without NBD_CMD_DISC.
  std::shared_ptr<Callback> exit_callback;  // While the exit of its process is awaited.
  std::shared_ptr<ClientStore::ForksCallback> forks_callback;  // While its forks are searched.

 private:
  struct PendingHandover {
    std::optional<std::uint64_t> owner_version;  // See proto::Handover.
    HandoverCallback callback;
  };

  // Fails those that expect another version than `owner_version`.
  void refuse_outdated_handovers(std::uint64_t owner_version);
  [[nodiscard]] bool is_attached() const {
    return record.state() == proto::ClientRecord::ATTACHED && !record.is_rolled_back();
  }
  [[nodiscard]] bool has_waiting_write() const {
    return !can_write() && ((!waiting_writes.empty() && !volume_.spec().is_read_only()) ||
                            !write_window.is_empty());
  }
  [[nodiscard]] std::optional<proto::OwnershipRequest::Operation> choose_operation() const;
  void send_operation(proto::OwnershipRequest::Operation operation);
  // Returns whether every client that has read did so before this one connected.
  [[nodiscard]] bool has_connected_after_readers(const proto::OwnershipReply& reply) const;
  void finish_operation(const proto::OwnershipReply& reply, bool has_later_reader);
  // For OPEN, IMPORT and ACCESS. Changes nothing if the host lacks the resources.
  Status finish_registration(const proto::OwnershipReply& reply);
  // Gives an NVMe export a handover, and returns true, if only its predecessors prevent its write.
  bool succeed_export(const proto::OwnershipReply& reply);
  [[nodiscard]] bool is_preceding_export(const proto::Writer& writer) const;
  void handle_held_write(const proto::OwnershipReply& reply);
  // Returns false if the held flushes must fail.
  bool continue_flush_hold(const proto::OwnershipReply& reply);
  // Returns whether a write or flush that has been held for `duration` must fail.
  bool check_hold_expired(Duration duration, const proto::OwnershipReply& reply);
  void handle_outdated_write(const proto::OwnershipReply& reply);
  void mark_outdated();
  void start_retry_timer(Duration delay);
  void refuse_writes(IoStatus status, std::string cause = {});
  void end_hold();
  void suspend_hold();
  [[nodiscard]] std::string describe_held_client(const proto::OwnershipReply& reply);
  [[nodiscard]] std::string describe_outdated_client(const proto::OwnershipReply& reply);

  // In flush_confirmation.cc.
  void send_flush_query();
  void finish_flushes(const proto::OwnershipReply& reply);
  void repeat_flush_query(Duration delay);
  void fail_flushes(IoStatus status);

  // In version_2_session.cc.
  void advance_session();
  void send_session_operation(SessionOperation operation);

  GatewayContext& context_;
  const proto::Volume& volume_;
  Handler& handler_;
  std::size_t pending_save_count_ = 0;
  std::vector<Callback> open_callbacks_;
  TimePoint open_wait_time_;
  bool may_own_ = false;
  bool was_awaited_ = false;            // See OwnershipReply::acquire_index.
  bool has_written_ = false;            // Or has tried to.
  std::uint64_t table_version_ = 0;     // Of the last reply.
  std::uint32_t owner_silence_ms_ = 0;  // Of the last OwnershipReply.
  Timer retry_timer_;                   // Runs after HELD.
  std::optional<TimePoint> held_time_;  // Of the last HELD, while writes are held.
  Duration held_duration_{};            // Without the time in which the chain did not serve.
  // A hold that the reset of an NVMe controller has interrupted.
  struct SuspendedHold {
    TimePoint time;
    Duration duration;
  };
  std::optional<SuspendedHold> suspended_hold_;
  bool has_awaited_host_ = false;
  bool has_logged_wait_ = false;
  std::string refusal_cause_;
  std::vector<PendingHandover> handovers_;
  std::vector<Attachment::Completion> waiting_flushes_;
  std::vector<Attachment::Completion> sent_flushes_;
  std::optional<TimePoint> flush_query_time_;  // While control_window has that query.
  struct FlushHold {
    std::optional<TimePoint> time;  // Of the last HELD.
    Duration duration{};            // As held_duration_.
  };
  FlushHold flush_hold_;
  Timer flush_retry_timer_{context_.loop};
  // What a flush states instead of a first access: that of the process on other gateways.
  std::uint64_t inherited_access_index_ = UINT64_MAX;
  TimePoint current_until_ = TimePoint::min();
  Lifetime lifetime_;
};

}  // namespace catena
