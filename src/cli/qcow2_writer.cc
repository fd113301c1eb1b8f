#include "cli/qcow2_writer.h"

#include <algorithm>

#include "base/block.h"
#include "base/file.h"
#include "cli/image_bytes.h"
#include "cli/qcow2_header.h"

namespace catena {
namespace {

constexpr std::uint32_t kVersion = 3;
constexpr std::uint32_t kHeaderSize = 104;
constexpr std::uint32_t kReferenceCountOrder = 4;  // 16 bits.
constexpr std::uint64_t kReferenceCountSize = 2;
constexpr std::uint64_t kEntrySize = 8;
constexpr std::uint64_t kCopiedFlag = std::uint64_t{1} << 63U;
constexpr std::uint64_t kZeroFlag = 1;
// Small clusters keep the file as small as the change. QEMU limits the L1 and the reference count
// table, so a larger volume needs larger ones.
constexpr std::uint64_t kMaxSizeForSmallClusters = 4 * kTiB;
constexpr std::uint32_t kSmallClusterBits = 12;
constexpr std::uint32_t kLargeClusterBits = 14;
constexpr std::uint32_t kDefaultClusterBits = 16;

std::uint64_t divide_rounding_up(std::uint64_t value, std::uint64_t divisor) {
  return (value + divisor - 1) / divisor;
}

}  // namespace

Qcow2Writer::Qcow2Writer(const std::filesystem::path& path, std::uint64_t size_bytes, Kind kind)
    : path_(path),
      file_(path, std::ios::binary),
      size_bytes_(size_bytes),
      kind_(kind),
      cluster_bits_(kind == Kind::kStandalone                ? kDefaultClusterBits
                    : size_bytes <= kMaxSizeForSmallClusters ? kSmallClusterBits
                                                             : kLargeClusterBits),
      l1_table_(
          divide_rounding_up(size_bytes, get_cluster_size() * get_cluster_size() / kEntrySize)) {
  append_bytes(to_bytes(std::string(kHeaderSize, '\0')));
}

std::uint64_t Qcow2Writer::append_bytes(ByteSpan bytes) {
  const std::uint64_t size = divide_rounding_up(bytes.size(), get_cluster_size()) << cluster_bits_;
  file_ << to_string_view(bytes) << std::string(size - bytes.size(), '\0');
  return std::exchange(file_size_, file_size_ + size);
}

std::uint64_t Qcow2Writer::append_table(const std::vector<std::uint64_t>& entries) {
  std::string bytes;
  for (const std::uint64_t entry : entries) {
    append_big_endian(bytes, entry, kEntrySize);
  }
  return append_bytes(to_bytes(bytes));
}

void Qcow2Writer::flush_table() {
  if (!l2_table_.empty()) {
    l1_table_.at(l1_index_) = append_table(std::exchange(l2_table_, {})) | kCopiedFlag;
  }
}

void Qcow2Writer::set_entry(std::uint64_t offset, std::uint64_t entry) {
  const std::uint64_t entry_count = get_cluster_size() / kEntrySize;
  const std::uint64_t cluster = offset >> cluster_bits_;
  CATENA_CHECK(cluster / entry_count >= l1_index_, "offset={} precedes l1_index={}", offset,
               l1_index_);
  if (cluster / entry_count != l1_index_) {
    flush_table();
    l1_index_ = cluster / entry_count;
  }
  l2_table_.resize(entry_count);
  l2_table_[cluster % entry_count] = entry;
}

Status Qcow2Writer::add_data(std::uint64_t offset, ByteSpan data) {
  for (std::size_t position = 0; position < data.size(); position += get_cluster_size()) {
    const ByteSpan cluster =
        data.subspan(position, std::min(get_cluster_size(), data.size() - position));
    const bool is_zero =
        std::ranges::all_of(cluster, [](std::byte byte) { return byte == std::byte{0}; });
    set_entry(offset + position, is_zero ? kZeroFlag : append_bytes(cluster) | kCopiedFlag);
  }
  return check_file();
}

void Qcow2Writer::add_zeroes(Interval range) {
  for (std::uint64_t offset = range.begin; offset < range.end; offset += get_cluster_size()) {
    set_entry(offset, kZeroFlag);
  }
}

// Every cluster of the file is used once, including those of the counts and their table.
Interval Qcow2Writer::append_reference_counts() {
  const std::uint64_t counts_per_block = get_cluster_size() / kReferenceCountSize;
  const std::uint64_t used_count = file_size_ >> cluster_bits_;
  std::uint64_t cluster_count = 0;
  for (std::uint64_t needed_count = used_count; cluster_count < needed_count;) {
    cluster_count = needed_count;
    const std::uint64_t block_count = divide_rounding_up(cluster_count, counts_per_block);
    needed_count =
        used_count + block_count + divide_rounding_up(block_count * kEntrySize, get_cluster_size());
  }
  std::vector<std::uint64_t> table;
  for (std::uint64_t first = 0; first < cluster_count; first += counts_per_block) {
    std::string block;
    for (std::uint64_t cluster = first; cluster < std::min(first + counts_per_block, cluster_count);
         ++cluster) {
      append_big_endian(block, 1, kReferenceCountSize);
    }
    table.push_back(append_bytes(to_bytes(block)));
  }
  const std::uint64_t offset = append_table(table);
  return {offset, file_size_};
}

Status Qcow2Writer::finish() {
  flush_table();
  const std::uint64_t l1_offset = append_table(l1_table_);
  const Interval counts = append_reference_counts();
  std::string header;
  for (const auto& [value, length] : std::initializer_list<std::pair<std::uint64_t, std::size_t>>{
           {Qcow2Header::kMagic, 4},
           {kVersion, 4},
           {0, 8},  // No backing file.
           {0, 4},
           {cluster_bits_, 4},
           {size_bytes_, 8},
           {0, 4},  // No encryption.
           {l1_table_.size(), 4},
           {l1_offset, 8},
           {counts.begin, 8},
           {(counts.end - counts.begin) >> cluster_bits_, 4}}) {
    append_big_endian(header, value, length);
  }
  header.resize(kHeaderSize - 8);  // No internal snapshots and no features.
  append_big_endian(header, kReferenceCountOrder, 4);
  append_big_endian(header, kHeaderSize, 4);
  file_.seekp(0) << header;
  file_.close();
  CATENA_RETURN_IF_ERROR(check_file());
  return kind_ == Kind::kOverlay
             ? extend_qcow2_header(path_, {.extensions = {{Qcow2Extension::kOverlay, ""}}})
             : Status();
}

Status Qcow2Writer::check_file() const {
  return file_.fail() ? make_file_error("write", path_) : Status();
}

}  // namespace catena
