#include "etcd/store_layout.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/numbers.h>
#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <zstd.h>

#include <algorithm>
#include <utility>

#include "base/assign_or_return.h"
#include "base/check.h"

namespace catena {
namespace {

namespace protobuf_io = google::protobuf::io;

constexpr std::string_view kCheckpointPrefix = "checkpoint/";
constexpr std::string_view kLimitKey = "limit";
constexpr std::string_view kLogPrefix = "log/";

// A value is this byte and a Zstandard frame. The frame holds a key and a value per change, each
// after its length as a varint. An empty value is a deletion.
constexpr char kValueFormatVersion = 1;
constexpr int kCompressionLevel = 1;
constexpr std::size_t kMaxUnpackedBytes = 2 * kMaxCommitBytes;

constexpr std::size_t kCheckpointPartBytes = 512 * kKiB;  // Before compression.
constexpr std::int64_t kLogBytesPerCheckpointByte = 2;
constexpr std::int64_t kBytesPerLogKey = 512;  // Bounds the number of small commits in the log.
// etcd limits a page by its number of keys, and builds the whole response in memory.
constexpr std::size_t kPageBytes = 2 * kMiB;
constexpr std::size_t kFirstPageKeyCount = 16;
constexpr std::size_t kMaxPageKeyCount = 256;
constexpr Duration kPageTimeout = 10s;

std::size_t get_record_size(const MetadataChange& change) {
  return change.key.size() + (change.value ? change.value->size() : 0);
}

std::string compress_value(std::string_view packed) {
  std::string value(1 + ZSTD_compressBound(packed.size()), kValueFormatVersion);
  const std::size_t size = ZSTD_compress(value.data() + 1, value.size() - 1, packed.data(),
                                         packed.size(), kCompressionLevel);
  CATENA_CHECK(ZSTD_isError(size) == 0, "compression failed: {}", ZSTD_getErrorName(size));
  value.resize(1 + size);
  return value;
}

// A replica must not act on part of the state, so an unreadable value is fatal.
std::string decompress_value(const EtcdEntry& entry) {
  CATENA_CHECK(entry.value.starts_with(kValueFormatVersion),
               "etcd key={} does not have format_version={}", entry.key, int{kValueFormatVersion});
  const std::string_view frame = std::string_view(entry.value).substr(1);
  const std::uint64_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  CATENA_CHECK(size <= kMaxUnpackedBytes, "etcd key={} is corrupt", entry.key);
  std::string packed(size, '\0');
  CATENA_CHECK(ZSTD_decompress(packed.data(), size, frame.data(), frame.size()) == size,
               "etcd key={} is corrupt", entry.key);
  return packed;
}

std::string read_field(protobuf_io::CodedInputStream& input, const EtcdEntry& entry) {
  int size = 0;
  std::string field;
  CATENA_CHECK(input.ReadVarintSizeAsInt(&size) && input.ReadString(&field, size),
               "etcd key={} is corrupt", entry.key);
  return field;
}

EtcdWrite make_deletion(std::string begin, std::string end) {
  return {.key = std::move(begin), .deletion_end = std::move(end)};
}

}  // namespace

Result<StoredContent> read_content(EtcdClient& client, Duration timeout) {
  CATENA_ASSIGN_OR_RETURN(const EtcdRange head, client.read_range(kWatchBegin, "", 0, 1, timeout));
  StoredContent content{head.revision, {}};
  std::string begin(kCheckpointPrefix);
  std::size_t key_count = kFirstPageKeyCount;
  for (bool has_more = true; has_more;) {
    CATENA_ASSIGN_OR_RETURN(
        EtcdRange page, client.read_range(begin, kKeysEnd, head.revision, key_count, kPageTimeout));
    has_more = page.has_more;
    std::size_t byte_count = 1;
    for (EtcdEntry& entry : page.entries) {
      byte_count += entry.value.size();
      begin = entry.key + '\0';
      content.entries.push_back(std::move(entry));
    }
    key_count = std::clamp<std::size_t>(key_count * kPageBytes / byte_count, 1, kMaxPageKeyCount);
  }
  return content;
}

MetadataBatch merge_records(std::span<const EtcdEntry> entries) {
  MetadataBatch records;
  absl::flat_hash_map<std::string, std::size_t> indexes;
  for (const EtcdEntry& entry : entries) {
    MetadataBatch changes;
    unpack_changes(entry, changes);
    for (MetadataChange& change : changes) {
      if (const auto [index, is_new] = indexes.try_emplace(change.key, records.size()); is_new) {
        records.push_back(std::move(change));
      } else {
        records[index->second] = std::move(change);
      }
    }
  }
  std::erase_if(records, [](const MetadataChange& record) { return !record.value; });
  return records;
}

std::vector<CheckpointStep> plan_checkpoint(const StoredContent& content) {
  const std::string prefix = fmt::format("{}{:016x}/", kCheckpointPrefix, content.revision);
  std::vector<CheckpointStep> steps;
  // Only the oldest checkpoint can be complete. The others were interrupted.
  if (!content.entries.empty() && content.entries.front().key.starts_with(kCheckpointPrefix)) {
    const std::string& key = content.entries.front().key;
    steps.push_back({make_deletion(key.substr(0, key.rfind('/')) + '0', prefix)});
  }
  const MetadataBatch records = merge_records(content.entries);
  std::int64_t checkpoint_bytes = 0;
  for (auto end = records.begin(); end != records.end();) {
    const auto begin = end;
    for (std::size_t size = 0; end != records.end() && size < kCheckpointPartBytes; ++end) {
      size += get_record_size(*end);
    }
    std::string value = compress_value(pack_changes({begin, end}));
    checkpoint_bytes += std::ssize(value);
    steps.push_back({{fmt::format("{}{:08x}", prefix, steps.size()), std::move(value)}});
  }
  const std::int64_t limit = std::max(kMinLogBytes, kLogBytesPerCheckpointByte * checkpoint_bytes);
  steps.push_back({make_deletion(std::string(kCheckpointPrefix), prefix),
                   {std::string(kLimitKey), std::to_string(limit)}});
  if (!content.entries.empty() && content.entries.back().key.starts_with(kLogPrefix)) {
    steps.back().push_back(
        make_deletion(std::string(kLogPrefix), content.entries.back().key + '\0'));
  }
  return steps;
}

std::string pack_changes(std::span<const MetadataChange> changes) {
  constexpr std::size_t kMaxLengthBytes = 8;
  std::size_t size = 0;
  for (const MetadataChange& change : changes) {
    size += get_record_size(change) + kMaxLengthBytes;
  }
  std::string packed;
  packed.reserve(size);
  {
    protobuf_io::StringOutputStream stream(&packed);
    protobuf_io::CodedOutputStream output(&stream);
    const auto write_field = [&output](std::string_view field) {
      output.WriteVarint64(field.size());
      output.WriteRaw(field.data(), static_cast<int>(field.size()));
    };
    for (const MetadataChange& change : changes) {
      write_field(change.key);
      write_field(change.value ? std::string_view(*change.value) : "");
    }
  }
  return packed;
}

EtcdWrite make_log_write(Revision revision, std::string_view packed_changes) {
  return {fmt::format("{}{:016x}", kLogPrefix, revision), compress_value(packed_changes)};
}

void unpack_changes(const EtcdEntry& entry, MetadataBatch& changes) {
  if (!entry.key.starts_with(kLogPrefix) && !entry.key.starts_with(kCheckpointPrefix)) {
    return;
  }
  const std::string packed = decompress_value(entry);
  protobuf_io::ArrayInputStream stream(packed.data(), static_cast<int>(packed.size()));
  protobuf_io::CodedInputStream input(&stream);
  while (input.CurrentPosition() < std::ssize(packed)) {
    MetadataChange& change = changes.emplace_back(MetadataChange{read_field(input, entry)});
    if (std::string value = read_field(input, entry); !value.empty()) {
      change.value = std::move(value);
    }
  }
}

void LogBudget::record_value(std::string_view key, std::string_view value) {
  if (key == kLimitKey) {
    const std::int64_t previous_bytes = remaining_bytes_;
    CATENA_CHECK(absl::SimpleAtoi(std::string(value), &remaining_bytes_), "etcd key={} is corrupt",
                 key);
    if (const auto start_bytes = std::exchange(remaining_bytes_at_checkpoint_, std::nullopt)) {
      remaining_bytes_ -= *start_bytes - previous_bytes;
    }
  } else if (key.starts_with(kLogPrefix) && !value.empty()) {
    remaining_bytes_ -= std::ssize(value) + kBytesPerLogKey;
  }
}

bool is_watched(const EtcdWrite& write) {
  return write.deletion_end.empty() && write.key >= kWatchBegin;
}

}  // namespace catena
