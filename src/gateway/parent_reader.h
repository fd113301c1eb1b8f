#pragma once

#include <absl/container/btree_map.h>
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

  // Returns an empty buffer if the block is absent.
  Buffer find_block(Key key);
  void insert_block(Key key, const Buffer& block);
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
  void read(Interval range, const Requester& requester, Completion completion);
  void read_uncached(Interval range, const Requester& requester, Completion completion);
  void query_allocation(Interval range, std::uint32_t max_range_count, const Requester& requester,
                        Completion completion);
  // See ViewReader.
  void cancel_orphaned_requests();

 private:
  struct BlockWaiter {
    Requester requester;
    std::function<void(const IoResult& result, const Buffer& block)> callback;
  };
  struct LoadingBlock {
    std::shared_ptr<const void> load;  // The requester of the read that includes this block.
    std::vector<BlockWaiter> waiters;
  };

  // Each of the blocks must be in loading_blocks_.
  void load_blocks(Interval blocks);
  void finish_load(Interval blocks, const IoResult& result);

  ParentReaders& parents_;
  std::uint64_t snapshot_id_;
  std::uint64_t size_bytes_;
  ViewReader reader_;
  absl::btree_map<std::uint64_t, LoadingBlock> loading_blocks_;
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
  [[nodiscard]] EventLoop& get_loop() const { return loop_; }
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
