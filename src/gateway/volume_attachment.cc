#include "gateway/volume_attachment.h"

#include "gateway/volume_client.h"

namespace catena {

VolumeAttachment::VolumeAttachment(EventLoop& loop, VolumeClient& volume, ClientSession& session,
                                   std::string socket)
    : loop_(loop),
      volume_(volume),
      session_(session),
      socket_(std::move(socket)),
      spec_timer_(loop),
      close_timer_(loop),
      preparation_timer_(loop) {
  volume_.add_attachment(this);
}

VolumeAttachment::~VolumeAttachment() { volume_.remove_attachment(this, disconnect_reason_); }

const proto::VolumeSpec& VolumeAttachment::get_spec() const { return volume_.get_spec(); }

void VolumeAttachment::set_spec_callback(std::function<void()> callback) {
  spec_callback_ = std::move(callback);
}

void VolumeAttachment::wait_until_open(Callback callback) {
  if (session_.is_open() || volume_.is_deleted()) {
    callback();
  } else {
    session_.add_open_callback(lifetime_.guard(std::move(callback)));
  }
}

bool VolumeAttachment::is_active() const {
  return !close_callback_ && !(hangup_check_ && hangup_check_());
}

// A held write must not keep memory that the owner's writes need.
bool VolumeAttachment::prepare_acquisition(Callback& callback) {
  if (session_.can_write() || acquisition_status_ != IoStatus::kOk) {
    return true;
  }
  if (request_count_ == 0) {
    ++request_count_;
    is_acquisition_awaited_ = true;
    auto completion = [this, callback = std::move(callback)](const IoResult& result) mutable {
      acquisition_status_ = is_acquisition_awaited_ ? result.status : IoStatus::kOk;
      preparation_timer_.start(0ns, std::move(callback));
    };
    volume_.submit_request({.attachment = this,
                            .kind = RequestKind::kZero,
                            .remaining_range = {0, kSectorSize},
                            .is_acquisition = true,
                            .completion = std::move(completion)});
  }
  return false;
}

bool VolumeAttachment::prepare_transfer(Access access, std::uint64_t byte_count,
                                        Callback callback) {
  if (access == Access::kWrite && !prepare_acquisition(callback)) {
    return false;
  }
  if (prepaid_bytes_ >= byte_count) {
    return !volume_.is_chain_silent();
  }
  if (volume_.can_transfer_promptly(byte_count)) {
    return true;
  }
  if (request_count_ == 0) {
    ++request_count_;
    auto completion = [this, byte_count, callback = std::move(callback)](const IoResult&) mutable {
      prepaid_bytes_ = byte_count;
      preparation_timer_.start(0ns, std::move(callback));
    };
    volume_.submit_request({.attachment = this,
                            .kind = RequestKind::kQueryAllocation,
                            .remaining_range = {0, kSectorSize},
                            .prepayment_bytes = byte_count,
                            .completion = std::move(completion)});
  }
  return false;
}

bool VolumeAttachment::has_delayed_volume(absl::FunctionRef<bool(VolumeId)> is_selected) const {
  return volume_.has_delayed_volume(is_selected);
}

IoStatus VolumeAttachment::get_flush_status() const {
  const IoStatus status = volume_.check_session(session_);
  return status == IoStatus::kOk && session_.record.is_outdated() ? IoStatus::kNotOwner : status;
}

bool VolumeAttachment::needs_flush_confirmation() const {
  return get_flush_status() == IoStatus::kOk && session_.needs_flush_confirmation();
}

void VolumeAttachment::confirm_flush(Completion completion) {
  ++request_count_;
  const auto flush = flushes_.insert(flushes_.end(), std::move(completion));
  session_.add_flush(lifetime_.guard([this, flush](const IoResult& result) {
    loop_.start_timer(0ns, lifetime_.guard([this, flush, result] { finish_flush(flush, result); }));
  }));
  volume_.dispatch_requests();
}

void VolumeAttachment::finish_flush(std::list<Completion>::iterator flush, const IoResult& result) {
  Completion completion = std::move(*flush);
  flushes_.erase(flush);
  handle_request_finished();
  const IoStatus status = volume_.check_session(session_);
  completion(status == IoStatus::kOk ? result : IoResult{.status = status});
}

void VolumeAttachment::read(std::uint64_t offset, std::uint64_t length, Completion completion) {
  submit_request({.kind = RequestKind::kRead,
                  .remaining_range = {offset, offset + length},
                  .completion = std::move(completion)});
}

void VolumeAttachment::write(std::uint64_t offset, Buffer data, Completion completion) {
  const Interval range{offset, offset + data.size()};
  submit_write(RequestKind::kWrite, range, std::move(data), std::move(completion));
}

void VolumeAttachment::zero(std::uint64_t offset, std::uint64_t length, Completion completion) {
  submit_write(RequestKind::kZero, {offset, offset + length}, {}, std::move(completion));
}

void VolumeAttachment::zero_further_range(std::uint64_t offset, std::uint64_t length,
                                          Completion completion) {
  ++prepaid_zero_count_;
  zero(offset, length, std::move(completion));
}

void VolumeAttachment::write_zeroes(std::uint64_t offset, std::uint64_t length,
                                    Completion completion) {
  submit_write(RequestKind::kWrite, {offset, offset + length}, {}, std::move(completion));
}

void VolumeAttachment::query_allocation(std::uint64_t offset, std::uint64_t length,
                                        std::uint32_t max_range_count, Completion completion) {
  submit_request({.kind = RequestKind::kQueryAllocation,
                  .remaining_range = {offset, offset + length},
                  .max_range_count = max_range_count,
                  .completion = std::move(completion)});
}

void VolumeAttachment::submit_write(RequestKind kind, Interval range, Buffer data,
                                    Completion completion) {
  submit_request({.kind = kind,
                  .remaining_range = range,
                  .remaining_data = std::move(data),
                  .completion = std::move(completion)});
}

void VolumeAttachment::submit_request(GuestRequest request) {
  ++request_count_;
  request.attachment = this;
  if (request.kind == RequestKind::kZero && !request.is_prepaid && prepaid_zero_count_ > 0) {
    --prepaid_zero_count_;
    request.is_prepaid = true;
  }
  request.is_prepaid |= std::exchange(prepaid_bytes_, 0) >=
                        request.remaining_range.end - request.remaining_range.begin;
  if (request.is_write()) {
    is_acquisition_awaited_ = false;
    request.result.status = std::exchange(acquisition_status_, IoStatus::kOk);
  }
  volume_.submit_request(std::move(request));
}

void VolumeAttachment::close(Callback callback) {
  close_callback_ = std::move(callback);
  finish_close_if_drained();
}

void VolumeAttachment::handle_request_finished() {
  --request_count_;
  finish_close_if_drained();
}

void VolumeAttachment::finish_close_if_drained() {
  if (request_count_ == 0 && close_callback_) {
    volume_.close_attachment(this);
    close_timer_.start(0ns, std::exchange(close_callback_, nullptr));
  }
}

void VolumeAttachment::handle_spec_changed() {
  if (spec_callback_) {
    spec_timer_.start(0ns, spec_callback_);
  }
}

}  // namespace catena
