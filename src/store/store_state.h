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

  // Writes block 0 and then its backup, so that a power loss leaves one of them intact.
  void write_superblock(const Superblock& content, Callback callback);
  // Returns kNoLocation unless the backup is in the data area.
  [[nodiscard]] Location get_backup_location() const;
  [[nodiscard]] std::uint64_t count_data_locations() const {
    return std::min<std::uint64_t>(superblock.geometry.get_data_blocks(), get_backup_location());
  }

  Superblock superblock;  // As it is on the disk.
  StoreOptions options;   // With the defaults filled in, except map_cache_pages.
  StoreIo io;
  DataWriter data;
  ReleaseQueue releases;
  PageCache cache;
  MapUpdater maps;
  ReplicaIndex replicas;
  // Of the last block of the disk, unless guest data needs that block.
  std::optional<std::uint64_t> backup_offset;
  // Installed by an unconfirmed group of format 1, so they may be torn.
  std::vector<std::pair<VolumeId, MapEntry>> unverified_blocks;
  // Of the recovered groups that are not confirmed or not settled. The next recovery may verify or
  // rewrite these blocks, even if they are released.
  std::vector<Location> unconfirmed_locations;
  LogCursor log_end;  // Where recovery stopped.
};

}  // namespace catena
