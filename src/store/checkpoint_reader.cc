#include "store/checkpoint_reader.h"

#include <algorithm>
#include <bit>
#include <optional>

#include "base/checksum.h"

namespace catena {

CheckpointReader::CheckpointReader(StoreState& state)
    : state_(state),
      geometry_(state.superblock.geometry),
      mapped_(state.maps.get_mapped_blocks()),
      page_locations_(geometry_.page_blocks) {}

void CheckpointReader::restore_entries(const Buffer& entries) {
  for (Buffer rest = entries; !rest.empty();) {
    const Buffer part = rest.take_prefix(std::min<std::size_t>(rest.size(), kMiB));
    checksum_ = compute_crc32c(part.get_bytes(), checksum_);
  }
  if (status_) {
    status_ = parse_entries(entries, [this](LogEntry& entry) { return restore_entry(entry); });
  }
}

Status CheckpointReader::finish() {
  if (checksum_ != state_.superblock.checkpoint_checksum) {
    return make_error(ErrorCode::kCorruption, "checksum mismatch");
  }
  state_.cache.start_allocating(std::move(page_locations_));
  state_.releases.discard_open_batch();  // The allocator is built from the final state.
  return status_;
}

bool CheckpointReader::restore_entry(LogEntry& entry) {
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
      return true;
    default:
      return state_.replicas.replay(entry, geometry_.get_data_blocks());
  }
}

bool CheckpointReader::restore_pages(LogEntry& entry) {
  const auto found = state_.maps.get_maps().find(entry.key);
  if (found == state_.maps.get_maps().end()) {
    return false;
  }
  BlockMap& map = *found->second;
  while (const auto record = entry.payload.take_value<PageRecord>()) {
    const bool is_ordered = map.pages.empty() ? record->first_block == 0
                                              : record->first_block > map.pages.rbegin()->first;
    if (!is_ordered || record->entry_count > kMaxPageEntries ||
        record->data_count + record->lost_count > record->entry_count ||
        record->stored.location >= geometry_.page_blocks ||
        !page_locations_.add(record->stored.location)) {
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

bool CheckpointReader::restore_mapped_blocks(LogEntry& entry) {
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

bool CheckpointReader::restore_extra_references(LogEntry& entry) {
  while (const auto location = entry.payload.take_value<Location>()) {
    if (*location >= geometry_.get_data_blocks() || mapped_.get_references().add(*location)) {
      return false;
    }
  }
  return entry.payload.empty();
}

Interval find_incomplete_entry(const Buffer& entries) {
  for (Buffer rest = entries;;) {
    const std::size_t offset = entries.size() - rest.size();
    const std::optional<EntryHeader> header = rest.take_value<EntryHeader>();
    if (!header || header->payload_size > rest.size()) {
      return {offset, offset + sizeof(EntryHeader) + (header ? header->payload_size : 0)};
    }
    rest.take_prefix(header->payload_size);
  }
}

}  // namespace catena
