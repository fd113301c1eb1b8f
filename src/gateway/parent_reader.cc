#include "gateway/parent_reader.h"

#include <algorithm>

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

Buffer ParentCache::find_block(Key key) {
  const auto position = positions_.find(key);
  if (position == positions_.end()) {
    return {};
  }
  entries_.splice(entries_.begin(), entries_, position->second);
  return position->second->second;
}

void ParentCache::insert_block(Key key, const Buffer& block) {
  if (positions_.contains(key)) {
    return;
  }
  if (entries_.size() == max_block_count_) {
    positions_.erase(entries_.back().first);
    entries_.pop_back();
  }
  entries_.emplace_front(key, block);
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
      reader_(
          parents, volume, {parent.snapshot_id(), parent.snapshot_index()},
          [&volume](GuestRequest request) {
            request.is_prepaid = true;
            volume.submit_internal_request(std::move(request));
          },
          ViewReader::Role::kParent) {}

void ParentReader::read_uncached(Interval range, const Requester& requester,
                                 Completion completion) {
  const std::uint64_t end = std::clamp(size_bytes_, range.begin, range.end);
  auto add_zeroes = [&parents = parents_, length = range.end - end,
                     completion = std::move(completion)](IoResult result) mutable {
    parents.append_zeroes(length, result);
    completion(translate_deletion(std::move(result)));
  };
  if (end == range.begin) {
    parents_.complete_later(std::move(add_zeroes), {});
  } else {
    reader_.read({range.begin, end}, requester, std::move(add_zeroes));
  }
}

void ParentReader::read(Interval range, const Requester& requester, Completion completion) {
  constexpr long kUnsharedUseCount = 2;  // ParentReaders and one clone.
  if (weak_from_this().use_count() <= kUnsharedUseCount) {
    read_uncached(range, requester, std::move(completion));
    return;
  }
  const Interval blocks{range.begin / kBlockSize, count_blocks(range.end)};
  // One buffer for each block. They are joined only at the end, or each ancestor would have one of
  // the whole length while the read waits.
  const auto parts = std::make_shared<IoResult>();
  std::vector<std::uint64_t> missing_blocks;
  for (std::uint64_t block = blocks.begin; block < blocks.end; ++block) {
    if (parts->data.emplace_back(parents_.get_cache().find_block({snapshot_id_, block})).empty()) {
      missing_blocks.push_back(block);
    }
  }
  auto finish = [parts, range, completion = std::move(completion)](IoResult result) mutable {
    if (result.status == IoStatus::kOk) {
      result.data = {concatenate_data(std::exchange(*parts, {}))
                         .slice(range.begin % kBlockSize, range.end - range.begin)};
    }
    completion(std::move(result));
  };
  if (missing_blocks.empty()) {
    count_probe("gateway.parent_cache_hit");
    parents_.complete_later(std::move(finish), {});
    return;
  }
  const auto join = join_completions(missing_blocks.size(), std::move(finish));
  IntervalSet new_blocks;
  for (const std::uint64_t block : missing_blocks) {
    std::vector<BlockWaiter>& waiters = loading_blocks_[block].waiters;
    if (waiters.empty()) {
      new_blocks.add({block, block + 1});
    }
    waiters.emplace_back(requester, [index = block - blocks.begin, parts, join](
                                        const IoResult& result, const Buffer& data) {
      parts->data[index] = data;
      join({.status = result.status, .cause = result.cause});
    });
  }
  for (const Interval interval : new_blocks.get_intervals()) {
    load_blocks(interval);
  }
}

void ParentReader::load_blocks(Interval blocks) {
  const auto load = std::make_shared<const bool>();
  for (std::uint64_t block = blocks.begin; block < blocks.end; ++block) {
    loading_blocks_.at(block).load = load;
  }
  read_uncached({blocks.begin * kBlockSize, blocks.end * kBlockSize}, load,
                [this, blocks](const IoResult& result) { finish_load(blocks, result); });
}

void ParentReader::finish_load(Interval blocks, const IoResult& result) {
  // One damaged block must not fail the readers of its neighbors.
  const bool must_split = result.status == IoStatus::kDamaged && blocks.end - blocks.begin > 1;
  Buffer data = result.status == IoStatus::kOk ? concatenate_data(result) : Buffer();
  for (std::uint64_t block = blocks.begin; block < blocks.end; ++block) {
    const Buffer copy =
        data.empty() ? data : Buffer::copy_from(data.take_prefix(kBlockSize).get_bytes());
    if (!copy.empty()) {
      parents_.get_cache().insert_block({snapshot_id_, block}, copy);
    }
    if (must_split && loading_blocks_.contains(block)) {
      load_blocks({block, block + 1});
    } else if (const auto entry = loading_blocks_.extract(block)) {
      for (const BlockWaiter& waiter : entry.mapped().waiters) {
        waiter.callback(result, copy);
      }
    }
  }
}

void ParentReader::cancel_orphaned_requests() {
  for (auto entry = loading_blocks_.begin(); entry != loading_blocks_.end();) {
    std::erase_if(entry->second.waiters,
                  [](const BlockWaiter& waiter) { return waiter.requester.expired(); });
    entry = entry->second.waiters.empty() ? loading_blocks_.erase(entry) : std::next(entry);
  }
  reader_.cancel_orphaned_requests();
}

void ParentReader::query_allocation(Interval range, std::uint32_t max_range_count,
                                    const Requester& requester, Completion completion) {
  if (range.begin >= size_bytes_) {
    parents_.complete_later(std::move(completion), {.examined_length = range.end - range.begin});
    return;
  }
  reader_.query_allocation({range.begin, std::min(range.end, size_bytes_)}, max_range_count,
                           requester,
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
