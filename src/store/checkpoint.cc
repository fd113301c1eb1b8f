#include "store/checkpoint.h"

#include <algorithm>

#include "base/copy_bytes.h"
#include "base/probe.h"

namespace catena {
namespace {

constexpr std::size_t kChunkSize = 256 * kKiB;
// A million records of one block, which take one to two seconds to replay.
constexpr std::uint64_t kMaxReplayWork = 3U << 20U;
constexpr std::uint64_t kMaxCheckpointPages = count_blocks(64 * kMiB);
// Bounds the memory of an increment. Groups of one write have entries of about 1/40 of their size.
constexpr std::uint64_t kLogBytesPerIncrementByte = 32;
// A page from a deferred merge is unlikely to change again soon.
constexpr std::uint64_t kMaxDirtyPagesWhileDeferring = 128;

class CheckpointReader {
 public:
  explicit CheckpointReader(StoreState& state)
      : state_(state),
        geometry_(state.superblock.geometry),
        mapped_(state.maps.get_mapped_blocks()),
        page_locations_(geometry_.page_blocks) {}

  bool restore_entry(LogEntry& entry) {
    switch (entry.type) {
      case EntryType::kPages:
        return restore_pages(entry);
      case EntryType::kMappedBlocks:
        return restore_mapped_blocks(entry);
      case EntryType::kExtraReferences:
        return restore_extra_references(entry);
      case EntryType::kSweepPending:
        mapped_.request_sweep();
        return true;
      case EntryType::kPadding:
        return entry.key == 0 || restore_written_end(entry);
      case EntryType::kCompressed:
        return restore_compressed_replicas(entry);
      default:
        return state_.replicas.replay(entry, geometry_.get_data_blocks());
    }
  }

  void finish() {
    state_.cache.start_allocating(std::move(page_locations_), std::move(borrowed_blocks_));
    state_.releases.discard_open_batch();  // The allocator is built from the final state.
  }

 private:
  bool restore_compressed_replicas(const LogEntry& compressed) {
    const std::optional<Buffer> entries = decompress_entries(compressed);
    return entries && parse_entries(*entries, [this](LogEntry& entry) {
             return state_.replicas.replay(entry, geometry_.get_data_blocks());
           });
  }

  bool add_page_location(Location location) {
    if (location < geometry_.page_blocks) {
      return page_locations_.add(location);
    }
    const Location block = location - geometry_.page_blocks;
    return block < geometry_.get_data_blocks() && borrowed_blocks_.insert(block).second;
  }

  bool restore_pages(LogEntry& entry) {
    const auto found = state_.maps.get_maps().find(entry.key);
    if (found == state_.maps.get_maps().end()) {
      return false;
    }
    BlockMap& map = *found->second;
    map.written_end = kMaxVolumeBlockCount;
    while (const auto record = entry.payload.take_value<PageRecord>()) {
      const bool is_ordered = map.pages.empty() ? record->first_block == 0
                                                : record->first_block > map.pages.rbegin()->first;
      if (!is_ordered || record->entry_count > kMaxPageEntries ||
          record->data_count + record->lost_count > record->entry_count ||
          !add_page_location(record->stored.location)) {
        return false;
      }
      map.pages.emplace_hint(
          map.pages.end(), record->first_block,
          PageSummary{.stored = record->stored,
                      .max_version = record->max_version,
                      .entry_count = static_cast<std::uint8_t>(record->entry_count),
                      .data_count = record->data_count,
                      .lost_count = record->lost_count});
      map.used_blocks += record->data_count;
    }
    return entry.payload.empty();
  }

  bool restore_written_end(LogEntry& entry) {
    const auto found = state_.maps.get_maps().find(entry.key - 1);
    const auto block = entry.payload.take_value<std::uint64_t>();
    if (found == state_.maps.get_maps().end() || !block) {
      return false;
    }
    found->second->written_end = *block;
    state_.maps.update_repair_space(*found->second, &RepairSpace::add_dropped_blocks,
                                    entry.payload.take_value<std::uint64_t>().value_or(0));
    return true;
  }

  bool restore_mapped_blocks(LogEntry& entry) {
    ReferenceCounts& references = mapped_.get_references();
    std::uint64_t index = entry.key;
    while (const auto word = entry.payload.take_value<std::uint64_t>()) {
      if (index >= ReferenceCounts::count_words(geometry_.get_data_blocks()) ||
          (index * ReferenceCounts::kWordBits) + std::bit_width(*word) >
              geometry_.get_data_blocks()) {
        return false;
      }
      references.add_word(index++, *word);
    }
    return entry.payload.empty();
  }

  bool restore_extra_references(LogEntry& entry) {
    while (const auto location = entry.payload.take_value<Location>()) {
      if (*location >= geometry_.get_data_blocks() || mapped_.get_references().add(*location)) {
        return false;
      }
    }
    return entry.payload.empty();
  }

  StoreState& state_;
  const StoreGeometry& geometry_;
  MappedBlocks& mapped_;
  ReferenceCounts page_locations_;
  absl::btree_set<Location> borrowed_blocks_;
};

std::size_t get_max_increment_size(const StoreGeometry& geometry) {
  return geometry.log_blocks * kBlockSize / kLogBytesPerIncrementByte;
}

}  // namespace

Status restore_checkpoint(StoreState& state, const Buffer& checkpoint) {
  CheckpointReader reader(state);
  CATENA_RETURN_IF_ERROR(
      parse_entries(checkpoint, [&](LogEntry& entry) { return reader.restore_entry(entry); }));
  reader.finish();
  return {};
}

CheckpointWriter::CheckpointWriter(StoreState& state, Journal& journal)
    : state_(state), journal_(journal) {
  journal_.set_payload_handler([this](ByteSpan entries) { extend_increment(entries); });
}

void CheckpointWriter::request_full_checkpoint() {
  add_replay_work(kMaxReplayWork);
  state_.io.request_progress();
}

void CheckpointWriter::make_progress() {
  if (phase_ == Phase::kIdle && is_due()) {
    start();
  }
  if (phase_ == Phase::kWritingPages && state_.cache.is_clean()) {
    phase_ = Phase::kEncoding;
  }
  if (is_writing_) {
    return;
  }
  while (phase_ == Phase::kEncoding && encoder_.size() - written_size_ < kChunkSize) {
    encoder_.erase_prefix(std::exchange(written_size_, 0));
    if (!encode_map() && !encode_mapped_blocks()) {
      finish_encoding();
    }
  }
  if (phase_ == Phase::kWritingRemainder && written_size_ == encoder_.size()) {
    encoder_ = {};
    phase_ = Phase::kWaitingForLog;
  }
  if (phase_ == Phase::kEncoding || phase_ == Phase::kWritingRemainder) {
    write_chunk();
  } else if (phase_ == Phase::kWaitingForLog &&
             journal_.get_settled_position() >= next_superblock_.log_start.position) {
    commit();
  }
}

std::uint64_t CheckpointWriter::get_dirty_page_limit() const {
  if (phase_ == Phase::kWritingPages) {
    return 0;
  }
  if (state_.maps.get_policy().is_deferring()) {
    return kMaxDirtyPagesWhileDeferring;
  }
  return kMaxCheckpointPages + ((kMaxReplayWork - std::min(kMaxReplayWork, replay_work_)) / 3);
}

bool CheckpointWriter::is_due() const {
  const StoreGeometry& geometry = state_.superblock.geometry;
  if (journal_.get_used_log_blocks() < geometry.log_blocks / 2 && replay_work_ < kMaxReplayWork &&
      !state_.cache.needs_checkpoint()) {
    return false;
  }
  // The overlays must fit into the checkpoint, so a large backlog is merged first.
  return !state_.maps.is_overlay_full() ||
         (state_.cache.needs_checkpoint() && !state_.cache.has_free_locations());
}

void CheckpointWriter::start() {
  next_superblock_ = state_.superblock;
  next_superblock_.log_start = journal_.cut_log();
  written_size_ = 0;
  extend_increment({});  // The limit is known only since the previous checkpoint ended.
  is_increment_ = increment_ && replay_work_ < kMaxReplayWork && !state_.cache.needs_checkpoint();
  if (is_increment_) {
    count_probe("store.checkpoint_increment");
    phase_ = Phase::kWritingRemainder;
    next_superblock_.checkpoint_sequence += 2;  // Selects the same slot.
    encoder_ = std::move(*increment_);
    add_padding();
  } else {
    start_full_checkpoint();
  }
  increment_.emplace().reserve(get_max_increment_size(next_superblock_.geometry) +
                               (2 * kBlockSize));
}

void CheckpointWriter::extend_increment(ByteSpan entries) {
  if (!increment_) {
    return;
  }
  const std::size_t size = increment_->size() + entries.size();
  const std::uint64_t total_size = state_.superblock.checkpoint_size + size + sizeof(EntryHeader);
  if (size > get_max_increment_size(state_.superblock.geometry) ||
      (phase_ == Phase::kIdle && total_size > max_checkpoint_size_)) {
    increment_.reset();
  } else {
    increment_->add_entries(entries);
  }
}

// Ends the encoded bytes at a block boundary, so that an increment rewrites no earlier sector.
void CheckpointWriter::add_padding() {
  const std::uint64_t size =
      next_superblock_.checkpoint_size + encoder_.size() - written_size_ + sizeof(EntryHeader);
  const std::vector<std::byte> zeroes((count_blocks(size) * kBlockSize) - size);
  encoder_.add_entry(EntryType::kPadding, 0, zeroes);
}

void CheckpointWriter::start_full_checkpoint() {
  count_probe("store.checkpoint");
  phase_ = Phase::kWritingPages;
  replay_work_ = 0;
  state_.maps.set_frozen(true);
  ++next_superblock_.checkpoint_sequence;
  next_superblock_.checkpoint_size = 0;
  next_superblock_.checkpoint_checksum = 0;
  state_.replicas.encode_snapshot(encoder_);
  if (encoder_.size() > next_superblock_.geometry.get_max_replica_bytes()) {
    count_probe("store.checkpoint_compressed");
    encoder_.compress_entries();
  }
  for (const auto& [id, map] : state_.maps.get_maps()) {
    const auto overlay =
        map->is_removed ? nullptr : std::make_shared<OverlaySnapshot>(map->overlay);
    map->snapshot = overlay;
    maps_.push_back({map, overlay});
  }
  map_index_ = 0;
  word_index_ = 0;
}

// Encodes part of one map. Returns false if none is left.
bool CheckpointWriter::encode_map() {
  if (map_index_ == maps_.size()) {
    return false;
  }
  MapSnapshot& snapshot = maps_[map_index_];
  snapshot.overlay ? encode_overlay(snapshot) : encode_pages(*snapshot.map);
  return true;
}

void CheckpointWriter::encode_overlay(MapSnapshot& snapshot) {
  BlockMap& map = *snapshot.map;
  const std::vector<MapEntry> entries =
      snapshot.overlay->take_entries(kChunkSize / sizeof(MapEntry));
  if (!entries.empty()) {
    encoder_.add_entry(EntryType::kMapPut, map.volume, get_object_bytes(map.first_version),
                       std::as_bytes(std::span(entries)));
  }
  if (snapshot.overlay->is_finished()) {
    snapshot.overlay.reset();
    map.snapshot.reset();
  }
}

void CheckpointWriter::encode_pages(const BlockMap& map) {
  const BlockMap::Directory& pages = map.pages;
  std::vector<PageRecord> records;
  auto page = pages.lower_bound(page_key_);
  for (; page != pages.end() && records.size() < kChunkSize / sizeof(PageRecord); ++page) {
    const PageSummary& summary = page->second;
    records.push_back({summary.max_version, summary.stored, page->first, summary.entry_count,
                       summary.data_count, summary.lost_count});
  }
  if (!records.empty()) {
    encoder_.add_entry(EntryType::kPages, map_index_, std::as_bytes(std::span(records)));
  }
  if (page == pages.end() && !pages.empty()) {
    const std::uint64_t dropped_blocks = map.repair_space.count_dropped_blocks();
    encoder_.add_entry(EntryType::kPadding, map_index_ + 1, get_object_bytes(map.written_end),
                       dropped_blocks == 0 ? ByteSpan() : get_object_bytes(dropped_blocks));
  }
  page_key_ = page == pages.end() ? 0 : page->first;
  map_index_ += page == pages.end() ? 1 : 0;
}

// Encodes part of the bitmap, unless that part is zero. Returns false if none is left.
bool CheckpointWriter::encode_mapped_blocks() {
  auto words = state_.maps.get_mapped_blocks().get_references().get_words().subspan(word_index_);
  words = words.first(std::min(words.size(), kBlockSize));
  if (std::ranges::any_of(words, [](std::uint64_t word) { return word != 0; })) {
    encoder_.add_entry(EntryType::kMappedBlocks, word_index_, std::as_bytes(words));
  }
  word_index_ += words.size();
  return !words.empty();
}

void CheckpointWriter::finish_encoding() {
  MappedBlocks& mapped = state_.maps.get_mapped_blocks();
  const std::vector<Location> extra_references = mapped.get_references().list_extra_references();
  encoder_.add_entry(EntryType::kExtraReferences, 0, std::as_bytes(std::span(extra_references)));
  if (mapped.is_sweep_pending()) {
    encoder_.add_entry(EntryType::kSweepPending, 0);
  }
  add_padding();
  maps_.clear();
  state_.cache.advance_generation();
  state_.maps.set_frozen(false);
  phase_ = Phase::kWritingRemainder;
  state_.io.request_progress();
}

void CheckpointWriter::write_chunk() {
  const ByteSpan bytes = encoder_.get_bytes().subspan(
      written_size_, std::min(kChunkSize, encoder_.size() - written_size_));
  const StoreGeometry& geometry = next_superblock_.geometry;
  const std::uint64_t offset = next_superblock_.checkpoint_size;
  if (offset + bytes.size() > geometry.checkpoint_blocks * kBlockSize) {
    state_.io.fail({ErrorCode::kNoSpace, fmt::format("checkpoint exceeds its slot of {} bytes",
                                                     geometry.checkpoint_blocks * kBlockSize)});
    return;
  }
  const Buffer chunk = Buffer::allocate_aligned(bytes.size());
  copy_bytes(bytes, chunk.data());
  next_superblock_.checkpoint_size += bytes.size();
  next_superblock_.checkpoint_checksum =
      compute_crc32c(bytes, next_superblock_.checkpoint_checksum);
  written_size_ += bytes.size();
  is_writing_ = true;
  state_.io.write(geometry.get_checkpoint_offset(next_superblock_.checkpoint_sequence) + offset,
                  chunk, Durability::kCached, [this] { is_writing_ = false; });
}

void CheckpointWriter::commit() {
  phase_ = Phase::kCommitting;
  state_.io.flush([this] {
    state_.write_superblock(next_superblock_, [this] {
      state_.superblock = next_superblock_;
      if (!is_increment_) {
        state_.cache.finish_checkpoint();
        max_checkpoint_size_ = std::min(2 * next_superblock_.checkpoint_size,
                                        next_superblock_.geometry.checkpoint_blocks * kBlockSize);
      }
      phase_ = Phase::kIdle;
    });
  });
}

}  // namespace catena
