#include "store/log_format.h"

#include <zlib.h>

#include <algorithm>

#include "base/checksum.h"
#include "base/copy_bytes.h"

namespace catena {

std::uint32_t GroupHeader::compute_header_checksum() const {
  return compute_crc32c(get_object_bytes(*this).first(offsetof(GroupHeader, header_checksum)));
}

DataReferences StoredRecord::list_data_references() const {
  DataReferences references;
  for (const StoredBlock& block : blocks) {
    references.push_back({block.location, block.checksum, checksum_type});
  }
  return references;
}

std::string LayoutCommit::encode() const {
  std::string bytes(to_string_view(get_object_bytes(index)));
  bytes += layout.encode();
  bytes += to_string_view(get_object_bytes(static_cast<std::uint32_t>(table.size())));
  return bytes + table + commit_state;
}

void EntryEncoder::add_entry(EntryType type, std::uint64_t key, ByteSpan first, ByteSpan second) {
  const EntryHeader header{type, static_cast<std::uint32_t>(first.size() + second.size()), key};
  for (const ByteSpan part : {get_object_bytes(header), first, second}) {
    bytes_.append(to_string_view(part));
  }
}

void EntryEncoder::add_record(VolumeId volume, const StoredRecord& record) {
  add_entry(record.checksum_type == ChecksumType::kXxh3 ? EntryType::kAppend
                                                        : EntryType::kAppendWithCrc32c,
            volume, get_object_bytes(record.header), std::as_bytes(std::span(record.blocks)));
}

void EntryEncoder::splice(EntryEncoder& other) {
  bytes_.append(other.bytes_);
  other.bytes_.clear();
}

void EntryEncoder::compress_entries() {
  const std::string entries = std::exchange(bytes_, {});
  uLongf size = compressBound(entries.size());
  std::vector<Bytef> payload(size);
  const int result = compress(payload.data(), &size, reinterpret_cast<const Bytef*>(entries.data()),
                              entries.size());
  CATENA_CHECK(result == Z_OK, "compress returned {} for size={}", result, entries.size());
  add_entry(EntryType::kCompressed, entries.size(), std::as_bytes(std::span(payload).first(size)));
}

void GroupEncoder::add_commit(VolumeId volume, LogIndex index, ByteSpan commit_state) {
  const std::size_t payload_size = sizeof(index) + commit_state.size();
  CommitSlot& slot = commit_slots_[volume];
  if (slot.payload_size == payload_size) {
    std::byte* payload = commits_.get_bytes().data() + slot.payload_offset;
    copy_bytes(commit_state, copy_bytes(get_object_bytes(index), payload));
    return;
  }
  slot = {commits_.size() + sizeof(EntryHeader), payload_size};
  commits_.add_entry(EntryType::kCommit, volume, get_object_bytes(index), commit_state);
}

void GroupEncoder::add_entry(EntryType type, VolumeId volume, ByteSpan first, ByteSpan second) {
  finish();
  entries_.add_entry(type, volume, first, second);
}

ByteSpan GroupEncoder::finish() {
  entries_.splice(commits_);
  commit_slots_.clear();
  return entries_.get_bytes();
}

Status parse_entries(Buffer bytes, absl::FunctionRef<bool(LogEntry&)> handle_entry) {
  const std::size_t total_size = bytes.size();
  while (!bytes.empty()) {
    const std::size_t offset = total_size - bytes.size();
    const std::optional<EntryHeader> header = bytes.take_value<EntryHeader>();
    if (!header || header->payload_size > bytes.size()) {
      return make_error(ErrorCode::kCorruption, "entry at byte {} is truncated", offset);
    }
    LogEntry entry{header->type, header->key, bytes.take_prefix(header->payload_size)};
    if (!handle_entry(entry)) {
      return make_error(ErrorCode::kCorruption, "entry at byte {} with type={} key={} is invalid",
                        offset, std::to_underlying(entry.type), entry.key);
    }
  }
  return {};
}

std::optional<Buffer> decompress_entries(const LogEntry& entry) {
  constexpr std::uint64_t kMaxDeflateRatio = 1032;
  if (entry.key == 0 || entry.key > entry.payload.size() * kMaxDeflateRatio) {
    return std::nullopt;
  }
  const Buffer entries = Buffer::allocate(entry.key);
  uLongf size = entries.size();
  const int result =
      uncompress(reinterpret_cast<Bytef*>(entries.data()), &size,
                 reinterpret_cast<const Bytef*>(entry.payload.data()), entry.payload.size());
  return result == Z_OK && size == entries.size() ? std::optional(entries) : std::nullopt;
}

std::optional<StoredRecord> decode_record(const LogEntry& entry, std::uint64_t data_blocks) {
  Buffer payload = entry.payload;
  const std::optional<StoredRecordHeader> header = payload.take_value<StoredRecordHeader>();
  if (!header || header->index > MapEntry::kMaxVersion ||
      !is_valid_block_range(header->first_block, header->block_count) ||
      (!payload.empty() &&
       (header->block_count > kMaxTransferBlockCount ||
        payload.size() != std::max<std::uint64_t>(header->block_count, 1) * sizeof(StoredBlock)))) {
    return std::nullopt;
  }
  StoredRecord record{
      *header, {}, entry.type == EntryType::kAppend ? ChecksumType::kXxh3 : ChecksumType::kCrc32c};
  while (const std::optional<StoredBlock> block = payload.take_value<StoredBlock>()) {
    if (block->location >= data_blocks) {
      return std::nullopt;
    }
    record.blocks.push_back(*block);
  }
  return record;
}

std::optional<LayoutCommit> decode_layout_commit(Buffer payload) {
  const auto index = payload.take_value<LogIndex>();
  auto layout = LayerLayout::decode(payload);
  const auto table_size = payload.take_value<std::uint32_t>();
  if (!index || !layout || !table_size || *table_size > payload.size()) {
    return std::nullopt;
  }
  const Buffer table = payload.take_prefix(*table_size);
  return LayoutCommit{*index, std::string(to_string_view(payload.get_bytes())), std::move(*layout),
                      std::string(to_string_view(table.get_bytes()))};
}

std::optional<std::vector<MapEntry>> decode_map_entries(Buffer payload, std::uint64_t data_blocks) {
  auto entries = decode_array<MapEntry>(std::move(payload));
  const auto is_valid = [&](const MapEntry& entry) { return entry.is_valid(data_blocks); };
  if (entries && !std::ranges::all_of(*entries, is_valid)) {
    entries.reset();
  }
  return entries;
}

Result<DataReferences> list_group_blocks(Buffer payload, std::uint64_t data_blocks) {
  DataReferences blocks;
  const Status status = parse_entries(std::move(payload), [&](LogEntry& entry) {
    if (entry.type == EntryType::kAppend || entry.type == EntryType::kAppendWithCrc32c) {
      const std::optional<StoredRecord> record = decode_record(entry, data_blocks);
      if (!record) {
        return false;
      }
      std::ranges::copy(record->list_data_references(), std::back_inserter(blocks));
    } else if (entry.type == EntryType::kPut ||
               (entry.type == EntryType::kLayerPut && entry.payload.take_value<LogIndex>())) {
      // The blocks of a kMove were written with an earlier group.
      const auto entries = decode_map_entries(entry.payload, data_blocks);
      if (!entries) {
        return false;
      }
      for (const MapEntry& map_entry : *entries) {
        if (map_entry.is_data()) {
          blocks.push_back(map_entry.get_data_reference());
        }
      }
    }
    return true;
  });
  if (!status) {
    return std::unexpected(status.error());
  }
  return blocks;
}

}  // namespace catena
