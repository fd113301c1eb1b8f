#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/error.h"
#include "store/layer_layout.h"
#include "store/map_entry.h"

namespace catena {

// Log groups and checkpoints are sequences of entries. See docs/disk-format.md.
enum class EntryType : std::uint32_t {
  kMetadata = 1,
  kRemove,
  kAppendWithCrc32c,  // A record of disk format 1.
  kCommit,
  kDiscard,
  kPut,  // Disk formats 1 and 2 have it instead of kMapPut and kLayerPut.
  kComplete,
  // The following occur only in checkpoints.
  kPages,
  kMappedBlocks,
  kExtraReferences,
  kSweepPending,
  // The following occur anywhere.
  kAppend,
  // The following occur only in checkpoints.
  kPadding,
  kCompressed,
  kRemovedMap,
  // The following occur anywhere.
  kLayout,
  kMapPut,
  kLayerPut,
  kMove,
  kRemoveMap,
};

struct EntryHeader {
  EntryType type;
  std::uint32_t payload_size;
  std::uint64_t key;  // The volume, unless the type defines another meaning.
};

struct StoredRecordHeader {
  LogIndex index = 0;
  std::uint64_t first_block = 0;
  std::uint64_t block_count = 0;
  std::array<std::byte, 40> tag{};
};

using DataReferences = absl::InlinedVector<DataReference, 4>;

// A Record whose data is on the disk. `blocks` is empty if it has no data.
struct StoredRecord {
  StoredRecordHeader header;
  absl::InlinedVector<StoredBlock, 4> blocks;
  ChecksumType checksum_type = ChecksumType::kXxh3;

  [[nodiscard]] DataReferences list_data_references() const;
};

// The payload of kLayout.
struct LayoutCommit {
  LogIndex index = 0;
  std::string commit_state;
  LayerLayout layout;
  std::string table;

  [[nodiscard]] std::string encode() const;
};

// A PageSummary in a checkpoint.
struct PageRecord {
  LogIndex max_version;
  StoredBlock stored;
  std::uint32_t first_block;
  std::uint16_t entry_count;
  std::uint8_t data_count;
  std::uint8_t lost_count;
};
static_assert(sizeof(PageRecord) == 24);

// Starts a group, which is the unit of atomicity of the log.
struct GroupHeader {
  std::uint64_t disk_id = 0;
  std::uint64_t position = 0;
  std::uint64_t id = 0;  // Random, so that a group from before a crash follows no later group.
  std::uint64_t previous_id = 0;
  std::uint64_t durable_position = 0;  // The log was durable below this when the group was sealed.
  std::uint64_t settled_position = 0;  // The same for the data area; at most durable_position.
  std::uint32_t payload_size = 0;
  std::uint32_t inline_block_count = 0;  // Copies of all data blocks follow the payload, or none.
  std::uint32_t payload_checksum = 0;
  std::uint32_t header_checksum = 0;

  [[nodiscard]] std::uint32_t compute_header_checksum() const;
  [[nodiscard]] std::uint64_t get_end() const {
    return position + count_blocks(sizeof(GroupHeader) + payload_size) + inline_block_count;
  }
};
static_assert(sizeof(EntryHeader) == 16 && sizeof(StoredRecordHeader) == 64 &&
              sizeof(GroupHeader) == 64);

// Returns the size of the entry of a record with `block_count` data blocks.
constexpr std::size_t get_record_entry_size(std::size_t block_count) {
  return sizeof(EntryHeader) + sizeof(StoredRecordHeader) + (block_count * sizeof(StoredBlock));
}

class EntryEncoder {
 public:
  void add_entry(EntryType type, std::uint64_t key, ByteSpan first = {}, ByteSpan second = {});
  void add_record(VolumeId volume, const StoredRecord& record);
  void add_entries(ByteSpan entries) { bytes_.append(to_string_view(entries)); }
  void reserve(std::size_t size) { bytes_.reserve(size); }
  // Moves the entries of `other` to the end of this encoder.
  void splice(EntryEncoder& other);
  // Replaces all entries by one of type kCompressed.
  void compress_entries();
  void erase_prefix(std::size_t size) { bytes_.erase(0, size); }

  [[nodiscard]] std::span<std::byte> get_bytes() {
    return std::as_writable_bytes(std::span(bytes_));
  }
  [[nodiscard]] std::size_t size() const { return bytes_.size(); }

 private:
  std::string bytes_;
};

// The entries of one group. Commits move behind later appends, so that each replaces the previous
// commit of its volume.
class GroupEncoder {
 public:
  void add_record(VolumeId volume, const StoredRecord& record) {
    entries_.add_record(volume, record);
  }
  void add_commit(VolumeId volume, LogIndex index, ByteSpan commit_state);
  void add_entry(EntryType type, VolumeId volume, ByteSpan first = {}, ByteSpan second = {});
  // Returns the payload, which is valid until the next call of another function.
  ByteSpan finish();
  void clear() { entries_.erase_prefix(entries_.size()); }

  [[nodiscard]] std::size_t size() const { return entries_.size() + commits_.size(); }

 private:
  struct CommitSlot {
    std::size_t payload_offset = 0;
    std::size_t payload_size = 0;
  };

  EntryEncoder entries_;
  EntryEncoder commits_;
  absl::flat_hash_map<VolumeId, CommitSlot> commit_slots_;
};

struct LogEntry {
  EntryType type;
  std::uint64_t key;
  Buffer payload;
};

// Calls `handle_entry` for each entry until it returns false, which means that it is malformed.
Status parse_entries(Buffer bytes, absl::FunctionRef<bool(LogEntry&)> handle_entry);

// The following return nullopt for a malformed payload.

template <typename Value>
std::optional<std::vector<Value>> decode_array(Buffer payload) {
  std::vector<Value> values;
  values.reserve(payload.size() / sizeof(Value));
  while (const std::optional<Value> value = payload.take_value<Value>()) {
    values.push_back(*value);
  }
  return payload.empty() ? std::optional(std::move(values)) : std::nullopt;
}

std::optional<Buffer> decompress_entries(const LogEntry& entry);
std::optional<StoredRecord> decode_record(const LogEntry& entry, std::uint64_t data_blocks);
std::optional<LayoutCommit> decode_layout_commit(Buffer payload);
std::optional<std::vector<MapEntry>> decode_map_entries(Buffer payload, std::uint64_t data_blocks);
// Returns the data blocks that were written together with a group.
Result<DataReferences> list_group_blocks(Buffer payload, std::uint64_t data_blocks);

}  // namespace catena
