#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/ids.h"
#include "base/interval_set.h"
#include "io/event_loop.h"
#include "wire/volume.pb.h"

namespace catena {

// The final result of a guest request. A fault never fails a request; it only delays it.
enum class IoStatus : std::uint8_t {
  kOk,
  kInvalid,     // The range is empty or not aligned to kSectorSize.
  kOutOfRange,  // The range ends beyond the volume.
  kReadOnly,
  kNotOwner,  // The client is outdated, or another one owns the volume.
  kNoSpace,
  kDamaged,  // Every full copy of a block is damaged.
  kDeleted,
  kRolledBack,   // The volume has lost writes since the client opened it.
  kNoParent,     // The range is inherited from a snapshot that no longer exists.
  kNeedsParent,  // Only inside the gateway. See ReplyStatus.
};

enum class Access : std::uint8_t { kRead, kWrite };

struct IoResult {
  // A write that fails, or is abandoned, may have been applied to any subset of its sectors.
  IoStatus status = IoStatus::kOk;
  // read: the bytes of the range, in order.
  absl::InlinedVector<Buffer, 1> data;
  // query_allocation: the ascending, disjoint byte ranges that are allocated among the first
  // `examined_length` bytes, which is at least one sector. The rest of those bytes read as zero.
  std::vector<Interval> allocated;
  std::uint64_t examined_length = 0;
  std::vector<Interval> changed;  // For a caller that joins query_changes with query_allocation.
  // kNotOwner: names the other client, and the command that helps. Optional for other failures.
  std::string cause;
  // Only inside the gateway: the bytes of a read that are the parent's, and see ViewReply.
  IntervalSet inherited;
  std::uint64_t parent_version = 0;
  bool is_snapshot_hidden = false;
};

// One client's connection to a volume. Requests complete in any order, never inside the call that
// submitted them, and a write completes only when it is durable on every member of the chain.
// Its first write starts only after all writes that its client's other attachments submitted before
// it. Requests queue without limit, so the caller bounds how many it submits.
//
// Destroying an attachment without close() is an abrupt disconnect: no further completion runs, the
// client stays attached and is expected to return, and the writes that were already sent finish
// before any later write of the client starts. A completion may destroy the attachment. An
// attachment must not outlive its Gateway.
class Attachment {
 public:
  using Completion = std::move_only_function<void(IoResult)>;

  virtual ~Attachment() = default;

  [[nodiscard]] virtual const proto::VolumeSpec& get_spec() const = 0;
  // `callback` runs after each change of get_spec(), and may destroy the attachment.
  virtual void set_spec_callback(std::function<void()> callback) = 0;

  // Runs `callback`, possibly inside this call, once the client has its position in the volume's
  // log and a restarted gateway would know it. Only then may the handshake be answered. `callback`
  // must not use the attachment.
  virtual void wait_until_open(Callback callback) = 0;

  // Returns whether a transfer of `byte_count` bytes would now wait neither for the rate limits,
  // nor for a stalled chain, nor for the volume's owner. If not, and once no request is in
  // progress, it does that waiting in advance, and then runs `callback`.
  virtual bool prepare_transfer(Access access, std::uint64_t byte_count, Callback callback) = 0;

  // Returns whether `is_selected` accepts another volume with a request that is 2 s old.
  [[nodiscard]] virtual bool has_delayed_volume(
      absl::FunctionRef<bool(VolumeId)> is_selected) const = 0;

  // A flush has nothing to do, because every completed write is durable. Returns why those writes
  // may be gone nevertheless, or kOk.
  [[nodiscard]] virtual IoStatus get_flush_status() const { return IoStatus::kOk; }
  // QEMU flushes before it passes its memory to the target of a migration, which is a new client.
  // If this returns true, only confirm_flush can tell whether that memory is outdated.
  [[nodiscard]] virtual bool needs_flush_confirmation() const { return false; }
  virtual void confirm_flush(Completion /*completion*/) {
    CATENA_CHECK(false, "volume={} is asked to confirm a flush", get_spec().id());
  }

  // Offsets and lengths are in bytes.
  virtual void read(std::uint64_t offset, std::uint64_t length, Completion completion) = 0;
  virtual void write(std::uint64_t offset, Buffer data, Completion completion) = 0;
  // Deallocates the whole blocks of the range. All of it then reads as zero.
  virtual void zero(std::uint64_t offset, std::uint64_t length, Completion completion) = 0;
  // Like zero, for a further range of the same command. The rate limits count only the first.
  virtual void zero_further_range(std::uint64_t offset, std::uint64_t length,
                                  Completion completion) {
    zero(offset, length, std::move(completion));
  }
  // Like a write of `length` zero bytes: the blocks are allocated.
  virtual void write_zeroes(std::uint64_t offset, std::uint64_t length, Completion completion) = 0;
  // A `max_range_count` other than 0 ends the query after that many allocated ranges.
  virtual void query_allocation(std::uint64_t offset, std::uint64_t length,
                                std::uint32_t max_range_count, Completion completion) = 0;
  // Like query_allocation, for the ranges that may differ from those of an earlier snapshot. Only
  // the attachment of a snapshot implements it.
  virtual void query_changes(std::uint64_t since_snapshot_id, std::uint64_t /*offset*/,
                             std::uint64_t /*length*/, std::uint32_t /*max_range_count*/,
                             Completion /*completion*/) {
    CATENA_CHECK(false, "volume={} is asked for its changes since snapshot={}", get_spec().id(),
                 since_snapshot_id);
  }

  // Disconnects cleanly; no request may follow. `callback` runs once every request has completed,
  // and may destroy the attachment. If this was the client's last attachment, its session ends.
  virtual void close(Callback callback) = 0;
  // Tells, before an abrupt disconnect, that the client itself has closed its socket.
  virtual void mark_socket_closed() = 0;
  // `check` returns whether the client has closed its socket, although its input is still being
  // read. Its writes then wait for no other owner.
  virtual void set_hangup_check(std::function<bool()> check) = 0;
};

}  // namespace catena
