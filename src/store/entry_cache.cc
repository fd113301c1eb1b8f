#include "store/entry_cache.h"

#include <algorithm>

namespace catena {
namespace {

constexpr std::size_t kSpareSlotCount = 8;      // Doubling would waste up to half of the cache.
constexpr std::size_t kBytesPerBucket = 80;     // In the B-tree and in the heap's header.
constexpr std::size_t kMaxEvictionSteps = 256;  // Buckets per call.

}  // namespace

void EntryCache::Slot::assign_data(DataReference data) {
  checksum_type = std::to_underlying(data.checksum_type);
  location = data.location;
  checksum = data.checksum;
}

std::optional<DataReference> EntryCache::find(std::uint64_t map_id, std::uint64_t block) {
  const auto bucket = buckets_.find(make_key(map_id, block));
  if (bucket == buckets_.end()) {
    return std::nullopt;
  }
  const auto slot = find_slot(bucket, block);
  if (slot == bucket->second.end() || bucket->first.second + slot->offset != block) {
    return std::nullopt;
  }
  slot->use_count += slot->use_count + 1U < (1U << kUseCountBits) ? 1 : 0;
  return DataReference{slot->location, slot->checksum,
                       static_cast<ChecksumType>(slot->checksum_type)};
}

void EntryCache::insert(std::uint64_t map_id, const MapEntry& entry) {
  const auto [bucket, is_new] = buckets_.try_emplace(make_key(map_id, entry.get_begin()));
  memory_bytes_ += is_new ? kBytesPerBucket : 0;
  Bucket& slots = bucket->second;
  if (slots.size() == slots.capacity()) {
    reallocate_bucket(slots);
  }
  const auto offset = static_cast<std::uint16_t>(entry.get_begin() - bucket->first.second);
  auto slot = find_slot(bucket, entry.get_begin());
  if (slot == slots.end() || slot->offset != offset) {
    slot = slots.insert(slot, Slot{.offset = offset});
  }
  slot->assign_data(entry.get_data_reference());
}

void EntryCache::update(std::uint64_t map_id, const MapEntry& entry) {
  for (auto bucket = buckets_.lower_bound(make_key(map_id, entry.get_begin()));
       bucket != buckets_.end() && bucket->first < Key(map_id, entry.get_end());
       bucket = shrink_bucket(bucket)) {
    const auto first = find_slot(bucket, entry.get_begin());
    const auto last = find_slot(bucket, entry.get_end());
    if (entry.is_data() && first != last) {
      first->assign_data(entry.get_data_reference());
    } else {
      bucket->second.erase(first, last);
    }
  }
}

bool EntryCache::evict_entries(std::uint64_t max_bytes) {
  for (std::size_t step = 0; memory_bytes_ > max_bytes; ++step) {
    if (step == kMaxEvictionSteps) {
      return false;
    }
    auto bucket = buckets_.upper_bound(clock_position_);
    if (bucket == buckets_.end()) {
      bucket = buckets_.begin();
    }
    clock_position_ = bucket->first;
    std::erase_if(bucket->second, [](const Slot& slot) { return slot.use_count == 0; });
    for (Slot& slot : bucket->second) {
      --slot.use_count;
    }
    shrink_bucket(bucket);
  }
  return true;
}

EntryCache::Bucket::iterator EntryCache::find_slot(Buckets::iterator bucket, std::uint64_t block) {
  return std::ranges::lower_bound(bucket->second, block, {}, [&](const Slot& slot) {
    return bucket->first.second + slot.offset;
  });
}

void EntryCache::reallocate_bucket(Bucket& slots) {
  Bucket copy;
  copy.reserve(slots.size() + kSpareSlotCount);
  copy.assign(slots.begin(), slots.end());
  memory_bytes_ += (copy.capacity() - slots.capacity()) * sizeof(Slot);
  slots = std::move(copy);
}

EntryCache::Buckets::iterator EntryCache::shrink_bucket(Buckets::iterator bucket) {
  Bucket& slots = bucket->second;
  if (slots.empty()) {
    memory_bytes_ -= kBytesPerBucket + (slots.capacity() * sizeof(Slot));
    return buckets_.erase(bucket);
  }
  if (slots.capacity() > slots.size() + kSpareSlotCount) {
    reallocate_bucket(slots);
  }
  return std::next(bucket);
}

}  // namespace catena
