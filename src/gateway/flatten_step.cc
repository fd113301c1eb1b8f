#include "gateway/flatten_step.h"

#include <algorithm>

#include "base/block.h"
#include "gateway/parent_reader.h"
#include "gateway/volume_client.h"

namespace catena {
namespace {

constexpr std::uint32_t kMaxRangeCount = 256;
constexpr std::uint64_t kMaxFillBytes = kMaxTransferBlockCount * kBlockSize;

}  // namespace

FlattenStep::FlattenStep(ParentReaders& parents, VolumeClient& volume, proto::FlattenStep request,
                         ReplyCallback callback)
    : message_(std::move(request)),
      callback_(std::move(callback)),
      reader_(parents, volume, {}, [&volume](GuestRequest query) {
        query.is_prepaid = true;
        volume.submit_internal_request(std::move(query));
      }) {
  reader_.query_changes(0, {message_.offset(), volume.get_spec().parent().size_bytes()},
                        kMaxRangeCount,
                        [this](IoResult changes) { query_parent(std::move(changes)); });
}

void FlattenStep::query_parent(IoResult changes) {
  const std::uint64_t offset = message_.offset();
  ParentReader* parent = reader_.find_parent();
  if (changes.status != IoStatus::kOk) {
    finish(changes);
  } else if (!changes.has_parent) {
    fill_ranges({}, reader_.get_volume().get_spec().parent().size_bytes());
  } else if (parent == nullptr) {
    finish({.status = IoStatus::kNoParent});
  } else {
    const Interval range{offset, offset + changes.examined_length};
    parent->query_allocation(
        range, kMaxRangeCount,
        lifetime_.guard([this, offset, changes = std::move(changes)](const IoResult& inherited) {
          const std::uint64_t end = offset + inherited.examined_length;
          if (inherited.status == IoStatus::kOk) {
            fill_ranges(subtract_ranges(inherited.allocated, changes.allocated, end), end);
          } else {
            finish(inherited);
          }
        }));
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
    finish({});
    return;
  }
  const auto join =
      join_completions(fills.size(), [this](const IoResult& result) { finish(result); });
  for (const Interval fill : fills) {
    reader_.fill_blocks(fill, join);
  }
}

void FlattenStep::finish(const IoResult& result) {
  if (result.status == IoStatus::kNoSpace) {
    message_.set_error("a server of the clone is full");
  } else if (result.status != IoStatus::kOk) {
    message_.set_error(result.cause.empty() ? "a block of its parent cannot be read"
                                            : result.cause);
  }
  std::exchange(callback_, nullptr)(message_);
}

}  // namespace catena
