#include "cli/image_truncation.h"

#include <zlib.h>
#include <zstd.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <memory>
#include <nlohmann/json.hpp>

#include "base/assign_or_return.h"
#include "cli/image_bytes.h"
#include "cli/qemu_img.h"

namespace catena {
namespace {

// The exit statuses of `qemu-img check` that leave the disk's content intact.
constexpr int kLeakedClustersStatus = 3;
constexpr int kCheckUnsupportedStatus = 63;

constexpr std::uint64_t kVhdxSectorSize = 512;
constexpr std::uint64_t kL1EntrySize = 8;

// The two levels of tables that locate the clusters of a qcow or qcow2 image.
struct QcowLayout {
  std::uint64_t cluster_size = 0;
  std::uint64_t l1_entry_count = 0;
  std::uint64_t l2_table_size = 0;
  std::uint64_t l2_entry_size = 8;
  std::uint64_t compressed_flag = 0;
  std::uint64_t compressed_offset_mask = 0;
  bool is_zstd = false;
};

QcowLayout read_qcow_layout(std::ifstream& file) {
  const std::uint64_t cluster_bits = read_big_endian(file, 32, 1);
  const std::uint64_t l2_bits = read_big_endian(file, 33, 1);
  const std::uint64_t bytes_per_table = 1ULL << (cluster_bits + l2_bits);
  return {.cluster_size = 1ULL << cluster_bits,
          .l1_entry_count = (read_big_endian(file, 24, 8) + bytes_per_table - 1) / bytes_per_table,
          .l2_table_size = 8ULL << l2_bits,
          .compressed_flag = 1ULL << 63U,
          .compressed_offset_mask = (1ULL << (63 - cluster_bits)) - 1};
}

QcowLayout read_qcow2_layout(std::ifstream& file) {
  constexpr std::uint64_t kCompressionTypeFeature = 1U << 3U;
  constexpr std::uint64_t kExtendedL2Feature = 1U << 4U;
  const std::uint64_t cluster_bits = read_big_endian(file, 20, 4);
  const std::uint64_t features =
      read_big_endian(file, 4, 4) >= 3 ? read_big_endian(file, 72, 8) : 0;
  return {.cluster_size = 1ULL << cluster_bits,
          .l1_entry_count = read_big_endian(file, 36, 4),
          .l2_table_size = 1ULL << cluster_bits,
          .l2_entry_size = (features & kExtendedL2Feature) != 0 ? 16U : 8U,
          .compressed_flag = 1ULL << 62U,
          .compressed_offset_mask = (1ULL << (70 - cluster_bits)) - 1,
          .is_zstd = (features & kCompressionTypeFeature) != 0};
}

std::size_t decompress_deflate(std::string& input, std::string& output) {
  z_stream stream{};
  stream.next_in = reinterpret_cast<Bytef*>(input.data());
  stream.avail_in = static_cast<uInt>(input.size());
  stream.next_out = reinterpret_cast<Bytef*>(output.data());
  stream.avail_out = static_cast<uInt>(output.size());
  inflateInit2(&stream, -MAX_WBITS);
  inflate(&stream, Z_FINISH);
  inflateEnd(&stream);
  return stream.total_out;
}

std::size_t decompress_zstd(const std::string& input, std::string& output) {
  const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                     ZSTD_freeDCtx);
  ZSTD_inBuffer source{input.data(), input.size(), 0};
  ZSTD_outBuffer destination{output.data(), output.size(), 0};
  ZSTD_decompressStream(context.get(), &destination, &source);
  return destination.pos;
}

Status check_file_size(std::ifstream& file, std::uint64_t required_size) {
  if (const std::uint64_t file_size = get_file_size(file); file_size < required_size) {
    return make_error(ErrorCode::kInvalidArgument,
                      "it has {} bytes, but refers to data up to byte {}", file_size,
                      required_size);
  }
  return {};
}

// qcow2 records a compressed cluster's length only in sectors, and zeroes decode as valid symbols.
// So the bytes that the file has must yield the whole cluster.
Status check_compressed_cluster(std::ifstream& file, const QcowLayout& layout,
                                std::uint64_t offset) {
  CATENA_RETURN_IF_ERROR(check_file_size(file, offset));
  std::string input =
      read_bytes(file, offset, std::min(2 * layout.cluster_size, get_file_size(file) - offset));
  std::string output(layout.cluster_size, '\0');
  const std::size_t output_size =
      layout.is_zstd ? decompress_zstd(input, output) : decompress_deflate(input, output);
  if (output_size != output.size()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the compressed cluster at byte {} yields {} of {} bytes", offset,
                      output_size, output.size());
  }
  return {};
}

// Checks that the file holds all tables and the last compressed cluster.
Status check_qcow_tables(std::ifstream& file, const QcowLayout& layout) {
  constexpr std::uint64_t kTableOffsetMask = 0x00ff'ffff'ffff'fe00;
  const std::uint64_t l1_offset = read_big_endian(file, 40, 8);
  const std::uint64_t l1_end = l1_offset + kL1EntrySize * layout.l1_entry_count;
  CATENA_RETURN_IF_ERROR(check_file_size(file, l1_end));
  std::uint64_t last_compressed_offset = 0;
  for (std::uint64_t offset = l1_offset; offset < l1_end; offset += kL1EntrySize) {
    const std::uint64_t l2_offset = read_big_endian(file, offset, kL1EntrySize) & kTableOffsetMask;
    if (l2_offset == 0) {
      continue;
    }
    CATENA_RETURN_IF_ERROR(check_file_size(file, l2_offset + layout.l2_table_size));
    const std::string table = read_bytes(file, l2_offset, layout.l2_table_size);
    for (std::size_t index = 0; index < table.size(); index += layout.l2_entry_size) {
      const std::uint64_t entry =
          boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(&table[index]));
      if ((entry & layout.compressed_flag) != 0) {
        last_compressed_offset =
            std::max(last_compressed_offset, entry & layout.compressed_offset_mask);
      }
    }
  }
  return last_compressed_offset == 0
             ? Status()
             : check_compressed_cluster(file, layout, last_compressed_offset);
}

// Checks what `qemu-img map` does not show.
Status check_structure(std::ifstream& file, const std::string& format) {
  if (format == "qcow") {
    return check_qcow_tables(file, read_qcow_layout(file));
  }
  if (format == "qcow2") {
    return check_qcow_tables(file, read_qcow2_layout(file));
  }
  // qemu-img compares the blocks of a vhdx with the file's size, rounded up to a sector.
  if (format == "vhdx" && get_file_size(file) % kVhdxSectorSize != 0) {
    return make_error(ErrorCode::kInvalidArgument, "it ends within a sector");
  }
  if (format == "vpc" && read_vhd_type(file) == VhdType::kNone) {
    return make_error(ErrorCode::kInvalidArgument, "it does not end with a VHD footer");
  }
  return {};
}

// Returns the end of the last uncompressed data in the file.
Result<std::uint64_t> find_end_of_data(const std::filesystem::path& path,
                                       const std::string& format) {
  CATENA_ASSIGN_OR_RETURN(
      const std::string output,
      run_qemu_img({"map", "--output=json", "-f", format, get_image_name(path, format)}));
  std::uint64_t end = 0;
  const auto visit_extent = [&end](int depth, nlohmann::json::parse_event_t event,
                                   const nlohmann::json& extent) {
    if (depth != 1 || event != nlohmann::json::parse_event_t::object_end) {
      return true;
    }
    if (extent["data"] == true && extent.contains("offset")) {
      end = std::max(end,
                     extent["offset"].get<std::uint64_t>() + extent["length"].get<std::uint64_t>());
    }
    return false;  // A large image has millions of extents.
  };
  std::ignore = nlohmann::json::parse(output, visit_extent);
  return end;
}

}  // namespace

Status check_complete(std::ifstream& file, const std::filesystem::path& path,
                      const std::string& format) {
  CATENA_ASSIGN_OR_RETURN(const std::uint64_t data_end, find_end_of_data(path, format));
  CATENA_RETURN_IF_ERROR(check_file_size(file, data_end));
  CATENA_RETURN_IF_ERROR(check_structure(file, format));
  CATENA_ASSIGN_OR_RETURN(const QemuImgOutput check,
                          capture_qemu_img({"check", "-f", format, path}));
  if (check.exit_status != 0 && check.exit_status != kLeakedClustersStatus &&
      check.exit_status != kCheckUnsupportedStatus) {
    return make_error(ErrorCode::kInvalidArgument, "{}",
                      check.text.substr(0, check.text.find('\n')));
  }
  return {};
}

}  // namespace catena
