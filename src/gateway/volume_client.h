#pragma once

#include <memory>
#include <vector>

#include "gateway/activity_meter.h"
#include "gateway/client_table.h"
#include "gateway/config_client.h"
#include "gateway/rate_limiter.h"
#include "gateway/read_window.h"

namespace catena {

class ConnectionKeeper;

// One volume in a gateway: its cached record, its attachments and their requests.
class VolumeClient final : private ClientSession::Handler {
 public:
  // `busy_callback` runs when check_progress must be called periodically from now on.
  VolumeClient(GatewayContext& context, ConfigClient& config, const proto::Volume& record,
               std::function<void()> busy_callback);
  VolumeClient(const VolumeClient&) = delete;
  VolumeClient& operator=(const VolumeClient&) = delete;
  ~VolumeClient() override;

  [[nodiscard]] const proto::VolumeSpec& get_spec() const { return record_.spec(); }
  [[nodiscard]] const proto::Volume& get_record() const { return record_; }
  [[nodiscard]] bool is_deleted() const { return record_.is_deleted(); }
  // A hidden volume serves only the reads of its snapshots.
  [[nodiscard]] bool is_deleted_for_guests() const {
    return is_deleted() || get_spec().is_hidden();
  }
  // Returns false if the volume is deleted, or if only the ClientStore has described it so far.
  [[nodiscard]] bool has_chain() const {
    return !is_deleted() && record_.epoch() != 0 && !is_restored_;
  }
  // The record is from the ClientStore, so any other replaces it.
  void mark_restored();
  // Returns the highest position that the chain has acknowledged to this object.
  [[nodiscard]] CommitPosition get_commit_position() const { return commit_position_; }
  ClientTable& get_clients() { return clients_; }
  // Returns since when no client or request has needed this object, or TimePoint::max().
  [[nodiscard]] TimePoint get_unused_since() const;

  // Ignores a record that is not newer than the cached one.
  void update_record(const proto::Volume& record);
  void handle_read_reply(NodeId sender, const ReadReply& reply, Buffer payload);
  void handle_write_reply(const WriteReply& reply);
  void handle_ownership_reply(const proto::OwnershipReply& reply);
  void handle_session_reply(const SessionReply& reply);
  void handle_owner_query(NodeId sender, proto::OwnerQuery query);
  // Lets the next write of the newest client acquire the volume, whoever owns it.
  void start_handover(std::optional<std::uint64_t> owner_version,
                      ClientSession::HandoverCallback callback);
  // Keeps a connection to each member while a client may own the volume, because the head cannot
  // connect to a gateway to ask about its owner.
  void connect_to_members(ConnectionKeeper& keeper);
  // Sends the control requests, and as many fragments as the windows and the rate limits allow.
  void dispatch_requests() override;
  void handle_lease_revocation(NodeId sender, const LeaseRevocation& revocation) {
    read_window_.handle_lease_revocation(sender, revocation);
  }
  void handle_exclusion_refusal();
  void handle_connection_closed(NodeId server);
  // Handles timeouts and reports a stall. Returns false once no message is unanswered.
  bool check_progress(TimePoint now);
  void collect_activity(Duration interval, proto::GuestReport& report);

  // Runs `callback`, if it still exists, once the chain has answered a read that starts from now
  // on, which brings the chain's record, or once the volume is deleted.
  void probe_chain(const std::shared_ptr<Callback>& callback);

  // For the readers of snapshots. The volume stays in the cache while it has a reference.
  void add_reference();
  void remove_reference();
  // Takes a valid read, query or fill that belongs to no attachment.
  void submit_internal_request(GuestRequest request);
  // Destroys the completions and the data of the requests whose `requester` has expired, and sends
  // no further fragment of them.
  void cancel_orphaned_requests();
  // While the result exists, a guest of this volume or of its snapshot `export_id` counts as
  // waiting for a request that is not its own, such as the read of a parent. A handshake has the
  // `export_id` 0.
  [[nodiscard]] std::shared_ptr<const void> track_wait(VolumeId export_id);
  // Counts a guest's request that has ended with kNoParent, which no request of this volume does.
  void count_missing_parent() { meter_.add_request(false, 0, 0ns, IoStatus::kNoParent); }
  // Runs `callback`, if it still exists, after each change of the spec, and after the deletion.
  void add_spec_callback(const std::shared_ptr<Callback>& callback);

  void restore_session(const proto::ClientRecord& record);
  void add_attachment(VolumeAttachment* attachment);
  // The attachment has disconnected cleanly and has no request left.
  void close_attachment(VolumeAttachment* attachment);
  // The attachment is being destroyed, after close_attachment or instead of it.
  void remove_attachment(VolumeAttachment* attachment, DisconnectReason reason);
  void submit_request(GuestRequest request);
  // Returns the status with which every request of `session` fails, or kOk.
  [[nodiscard]] IoStatus check_session(const ClientSession& session) const;
  // Returns whether the chain has just answered, and the rate limits admit `byte_count` bytes soon.
  [[nodiscard]] bool can_transfer_promptly(std::uint64_t byte_count) const;
  // Returns whether requests wait and the chain has answered none for a second.
  [[nodiscard]] bool is_chain_silent() const;
  [[nodiscard]] bool has_delayed_volume(absl::FunctionRef<bool(VolumeId)> is_selected) const;

 private:
  void set_member_addresses();
  void save_chain();
  void handle_spec_change();
  void run_spec_callbacks();
  void handle_deletion();
  void handle_attachments_changed();
  void report_expected_clients();
  void start_probe();
  // Fails the waiting writes if the volume is still read-only once its chain has answered.
  void confirm_read_only();
  bool check_credential_lease(const GuestRequest& request) override;
  void renew_credential_lease();
  void cancel_requests(GuestRequestList& waiting, IoStatus status);
  // Fails the clients that may have seen a state which a rollback in `record` has discarded.
  void check_rollbacks(const proto::Volume& record);
  void abandon_requests(VolumeAttachment* attachment);

  [[nodiscard]] bool has_active_connection(const ClientSession& session) const override;
  void cancel_writes(ClientSession& session, IoStatus status) override {
    cancel_requests(session.waiting_writes, status);
  }
  void fail_rolled_back_client(ClientSession& session) override;
  bool request_host(const proto::Writer& writer) override {
    return writer.gateway() != 0 && config_.find_gateway_host(NodeId{writer.gateway()}).empty();
  }
  std::string describe_writer(const proto::Writer& writer) override;

  [[nodiscard]] IoStatus validate_request(const GuestRequest& request) const;
  void admit_reads(ClientSession& session);
  bool dispatch_write();
  bool dispatch_internal_request();
  // Returns whether the rate limits admit a fragment. Otherwise rate_timer_ runs.
  bool check_rate_limits(TimePoint now);
  template <typename Window>
  bool dispatch_fragment(GuestRequestList& waiting, Window& window);
  // Fails a request of `waiting` once its fragments that were already sent have finished.
  void cancel_request(GuestRequestList& waiting, GuestRequestList::iterator request,
                      IoStatus status);
  void finish_fragment(const Fragment& fragment, IoStatus status) override;
  void complete_request(GuestRequestList& list, GuestRequestList::iterator request);

  // Returns the age of the oldest guest request, without its wait for the rate limits.
  Duration get_waiting_time(TimePoint now);
  // Returns the age of the oldest tracked wait of an export that `is_selected` accepts.
  [[nodiscard]] Duration get_tracked_time(absl::FunctionRef<bool(VolumeId)> is_selected) const;
  // Calls `function` with the read window and with both windows of each client.
  template <typename Function>
  void for_each_window(Function function);
  bool has_unanswered_message();
  void report_stall(TimePoint now);
  [[nodiscard]] bool has_slow_member() const;
  bool is_stall_predicted();
  bool try_request_successor(Duration age);
  std::vector<NodeId> list_unreachable_members();
  void send_stall_report(TimePoint now, Duration age);
  void set_stalled(bool is_stalled);

  GatewayContext& context_;
  ConfigClient& config_;
  proto::Volume record_;
  bool is_restored_ = false;
  Timer record_query_timer_{context_.loop};
  std::function<void()> busy_callback_;
  bool is_busy_ = false;

  std::vector<VolumeAttachment*> attachments_;  // Without those that have disconnected cleanly.
  CommitPosition commit_position_;
  bool is_attached_ = false;
  bool expects_client_ = false;
  bool has_only_exports_ = false;
  TimePoint detach_time_;

  GuestRequestList waiting_reads_;  // Any of them may have fragments in the window.
  GuestRequestList sent_requests_;
  GuestRequestList cancelled_requests_;
  Timer cancellation_timer_;
  ReadWindow read_window_;
  ClientTable clients_;

  struct InternalRequests {
    InternalRequests(GatewayContext& context, const proto::Volume& volume,
                     RequestWindow::Handler& handler)
        : fill_window(context, volume, handler) {}

    GuestRequestList prepaid_reads;  // They do not wait behind reads that the rate limits hold.
    GuestRequestList fills;
    WriteWindow fill_window;
  };
  std::unique_ptr<InternalRequests> internal_;  // Null until there is one.
  std::size_t reference_count_ = 0;
  // Oldest first. Each has its export's id and its start time.
  std::vector<std::weak_ptr<const std::pair<VolumeId, TimePoint>>> tracked_waits_;
  std::vector<std::weak_ptr<Callback>> spec_callbacks_;

  std::vector<std::weak_ptr<Callback>> probe_callbacks_;  // For the next probe.
  bool is_probing_ = false;
  std::shared_ptr<Callback> read_only_callback_;  // Set while confirm_read_only awaits a probe.
  Timer read_only_timer_{context_.loop};          // Limits the rate of those probes.

  TimePoint credential_lease_end_ = TimePoint::min();  // From the chain's last answer to a probe.
  bool needs_credential_lease_ = false;
  std::shared_ptr<Callback> credential_callback_;  // Set while that lease awaits a probe.

  RateLimiter rate_limiter_;
  Timer rate_timer_;
  TimePoint throttling_end_ = TimePoint::min();
  bool is_write_next_ = false;  // Reads and writes alternate, so that both get a share of a limit.

  ActivityMeter meter_{detach_time_};
  TimePoint answer_time_ = TimePoint::min();
  TimePoint epoch_time_ = detach_time_;  // When this gateway learned the current epoch.
  bool is_stalled_ = false;
  Duration stall_age_{};
  TimePoint next_report_time_;
  Epoch requested_exclusion_epoch_ = 0;
  TimePoint probe_time_ = TimePoint::min();  // Requests that started earlier need no probes.
  bool has_reported_slow_member_ = false;
  bool has_reported_long_stall_ = false;  // In this epoch; long enough for the leader to act.
  std::vector<NodeId> reported_unreachable_members_;
};

}  // namespace catena
