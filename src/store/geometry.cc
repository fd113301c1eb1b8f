#include "store/geometry.h"

#include <algorithm>
#include <ranges>

#include "base/block.h"

namespace catena {
namespace {

constexpr std::uint64_t kMinCapacity = kMiB;
constexpr std::uint64_t kMaxCapacity = 15 * kTiB;
constexpr std::uint64_t kMaxAreaBlocks = (std::uint64_t{1} << 32U) - 1;  // Locations have 32 bits.
constexpr std::uint64_t kMinLogBlocks = 16;
constexpr std::uint64_t kMinPageBlocks = 16;
constexpr std::uint64_t kMinReplicaLimit = 512;

// Sizes the page area and the checkpoint slots from the other fields. See docs/disk-format.md.
StoreGeometry add_metadata_areas(StoreGeometry geometry) {
  const std::uint64_t data_blocks = geometry.get_data_blocks();
  geometry.page_blocks = (data_blocks / 32) +
                         std::min(geometry.max_replica_count, kMinReplicaLimit) +
                         (2 * kMinPageBlocks);
  const std::uint64_t map_bytes =
      (geometry.get_overlay_limit() * 24) + (geometry.page_blocks * 24) + (data_blocks / 8);
  geometry.checkpoint_blocks = count_blocks(geometry.get_max_replica_bytes() + map_bytes);
  return geometry;
}

StoreGeometry compute_geometry(std::uint64_t capacity_blocks) {
  // A checkpoint costs as much in a small store as in a larger one with as many replicas.
  const std::uint64_t min_log_blocks =
      std::clamp(capacity_blocks / 8, count_blocks(2 * kMiB), count_blocks(32 * kMiB));
  return add_metadata_areas({
      .capacity_blocks = capacity_blocks,
      .withheld_blocks = std::max(count_blocks(4 * kMiB), capacity_blocks / 25),
      .spare_blocks = std::clamp(capacity_blocks / 100, count_blocks(kMiB), count_blocks(kGiB)),
      .log_blocks = std::clamp(capacity_blocks / 32, min_log_blocks, count_blocks(256 * kMiB)) +
                    std::min(capacity_blocks / 4096, count_blocks(2 * kGiB)),
      .max_replica_count = std::clamp<std::uint64_t>(capacity_blocks / 64, kMinReplicaLimit, 65536),
  });
}

}  // namespace

Result<StoreGeometry> StoreGeometry::for_capacity(std::uint64_t capacity_bytes) {
  if (capacity_bytes < kMinCapacity || capacity_bytes > kMaxCapacity) {
    return make_error(ErrorCode::kInvalidArgument,
                      "store capacity of {} bytes is outside the range from 1 MiB to 15 TiB",
                      capacity_bytes);
  }
  return compute_geometry(capacity_bytes / kBlockSize);
}

Result<StoreGeometry> StoreGeometry::for_disk_size(std::uint64_t disk_size) {
  const auto candidates =
      std::views::iota(static_cast<std::uint32_t>(kMinCapacity / kBlockSize),
                       static_cast<std::uint32_t>(kMaxCapacity / kBlockSize) + 1);
  const auto first_too_large = std::ranges::partition_point(candidates, [&](std::uint32_t blocks) {
    return compute_geometry(blocks).get_disk_size() <= disk_size;
  });
  if (first_too_large == candidates.begin()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "disk of {} bytes is smaller than the smallest store of {} bytes", disk_size,
                      compute_geometry(candidates.front()).get_disk_size());
  }
  return compute_geometry(*(first_too_large - 1));
}

StoreGeometry StoreGeometry::for_test(std::uint64_t capacity_blocks, std::uint64_t withheld_blocks,
                                      std::uint64_t max_replica_count) {
  return add_metadata_areas({.capacity_blocks = capacity_blocks,
                             .withheld_blocks = withheld_blocks,
                             .log_blocks = kMinLogBlocks,
                             .max_replica_count = max_replica_count});
}

Status StoreGeometry::validate() const {
  const std::uint64_t largest =
      std::max({capacity_blocks, withheld_blocks, spare_blocks, log_blocks, checkpoint_blocks,
                page_blocks, get_data_blocks()});
  if (largest > kMaxAreaBlocks || capacity_blocks == 0 || checkpoint_blocks == 0 ||
      log_blocks < kMinLogBlocks || page_blocks < kMinPageBlocks) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid store geometry: capacity_blocks={} data_blocks={} log_blocks={} "
                      "checkpoint_blocks={} page_blocks={}",
                      capacity_blocks, get_data_blocks(), log_blocks, checkpoint_blocks,
                      page_blocks);
  }
  return {};
}

std::uint64_t StoreGeometry::get_overlay_limit() const {
  return std::min<std::uint64_t>(get_data_blocks(), 1U << 22U);
}

std::uint64_t StoreGeometry::get_max_record_bytes() const {
  return std::min<std::uint64_t>(get_data_blocks(), 1U << 18U) * 96;
}

std::uint64_t StoreGeometry::get_max_replica_bytes() const {
  return (max_replica_count * kKiB) + (16 * kKiB) + get_max_record_bytes();
}

std::uint64_t StoreGeometry::get_log_offset(std::uint64_t position) const {
  return (1 + (position % log_blocks)) * kBlockSize;
}

std::uint64_t StoreGeometry::get_checkpoint_offset(std::uint64_t sequence) const {
  return (1 + log_blocks + ((sequence % 2) * checkpoint_blocks)) * kBlockSize;
}

std::uint64_t StoreGeometry::get_page_offset() const {
  return get_checkpoint_offset(1) + (checkpoint_blocks * kBlockSize);
}

std::uint64_t StoreGeometry::get_data_offset() const {
  return get_page_offset() + (page_blocks * kBlockSize);
}

std::uint64_t StoreGeometry::get_disk_size() const {
  return get_data_offset() + (get_data_blocks() * kBlockSize);
}

}  // namespace catena
