#include "gateway/parent_reader.h"

#include <algorithm>
#include <cstring>

#include "base/block.h"
#include "base/probe.h"
#include "gateway/volume_client.h"

namespace catena {
namespace {

constexpr std::size_t kCacheBytes = 64 * kMiB;

IoResult translate_deletion(IoResult result) {
  if (result.status == IoStatus::kDeleted) {
    count_probe("gateway.parent_missing");
    return {.status = IoStatus::kNoParent};
  }
  return result;
}

}  // namespace

Buffer concatenate_data(const IoResult& result) {
  if (result.data.size() == 1) {
    return result.data.front();
  }
  std::size_t size = 0;
  for (const Buffer& buffer : result.data) {
    size += buffer.size();
  }
  Buffer whole = Buffer::allocate(size);
  std::byte* position = whole.data();
  for (const Buffer& buffer : result.data) {
    position = std::copy_n(buffer.data(), buffer.size(), position);
  }
  return whole;
}

ByteSpan ParentCache::find_block(Key key) {
  const auto position = positions_.find(key);
  if (position == positions_.end()) {
    return {};
  }
  entries_.splice(entries_.begin(), entries_, position->second);
  return position->second->second.get_bytes();
}

void ParentCache::insert_block(Key key, ByteSpan bytes) {
  if (positions_.contains(key)) {
    return;
  }
  if (entries_.size() == max_block_count_) {
    positions_.erase(entries_.back().first);
    entries_.pop_back();
  }
  entries_.emplace_front(key, Buffer::copy_from(bytes));
  positions_[key] = entries_.begin();
}

void ParentCache::clear() {
  entries_.clear();
  positions_.clear();
}

ParentReader::ParentReader(ParentReaders& parents, VolumeClient& volume,
                           const proto::VolumeParent& parent)
    : parents_(parents),
      snapshot_id_(parent.snapshot_id()),
      size_bytes_(parent.size_bytes()),
      reader_(parents, volume, {parent.snapshot_id(), parent.snapshot_index()},
              [&volume](GuestRequest request) {
                request.is_prepaid = true;
                volume.submit_internal_request(std::move(request));
              }),
      record_callback_(std::make_shared<Callback>([this] { reader_.find_parent(); })) {
  volume.add_spec_callback(record_callback_);  // The first record may name a further ancestor.
}

void ParentReader::read_uncached(Interval range, Completion completion) {
  const std::uint64_t end = std::clamp(size_bytes_, range.begin, range.end);
  auto add_zeroes = [&parents = parents_, length = range.end - end,
                     completion = std::move(completion)](IoResult result) mutable {
    parents.append_zeroes(length, result);
    completion(translate_deletion(std::move(result)));
  };
  if (end == range.begin) {
    parents_.complete_later(std::move(add_zeroes), {});
  } else {
    reader_.read({range.begin, end}, std::move(add_zeroes));
  }
}

void ParentReader::read(Interval range, Completion completion) {
  constexpr long kUnsharedUseCount = 2;  // ParentReaders and one clone.
  if (weak_from_this().use_count() <= kUnsharedUseCount) {
    read_uncached(range, std::move(completion));
    return;
  }
  const Buffer data = Buffer::allocate(range.end - range.begin);
  const Interval blocks{range.begin / kBlockSize, count_blocks(range.end)};
  const auto copy_block = [data, range](std::uint64_t block, ByteSpan bytes) {
    const std::uint64_t begin = std::max(range.begin, block * kBlockSize);
    const std::uint64_t end = std::min(range.end, (block + 1) * kBlockSize);
    std::memcpy(data.data() + (begin - range.begin), &bytes[begin % kBlockSize], end - begin);
  };
  std::vector<std::uint64_t> missing_blocks;
  for (std::uint64_t block = blocks.begin; block < blocks.end; ++block) {
    if (const ByteSpan bytes = parents_.get_cache().find_block({snapshot_id_, block});
        bytes.empty()) {
      missing_blocks.push_back(block);
    } else {
      copy_block(block, bytes);
    }
  }
  if (missing_blocks.empty()) {
    count_probe("gateway.parent_cache_hit");
    parents_.complete_later(std::move(completion), {.data = {data}});
    return;
  }
  const auto join = join_completions(
      missing_blocks.size(), [data, completion = std::move(completion)](IoResult result) mutable {
        result.data = {data};
        completion(std::move(result));
      });
  IntervalSet new_blocks;
  for (const std::uint64_t block : missing_blocks) {
    std::vector<BlockCallback>& callbacks = loading_blocks_[block];
    if (callbacks.empty()) {
      new_blocks.add({block, block + 1});
    }
    callbacks.emplace_back([block, copy_block, join](const IoResult& result, ByteSpan bytes) {
      if (result.status == IoStatus::kOk) {
        copy_block(block, bytes);
      }
      join({.status = result.status, .cause = result.cause});
    });
  }
  for (const Interval interval : new_blocks.get_intervals()) {
    load_blocks(interval);
  }
}

void ParentReader::load_blocks(Interval blocks) {
  const auto finish = [this, blocks](const IoResult& result) {
    // One damaged block must not fail the readers of its neighbors.
    if (result.status == IoStatus::kDamaged && blocks.end - blocks.begin > 1) {
      for (std::uint64_t block = blocks.begin; block < blocks.end; ++block) {
        load_blocks({block, block + 1});
      }
      return;
    }
    Buffer data = result.status == IoStatus::kOk ? concatenate_data(result) : Buffer();
    for (std::uint64_t block = blocks.begin; block < blocks.end; ++block) {
      const Buffer bytes = data.empty() ? data : data.take_prefix(kBlockSize);
      if (!bytes.empty()) {
        parents_.get_cache().insert_block({snapshot_id_, block}, bytes.get_bytes());
      }
      const auto entry = loading_blocks_.extract(block);
      for (const BlockCallback& callback : entry.mapped()) {
        callback(result, bytes.get_bytes());
      }
    }
  };
  read_uncached({blocks.begin * kBlockSize, blocks.end * kBlockSize}, finish);
}

void ParentReader::query_allocation(Interval range, std::uint32_t max_range_count,
                                    Completion completion) {
  if (range.begin >= size_bytes_) {
    parents_.complete_later(std::move(completion), {.examined_length = range.end - range.begin});
    return;
  }
  reader_.query_allocation({range.begin, std::min(range.end, size_bytes_)}, max_range_count,
                           [completion = std::move(completion)](IoResult result) mutable {
                             completion(translate_deletion(std::move(result)));
                           });
}

ParentReaders::ParentReaders(EventLoop& loop, Buffer zeroes, ClientSource get_client)
    : loop_(loop),
      zeroes_(std::move(zeroes)),
      get_client_(std::move(get_client)),
      cache_(kCacheBytes / kBlockSize) {}

std::shared_ptr<ParentReader> ParentReaders::get_reader(const proto::VolumeParent& parent) {
  std::shared_ptr<ParentReader>& reader = readers_[parent.snapshot_id()];
  if (reader == nullptr) {
    reader = std::make_shared<ParentReader>(*this, get_client_(parent.volume_id()), parent);
  }
  return reader;
}

// Only this destroys a reader, so none ends inside one of its completions.
void ParentReaders::evict_unused_readers() {
  if (!completions_.empty()) {
    return;
  }
  std::erase_if(readers_, [](const auto& entry) { return entry.second.use_count() == 1; });
  if (readers_.empty()) {
    cache_.clear();
  }
}

void ParentReaders::complete_later(Attachment::Completion completion, IoResult result) {
  completions_.emplace_back(std::move(completion), std::move(result));
  if (!completion_timer_.is_running()) {
    completion_timer_.start(0ns, [this] {
      for (auto& [pending, pending_result] : std::exchange(completions_, {})) {
        pending(std::move(pending_result));
      }
    });
  }
}

void ParentReaders::append_zeroes(std::uint64_t length, IoResult& result) const {
  while (length > 0) {
    result.data.push_back(zeroes_.slice(0, std::min<std::uint64_t>(length, zeroes_.size())));
    length -= result.data.back().size();
  }
}

}  // namespace catena
