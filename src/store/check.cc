#include "store/check.h"

#include <openssl/sha.h>

#include <limits>
#include <map>

#include "store/block_loader.h"
#include "store/layer_lookup.h"
#include "store/recovery.h"

namespace catena {
namespace {

constexpr std::uint64_t kCachePages = 256;
constexpr std::size_t kLookupPages = 8;

std::uint64_t extend_digest(std::uint64_t digest, std::array<std::uint64_t, 3> values) {
  const std::array<std::uint64_t, 4> input = {digest, values[0], values[1], values[2]};
  std::array<unsigned char, SHA256_DIGEST_LENGTH> output{};
  SHA256(reinterpret_cast<const unsigned char*>(input.data()), sizeof(input), output.data());
  std::memcpy(&digest, output.data(), sizeof(digest));
  return digest;
}

// Counts the references in the pages of all maps, and then reads the data of each replica's layers.
class StoreChecker : public std::enable_shared_from_this<StoreChecker> {
 public:
  StoreChecker(Disk& disk, std::unique_ptr<StoreState> state,
               Store::Completion<StoreReport> completion)
      : disk_(disk),
        state_(std::move(state)),
        completion_(std::move(completion)),
        map_(state_->maps.get_maps().begin()),
        replica_(state_->replicas.get_replicas().begin()),
        page_references_(state_->superblock.geometry.get_data_blocks()),
        live_references_(page_references_) {}

  // Each step returns false if it has started a read, whose completion resumes the check.
  void resume_check() {
    for (; map_ != state_->maps.get_maps().end(); ++map_, block_ = 0) {
      while (block_ < kMaxVolumeBlockCount) {
        if (!check_next_entries(*map_->second)) {
          return;
        }
      }
    }
    for (; replica_ != state_->replicas.get_replicas().end(); ++replica_) {
      const StoredReplica& replica = *replica_->second;
      while (layer_version_ <= kLiveView) {
        if (!check_next_blocks(*replica.layers)) {
          return;
        }
      }
      if (!std::exchange(has_checked_records_, true) && !check_records(replica)) {
        return;
      }
      finish_replica(replica);
    }
    finish_report();
  }

 private:
  void fetch_pages(const PageCache::Requests& pages) {
    state_->cache.fetch(pages, [self = shared_from_this()](PageCache::Pins pins) {
      self->pins_ = std::move(pins);
      self->state_->cache.make_progress(std::numeric_limits<std::uint64_t>::max());
      self->resume_check();
    });
  }

  bool check_next_entries(BlockMap& map) {
    Interval range{block_, kMaxVolumeBlockCount};
    if (!map.pages.empty()) {
      const auto page = map.find_page(block_);
      if (!page->second.is_loaded() && !page->second.is_damaged) {
        fetch_pages({{&map, {page->first}}});
        return false;
      }
      range.end = map.get_page_range(page).end;
      if (block_ == page->first) {
        count_page(map, page);
      }
    }
    MapLookup lookup{.max_entry_count = kMaxPageEntries};
    block_ = map.look_up(range, lookup);
    for (const MapEntry& entry : lookup.entries) {
      if (entry.is_lost()) {
        ++replicas_[map.volume].lost_ranges;
      } else if (entry.is_data()) {
        add_live_reference(entry.get_location());
      }
    }
    return true;
  }

  bool check_next_blocks(const LayerStack& layers) {
    const LayerStack::Layer layer = layers.get_layer(layer_version_);
    ReplicaReport& report = replicas_[layers.get_volume()];
    if (block_ == kMaxVolumeBlockCount) {
      finish_layer(layer, report);
      return true;
    }
    LayerLookup lookup;
    const std::uint64_t end =
        look_up_range(layer.maps, {block_, kMaxVolumeBlockCount},
                      {.max_entry_count = kMaxPageEntries, .max_page_count = kLookupPages}, lookup);
    if (lookup.needs_fetch) {
      fetch_pages(lookup.pages);
      return false;
    }
    block_ = end;
    const bool has_content_below = layer_version_ != kBaseVersion || layers.get_layout().has_parent;
    std::vector<MapEntry> entries;
    DataReferences blocks;
    for (const MapEntry& entry : lookup.entries) {
      if (entry.is_data()) {
        entries.push_back(entry);
        blocks.push_back(entry.get_data_reference());
      } else if (has_content_below && entry.get_version() != 0 && !entry.is_lost()) {
        trimmed_blocks_.add(entry.get_range());
      }
    }
    if (blocks.empty()) {
      return true;
    }
    report.used_blocks += blocks.size();
    load_blocks(*state_, blocks,
                [self = shared_from_this(), entries, &report](const LoadedBlocks& loaded) {
                  for (std::size_t index = 0; index < entries.size(); ++index) {
                    report.digest = extend_digest(
                        report.digest, {entries[index].get_begin(), entries[index].get_version(),
                                        loaded.blocks.get_checksum(index)});
                  }
                  report.damaged_blocks += loaded.damaged_indexes.size();
                  self->resume_check();
                });
    return false;
  }

  // The versions of tombstones depend on how they were merged, so only their blocks count.
  void finish_layer(const LayerStack::Layer& layer, ReplicaReport& report) {
    for (const Interval range : trimmed_blocks_.get_intervals()) {
      report.digest = extend_digest(report.digest, {range.begin, 0, range.end});
    }
    if (layer.bounds.end != kVersionRange.end) {
      report.digest = extend_digest(report.digest, {kMaxVolumeBlockCount, layer.bounds.end, 0});
    }
    trimmed_blocks_ = {};
    layer_version_ = layer.bounds.end;
    block_ = 0;
  }

  // Verifies the data of the uncommitted records.
  bool check_records(const StoredReplica& replica) {
    DataReferences blocks;
    for (const StoredRecord& record : replica.uncommitted_records) {
      for (const DataReference& block : record.list_data_references()) {
        add_live_reference(block.location);
        blocks.push_back(block);
      }
    }
    if (blocks.empty()) {
      return true;
    }
    ReplicaReport& report = replicas_[replica.layers->get_volume()];
    report.uncommitted_blocks = blocks.size();
    load_blocks(*state_, blocks, [self = shared_from_this(), &report](const LoadedBlocks& loaded) {
      report.damaged_blocks += loaded.damaged_indexes.size();
      self->resume_check();
    });
    return false;
  }

  void count_page(const BlockMap& map, PageCache::Page page) {
    if (page->second.is_damaged) {
      has_unknown_references_ = true;
      replicas_[map.volume].damaged_pages +=
          map.is_covered_by_overlay(map.get_page_range(page)) ? 0 : 1;
      return;
    }
    for (const MapEntry& entry : page->second.cached->entries) {
      if (entry.is_data()) {
        page_references_.add(entry.get_location());
      }
    }
  }

  void add_live_reference(Location location) {
    report_.misallocated_blocks += live_references_.add(location) ? 0 : 1;
  }

  void finish_replica(const StoredReplica& stored) {
    layer_version_ = kBaseVersion;
    has_checked_records_ = false;
    ReplicaReport& replica = replicas_[stored.layers->get_volume()];
    replica.volume = stored.layers->get_volume();
    replica.commit_index = stored.commit_index;
    replica.snapshot_count = stored.layers->get_layout().snapshot_indexes.size();
    report_.used_blocks += replica.used_blocks;
    report_.damaged_blocks += replica.damaged_blocks;
    report_.damaged_pages += replica.damaged_pages;
    report_.lost_ranges += replica.lost_ranges;
    report_.replicas.push_back(replica);
  }

  void finish_report() {
    for (const Location location : state_->cache.get_borrowed_blocks()) {
      add_live_reference(location);
    }
    MappedBlocks& mapped = state_->maps.get_mapped_blocks();
    report_.misallocated_blocks += page_references_.subtract(mapped.get_references()).size();
    // The blocks of a damaged or dropped page are not leaked: a sweep releases them.
    if (!has_unknown_references_ && !mapped.is_sweep_pending()) {
      report_.leaked_blocks = mapped.get_references().subtract(page_references_).size();
    }
    report_.identity = state_->superblock.get_identity();
    report_.disk_id = state_->superblock.disk_id;
    report_.capacity_blocks = state_->superblock.geometry.capacity_blocks;
    check_superblock();
  }

  // Recovery has passed over a damaged copy, or has used the backup.
  void check_superblock() {
    const Buffer block = Buffer::allocate_aligned(kBlockSize);
    disk_.read(0, block, [this, self = shared_from_this(), block](const Status& status) mutable {
      if (!status) {
        std::ranges::fill(block.get_bytes(), std::byte{0});
      }
      report_.damaged_superblock_copies = count_damaged_superblock_copies(block, disk_.get_size());
      completion_(std::move(report_));
    });
  }

  Disk& disk_;
  std::unique_ptr<StoreState> state_;
  Store::Completion<StoreReport> completion_;
  MapRegistry::const_iterator map_;
  ReplicaIndex::Replicas::const_iterator replica_;
  LogIndex layer_version_ = kBaseVersion;
  std::uint64_t block_ = 0;
  IntervalSet trimmed_blocks_;        // Of the current layer.
  bool has_checked_records_ = false;  // Of the current replica.
  PageCache::Pins pins_;
  ReferenceCounts page_references_;
  ReferenceCounts live_references_;
  bool has_unknown_references_ = false;
  std::map<VolumeId, ReplicaReport> replicas_;
  StoreReport report_;
};

}  // namespace

void check_store(EventLoop& loop, Disk& disk, Store::Completion<StoreReport> completion) {
  recover_state(loop, disk, std::nullopt, {.map_cache_pages = kCachePages},
                [&disk, completion = std::move(completion)](
                    Result<std::unique_ptr<StoreState>> state) mutable {
                  if (state) {
                    std::make_shared<StoreChecker>(disk, std::move(*state), std::move(completion))
                        ->resume_check();
                  } else {
                    completion(std::unexpected(std::move(state.error())));
                  }
                });
}

}  // namespace catena
