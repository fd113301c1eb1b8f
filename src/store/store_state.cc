#include "store/store_state.h"

#include <algorithm>

namespace catena {
namespace {

constexpr std::uint64_t kMinLayerIndexBytes = 4 * kMiB;

StoreOptions fill_defaults(StoreOptions options, const StoreGeometry& geometry, const Disk& disk) {
  options.max_page_entries =
      options.max_page_entries == 0
          ? kMaxPageEntries
          : std::clamp<std::size_t>(options.max_page_entries, 8, kMaxPageEntries);
  if (!options.max_inline_blocks) {
    options.max_inline_blocks =
        disk.needs_flush() ? std::min<std::uint64_t>(16, geometry.log_blocks / 256) : 0;
  }
  return options;
}

}  // namespace

StoreState::StoreState(EventLoop& loop, Disk& disk, const Superblock& initial,
                       const StoreOptions& requested)
    : superblock(initial),
      options(fill_defaults(requested, initial.geometry, disk)),
      io(loop, disk),
      data(io, initial.geometry.get_data_offset()),
      cache(io, initial.geometry, std::max<std::uint64_t>(options.map_cache_pages, 1)),
      maps(io, cache, releases, initial.geometry, options),
      replicas(maps, releases,
               options.layer_index_bytes.value_or(
                   std::max(initial.geometry.capacity_blocks, kMinLayerIndexBytes))),
      backup_offset(get_superblock_backup_offset(disk.get_size())),
      log_end(initial.log_start) {
  if (initial.geometry.spare_blocks == 0 && get_backup_location() != kNoLocation) {
    backup_offset.reset();
  }
}

void StoreState::write_superblock(const Superblock& content, Callback callback) {
  const Buffer block = encode_superblock(content);
  io.write(0, block, Durability::kDurable, [this, block, callback = std::move(callback)]() mutable {
    backup_offset ? io.write(*backup_offset, block, Durability::kDurable, std::move(callback))
                  : callback();
  });
}

Location StoreState::get_backup_location() const {
  return backup_offset && *backup_offset < superblock.geometry.get_disk_size()
             ? superblock.geometry.get_data_blocks() - 1
             : kNoLocation;
}

}  // namespace catena
