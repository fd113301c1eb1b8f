#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "io/disk.h"
#include "io/event_loop.h"
#include "store/geometry.h"
#include "store/store.h"

namespace catena {

// The owner of a store, which the superblock records.
struct StoreIdentity {
  std::uint64_t cluster_id = 0;
  NodeId node = NodeId::kNone;
};

struct StoreOptions {
  // Memory for block map pages and deferred entries, in pages of 4 KiB. 0 selects 600 MiB per TiB
  // stored, and at least 64 MiB while the store is not idle.
  std::uint64_t map_cache_pages = 0;
  // Entries per block map page, from 8; 0 selects as many as fit. Tests lower it to split and evict
  // pages with little data, and then raise StoreGeometry::page_blocks in proportion.
  std::uint32_t max_page_entries = 0;
  // A group commit with at most this many data blocks copies them into the log, which makes it one
  // disk request. The default is 16, less with a small log, and 0 if the disk needs no flush.
  std::optional<std::uint32_t> max_inline_blocks;
  // Used blocks per entry whose merge may be deferred, from 2. Tests lower it to defer with little
  // data.
  std::uint32_t blocks_per_deferred_entry = 64;
  // The most memory for all layer indexes. The default is 256 MiB per TiB of capacity, and at least
  // 4 MiB.
  std::optional<std::uint64_t> layer_index_bytes;
  // The time for each entry that the merge of a deleted snapshot moves while guests use the store.
  // See journal/design/snapshot-merge-pacing.md.
  Duration merge_time_per_entry = 100us;
  // For devices and sparse files. A hole would make the next write to a filled file slower.
  bool discards_free_space = false;
};

// In both functions `loop` and `disk` must outlive the operation and the store.

// Creates an empty store with a new disk id, whatever the disk holds. It writes one block.
void format_store(EventLoop& loop, Disk& disk, const StoreIdentity& identity,
                  const StoreGeometry& geometry, Store::Completion<void> completion);

// Recovers the store. It may be destroyed with I/O in flight, which is equivalent to a process
// crash, but not from inside one of its callbacks. Errors:
//   kNotFound            the disk is blank, so it is safe to format
//   kFailedPrecondition  foreign data, an unknown format version, or another cluster or node
//   kCorruption          the store belongs to `identity`, but its shared metadata is damaged
//   kIo                  the disk failed
void open_store(EventLoop& loop, Disk& disk, const StoreIdentity& identity,
                const StoreOptions& options, Store::Completion<std::unique_ptr<Store>> completion);

}  // namespace catena
