#include "store/check.h"

#include <openssl/sha.h>

#include <limits>

#include "store/block_loader.h"
#include "store/recovery.h"

namespace catena {
namespace {

constexpr std::uint64_t kCachePages = 256;

std::uint64_t extend_digest(std::uint64_t digest, const MapEntry& entry, std::uint32_t checksum) {
  const std::array<std::uint64_t, 4> input = {digest, entry.get_begin(), entry.get_version(),
                                              checksum};
  std::array<unsigned char, SHA256_DIGEST_LENGTH> output{};
  SHA256(reinterpret_cast<const unsigned char*>(input.data()), sizeof(input), output.data());
  std::memcpy(&digest, output.data(), sizeof(digest));
  return digest;
}

// Visits the pages of all maps in order. For each it counts the references and reads the data.
class StoreChecker : public std::enable_shared_from_this<StoreChecker> {
 public:
  StoreChecker(std::unique_ptr<StoreState> state, Store::Completion<StoreReport> completion)
      : state_(std::move(state)),
        completion_(std::move(completion)),
        map_(state_->maps.get_maps().begin()),
        page_references_(state_->superblock.geometry.get_data_blocks()),
        live_references_(page_references_) {}

  void check_remaining_maps() {
    for (; map_ != state_->maps.get_maps().end(); ++map_) {
      while (block_ < kMaxVolumeBlockCount) {
        state_->cache.make_progress(std::numeric_limits<std::uint64_t>::max());
        if (!check_next_range(*map_->second)) {
          return;
        }
      }
      if (!std::exchange(has_checked_records_, true) && !check_records(*map_->second)) {
        return;
      }
      finish_map(*map_->second);
    }
    finish_report();
  }

 private:
  // Returns false if a read was started, whose completion resumes the check.
  bool check_next_range(BlockMap& map) {
    Interval range{block_, kMaxVolumeBlockCount};
    if (!map.pages.empty()) {
      const auto page = map.find_page(block_);
      if (!page->second.is_loaded() && !page->second.is_damaged) {
        state_->cache.fetch(map, {page->first}, [self = shared_from_this()](PageCache::Pins pins) {
          self->pins_ = std::move(pins);
          self->check_remaining_maps();
        });
        return false;
      }
      range.end = map.get_page_range(page).end;
      if (block_ == page->first) {
        count_page(map, page);
      }
    }
    MapLookup lookup{.max_entry_count = kMaxPageEntries};
    block_ = map.look_up(range, lookup);
    std::vector<MapEntry> entries;
    DataReferences blocks;
    for (const MapEntry& entry : lookup.entries) {
      replica_.lost_ranges += entry.is_lost() ? 1 : 0;
      if (entry.is_data()) {
        add_live_reference(entry.get_location());
        entries.push_back(entry);
        blocks.push_back(entry.get_data_reference());
      }
    }
    if (blocks.empty()) {
      return true;
    }
    replica_.used_blocks += blocks.size();
    load_blocks(*state_, blocks, [self = shared_from_this(), entries](const LoadedBlocks& loaded) {
      for (std::size_t index = 0; index < entries.size(); ++index) {
        self->replica_.digest =
            extend_digest(self->replica_.digest, entries[index], loaded.blocks.get_checksum(index));
      }
      self->replica_.damaged_blocks += loaded.damaged_indexes.size();
      self->check_remaining_maps();
    });
    return false;
  }

  // Verifies the data of the uncommitted records. Returns like check_next_range.
  bool check_records(const BlockMap& map) {
    if (map.is_removed) {
      return true;
    }
    DataReferences blocks;
    for (const StoredRecord& record : state_->replicas.find(map.volume)->uncommitted_records) {
      for (const DataReference& block : record.list_data_references()) {
        add_live_reference(block.location);
        blocks.push_back(block);
      }
    }
    if (blocks.empty()) {
      return true;
    }
    replica_.uncommitted_blocks = blocks.size();
    load_blocks(*state_, blocks, [self = shared_from_this()](const LoadedBlocks& loaded) {
      self->replica_.damaged_blocks += loaded.damaged_indexes.size();
      self->check_remaining_maps();
    });
    return false;
  }

  void count_page(const BlockMap& map, PageCache::Page page) {
    if (page->second.is_damaged) {
      has_unknown_references_ = true;
      replica_.damaged_pages += map.is_covered_by_overlay(map.get_page_range(page)) ? 0 : 1;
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

  void finish_map(const BlockMap& map) {
    ReplicaReport replica = std::exchange(replica_, {});
    block_ = 0;
    has_checked_records_ = false;
    if (map.is_removed) {
      return;
    }
    replica.volume = map.volume;
    replica.commit_index = state_->replicas.find(map.volume)->commit_index;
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
    std::ranges::sort(report_.replicas, {}, &ReplicaReport::volume);
    completion_(std::move(report_));
  }

  std::unique_ptr<StoreState> state_;
  Store::Completion<StoreReport> completion_;
  MapRegistry::const_iterator map_;
  std::uint64_t block_ = 0;
  bool has_checked_records_ = false;  // Of the current map's replica.
  PageCache::Pins pins_;
  ReferenceCounts page_references_;
  ReferenceCounts live_references_;
  bool has_unknown_references_ = false;
  ReplicaReport replica_;
  StoreReport report_;
};

}  // namespace

void check_store(EventLoop& loop, Disk& disk, Store::Completion<StoreReport> completion) {
  recover_state(
      loop, disk, std::nullopt, {.map_cache_pages = kCachePages},
      [completion = std::move(completion)](Result<std::unique_ptr<StoreState>> state) mutable {
        if (state) {
          std::make_shared<StoreChecker>(std::move(*state), std::move(completion))
              ->check_remaining_maps();
        } else {
          completion(std::unexpected(std::move(state.error())));
        }
      });
}

}  // namespace catena
