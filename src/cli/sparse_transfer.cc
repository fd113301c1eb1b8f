#include "cli/sparse_transfer.h"

#include <algorithm>
#include <fstream>

#include "base/assign_or_return.h"
#include "base/block.h"
#include "base/file.h"
#include "cli/image_bytes.h"
#include "cli/image_map.h"
#include "cli/qcow2_writer.h"

namespace catena {
namespace {

constexpr std::uint64_t kWindowBytes = 2 * kGiB;  // Of one request for the allocation.
constexpr std::uint64_t kMaxReadBytes = 256 * kKiB;
constexpr std::size_t kMaxReadCount = 128;
// qemu-img is the faster one for dense data, because it overlaps its reads with its writes.
constexpr std::uint64_t kBytesPerRoundTrip = 256 * kKiB;
constexpr std::uint64_t kMinRoundTripCount = 256;
constexpr std::uint64_t kQcow2BytesPerQuery = 32 * kMiB;

bool is_zero(std::string_view bytes) { return bytes.find_first_not_of('\0') == std::string::npos; }

// Compares an image with the ascending data of a volume, and with zeroes in between.
class ImageComparer {
 public:
  ImageComparer(std::span<const std::filesystem::path> paths, std::vector<ImageExtent> extents)
      : files_(paths.begin(), paths.end()), extents_(std::move(extents)) {
    std::erase_if(extents_, [](const ImageExtent& extent) { return !extent.file_offset; });
  }

  void compare_data(std::uint64_t offset, std::string_view data) {
    compare_zeroes(offset);
    std::string content(data.size(), '\0');
    visit_parts(offset + data.size(), [&](std::uint64_t part_offset, const std::string& part) {
      content.replace(part_offset - offset, part.size(), part);
    });
    is_equal_ = is_equal_ && content == data;
  }

  void compare_zeroes(std::uint64_t end) {
    visit_parts(end, [&](std::uint64_t, const std::string& part) {
      is_equal_ = is_equal_ && is_zero(part);
    });
  }

  [[nodiscard]] bool is_equal() const { return is_equal_; }
  [[nodiscard]] bool has_read_error() const { return has_read_error_; }

 private:
  // Visits the image's data from the previous `end` up to this one.
  template <typename Visitor>
  void visit_parts(std::uint64_t end, Visitor visit) {
    while (index_ < extents_.size() && extents_[index_].range.begin < end) {
      ImageExtent& extent = extents_[index_];
      const std::uint64_t length =
          std::min(std::min(extent.range.end, end) - extent.range.begin, kMaxReadBytes);
      std::ifstream& file = files_.at(extent.depth);
      visit(extent.range.begin, read_bytes(file, *extent.file_offset, length));
      has_read_error_ = has_read_error_ || file.bad() || !file.is_open();
      extent.range.begin += length;
      *extent.file_offset += length;
      index_ += extent.range.begin == extent.range.end ? 1 : 0;
    }
  }

  std::vector<std::ifstream> files_;
  std::vector<ImageExtent> extents_;
  std::size_t index_ = 0;
  bool is_equal_ = true;
  bool has_read_error_ = false;
};

}  // namespace

Status SparseTransfer::visit_ranges(const std::function<Status(Interval)>& visit) {
  for (std::uint64_t offset = 0; offset < size_bytes_; offset += kWindowBytes) {
    CATENA_ASSIGN_OR_RETURN(
        const std::vector<Interval> ranges,
        reader_.find_ranges({offset, std::min(offset + kWindowBytes, size_bytes_)}, false));
    for (const Interval range : ranges) {
      CATENA_RETURN_IF_ERROR(visit(range));
    }
  }
  return {};
}

Status SparseTransfer::visit_data(const DataVisitor& visit, ProgressBar& progress) {
  std::vector<Interval> reads;
  const auto finish_reads = [&]() -> Status {
    CATENA_ASSIGN_OR_RETURN(const std::vector<std::string> data, reader_.read_ranges(reads));
    for (std::size_t index = 0; index < data.size(); ++index) {
      CATENA_RETURN_IF_ERROR(visit(reads[index].begin, data[index]));
    }
    progress.set_fraction(static_cast<double>(reads.back().end) / static_cast<double>(size_bytes_));
    reads.clear();
    return {};
  };
  CATENA_RETURN_IF_ERROR(visit_ranges([&](Interval range) -> Status {
    for (std::uint64_t offset = range.begin; offset < range.end; offset += kMaxReadBytes) {
      reads.push_back({offset, std::min(offset + kMaxReadBytes, range.end)});
      CATENA_RETURN_IF_ERROR(reads.size() == kMaxReadCount ? finish_reads() : Status());
    }
    return {};
  }));
  CATENA_RETURN_IF_ERROR(reads.empty() ? Status() : finish_reads());
  progress.set_fraction(1);
  return {};
}

Result<bool> SparseTransfer::is_faster_than_qemu_img(const std::string& format) {
  std::uint64_t round_trip_count = format == "qcow2" ? size_bytes_ / kQcow2BytesPerQuery : 0;
  std::uint64_t data_bytes = 0;
  CATENA_RETURN_IF_ERROR(visit_ranges([&](Interval range) {
    round_trip_count += 2;  // The extent and its hole.
    data_bytes += range.end - range.begin;
    return Status();
  }));
  return round_trip_count > kMinRoundTripCount + (data_bytes / kBytesPerRoundTrip);
}

Status SparseTransfer::write_image(const std::filesystem::path& path, const std::string& format,
                                   ProgressBar& progress) {
  return format == "raw" ? write_raw_image(path, progress) : write_qcow2_image(path, progress);
}

Status SparseTransfer::write_raw_image(const std::filesystem::path& path, ProgressBar& progress) {
  std::ofstream file(path, std::ios::binary);
  std::error_code error;
  if (resize_file(path, size_bytes_, error); error) {
    return make_file_error("resize", path, error.value());
  }
  const auto check_file = [&] { return file.fail() ? make_file_error("write", path) : Status(); };
  CATENA_RETURN_IF_ERROR(visit_data(
      [&](std::uint64_t offset, const std::string& data) {
        if (!is_zero(data)) {
          file.seekp(static_cast<std::streamoff>(offset)) << data;
        }
        return check_file();
      },
      progress));
  file.close();
  return check_file();
}

Status SparseTransfer::write_qcow2_image(const std::filesystem::path& path, ProgressBar& progress) {
  Qcow2Writer writer(path, size_bytes_, Qcow2Writer::Kind::kStandalone);
  const std::uint64_t cluster_size = writer.get_cluster_size();
  std::string cluster;  // Empty, or the one at `cluster_offset`.
  std::uint64_t cluster_offset = 0;
  const auto flush_cluster = [&] {
    return writer.add_data(cluster_offset, to_bytes(std::exchange(cluster, {})));
  };
  CATENA_RETURN_IF_ERROR(visit_data(
      [&](std::uint64_t offset, std::string_view data) -> Status {
        while (!data.empty()) {
          if (offset >= cluster_offset + cluster_size) {
            CATENA_RETURN_IF_ERROR(flush_cluster());
            cluster_offset = offset / cluster_size * cluster_size;
          }
          const std::string_view part = data.substr(0, cluster_offset + cluster_size - offset);
          cluster.resize(cluster_size);
          cluster.replace(offset - cluster_offset, part.size(), part);
          offset += part.size();
          data.remove_prefix(part.size());
        }
        return {};
      },
      progress));
  CATENA_RETURN_IF_ERROR(flush_cluster());
  return writer.finish();
}

Result<std::optional<bool>> SparseTransfer::compare_image(
    std::span<const std::filesystem::path> paths, const std::string& format,
    ProgressBar& progress) {
  const std::filesystem::path& path = paths.front();
  CATENA_ASSIGN_OR_RETURN(auto extents, map_image(path, format));
  if (!extents) {
    return std::nullopt;
  }
  ImageComparer comparer(paths, *std::move(extents));
  CATENA_RETURN_IF_ERROR(visit_data(
      [&](std::uint64_t offset, const std::string& data) {
        comparer.compare_data(offset, data);
        return Status();
      },
      progress));
  comparer.compare_zeroes(UINT64_MAX);
  if (comparer.has_read_error()) {
    return make_error(ErrorCode::kIo, "cannot verify the copy: cannot read '{}'", path.string());
  }
  return comparer.is_equal();
}

}  // namespace catena
