#include "gateway/flatten_step.h"

#include <algorithm>

#include "base/block.h"
#include "gateway/parent_reader.h"
#include "gateway/volume_client.h"
#include "wire/flatten_step.h"

namespace catena {
namespace {

constexpr std::uint32_t kMaxRangeCount = 256;
constexpr std::uint64_t kMaxFillBytes = kMaxTransferBlockCount * kBlockSize;

// `range` is what was read from the parent or filled in.
std::string describe_failure(const IoResult& result, Interval range) {
  if (result.status == IoStatus::kNoSpace) {
    return "a server of the clone has no space above its reserve";
  }
  if (result.status == IoStatus::kDeleted) {
    return "the clone is deleted";
  }
  if (result.status == IoStatus::kNoParent || !result.cause.empty()) {
    return "its parent snapshot is lost; overwrite or trim the blocks that the clone inherits";
  }
  return fmt::format(
      "an inherited block between the offsets {} and {} cannot be read; overwrite it in the clone",
      range.begin, range.end);
}

}  // namespace

FlattenStep::FlattenStep(ParentReaders& parents, VolumeClient& volume, proto::FlattenStep request,
                         ReplyCallback callback)
    : message_(std::move(request)),
      callback_(std::move(callback)),
      reader_(parents, volume, {},
              [&volume](GuestRequest query) {
                query.is_prepaid = true;
                volume.submit_internal_request(std::move(query));
              }),
      expiry_timer_(parents.get_loop()) {
  expiry_timer_.start(kFlattenStepLifetime,
                      [this] { finish(std::string(kFlattenStepTimeoutText)); });
  reader_.query_changes(0, {message_.offset(), volume.get_spec().parent().size_bytes()},
                        kMaxRangeCount, reader_.get_requester(),
                        [this](IoResult changes) { query_parent(std::move(changes)); });
}

void FlattenStep::query_parent(IoResult changes) {
  const Interval range{message_.offset(), message_.offset() + changes.examined_length};
  if (changes.status == IoStatus::kDamaged) {
    finish(fmt::format("its block at offset {} is lost, and may be inherited; overwrite it",
                       range.begin));
  } else if (changes.status != IoStatus::kOk) {
    finish(describe_failure(changes, range));
  } else if (changes.parent_version == 0) {
    fill_ranges({}, reader_.get_volume().get_spec().parent().size_bytes());
  } else {
    reader_.query_parent(range, std::move(changes.allocated), kMaxRangeCount,
                         reader_.get_requester(), [this, range](const IoResult& inherited) {
                           if (inherited.status == IoStatus::kOk) {
                             fill_ranges(inherited.allocated,
                                         range.begin + inherited.examined_length);
                           } else {
                             finish(describe_failure(inherited, range));
                           }
                         });
  }
}

void FlattenStep::fill_ranges(const std::vector<Interval>& ranges, std::uint64_t end) {
  std::vector<Interval> fills;
  message_.set_offset(end);
  for (const Interval range : ranges) {
    // The size of an ancestor may end inside a block.
    const std::uint64_t range_end = count_blocks(range.end) * kBlockSize;
    for (std::uint64_t offset = range.begin - (range.begin % kBlockSize); offset < range_end;) {
      const std::uint64_t length = std::min(
          {range_end - offset, kMaxFillBytes, message_.max_bytes() - message_.copied_bytes()});
      if (length == 0) {
        message_.set_offset(std::min(message_.offset(), offset));
        break;
      }
      fills.push_back({offset, offset + length});
      message_.set_copied_bytes(message_.copied_bytes() + length);
      offset += length;
    }
  }
  if (fills.empty()) {
    finish("");
    return;
  }
  const auto join =
      join_completions(fills.size(), [this](const IoResult& result) { finish(result.cause); });
  for (const Interval fill : fills) {
    auto handle_result = [join, fill](const IoResult& result) {
      join({.status = result.status,
            .cause = result.status == IoStatus::kOk ? "" : describe_failure(result, fill)});
    };
    reader_.fill_blocks(fill, std::move(handle_result), /*must_leave_reserve=*/true);
  }
}

void FlattenStep::finish(std::string error) {
  message_.set_error(std::move(error));
  std::exchange(callback_, nullptr)(message_);
}

}  // namespace catena
