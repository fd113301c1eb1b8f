#include "gateway/snapshot_attachment.h"

#include "base/block.h"
#include "gateway/parent_reader.h"
#include "gateway/volume_client.h"

namespace catena {

SnapshotAttachment::SnapshotAttachment(ParentReaders& parents, VolumeClient& volume,
                                       const SnapshotExport& snapshot)
    : parents_(parents),
      spec_(snapshot.spec),
      reader_(parents, volume, snapshot.view,
              [this, &volume](GuestRequest request) {
                const Interval range = request.remaining_range;
                request.is_prepaid = std::exchange(prepaid_bytes_, 0) >= range.end - range.begin;
                request.is_metered = request.kind == RequestKind::kRead;
                request.has_credential = credential_ != nullptr;
                volume.submit_internal_request(std::move(request));
              }),
      volume_spec_callback_(std::make_shared<Callback>([this] { update_spec(); })) {
  volume.add_spec_callback(volume_spec_callback_);
}

void SnapshotAttachment::update_spec() {
  proto::VolumeSpec spec = reader_.get_volume().get_spec();
  spec.set_id(spec_.id());
  spec.set_name(spec_.name());
  spec.set_size_bytes(spec_.size_bytes());
  spec.set_reconnect_sequence(spec_.reconnect_sequence());
  spec.set_is_read_only(true);
  spec_ = std::move(spec);
  if (spec_callback_) {
    parents_.complete_later(
        lifetime_.guard([callback = spec_callback_](const IoResult&) { callback(); }), {});
  }
}

bool SnapshotAttachment::prepare_transfer(Access /*access*/, std::uint64_t byte_count,
                                          Callback callback) {
  VolumeClient& volume = reader_.get_volume();
  if (prepaid_bytes_ >= byte_count) {
    return !volume.is_chain_silent();
  }
  if (volume.can_transfer_promptly(byte_count)) {
    return true;
  }
  if (request_count_ == 0) {
    auto finish = [this, byte_count, callback = std::move(callback)](const IoResult&) mutable {
      prepaid_bytes_ = byte_count;
      callback();
    };
    auto defer = [this, finish = track_request(std::move(finish))](IoResult result) mutable {
      parents_.complete_later(lifetime_.guard(std::move(finish)), std::move(result));
    };
    volume.submit_internal_request({.kind = RequestKind::kQueryAllocation,
                                    .remaining_range = {0, kSectorSize},
                                    .prepayment_bytes = byte_count,
                                    .requester = reader_.get_requester(),
                                    .completion = lifetime_.guard(std::move(defer))});
  }
  return false;
}

bool SnapshotAttachment::has_delayed_volume(absl::FunctionRef<bool(VolumeId)> is_selected) const {
  return reader_.get_volume().has_delayed_volume(is_selected);
}

Attachment::Completion SnapshotAttachment::track_request(Completion completion) {
  ++request_count_;
  return [this, wait = reader_.get_volume().track_wait(spec_.id()),
          completion = std::move(completion)](IoResult result) mutable {
    --request_count_;
    finish_close_if_drained();
    if (result.status == IoStatus::kDeleted) {
      result.cause = "the snapshot is deleted";
    } else if (result.status == IoStatus::kNoParent) {
      reader_.get_volume().count_missing_parent();
    }
    completion(std::move(result));
  };
}

void SnapshotAttachment::fail_request(IoStatus status, Completion completion) {
  parents_.complete_later(lifetime_.guard(track_request(std::move(completion))),
                          {.status = status});
}

void SnapshotAttachment::start_request(std::uint64_t offset, std::uint64_t length,
                                       Completion completion, Starter start) {
  const Interval range{offset, offset + length};
  if (const IoStatus status = check_range(range, spec_.size_bytes()); status != IoStatus::kOk) {
    fail_request(status, std::move(completion));
  } else {
    start(range, track_request(std::move(completion)));
  }
}

void SnapshotAttachment::read(std::uint64_t offset, std::uint64_t length, Completion completion) {
  start_request(offset, length, std::move(completion), [this](Interval range, Completion finish) {
    reader_.read(range, reader_.get_requester(), std::move(finish));
  });
}

void SnapshotAttachment::write(std::uint64_t /*offset*/, Buffer /*data*/, Completion completion) {
  fail_request(IoStatus::kReadOnly, std::move(completion));
}

void SnapshotAttachment::zero(std::uint64_t /*offset*/, std::uint64_t /*length*/,
                              Completion completion) {
  fail_request(IoStatus::kReadOnly, std::move(completion));
}

void SnapshotAttachment::write_zeroes(std::uint64_t offset, std::uint64_t length,
                                      Completion completion) {
  zero(offset, length, std::move(completion));
}

void SnapshotAttachment::query_allocation(std::uint64_t offset, std::uint64_t length,
                                          std::uint32_t max_range_count, Completion completion) {
  start_request(offset, length, std::move(completion), [&](Interval range, Completion finish) {
    reader_.query_allocation(range, max_range_count, reader_.get_requester(), std::move(finish));
  });
}

void SnapshotAttachment::query_changes(std::uint64_t since_snapshot_id, std::uint64_t offset,
                                       std::uint64_t length, std::uint32_t max_range_count,
                                       Completion completion) {
  start_request(offset, length, std::move(completion), [&](Interval range, Completion finish) {
    reader_.query_changes(since_snapshot_id, range, max_range_count, reader_.get_requester(),
                          std::move(finish));
  });
}

void SnapshotAttachment::close(Callback callback) {
  close_callback_ = std::move(callback);
  finish_close_if_drained();
}

void SnapshotAttachment::finish_close_if_drained() {
  if (request_count_ == 0 && close_callback_) {
    parents_.complete_later(lifetime_.guard([callback = std::exchange(close_callback_, nullptr)](
                                                const IoResult&) mutable { callback(); }),
                            {});
  }
}

}  // namespace catena
