#pragma once

#include <algorithm>

#include "store/allocator.h"
#include "store/map_updater.h"
#include "store/open.h"
#include "store/page_cache.h"
#include "store/replica_index.h"
#include "store/store_io.h"
#include "store/superblock.h"

namespace catena {

// Everything that recovery rebuilds from the disk.
struct StoreState {
  StoreState(EventLoop& loop, Disk& disk, const Superblock& initial, const StoreOptions& options)
      : superblock(initial),
        io(loop, disk),
        cache(io, initial.geometry, get_cache_pages(initial.geometry, options)),
        maps(io, cache, releases, initial.geometry.get_data_blocks(),
             options.max_page_entries == 0
                 ? kMaxPageEntries
                 : std::clamp<std::size_t>(options.max_page_entries, 8, kMaxPageEntries)),
        replicas(maps, releases),
        log_end(initial.log_start) {}

  static std::uint64_t get_cache_pages(const StoreGeometry& geometry, const StoreOptions& options) {
    return options.map_cache_pages != 0
               ? options.map_cache_pages
               : std::max(count_blocks(64 * kMiB), geometry.capacity_blocks * 600 / (kTiB / kMiB));
  }

  Superblock superblock;  // As it is on the disk.
  StoreIo io;
  ReleaseQueue releases;
  PageCache cache;
  MapUpdater maps;
  ReplicaIndex replicas;
  LogCursor log_end;  // Where recovery stopped.
};

}  // namespace catena
