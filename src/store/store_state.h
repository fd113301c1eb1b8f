#pragma once

#include "store/allocator.h"
#include "store/data_writer.h"
#include "store/map_updater.h"
#include "store/open.h"
#include "store/page_cache.h"
#include "store/replica_index.h"
#include "store/store_io.h"
#include "store/superblock.h"

namespace catena {

// Everything that recovery rebuilds from the disk.
struct StoreState {
  StoreState(EventLoop& loop, Disk& disk, const Superblock& initial, const StoreOptions& requested);

  Superblock superblock;  // As it is on the disk.
  StoreOptions options;   // With the defaults filled in, except map_cache_pages.
  StoreIo io;
  DataWriter data;
  ReleaseQueue releases;
  PageCache cache;
  MapUpdater maps;
  ReplicaIndex replicas;
  LogCursor log_end;  // Where recovery stopped.
};

}  // namespace catena
