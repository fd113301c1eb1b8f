#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/block.h"
#include "base/checksum.h"
#include "base/error.h"
#include "base/ids.h"
#include "base/interval_set.h"
#include "io/event_loop.h"
#include "store/layer_layout.h"

namespace catena {

// One entry of a volume's log. With data it writes `block_count` blocks (at most
// kMaxTransferBlockCount). Without data it zeroes them, which may be any number, also none.
// A record with block_count=0 may have one block as a payload, which the commit frees.
struct Record {
  LogIndex index = 0;
  std::uint64_t first_block = 0;
  std::uint64_t block_count = 0;
  std::array<std::byte, 40> tag{};  // Opaque to the store.
  BlockData blocks;

  [[nodiscard]] Interval get_range() const { return {first_block, first_block + block_count}; }
};

// The state of one replica when the store was opened. All of it is durable.
struct RecoveredReplica {
  VolumeId volume = 0;
  std::string metadata;
  LogIndex commit_index = 0;
  std::string commit_state;
  LayerLayout layout;
  std::string table;  // See Store::commit_layout.
  // Contiguous from commit_index + 1, with verified data. Ends before the first damaged record.
  std::vector<Record> uncommitted_records;
  // If a record is damaged, the index of the last stored record; otherwise 0. The store keeps the
  // records from the damaged one on. The caller discards them before it appends or commits there.
  LogIndex dropped_last_index = 0;
  // The indexes of the records of disk format 1 that have a block with an embedded CRC32C. Other
  // such blocks have the same checksum, so the record may be torn and hold its location's old
  // content.
  IntervalSet unverified_indexes;
};

// The values are those on the disk and on the wire.
enum class ExtentKind : std::uint8_t {
  kData = 0,
  kTombstone = 1,
  kMergedTombstone = 2,  // Stands for several tombstones with versions up to its own.
  // Each block has the content of its last write up to this version, if any, which the replica
  // cannot read. It reads as damaged and counts as allocated, but occupies no space.
  kLost = 4,
};

// Consecutive committed blocks with one version.
struct Extent {
  std::uint64_t first_block = 0;
  std::uint64_t block_count = 0;
  LogIndex version = 0;
  ExtentKind kind = ExtentKind::kData;

  bool operator==(const Extent&) const = default;
  [[nodiscard]] Interval get_range() const { return {first_block, first_block + block_count}; }
  [[nodiscard]] std::uint64_t get_data_block_count() const {
    return kind == ExtentKind::kData ? block_count : 0;
  }
  // Returns whether `version` is only an upper bound. A scan selects such an extent if any version
  // up to its own is requested, so its version may be outside the requested set.
  [[nodiscard]] bool has_version_bound() const {
    return kind == ExtentKind::kMergedTombstone || kind == ExtentKind::kLost;
  }
  [[nodiscard]] bool has_valid_kind() const {
    return kind <= ExtentKind::kTombstone || has_version_bound();
  }
};

// Committed blocks of one layer with their versions, in ascending order of block.
struct BlockBatch {
  std::vector<Extent> extents;
  BlockData blocks;  // The blocks of the data extents, concatenated.
  // No write with one of these versions is later than its block's extent.
  IntervalSet covered_versions;
  bool is_repair = false;
  // A layer of the receiver, and the index of the layout that defines it.
  IntervalSet layer_versions{kVersionRange};
  LogIndex layout_index = 0;
};

inline constexpr std::size_t kMaxBatchExtentCount = 4096;

struct ScanRequest {
  Interval range;        // Blocks.
  IntervalSet versions;  // Selects the blocks and tombstones whose version is in this set.
  // At most kMaxTransferBlockCount if `include_data` is set.
  std::uint32_t max_block_count = kMaxTransferBlockCount;
  bool include_data = true;  // If false, the batch has only extents, and no data is read.
  // A layer of the requester, and the index of the layout that defines it. The scan sees only the
  // newest entry of each block within these versions, which may span several layers of an older
  // layout. It fails with kFailedPrecondition if the replica's layout is newer.
  IntervalSet layer_versions{kVersionRange};
  LogIndex layout_index = 0;
};

struct ScanResult {
  BlockBatch batch;  // A block that cannot be read or fails its checksum is in a lost extent.
  // The scan examined every block below this one. It is above range.begin, and range.end when the
  // scan is complete. A scan does bounded work, so it may stop early with an empty batch.
  std::uint64_t next_block = 0;
  bool has_read_error = false;  // A lost extent may then be intact on the disk.
};

struct AllocatedBlocks {
  IntervalSet blocks;  // Those that were found, below `next_block`.
  // Above range.begin. It is below range.end after a bounded amount of work, or if the next
  // interval would exceed the requested count.
  std::uint64_t next_block = 0;
  // Only from find_changes: the first block whose newest selected version is lost.
  std::optional<std::uint64_t> first_lost_block;
};

struct ReadResult {
  BlockData blocks;  // Unmapped blocks are zero. Empty if the whole range is unmapped.
  std::vector<std::uint64_t> damaged_blocks;  // If not empty, `blocks` must not be used.
  std::uint32_t disk_request_count = 0;
  std::vector<LogIndex> damaged_versions;  // For each damaged block, a version of its layer.
  // If the layout has a parent, the blocks that the view has neither written nor trimmed. They are
  // zero in `blocks`.
  IntervalSet unwritten_blocks;
};

struct LayerUsage {
  LogIndex view_index = 0;  // The snapshot that ends the layer, or kLiveView.
  std::uint64_t used_blocks = 0;
  bool is_merging = false;  // If set, `used_blocks` may include those of deleted snapshots.
  // Kept for the repair of lost blocks. They count as used for the store, but not for the layer.
  std::uint64_t repair_blocks = 0;
};

struct SpaceUsage {
  // Live data may fill `capacity_blocks`. The store has `withheld_blocks` more for data, so that
  // overwrites and reconciliation work when it is full. Metadata is outside both, except
  // for map pages that may not fit into their area, which count as used.
  std::uint64_t capacity_blocks = 0;
  std::uint64_t withheld_blocks = 0;
  // Blocks that committed data occupies. Exact when the store is idle; under load it may still
  // include overwritten blocks: recent ones, and up to 1/64 of all while at most 90% are used.
  // Up to the capacity, it includes the blocks of damaged map pages until they are repaired.
  std::uint64_t used_blocks = 0;
  std::uint64_t uncommitted_blocks = 0;  // Blocks of uncommitted records and unfinished installs.
  // The slots, and those that replicas and snapshots take. See add_slot_reserve for an excess.
  std::uint64_t max_replica_count = 0;
  std::uint64_t used_slot_count = 0;
  // The size of the uncommitted records without their data, and the space that a checkpoint has
  // for them.
  std::uint64_t record_bytes = 0;
  std::uint64_t max_record_bytes = 0;
};

// What a caller is about to add to the block map of a replica.
enum class MapDemand : std::uint8_t {
  kTrim,              // A new record with a tombstone, at the head of its chain.
  kRecord,            // Any record or copied data, if the replica is incomplete or has lost blocks.
  kCopiedTombstones,  // Extents without data that are no repair, for such a replica.
};

class StoreListener {
 public:
  virtual ~StoreListener() = default;

  // A write or flush failed, or shared metadata is damaged. No later sync completes.
  virtual void handle_store_failure(const Error& error) = 0;
  // Blocks in `range` of the layer with `layer_version` read as damaged: those of an unreadable
  // page of the block map that were not written since, or repaired blocks that the disk did not
  // return.
  virtual void handle_map_damage(VolumeId volume, LogIndex layer_version, Interval range) = 0;
  // Read errors have ended, so blocks of `volume` that read as damaged may be intact.
  virtual void handle_readable_blocks(VolumeId volume) = 0;
  // SpaceUsage has more free blocks than before, for a reason other than a call that just returned.
  virtual void handle_space_released() = 0;
};

// The replicas of one server on one disk. Not thread-safe.
//
// Mutations take effect at once for later calls, and those of one volume become durable in call
// order: a crash keeps a prefix of them, which includes all that precede a completed sync. Only a
// large append, with the later mutations of its volume, may be overtaken by those of other volumes.
// So the mutations of a volume without appends, such as volume 0, are durable no later than any
// that follow. Mutations without a sync are made durable with the next group commit, or within
// about a second.
//
// The caller keeps used_blocks + uncommitted_blocks within capacity_blocks + withheld_blocks, and
// record_bytes within max_record_bytes. The store then never fails or blocks indefinitely for lack
// of space.
//
// The committed blocks of a replica form layers, as its LayerLayout says. A write or an install
// replaces only what its own layer holds. A view is a snapshot or the live volume: it shows, for
// each block, the entry of the highest layer up to its index. An entry with version 0 counts as
// none, but any other tombstone hides the lower layers and the parent. Without commit_layout, a
// replica has one layer.
//
// Callbacks never run from inside a call. They also run if the replica was removed meanwhile,
// possibly with kNotFound.
class Store {
 public:
  template <typename Value>
  using Completion = std::move_only_function<void(Result<Value>)>;

  virtual ~Store() = default;

  virtual void set_listener(StoreListener* listener) = 0;
  // Returns the random nonzero identity that was chosen when the disk was formatted.
  [[nodiscard]] virtual std::uint64_t get_disk_id() const = 0;
  // Returns the replicas that existed when the store was opened. Call once.
  virtual std::vector<RecoveredReplica> take_recovered_replicas() = 0;
  [[nodiscard]] virtual SpaceUsage get_space_usage() const = 0;
  // Exact when the store is idle. Under load it may include recently overwritten blocks, and lack
  // new ones up to 1/32 of the result. Tenants are charged by it, so it has no lasting excess.
  [[nodiscard]] virtual std::uint64_t get_used_blocks(VolumeId volume) const = 0;
  // A lower bound of it, which no overwrite raises. Exact when the store is idle.
  [[nodiscard]] virtual std::uint64_t get_min_used_blocks(VolumeId volume) const = 0;
  // Returns the same for each layer, oldest first, or nothing if the replica does not exist.
  [[nodiscard]] virtual std::vector<LayerUsage> get_layer_usage(VolumeId volume) const = 0;
  // Returns for how many more replicas and snapshots the metadata area has space. A deleted
  // snapshot keeps its slot until its layer is merged.
  [[nodiscard]] virtual std::uint64_t count_free_slots() const = 0;
  [[nodiscard]] bool can_add_replica() const { return count_free_slots() != 0; }
  // Returns false if the caller must not add `demand`: the replica has used its share of the pages
  // for tombstones that cannot merge, writes above its unreadable map pages would fill the store,
  // or no page has a location. Trims leave half of those pages to recovery.
  [[nodiscard]] virtual bool has_map_space(VolumeId volume, MapDemand demand) const = 0;

  // Replaces the replica's metadata (at most 32 KiB), and creates an empty replica if none exists.
  // Volume 0 is an ordinary replica to the store; the server keeps its own metadata there.
  virtual void set_metadata(VolumeId volume, std::string metadata) = 0;
  // Deletes the replica and frees its space. It may be created again at once.
  virtual void remove_replica(VolumeId volume) = 0;

  // Adds an uncommitted record, whose index follows the last record or else the commit index.
  virtual void append(VolumeId volume, const Record& record) = 0;
  // Applies the records through `index` to the committed blocks and stores `commit_state` (at most
  // 1 KiB) atomically with the new commit index. `index` may exceed the last record's index.
  virtual void commit(VolumeId volume, LogIndex index, ByteSpan commit_state) = 0;
  // Like commit, and stores `layout` and the opaque `table` (at most 32 KiB) in the same log entry.
  // Each record enters its layer of the new layout, so one call may commit several changes of it.
  // Requires that validate_layout_change accepts the change, and a slot for each new snapshot.
  // It needs no free block and no page. The background frees the discarded layers, and merges each
  // layer that has lost its snapshot with the next one, which frees the blocks that no view shows.
  // A merge waits for the repair of lost blocks.
  virtual void commit_layout(VolumeId volume, LogIndex index, ByteSpan commit_state,
                             const LayerLayout& layout, std::string table) = 0;
  // Discards the uncommitted records from `first_index` on.
  virtual void discard_uncommitted(VolumeId volume, LogIndex first_index) = 0;

  // Replaces each block or tombstone of the batch's layer whose version is not above that in
  // `batch`; an equal version repairs a damaged block, and a lost extent needs a higher one. No
  // version may exceed the commit index. If batch.covered_versions has every version above an
  // extent's, up to that of an entry, the extent also replaces a lost entry, and its data a merged
  // tombstone. A repair lowers the version of any other lost entry by them, makes no block lost,
  // and replaces no data by a merged tombstone. The mutation takes effect just before `completion`
  // runs. Fails, and changes nothing, with kFailedPrecondition if batch.layout_index is not the
  // replica's by then, with kInvalidArgument if `batch` is malformed or has a version outside its
  // layer, and with kNoSpace if more than `max_allocated_blocks` of its blocks would replace no
  // data. Unless it is a repair, it fails with kIo while an unreadable page hides whether an extent
  // is newer. Lost blocks count as data up to the number that the replica's damaged map pages held.
  virtual void install(VolumeId volume, BlockBatch batch, std::uint64_t max_allocated_blocks,
                       Completion<void> completion) = 0;
  // Declares that the replica holds every write through its commit index, which allows the store to
  // merge neighbouring tombstones and so bounds the size of the block map. It holds until a commit
  // skips an index.
  virtual void mark_complete(VolumeId volume) = 0;
  // Declares that at most `block_count` blocks of the replica need a repair, which bounds the space
  // that is kept for it. Not durable; it is 0 after the store is opened.
  virtual void set_damaged_block_count(VolumeId volume, std::uint64_t block_count) = 0;
  // Runs `callback` once the operating system caches none of what was flushed before this call.
  virtual void evict_disk_cache(Callback callback) = 0;
  // Call at each scrub of a replica. It verifies or rewrites, in the background, what a restart
  // needs for the replica and a scan does not read from the disk.
  virtual void scrub_metadata(VolumeId volume) = 0;

  // Starts a group commit and runs `callback` when all earlier mutations are durable. Callbacks
  // run in call order.
  virtual void sync(Callback callback) = 0;
  // Like sync, but for the mutations of one volume, so it does not wait for the queued bulk data of
  // others. `callback` may run before that of an earlier sync, but not after that of a later one.
  virtual void sync_volume(VolumeId volume, Callback callback) = 0;
  // Like sync, but also waits until a later group confirms the mutations. A restart then tells
  // damage to them from a torn write.
  virtual void confirm_mutations(Callback callback) = 0;
  // Runs `callback` once no read of the disk hangs, possibly at once. See ReadWatchdog.
  virtual void wait_for_hung_reads(Callback callback) = 0;

  // Each block that the following return was its committed content at some time between the call
  // and the completion. A read covers at most kMaxTransferBlockCount blocks.
  // Each fails with kNotFound if a snapshot that it names is deleted before it has looked it up.
  virtual void read(VolumeId volume, LogIndex view_index, Interval range,
                    Completion<ReadResult> completion) = 0;
  virtual void scan(VolumeId volume, ScanRequest request, Completion<ScanResult> completion) = 0;
  // Lists at most `max_interval_count` (at least 1) intervals of blocks that have data or are lost.
  // Reads no page of the lowest layer whose range is all data or has none.
  virtual void find_allocated(VolumeId volume, LogIndex view_index, Interval range,
                              std::size_t max_interval_count,
                              Completion<AllocatedBlocks> completion) = 0;
  // Lists in the same way the blocks that were written, trimmed or lost with one of `versions`,
  // which begin at 1 or after a snapshot and end with a later view. Reads only the pages of those
  // layers. From version 1 and without a parent, it may add unwritten blocks between trimmed ones.
  virtual void find_changes(VolumeId volume, Interval versions, Interval range,
                            std::size_t max_interval_count,
                            Completion<AllocatedBlocks> completion) = 0;
};

}  // namespace catena
