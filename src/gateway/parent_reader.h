#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <map>
#include <memory>

#include "gateway/view_reader.h"

namespace catena {

// The most recently used blocks of all parents, by snapshot id and block number. A snapshot never
// changes and its id is never reused, so no entry becomes invalid.
class ParentCache {
 public:
  using Key = std::pair<std::uint64_t, std::uint64_t>;

  explicit ParentCache(std::size_t max_block_count) : max_block_count_(max_block_count) {}

  // Returns an empty span if the block is absent. It is valid until the next insertion.
  ByteSpan find_block(Key key);
  void insert_block(Key key, ByteSpan bytes);
  void clear();

 private:
  using Entries = std::list<std::pair<Key, Buffer>>;

  std::size_t max_block_count_;
  Entries entries_;  // The most recently used first.
  absl::flat_hash_map<Key, Entries::iterator> positions_;
};

// Reads one snapshot for all of its clones on this shard. Beyond its size it reads as zero. If it
// is gone, requests fail with kNoParent. The rate limits of its volume do not apply, because each
// clone has been charged under its own.
class ParentReader : public std::enable_shared_from_this<ParentReader> {
 public:
  using Completion = Attachment::Completion;

  ParentReader(ParentReaders& parents, VolumeClient& volume, const proto::VolumeParent& parent);

  // While several clones use this reader, they share its cache and its reads in progress.
  void read(Interval range, Completion completion);
  void read_uncached(Interval range, Completion completion);
  void query_allocation(Interval range, std::uint32_t max_range_count, Completion completion);

 private:
  using BlockCallback = std::function<void(const IoResult& result, ByteSpan bytes)>;

  void load_blocks(Interval blocks);

  ParentReaders& parents_;
  std::uint64_t snapshot_id_;
  std::uint64_t size_bytes_;
  ViewReader reader_;
  absl::flat_hash_map<std::uint64_t, std::vector<BlockCallback>> loading_blocks_;
  std::shared_ptr<Callback> record_callback_;
};

// The ParentReaders of one shard.
class ParentReaders {
 public:
  // Returns the client of a volume, whose record may have yet to arrive.
  using ClientSource = std::function<VolumeClient&(VolumeId)>;

  ParentReaders(EventLoop& loop, Buffer zeroes, ClientSource get_client);

  std::shared_ptr<ParentReader> get_reader(const proto::VolumeParent& parent);
  void evict_unused_readers();

  void complete_later(Attachment::Completion completion, IoResult result);
  void append_zeroes(std::uint64_t length, IoResult& result) const;
  ParentCache& get_cache() { return cache_; }

 private:
  EventLoop& loop_;
  Buffer zeroes_;
  ClientSource get_client_;
  ParentCache cache_;
  std::map<std::uint64_t, std::shared_ptr<ParentReader>> readers_;  // By snapshot id.
  std::vector<std::pair<Attachment::Completion, IoResult>> completions_;
  Timer completion_timer_{loop_};
};

// Returns the data of `result` as one buffer.
Buffer concatenate_data(const IoResult& result);

}  // namespace catena
