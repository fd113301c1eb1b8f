#include "gateway/volume_client.h"

#include <algorithm>
#include <ranges>

#include "base/block.h"
#include "base/probe.h"
#include "gateway/connection_keeper.h"
#include "gateway/volume_attachment.h"
#include "wire/codec.h"
#include "wire/revocation_log.h"
#include "wire/writer_description.h"

namespace catena {
namespace {

constexpr Duration kStallThreshold = 150ms;
constexpr Duration kStallReportInterval = 300ms;
constexpr Duration kUnexplainedStallAge = 10s;
constexpr Duration kRecentAnswerAge = 20ms;
constexpr Duration kSilentChainAge = 1s;
constexpr Duration kDelayedRequestAge = 2s;
// If the config service has not replaced a restored record by then, the chain is asked for its own.
constexpr Duration kRecordQueryDelay = 500ms;
constexpr Duration kFlagQueryInterval = 1s;  // While writes are refused as read-only.
constexpr std::uint64_t kPromptTransfersPerSecond = 10;

}  // namespace

template <typename Function>
void VolumeClient::for_each_window(Function function) {
  function(read_window_);
  if (internal_ != nullptr) {
    function(internal_->fill_window);
  }
  for (ClientSession& session : clients_.get_sessions()) {
    function(session.control_window);
    function(session.write_window);
  }
}

VolumeClient::VolumeClient(GatewayContext& context, ConfigClient& config,
                           const proto::Volume& record, std::function<void()> busy_callback)
    : context_(context),
      config_(config),
      record_(record),
      busy_callback_(std::move(busy_callback)),
      detach_time_(context.loop.get_time()),
      cancellation_timer_(context.loop),
      read_window_(context, record_, *this),
      clients_(context, record_, *this),
      rate_timer_(context.loop) {
  context_.volumes.insert(this);
  set_member_addresses();
  rate_limiter_.set_limits(get_spec(), detach_time_);
}

VolumeClient::~VolumeClient() {
  CATENA_CHECK(attachments_.empty(), "volume={} still has attachment_count={}", get_spec().id(),
               attachments_.size());
  set_stalled(false);
  context_.volumes.erase(this);
}

void VolumeClient::mark_restored() {
  is_restored_ = true;
  record_query_timer_.start(kRecordQueryDelay, [this] {
    if (is_restored_ && record_.epoch() != 0) {
      probe_chain(nullptr);
    }
  });
}

TimePoint VolumeClient::get_unused_since() const {
  return !clients_.is_empty() || is_busy_ || reference_count_ != 0 ? TimePoint::max()
                                                                   : detach_time_;
}

void VolumeClient::add_reference() {
  if (reference_count_++ == 0) {
    save_chain();
  }
}

void VolumeClient::remove_reference() {
  --reference_count_;
  detach_time_ = context_.loop.get_time();
}

std::shared_ptr<const void> VolumeClient::track_wait(VolumeId export_id) {
  if (tracked_waits_.size() == tracked_waits_.capacity()) {
    std::erase_if(tracked_waits_, [](const auto& wait) { return wait.expired(); });
    tracked_waits_.reserve(2 * tracked_waits_.size());
  }
  const auto wait =
      std::make_shared<const std::pair<VolumeId, TimePoint>>(export_id, context_.loop.get_time());
  tracked_waits_.push_back(wait);
  return wait;
}

Duration VolumeClient::get_tracked_time(absl::FunctionRef<bool(VolumeId)> is_selected) const {
  for (const auto& weak_wait : tracked_waits_) {
    if (const auto wait = weak_wait.lock(); wait != nullptr && is_selected(wait->first)) {
      return context_.loop.get_time() - wait->second;
    }
  }
  return 0ns;
}

void VolumeClient::add_spec_callback(const std::shared_ptr<Callback>& callback) {
  std::erase_if(spec_callbacks_, [](const auto& earlier) { return earlier.expired(); });
  spec_callbacks_.push_back(callback);
}

void VolumeClient::submit_internal_request(GuestRequest request) {
  if (internal_ == nullptr) {
    RequestWindow::Handler& handler = *this;
    internal_ = std::make_unique<InternalRequests>(context_, record_, handler);
    internal_->fill_window.resume(LogIndex{1});  // A fill needs no acquisition.
  }
  request.is_probe = true;
  request.arrival_time = context_.loop.get_time();
  request.transfer_size = get_transfer_size(request.kind, request.remaining_range);
  GuestRequestList& reads = request.is_prepaid ? internal_->prepaid_reads : waiting_reads_;
  GuestRequestList& waiting = request.is_fill ? internal_->fills : reads;
  waiting.push_back(std::move(request));
  if (is_deleted()) {
    cancel_requests(waiting, IoStatus::kDeleted);
  }
  dispatch_requests();
}

void VolumeClient::cancel_orphaned_requests() {
  if (internal_ == nullptr) {
    return;
  }
  const auto is_orphaned = [](const GuestRequest& request) {
    return request.requester && request.requester->expired();
  };
  for (GuestRequestList* waiting :
       {&waiting_reads_, &internal_->prepaid_reads, &internal_->fills}) {
    for (auto next = waiting->begin(); next != waiting->end();) {
      if (const auto request = next++; is_orphaned(*request)) {
        cancel_request(*waiting, request, IoStatus::kInvalid);
      }
    }
  }
  // Their destructors return memory to other connections, so they run after the loop.
  std::vector<Attachment::Completion> completions;
  for (GuestRequestList* list : {&sent_requests_, &cancelled_requests_}) {
    for (GuestRequest& request : *list | std::views::filter(is_orphaned)) {
      count_probe("gateway.orphaned_request_cancelled");
      completions.push_back(std::exchange(request.completion, [](const IoResult&) {}));
      std::ranges::fill(request.result.data, Buffer());
      request.remaining_data = {};
      request.is_metered = false;
    }
  }
}

bool VolumeClient::dispatch_internal_request() {
  if (internal_ == nullptr) {
    return false;
  }
  const bool has_sent_read = dispatch_fragment(internal_->prepaid_reads, read_window_);
  return dispatch_fragment(internal_->fills, internal_->fill_window) || has_sent_read;
}

void VolumeClient::set_member_addresses() {
  for (const proto::Member& member : record_.members()) {
    if (!member.address().empty()) {
      context_.transport.set_address(NodeId{member.server()}, member.address());
    }
  }
}

void VolumeClient::save_chain() {
  if (has_chain() && (!clients_.is_empty() || reference_count_ != 0)) {
    proto::Volume saved;
    *saved.mutable_spec() = get_spec();
    saved.set_epoch(record_.epoch());
    *saved.mutable_members() = record_.members();
    *saved.mutable_snapshot_losses() = record_.snapshot_losses();
    context_.client_store.save_volume(saved);
  }
}

void VolumeClient::update_record(const proto::Volume& record) {
  if (is_deleted()) {
    return;
  }
  if (record.is_deleted()) {
    handle_deletion();
    return;
  }
  check_rollbacks(record);
  const bool was_restored = std::exchange(is_restored_, false);
  if (!was_restored && std::pair(record.epoch(), record.revision()) <=
                           std::pair(record_.epoch(), record_.revision())) {
    return;
  }
  const proto::Volume previous = std::exchange(record_, record);
  if (record.epoch() < previous.epoch()) {
    // The members have decided the saved epoch, and the config service has yet to adopt it.
    record_.set_epoch(previous.epoch());
    *record_.mutable_members() = previous.members();
    *record_.mutable_snapshot_losses() = previous.snapshot_losses();
  }
  if (record.revision() < previous.revision()) {
    // The members built this epoch's record on their own copy, whose spec may be outdated.
    *record_.mutable_spec() = previous.spec();
    record_.set_revision(previous.revision());
  }
  // A size from a ClientRecord has no revision, and may be newer than a config follower's.
  record_.mutable_spec()->set_size_bytes(
      std::max(get_spec().size_bytes(), previous.spec().size_bytes()));
  set_member_addresses();
  save_chain();
  if (was_restored || get_spec().SerializeAsString() != previous.spec().SerializeAsString()) {
    handle_spec_change();
  }
  if (record_.epoch() != previous.epoch()) {
    epoch_time_ = context_.loop.get_time();
    next_report_time_ = epoch_time_;
    has_reported_long_stall_ = false;
    for (const proto::Member& member : record_.members()) {
      context_.transport.reset_connection_backoff(NodeId{member.server()});
    }
    for_each_window([](RequestWindow& window) { window.handle_new_epoch(); });
  }
  dispatch_requests();
}

// Its record is saved before the new chain, so a restart cannot skip a rollback.
void VolumeClient::check_rollbacks(const proto::Volume& record) {
  for (ClientSession& session : clients_.get_sessions()) {
    const proto::ClientRecord& client = session.record;
    // A config leader of release 0.2.1 does not say which rollback has lost data.
    const bool is_loss_undated =
        client.client_number() == 0 && record.has_data_loss() && record.data_loss().epoch() == 0;
    const auto has_discarded_state = [&](const proto::Rollback& rollback) {
      return rollback.epoch() > std::max(record_.epoch(), client.open_epoch()) &&
             (is_loss_undated || is_discarded(commit_position_, rollback) ||
              is_discarded({client.commit_epoch(), client.commit_index()}, rollback));
    };
    if (client.open_epoch() != 0 && !client.is_rolled_back() &&
        (client.open_epoch() < record.data_loss().epoch() ||
         std::ranges::any_of(record.rollbacks(), has_discarded_state))) {
      fail_rolled_back_client(session);
    }
  }
}

void VolumeClient::fail_rolled_back_client(ClientSession& session) {
  session.mark_rolled_back();
  cancel_requests(session.waiting_reads, IoStatus::kRolledBack);
}

void VolumeClient::handle_spec_change() {
  const proto::VolumeSpec& spec = get_spec();
  rate_limiter_.set_limits(spec, context_.loop.get_time());
  rate_timer_.cancel();
  throttling_end_ = std::min(throttling_end_, context_.loop.get_time());
  if (spec.is_read_only()) {
    for (ClientSession& session : clients_.get_sessions()) {
      cancel_writes(session, spec.is_hidden() ? IoStatus::kDeleted : IoStatus::kReadOnly);
    }
  }
  run_spec_callbacks();
  for (VolumeAttachment* attachment : attachments_) {
    attachment->handle_spec_changed();
  }
}

void VolumeClient::run_spec_callbacks() {
  for (const auto& weak_callback : spec_callbacks_) {
    if (const auto callback = weak_callback.lock()) {
      (*callback)();
    }
  }
}

void VolumeClient::cancel_requests(GuestRequestList& waiting, IoStatus status) {
  while (!waiting.empty()) {
    cancel_request(waiting, waiting.begin(), status);
  }
}

void VolumeClient::handle_deletion() {
  record_.set_is_deleted(true);
  cancel_requests(waiting_reads_, IoStatus::kDeleted);
  for (ClientSession& session : clients_.get_sessions()) {
    cancel_requests(session.waiting_reads, IoStatus::kDeleted);
    session.handle_deletion();
  }
  if (internal_ != nullptr) {
    cancel_requests(internal_->prepaid_reads, IoStatus::kDeleted);
    cancel_requests(internal_->fills, IoStatus::kDeleted);
    internal_->fill_window.fail_all(IoStatus::kDeleted);
  }
  read_window_.fail_all(IoStatus::kDeleted);
  run_spec_callbacks();
  dispatch_requests();
}

void VolumeClient::probe_chain(const std::shared_ptr<Callback>& callback) {
  std::erase_if(probe_callbacks_, [](const auto& earlier) { return earlier.expired(); });
  probe_callbacks_.push_back(callback);
  start_probe();
}

void VolumeClient::start_probe() {
  if (probe_callbacks_.empty() || std::exchange(is_probing_, true)) {
    return;
  }
  auto finish_probe = [this, callbacks = std::exchange(probe_callbacks_, {})](const IoResult&) {
    is_probing_ = false;
    for (const auto& weak_callback : callbacks) {
      if (const auto callback = weak_callback.lock(); callback && *callback) {
        std::exchange(*callback, nullptr)();
      }
    }
    start_probe();
  };
  // A lookup may wait for it, so it passes the guest's reads and rate limits.
  waiting_reads_.push_front({.kind = RequestKind::kQueryAllocation,
                             .remaining_range = {0, kSectorSize},
                             .max_range_count = kRecordQuery,
                             .is_probe = true,
                             .is_prepaid = true,
                             .completion = std::move(finish_probe)});
  if (is_deleted()) {
    cancel_requests(waiting_reads_, IoStatus::kDeleted);
  }
  dispatch_requests();
}

void VolumeClient::restore_session(const proto::ClientRecord& record) {
  clients_.restore_session(record);
  report_expected_clients();
}

void VolumeClient::report_expected_clients() {
  const auto is_expected = [](const ClientSession& session) {
    return session.record.state() == proto::ClientRecord::ATTACHED && session.connection_count == 0;
  };
  const bool expects_client = std::ranges::any_of(clients_.get_sessions(), is_expected);
  if (std::exchange(expects_client_, expects_client) != expects_client) {
    config_.set_expects_client(get_spec().id(), expects_client);
  }
  if (has_only_exports_ != clients_.has_only_exports()) {
    has_only_exports_ = !has_only_exports_;
    config_.set_has_only_exports(get_spec().id(), has_only_exports_);
  }
}

void VolumeClient::add_attachment(VolumeAttachment* attachment) {
  ++attachment->get_session().reference_count;
  attachments_.push_back(attachment);
  save_chain();
  handle_attachments_changed();
}

void VolumeClient::close_attachment(VolumeAttachment* attachment) {
  if (std::erase(attachments_, attachment) != 0) {
    clients_.remove_connection(attachment->get_session(), attachment->get_socket(),
                               DisconnectReason::kRequested);
    handle_attachments_changed();
  }
}

void VolumeClient::remove_attachment(VolumeAttachment* attachment, DisconnectReason reason) {
  --attachment->get_session().reference_count;
  abandon_requests(attachment);
  if (std::erase(attachments_, attachment) != 0) {
    clients_.remove_connection(attachment->get_session(), attachment->get_socket(), reason);
  }
  handle_attachments_changed();
}

void VolumeClient::handle_attachments_changed() {
  detach_time_ = context_.loop.get_time();
  if (is_attached_ == attachments_.empty()) {
    is_attached_ = !is_attached_;
    context_.statistics.attached_volume_count += is_attached_ ? 1 : -1;
    config_.set_attached(get_spec().id(), is_attached_);
  }
  dispatch_requests();
}

bool VolumeClient::has_active_connection(const ClientSession& session) const {
  return std::ranges::any_of(attachments_, [&](const VolumeAttachment* attachment) {
    return &attachment->get_session() == &session && attachment->is_active();
  });
}

void VolumeClient::abandon_requests(VolumeAttachment* attachment) {
  ClientSession& session = attachment->get_session();
  for (GuestRequestList* waiting :
       {&waiting_reads_, &session.waiting_reads, &session.waiting_writes}) {
    for (auto request = waiting->begin(); request != waiting->end();) {
      const auto current = request++;
      if (current->attachment == attachment) {
        cancel_request(*waiting, current, IoStatus::kInvalid);
      }
    }
  }
  cancelled_requests_.remove_if(
      [&](const GuestRequest& request) { return request.attachment == attachment; });
  for (GuestRequest& request : sent_requests_) {
    if (request.attachment != attachment) {
      continue;
    }
    request.attachment = nullptr;  // The completion stays, since it may own the request's memory.
    if (request.is_write()) {
      count_probe("gateway.abandoned_write");
      session.write_window.drain_current_writes();
    }
  }
}

IoStatus VolumeClient::check_session(const ClientSession& session) const {
  if (is_deleted_for_guests()) {
    return IoStatus::kDeleted;
  }
  return session.record.is_rolled_back() ? IoStatus::kRolledBack : IoStatus::kOk;
}

IoStatus VolumeClient::validate_request(const GuestRequest& request) const {
  if (const IoStatus status = check_session(request.attachment->get_session());
      status != IoStatus::kOk) {
    return status;
  }
  const IoStatus status = check_range(request.remaining_range, get_spec().size_bytes());
  return status == IoStatus::kOk ? request.result.status : status;
}

void VolumeClient::submit_request(GuestRequest request) {
  const IoStatus status = validate_request(request);
  request.arrival_time = context_.loop.get_time();
  request.transfer_size = get_transfer_size(request.kind, request.remaining_range);
  ClientSession& session = request.attachment->get_session();
  request.has_credential = !session.record.identity().credential().empty();
  if (request.is_write() && !request.is_acquisition && status == IoStatus::kOk) {
    request.is_first_write = request.attachment->count_write();
    session.handle_submitted_write();
  }
  GuestRequestList& reads = session.can_read(request) ? waiting_reads_ : session.waiting_reads;
  GuestRequestList& waiting = request.is_write() ? session.waiting_writes : reads;
  const auto position = waiting.insert(waiting.end(), std::move(request));
  if (status == IoStatus::kOk) {
    dispatch_requests();
  } else {
    cancel_request(waiting, position, status);
  }
  confirm_read_only();
}

// The cached flag is outdated if the config service is unreachable.
void VolumeClient::confirm_read_only() {
  if (!get_spec().is_read_only() || read_only_callback_ != nullptr ||
      read_only_timer_.is_running() ||
      std::ranges::all_of(clients_.get_sessions(), [](const ClientSession& session) {
        return session.waiting_writes.empty();
      })) {
    return;
  }
  read_only_callback_ = std::make_shared<Callback>([this, start_time = context_.loop.get_time()] {
    read_only_callback_ = nullptr;
    for (ClientSession& session : clients_.get_sessions()) {
      GuestRequestList& writes = session.waiting_writes;
      while (get_spec().is_read_only() && !writes.empty() &&
             writes.front().arrival_time <= start_time) {
        cancel_request(writes, writes.begin(), IoStatus::kReadOnly);
      }
    }
    confirm_read_only();
  });
  read_only_timer_.start(kFlagQueryInterval, [this] { confirm_read_only(); });
  probe_chain(read_only_callback_);
}

bool VolumeClient::check_credential_lease(const GuestRequest& request) {
  const bool is_covered =
      !request.has_credential ||
      request.arrival_time <= std::max(credential_lease_end_, config_.get_credential_lease_end());
  needs_credential_lease_ |= !is_covered;
  return is_covered;
}

// A server announces its revocations before it answers the probe. If the gateway has had to ask for
// them, they arrive before the answer to the next probe.
void VolumeClient::renew_credential_lease() {
  credential_callback_ = std::make_shared<Callback>(
      [this, start_time = context_.loop.get_time(), count = context_.revocation_query_count] {
        credential_callback_ = nullptr;
        if (count == context_.revocation_query_count) {
          credential_lease_end_ = start_time + kCredentialLeaseDuration;
        }
      });
  count_probe("gateway.credential_lease_from_chain");
  probe_chain(credential_callback_);
}

bool VolumeClient::can_transfer_promptly(std::uint64_t byte_count) const {
  const std::uint64_t limit = get_spec().bandwidth_limit();
  return !rate_timer_.is_running() &&
         (limit == 0 || byte_count <= limit / kPromptTransfersPerSecond) &&
         answer_time_ >= context_.loop.get_time() - kRecentAnswerAge;
}

bool VolumeClient::is_chain_silent() const {
  return is_stalled_ && answer_time_ < context_.loop.get_time() - kSilentChainAge;
}

void VolumeClient::dispatch_requests() {
  const bool was_idle = !has_unanswered_message();
  clients_.update_sessions();
  report_expected_clients();
  if (is_deleted()) {
    return;
  }
  for (ClientSession& session : clients_.get_sessions()) {
    admit_reads(session);
  }
  bool is_write = is_write_next_;
  for (int idle_turn_count = 0; idle_turn_count < 2;) {
    const bool has_sent =
        is_write ? dispatch_write() : dispatch_fragment(waiting_reads_, read_window_);
    idle_turn_count = dispatch_internal_request() || has_sent ? 0 : idle_turn_count + 1;
    is_write = !is_write;
    is_write_next_ = rate_timer_.is_running() ? is_write_next_ : is_write;
  }
  if (std::exchange(needs_credential_lease_, false) && credential_callback_ == nullptr) {
    renew_credential_lease();
  }
  if (!has_unanswered_message()) {
    return;
  }
  if (!std::exchange(is_busy_, true)) {
    busy_callback_();
  }
  // Also for a read, which needs a lease from every member. A member that has restarted while the
  // chain was idle is reachable again, but serves nothing until the chain changes.
  if (was_idle && !try_request_successor(0ns) &&
      (is_stall_predicted() ||
       context_.monitor.has_closed_connection(record_, std::max(answer_time_, epoch_time_)))) {
    send_stall_report(context_.loop.get_time(), 0ns);
  }
}

void VolumeClient::admit_reads(ClientSession& session) {
  GuestRequestList& reads = session.waiting_reads;
  while (!reads.empty() && session.can_read(reads.front())) {
    waiting_reads_.splice(waiting_reads_.end(), reads, reads.begin());
  }
}

// The newest client goes first, so that a fenced session cannot use up its rate limit.
bool VolumeClient::dispatch_write() {
  if (get_spec().is_read_only()) {
    return false;  // See confirm_read_only.
  }
  return std::ranges::any_of(
      std::views::reverse(clients_.get_sessions()), [this](ClientSession& session) {
        GuestRequestList& writes = session.waiting_writes;
        if (!writes.empty() && writes.front().is_acquisition && session.can_write()) {
          cancel_request(writes, writes.begin(), IoStatus::kOk);
          return true;
        }
        return session.is_saved() && !session.is_awaiting_handover() &&
               dispatch_fragment(writes, session.write_window);
      });
}

bool VolumeClient::check_rate_limits(TimePoint now) {
  if (const Duration delay = rate_limiter_.get_delay(now);
      delay > 0ns && !rate_timer_.is_running()) {
    meter_.add_throttling(now, delay);
    throttling_end_ = now + delay;
    rate_timer_.start(delay, [this] { dispatch_requests(); });
  }
  return !rate_timer_.is_running();
}

template <typename Window>
bool VolumeClient::dispatch_fragment(GuestRequestList& waiting, Window& window) {
  window.update_share_wait(waiting.empty() ? nullptr : &waiting.front());
  auto request = waiting.begin();
  if (request != waiting.end() && !window.can_admit(*request)) {
    request = find_overtaking_request(waiting);
  }
  if (request == waiting.end() || !window.can_admit(*request) ||
      !check_credential_lease(*request)) {
    return false;
  }
  const TimePoint now = context_.loop.get_time();
  if (!request->is_prepaid && !check_rate_limits(now)) {
    return false;
  }
  if (request->prepayment_bytes != 0) {  // In steps, so that writes keep their turns.
    const auto byte_count =
        std::min<std::uint64_t>(request->prepayment_bytes, kMaxTransferBlockCount * kBlockSize);
    rate_limiter_.consume(0, byte_count, now);
    request->prepayment_bytes -= byte_count;
    return true;
  }
  Fragment fragment = take_fragment(request, context_.zeroes, window.get_fragment_size());
  if (!request->is_prepaid) {
    const bool is_first = fragment.index == 0;
    rate_limiter_.consume(is_first ? 1 : 0,
                          fragment.get_transfer_size() + (is_first ? request->extra_bytes : 0),
                          now);
  }
  if (!request->has_remaining_range()) {
    sent_requests_.splice(sent_requests_.end(), waiting, request);
  }
  window.add_fragment(std::move(fragment), now);
  return true;
}

void VolumeClient::cancel_request(GuestRequestList& waiting, GuestRequestList::iterator request,
                                  IoStatus status) {
  request->result.status = status;
  request->remaining_range = {};
  if (request->finished_fragment_count < request->fragment_count) {
    sent_requests_.splice(sent_requests_.end(), waiting, request);
    return;
  }
  cancelled_requests_.splice(cancelled_requests_.end(), waiting, request);
  if (!cancellation_timer_.is_running()) {
    cancellation_timer_.start(0ns, [this] {
      for (auto count = cancelled_requests_.size(); count > 0 && !cancelled_requests_.empty();
           --count) {
        complete_request(cancelled_requests_, cancelled_requests_.begin());
      }
    });
  }
}

void VolumeClient::finish_fragment(const Fragment& fragment, IoStatus status) {
  answer_time_ = context_.loop.get_time();
  GuestRequest& request = *fragment.request;
  if (request.result.status == IoStatus::kOk) {
    request.result.status = status;
  }
  if (++request.finished_fragment_count == request.fragment_count &&
      !request.has_remaining_range()) {
    complete_request(sent_requests_, fragment.request);
  }
}

void VolumeClient::complete_request(GuestRequestList& list, GuestRequestList::iterator request) {
  GuestRequestList finished;
  finished.splice(finished.end(), list, request);
  if (request->attachment != nullptr) {
    ClientSession& session = request->attachment->get_session();
    if (session.record.is_rolled_back() && request->result.status == IoStatus::kOk) {
      request->result = {.status = IoStatus::kRolledBack};
    } else if (get_spec().is_hidden()) {
      request->result = {.status = IoStatus::kDeleted};
    } else if (request->result.status == IoStatus::kNotOwner) {
      request->result.cause = session.get_refusal_cause();
    } else if (request->is_write() && !request->is_acquisition &&
               request->result.status == IoStatus::kOk) {
      session.mark_current(request->arrival_time);
    }
    request->attachment->handle_request_finished();
    request->is_metered = (request->kind == RequestKind::kRead || request->is_write()) &&
                          !request->is_acquisition && !request->is_secondary &&
                          request->result.status != IoStatus::kNeedsParent;
  }
  if (request->is_metered) {
    meter_.add_request(request->is_write(), request->transfer_size + request->extra_bytes,
                       context_.loop.get_time() - request->arrival_time, request->result.status);
  }
  if (request->attachment != nullptr || request->is_probe) {
    request->completion(std::move(request->result));
  }
}

void VolumeClient::handle_read_reply(NodeId sender, const ReadReply& reply, Buffer payload) {
  if (reply.has_commit_index != 0 && reply.epoch == record_.epoch()) {
    commit_position_ = std::max(commit_position_, {reply.epoch, reply.block_count});
  }
  read_window_.handle_reply(sender, reply, std::move(payload));
  dispatch_requests();
  if (read_window_.is_interrupted()) {
    report_stall(context_.loop.get_time());
  }
}

void VolumeClient::handle_write_reply(const WriteReply& reply) {
  if (reply.status == ReplyStatus::kOk) {
    const CommitPosition position(reply.epoch, reply.commit_index);
    if (std::ranges::any_of(record_.rollbacks(), std::bind_front(is_discarded, position))) {
      return;
    }
    commit_position_ = std::max(commit_position_, position);
  }
  if (internal_ != nullptr && reply.session_token == internal_->fill_window.get_token()) {
    internal_->fill_window.handle_reply(reply);
    dispatch_requests();
    return;
  }
  const auto session = std::ranges::find(
      clients_.get_sessions(), reply.session_token,
      [](const ClientSession& candidate) { return candidate.write_window.get_token(); });
  if (session == clients_.get_sessions().end()) {
    return;
  }
  session->write_window.handle_reply(reply);
  dispatch_requests();
  if (session->write_window.is_interrupted()) {
    report_stall(context_.loop.get_time());
  }
}

void VolumeClient::handle_ownership_reply(const proto::OwnershipReply& reply) {
  for (ClientSession& session : clients_.get_sessions()) {
    if (session.control_window.take_reply(reply)) {
      if (reply.commit_index() != 0) {
        commit_position_ = std::max(commit_position_, {reply.epoch(), reply.commit_index()});
      }
      session.handle_reply(reply);
      dispatch_requests();
    }
    if (session.control_window.is_interrupted()) {
      report_stall(context_.loop.get_time());
    }
  }
}

void VolumeClient::handle_session_reply(const SessionReply& reply) {
  for (ClientSession& session : clients_.get_sessions()) {
    if (session.control_window.take_reply(reply)) {
      session.handle_reply(reply);
      dispatch_requests();
    }
    if (session.control_window.is_interrupted()) {
      report_stall(context_.loop.get_time());
    }
  }
}

void VolumeClient::handle_owner_query(NodeId sender, proto::OwnerQuery query) {
  query.set_state(clients_.check_owner(query.client_number()));
  if (query.state() != proto::OwnerQuery::UNKNOWN) {
    send_protobuf(context_.transport, sender, Lane::kData, MessageType::kOwnerQueryReply, query);
  }
  dispatch_requests();
}

void VolumeClient::start_handover(std::optional<std::uint64_t> owner_version,
                                  ClientSession::HandoverCallback callback) {
  if (ClientSession* session = clients_.find_newest_client()) {
    session->request_handover(owner_version, std::move(callback));
  } else {
    callback(make_error(ErrorCode::kNotFound, "it has no client of this volume"));
  }
  dispatch_requests();
}

void VolumeClient::connect_to_members(ConnectionKeeper& keeper) {
  if (!is_deleted() && std::ranges::any_of(clients_.get_sessions(), &ClientSession::may_own)) {
    for (const proto::Member& member : record_.members()) {
      keeper.keep_connection(NodeId{member.server()});
    }
  }
}

std::string VolumeClient::describe_writer(const proto::Writer& writer) {
  const NodeId gateway{writer.gateway()};
  const ClientSession* local = gateway == strip_shard(context_.node)
                                   ? clients_.find_numbered_client(writer.client_number())
                                   : nullptr;
  const std::string description = local != nullptr ? local->record.identity().description() : "";
  return fmt::format("{} on {}",
                     description.empty() ? describe_process(writer.process_id()) : description,
                     describe_gateway(gateway, config_.find_gateway_host(gateway)));
}

void VolumeClient::handle_connection_closed(NodeId server) {
  const auto& members = record_.members();
  if (std::ranges::find(members, std::to_underlying(server), &proto::Member::server) !=
      members.end()) {
    for_each_window([server](RequestWindow& window) { window.handle_connection_closed(server); });
    report_stall(context_.loop.get_time());
  }
}

bool VolumeClient::check_progress(TimePoint now) {
  for_each_window([now](RequestWindow& window) { window.check_timeouts(now); });
  report_stall(now);
  is_busy_ = has_unanswered_message();
  return is_busy_;
}

void VolumeClient::collect_activity(Duration interval, proto::GuestReport& report) {
  const TimePoint now = context_.loop.get_time();
  Duration held_time{};
  for (const ClientSession& session : clients_.get_sessions()) {
    held_time = std::max(held_time, session.get_held_duration());
  }
  Duration share_wait{};
  for_each_window([&](RequestWindow& window) {
    share_wait = std::max(share_wait, window.take_share_wait(now));
  });
  meter_.add_share_wait(share_wait);
  // Handshakes and the readers of snapshots have no attachment of this volume.
  const Duration tracked_time =
      std::min(get_tracked_time([this](VolumeId id) { return id != get_spec().id(); }),
               now - std::max(throttling_end_, TimePoint()));
  meter_.finish_period(get_spec().id(), now, interval,
                       std::max(is_attached_ ? get_waiting_time(now) : 0ns, tracked_time),
                       held_time, report);
}

Duration VolumeClient::get_waiting_time(TimePoint now) {
  TimePoint arrival_time = now;
  // A held write waits for another client, which is no fault of the cluster.
  const auto include_requests = [&](const GuestRequestList& requests) {
    for (const GuestRequest& request : requests) {
      const bool is_held = request.is_write() && request.attachment != nullptr &&
                           request.attachment->get_session().is_held();
      if (!request.is_probe && !is_held) {
        arrival_time = std::min(arrival_time, request.arrival_time);
      }
    }
  };
  include_requests(sent_requests_);
  include_requests(waiting_reads_);
  for (const ClientSession& session : clients_.get_sessions()) {
    include_requests(session.waiting_writes);
    include_requests(session.waiting_reads);
    if (session.connection_count > 0) {
      arrival_time = std::min(arrival_time, session.get_open_wait_time());
    }
  }
  return std::max({now - std::max(arrival_time, throttling_end_), is_stalled_ ? stall_age_ : 0ns,
                   get_tracked_time([this](VolumeId id) { return id == get_spec().id(); })});
}

bool VolumeClient::has_delayed_volume(absl::FunctionRef<bool(VolumeId)> is_selected) const {
  return std::ranges::any_of(context_.volumes, [&](VolumeClient* other) {
    return other != this &&
           (other->get_tracked_time(is_selected) >= kDelayedRequestAge ||
            (is_selected(other->get_spec().id()) &&
             other->get_waiting_time(context_.loop.get_time()) >= kDelayedRequestAge));
  });
}

void VolumeClient::set_stalled(bool is_stalled) {
  if (std::exchange(is_stalled_, is_stalled) != is_stalled) {
    context_.statistics.stalled_volume_count += is_stalled ? 1 : -1;
    has_reported_long_stall_ = false;
  }
}

bool VolumeClient::has_unanswered_message() {
  bool has_message = false;
  for_each_window([&](const RequestWindow& window) {
    has_message |= !window.is_empty() && !window.is_suspended();
  });
  return has_message;
}

void VolumeClient::report_stall(TimePoint now) {
  TimePoint start_time = now;
  bool is_interrupted = false;
  for_each_window([&](const RequestWindow& window) {
    start_time = std::min(start_time, window.get_oldest_start_time());
    is_interrupted |= window.is_interrupted();
  });
  const Duration age = now - start_time;
  stall_age_ = age;
  set_stalled(age >= kStallThreshold || is_interrupted);
  if (has_unanswered_message() && try_request_successor(age)) {
    return;
  }
  if (start_time > probe_time_ && context_.monitor.is_overdue(age)) {
    probe_time_ = now;
    context_.monitor.probe_chain(record_);
  } else if (is_stalled_ && context_.monitor.may_repeat_probes(probe_time_) &&
             !is_stall_predicted()) {
    probe_time_ = now;
    context_.monitor.repeat_probes(record_);
  }
  if (is_stalled_ || (has_unanswered_message() && is_stall_predicted()) || has_slow_member()) {
    send_stall_report(now, age);
  }
}

// A slow member stays in a chain that has no two other copies.
bool VolumeClient::has_slow_member() const {
  const auto& members = record_.members();
  return std::ranges::any_of(members, [&](const proto::Member& member) {
    return context_.monitor.is_slow(NodeId{member.server()}) &&
           std::ranges::count_if(members, &proto::Member::is_full) - (member.is_full() ? 1 : 0) >=
               2;
  });
}

// A request for a member that is known to be faulty need not wait for the stall threshold.
bool VolumeClient::is_stall_predicted() {
  const bool is_predicted =
      has_slow_member() || std::ranges::any_of(record_.members(), [&](const proto::Member& member) {
        return context_.monitor.is_unreachable(NodeId{member.server()});
      });
  if (is_predicted) {
    count_probe("gateway.stall_predicted");
  }
  return is_predicted;
}

bool VolumeClient::try_request_successor(Duration age) {
  if (!context_.exclusion.try_request_change(record_, age, requested_exclusion_epoch_)) {
    return false;
  }
  next_report_time_ = context_.loop.get_time() + kStallReportInterval;
  reported_unreachable_members_ = list_unreachable_members();
  has_reported_slow_member_ = true;
  return true;
}

// Without a member's name, the leader lets a lone survivor stall for a third of the failure
// timeout.
std::vector<NodeId> VolumeClient::list_unreachable_members() {
  std::vector<NodeId> servers;
  for (const proto::Member& member : record_.members()) {
    if (const NodeId server{member.server()}; context_.monitor.is_unreachable(server) ||
                                              context_.exclusion.is_member_lost(record_, server)) {
      servers.push_back(server);
    }
  }
  return servers;
}

void VolumeClient::handle_exclusion_refusal() {
  next_report_time_ = context_.loop.get_time();
  report_stall(next_report_time_);
}

void VolumeClient::send_stall_report(TimePoint now, Duration age) {
  context_.monitor.watch_chain(record_, age);
  const std::vector<NodeId> unreachable_members = list_unreachable_members();
  const bool is_slow = has_slow_member();
  const bool has_new_slow_member = !std::exchange(has_reported_slow_member_, is_slow) && is_slow;
  if (std::exchange(reported_unreachable_members_, unreachable_members) == unreachable_members &&
      !has_new_slow_member &&
      (now < next_report_time_ || (has_reported_long_stall_ && config_.is_leader_backlogged()))) {
    return;
  }
  has_reported_long_stall_ = age >= kStallThreshold + kStallReportInterval;
  next_report_time_ = now + kStallReportInterval;
  proto::StalledVolume report;
  for (const NodeId server : unreachable_members) {
    report.add_unreachable_servers(std::to_underlying(server));
  }
  report.set_volume_id(get_spec().id());
  report.set_epoch(record_.epoch());
  report.set_stalled_ns(age.count());
  std::size_t request_count = waiting_reads_.size() + sent_requests_.size();
  for (const ClientSession& session : clients_.get_sessions()) {
    request_count += session.waiting_writes.size() + session.waiting_reads.size();
  }
  report.set_waiting_request_count(request_count);
  if (age >= kUnexplainedStallAge && unreachable_members.empty()) {
    *report.mutable_members() = record_.members();
  }
  config_.report_stall(std::move(report));
}

}  // namespace catena
