#include "cli/incremental_export.h"

#include <algorithm>

#include "base/assign_or_return.h"
#include "base/block.h"
#include "base/checksum.h"
#include "cli/image_bytes.h"
#include "cli/image_map.h"
#include "cli/nbd_reader.h"
#include "cli/qcow2_header.h"
#include "cli/qcow2_writer.h"
#include "gateway/view_reader.h"
#include "wire/export_name.h"

namespace catena {
namespace {

constexpr std::uint64_t kWindowBytes = 2 * kGiB;  // Bounds the memory for ranges.
constexpr std::uint64_t kMaxReadBytes = 256 * kKiB;
constexpr std::size_t kMaxReadCount = 128;
// A longer change may be a trim, whose holes are not worth reading.
constexpr std::uint64_t kMinMappedBytes = kMiB;

// A checksum of what an overlay has allocated, from its ranges in ascending order.
class OverlayChecksum {
 public:
  explicit OverlayChecksum(std::uint64_t cluster_size) : cluster_size_(cluster_size) {}

  void add_data(std::uint64_t offset, std::string_view data) {
    for (std::size_t position = 0; position < data.size(); position += cluster_size_) {
      const std::string_view cluster = data.substr(position, cluster_size_);
      const bool is_zero = cluster.find_first_not_of('\0') == std::string::npos;
      add_cluster(offset + position, is_zero ? 0 : compute_block_checksum(to_bytes(cluster)));
    }
  }

  void add_zeroes(Interval range) {
    for (std::uint64_t offset = range.begin; offset < range.end; offset += cluster_size_) {
      add_cluster(offset, 0);
    }
  }

  bool operator==(const OverlayChecksum&) const = default;

 private:
  void add_cluster(std::uint64_t offset, std::uint64_t data_checksum) {
    value_ = compute_crc32c(get_object_bytes(std::array{offset, data_checksum}), value_);
  }

  std::uint64_t cluster_size_;
  std::uint32_t value_ = 0;
};

class IncrementalCopy {
 public:
  IncrementalCopy(const IncrementalExport& source, const std::filesystem::path& path)
      : source_(source),
        changes_(
            make_reader(source.newer, std::string(nbd::kDirtyBitmapPrefix) + source.older.name())),
        newer_(make_reader(source.newer, std::string(nbd::kAllocationContext))),
        older_(make_reader(source.older, std::string(nbd::kAllocationContext))),
        path_(path),
        writer_(path, source.newer.size_bytes()),
        checksum_(writer_.get_cluster_size()) {}

  Result<std::uint64_t> run(ProgressBar& progress) {
    const std::uint64_t size_bytes = source_.newer.size_bytes();
    bool is_complete = true;  // Every allocated block so far has changed.
    for (std::uint64_t offset = 0; offset < size_bytes; offset += kWindowBytes) {
      const Interval window{offset, std::min(offset + kWindowBytes, size_bytes)};
      CATENA_ASSIGN_OR_RETURN(const std::vector<Interval> changed,
                              find_clusters(changes_, window, true));
      if (is_complete) {
        CATENA_ASSIGN_OR_RETURN(const std::vector<Interval> data,
                                find_clusters(newer_, window, false));
        is_complete = subtract_ranges(data, changed, window.end).empty();
      }
      for (const Interval range : changed) {
        CATENA_RETURN_IF_ERROR(range.end - range.begin < kMinMappedBytes ? queue_reads(range)
                                                                         : copy_long_range(range));
        progress.set_fraction(static_cast<double>(range.end) / static_cast<double>(size_bytes));
      }
    }
    CATENA_RETURN_IF_ERROR(finish_reads());
    CATENA_RETURN_IF_ERROR(writer_.finish());
    if (is_complete) {
      CATENA_RETURN_IF_ERROR(extend_qcow2_header(
          path_, {.extensions = {
                      {Qcow2Extension::kOverlay, std::string(Qcow2Header::kCompleteOverlay)}}}));
    }
    CATENA_RETURN_IF_ERROR(verify_file());
    return read_bytes_;
  }

 private:
  [[nodiscard]] NbdReader make_reader(const admin::SnapshotInfo& snapshot,
                                      std::string context) const {
    return {source_.gateway, get_pinned_name(snapshot), std::move(context),
            source_.reconnect_timeout};
  }

  // Returns the result of NbdReader::find_ranges, extended to whole clusters.
  Result<std::vector<Interval>> find_clusters(NbdReader& reader, Interval range, bool is_set) {
    CATENA_ASSIGN_OR_RETURN(std::vector<Interval> ranges, reader.find_ranges(range, is_set));
    const std::uint64_t mask = writer_.get_cluster_size() - 1;
    for (Interval& found : ranges) {
      found = {found.begin & ~mask, (found.end + mask) & ~mask};
    }
    return unite_ranges(ranges, {}, source_.newer.size_bytes());
  }

  // What is a hole in both snapshots needs no entry.
  Status copy_long_range(Interval range) {
    CATENA_ASSIGN_OR_RETURN(const std::vector<Interval> data, find_clusters(newer_, range, false));
    std::vector<Interval> zeroes = subtract_ranges({range}, data, range.end);
    if (!zeroes.empty()) {
      const std::uint64_t end = std::min(range.end, source_.older.size_bytes());
      CATENA_ASSIGN_OR_RETURN(zeroes, find_clusters(older_, {range.begin, end}, false));
      zeroes = subtract_ranges(zeroes, data, range.end);
    }
    auto next_data = data.begin();
    for (const Interval zero_range : zeroes) {
      for (; next_data != data.end() && next_data->begin < zero_range.begin; ++next_data) {
        CATENA_RETURN_IF_ERROR(queue_reads(*next_data));
      }
      CATENA_RETURN_IF_ERROR(finish_reads());
      writer_.add_zeroes(zero_range);
      checksum_.add_zeroes(zero_range);
    }
    for (; next_data != data.end(); ++next_data) {
      CATENA_RETURN_IF_ERROR(queue_reads(*next_data));
    }
    return {};
  }

  Status queue_reads(Interval range) {
    for (std::uint64_t offset = range.begin; offset < range.end; offset += kMaxReadBytes) {
      reads_.push_back({offset, std::min(offset + kMaxReadBytes, range.end)});
      if (reads_.size() == kMaxReadCount) {
        CATENA_RETURN_IF_ERROR(finish_reads());
      }
    }
    return {};
  }

  Status finish_reads() {
    if (reads_.empty()) {
      return {};
    }
    CATENA_ASSIGN_OR_RETURN(const std::vector<std::string> data, newer_.read_ranges(reads_));
    for (std::size_t index = 0; index < data.size(); ++index) {
      CATENA_RETURN_IF_ERROR(writer_.add_data(reads_[index].begin, to_bytes(data[index])));
      checksum_.add_data(reads_[index].begin, data[index]);
      read_bytes_ += data[index].size();
    }
    reads_.clear();
    return {};
  }

  // QEMU interprets the tables, as it does in a restore.
  Status verify_file() const {
    CATENA_ASSIGN_OR_RETURN(const auto extents, map_image(path_, "qcow2"));
    std::ifstream file(path_, std::ios::binary);
    OverlayChecksum checksum(writer_.get_cluster_size());
    for (const auto& [range, depth, file_offset] : extents.value_or(std::vector<ImageExtent>())) {
      if (!file_offset) {
        checksum.add_zeroes(range);
        continue;
      }
      for (std::uint64_t offset = range.begin; offset < range.end; offset += kMaxReadBytes) {
        checksum.add_data(offset, read_bytes(file, *file_offset + offset - range.begin,
                                             std::min(kMaxReadBytes, range.end - offset)));
      }
    }
    if (checksum != checksum_) {
      return make_error(ErrorCode::kCorruption, "'{}' differs from what was written to it",
                        path_.string());
    }
    return {};
  }

  const IncrementalExport& source_;
  NbdReader changes_;
  NbdReader newer_;
  NbdReader older_;
  std::filesystem::path path_;
  Qcow2Writer writer_;
  OverlayChecksum checksum_;
  std::vector<Interval> reads_;
  std::uint64_t read_bytes_ = 0;
};

}  // namespace

std::string get_pinned_name(const admin::SnapshotInfo& snapshot) {
  return format_export_name(format_snapshot_name(snapshot.volume(), snapshot.name()),
                            snapshot.id());
}

Result<std::uint64_t> write_incremental_image(const IncrementalExport& source,
                                              const std::filesystem::path& path,
                                              ProgressBar& progress) {
  return IncrementalCopy(source, path).run(progress);
}

}  // namespace catena
