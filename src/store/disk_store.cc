#include "store/disk_store.h"

#include <algorithm>
#include <limits>

#include "base/arithmetic.h"
#include "base/probe.h"

namespace catena {
namespace {

constexpr std::size_t kMaxMetadataSize = 32 * kKiB;
constexpr std::size_t kMaxTableSize = 32 * kKiB;
constexpr std::size_t kMaxCommitStateSize = kKiB;
// Of the 1 KiB per replica in a checkpoint slot, the rest is left for headers and for growth.
constexpr std::size_t kStateSizePerReplica = 640;
// Large installs share one queue, so that they do not delay the live writes of their volumes.
constexpr VolumeId kInstallQueue = std::numeric_limits<VolumeId>::max();

BlockAllocator make_data_allocator(StoreState& state) {
  ReferenceCounts allocated(state.superblock.geometry.get_data_blocks());
  allocated = state.maps.get_mapped_blocks().get_references();  // Keeps the reserved capacity.
  for (const auto& [id, map] : state.maps.get_maps()) {
    for (const MapEntry& entry : map->overlay) {
      if (entry.is_data()) {
        allocated.add(entry.get_location());
      }
    }
  }
  for (const auto& [volume, replica] : state.replicas.get_replicas()) {
    for (const StoredRecord& record : replica->uncommitted_records) {
      for (const StoredBlock& block : record.blocks) {
        allocated.add(block.location);
      }
    }
  }
  for (const Location location : state.cache.get_borrowed_blocks()) {
    allocated.add(location);
  }
  for (const Location location : std::exchange(state.unconfirmed_locations, {})) {
    allocated.add(location);
    state.releases.release(location);
  }
  if (const Location location = state.get_backup_location(); allocated.contains(location)) {
    allocated.add(
        location);  // So that it is free for the backup once an earlier version's data is released.
    state.backup_offset.reset();
  }
  return {state.count_data_locations(), std::move(allocated)};
}

}  // namespace

DiskStore::DiskStore(std::unique_ptr<StoreState> state, std::vector<RecoveredReplica> recovered)
    : state_(std::move(state)),
      journal_(*state_, make_data_allocator(*state_)),
      checkpoints_(*state_, journal_),
      scrubber_(*state_, checkpoints_),
      merger_(*state_, journal_, checkpoints_),
      index_builder_(*state_),
      reader_(*state_, [this](const auto& map,
                              std::uint64_t block) { read_errors_.watch_block(map, block); }),
      read_errors_(*state_, reader_),
      scheduler_(state_->io),
      trimmer_(*state_,
               [this] {
                 journal_.release_spare_memory();
                 state_->cache.release_spare_memory();
                 temperatures_.release_memory();
               }),
      temperatures_(state_->superblock.geometry.get_data_blocks()),
      recovered_(std::move(recovered)) {
  // The flush settles the recovered groups. The write replaces a stale or damaged superblock copy,
  // and raises the format version before any entry that needs it is written.
  const auto settle = [this] {
    state_->data.flush(
        [this] { state_->write_superblock(state_->superblock, [this] { start(); }); });
  };
  state_->data.close_group(state_->log_end.position);
  state_->data.get_staged_count() == 0
      ? settle()
      : state_->data.write_staged_blocks(Durability::kCached, settle);
}

bool DiskStore::has_free_space(const Demand& demand) const {
  if (!demand.is_mutation || state_->io.get_failure()) {
    return true;
  }
  if (demand.adds_map_entries && state_->maps.is_overlay_full()) {
    return false;
  }
  return journal_.has_free_space(demand.block_count, demand.entry_size);
}

template <typename Function>
void DiskStore::run_when_space_is_free(const Demand& demand, Function function) {
  if (backlog_.empty()) {
    if (has_free_space(demand)) {
      function();
      return;
    }
    count_probe("store.backlog");
    state_->io.request_progress();
  }
  backlog_.push_back({demand, std::move(function)});
}

template <typename Function>
void DiskStore::start_operation(const Demand& demand, Function function) {
  run_when_space_is_free(demand, std::move(function));
  if (demand.block_count >= BulkScheduler::kMinBulkBlocks) {
    start_sync([this, block_count = demand.block_count] {
      scheduler_.finish(block_count);
      state_->io.request_progress();
    });
  }
}

template <typename Function>
void DiskStore::submit(VolumeId volume, const Demand& demand, Function function) {
  if (scheduler_.try_start(volume, demand.block_count)) {
    start_operation(demand, std::move(function));
    return;
  }
  scheduler_.enqueue(volume, demand.block_count,
                     [this, demand, function = std::move(function)]() mutable {
                       start_operation(demand, std::move(function));
                     });
}

template <typename Function>
void DiskStore::submit_mutation(VolumeId volume, std::size_t entry_size, Function function) {
  submit(volume, {.is_mutation = true, .entry_size = entry_size},
         [this, function = std::move(function)]() mutable {
           if (!state_->io.get_failure()) {
             trimmer_.record_activity();
             function();
             journal_.finish_mutation();
           }
         });
}

template <typename Value, typename Function>
void DiskStore::submit_query(VolumeId volume, Completion<Value> completion, Function function) {
  submit(
      volume, {},
      [this, volume, completion = std::move(completion), function = std::move(function)]() mutable {
        trimmer_.record_activity();
        const StoredReplica* replica = state_->replicas.find(volume);
        if (const std::optional<Error>& failure = state_->io.get_failure()) {
          complete_later(state_->io, std::move(completion), std::unexpected(*failure));
        } else if (replica == nullptr) {
          complete_later(
              state_->io, std::move(completion),
              make_error(ErrorCode::kNotFound, "store has no replica of volume={}", volume));
        } else {
          function(replica->layers, std::move(completion));
        }
      });
}

void DiskStore::start_sync(Callback callback) {
  run_when_space_is_free(
      {}, [this, done = std::move(callback)]() mutable { journal_.sync(std::move(done)); });
}

void DiskStore::start() {
  state_->io.set_progress_handler([this] { make_progress(); });
  mark_unverified_blocks_lost();
  state_->maps.set_frozen(false);
  trimmer_.record_activity();
  checkpoints_.add_replay_work(3 * state_->maps.get_overlay_size());
  for (const auto& [id, map] : state_->maps.get_maps()) {
    state_->maps.find_sparse_pages(*map);
  }
  // This group overwrites a torn one and confirms the recovered ones, before any block is reused.
  run_when_space_is_free({.is_mutation = true}, [this] { journal_.seal_group(); });
  run_when_space_is_free({}, [this] { recovery_end_ = journal_.cut_log().position; });
}

// The source of the copy has these blocks, so a repair restores them. Recovery has merged no entry.
void DiskStore::mark_unverified_blocks_lost() {
  for (const auto& [volume, block] : std::exchange(state_->unverified_blocks, {})) {
    const StoredReplica* replica = state_->replicas.find(volume);
    if (replica == nullptr) {
      continue;
    }
    const std::shared_ptr<BlockMap> map = replica->layers->get_maps().front();
    const auto current = map->overlay.find(block.get_begin());
    if (current != map->overlay.end() && current->is_data() &&
        current->get_location() == block.get_location()) {
      count_probe("store.unverified_block_lost");
      const auto lost =
          MapEntry::for_range(block.get_range(), block.get_version(), EntryKind::kLost);
      run_when_space_is_free({.is_mutation = true, .entry_size = sizeof(LogIndex) + sizeof(lost)},
                             [this, lost, map] {
                               put_in_map(*map, {&lost, 1});
                               state_->maps.report_damage(*map, lost.get_range());
                             });
    }
  }
}

void DiskStore::start_layer_tasks() {
  for (const auto& [volume, replica] : state_->replicas.get_replicas()) {
    index_builder_.add_replica(replica->layers);
    merger_.add_replica(replica->layers);
  }
}

Result<bool> DiskStore::is_started() const {
  if (const std::optional<Error>& failure = state_->io.get_failure()) {
    return std::unexpected(*failure);
  }
  return recovery_end_ && journal_.get_settled_position() >= *recovery_end_;
}

bool DiskStore::may_look_full() const {
  return state_->maps.get_overlay_size() != 0 &&
         state_->maps.get_policy().is_nearly_full(state_->maps.get_used_blocks());
}

void DiskStore::set_listener(StoreListener* listener) {
  listener_ = listener;
  read_errors_.set_listener(listener);
  state_->io.request_progress();
}

SpaceUsage DiskStore::get_space_usage() const {
  const StoreGeometry& geometry = state_->superblock.geometry;
  const std::uint64_t spare_blocks = subtract_saturating(  // Without the superblock's backup.
      state_->count_data_locations(), geometry.capacity_blocks + geometry.withheld_blocks);
  const std::uint64_t page_count =
      std::max(state_->maps.count_overflow_pages(),
               subtract_saturating(state_->cache.get_borrowed_blocks().size(), spare_blocks));
  const std::uint64_t used_blocks = state_->maps.get_used_blocks() + page_count;
  // The withheld blocks stay available for overwrites.
  const std::uint64_t reserved_blocks =
      std::min(state_->maps.get_reserved_blocks(),
               subtract_saturating(geometry.capacity_blocks, used_blocks));
  return {.capacity_blocks = geometry.capacity_blocks,
          .withheld_blocks = geometry.withheld_blocks,
          .used_blocks = used_blocks + reserved_blocks,
          .uncommitted_blocks = state_->replicas.get_uncommitted_blocks() + waiting_blocks_,
          .max_replica_count = geometry.max_replica_count,
          .used_slot_count = count_used_slots(),
          .record_bytes = state_->replicas.get_record_bytes() + waiting_record_bytes_,
          .max_record_bytes = geometry.get_max_record_bytes()};
}

std::uint64_t DiskStore::get_used_blocks(VolumeId volume) const {
  return estimate_live_blocks(get_maps(volume));
}

std::uint64_t DiskStore::get_min_used_blocks(VolumeId volume) const {
  std::uint64_t block_count = 0;
  for (const auto& map : get_maps(volume)) {
    block_count += map->used_blocks - map->overlay_data_count;
  }
  return block_count;
}

std::vector<LayerUsage> DiskStore::get_layer_usage(VolumeId volume) const {
  std::vector<LayerUsage> usage;
  if (const StoredReplica* replica = state_->replicas.find(volume)) {
    for (const LogIndex view_index : replica->layers->get_layout().list_views()) {
      const MapSpan maps = replica->layers->get_layer(view_index).maps;
      usage.push_back({view_index, estimate_live_blocks(maps), maps.size() > 1});
      for (const auto& map : maps) {
        usage.back().repair_blocks += map->repair_space.count_held_blocks();
      }
    }
  }
  return usage;
}

std::uint64_t DiskStore::count_free_slots() const {
  return subtract_saturating(state_->superblock.geometry.max_replica_count, count_used_slots());
}

std::uint64_t DiskStore::count_used_slots() const {
  return std::max(state_->replicas.get_slot_count() + waiting_replicas_.size(),
                  state_->replicas.get_state_size() / kStateSizePerReplica);
}

bool DiskStore::has_map_space(VolumeId volume, MapDemand demand) const {
  if (state_->maps.is_exhausted()) {
    return false;
  }
  // Every commit message asks for trims, so the usual case needs no lookup.
  if (demand == MapDemand::kTrim && !state_->maps.has_excess_pages()) {
    return true;
  }
  const StoredReplica* replica = state_->replicas.find(volume);
  return replica == nullptr || replica->layers->has_map_space(demand);
}

void DiskStore::set_metadata(VolumeId volume, std::string metadata) {
  const std::size_t size = metadata.size();
  CATENA_CHECK(size <= kMaxMetadataSize, "volume={} size={}", volume, size);
  if (state_->replicas.find(volume) == nullptr) {
    waiting_replicas_.insert(volume);
  }
  submit_mutation(volume, size, [this, volume, metadata = std::move(metadata)] {
    waiting_replicas_.erase(volume);
    journal_.get_open_group().add_entry(EntryType::kMetadata, volume, to_bytes(metadata));
    state_->replicas.set_metadata(volume, metadata);
  });
}

void DiskStore::remove_replica(VolumeId volume) {
  submit_mutation(volume, 0, [this, volume] {
    if (state_->replicas.find(volume) != nullptr) {
      journal_.get_open_group().add_entry(EntryType::kRemove, volume);
      state_->replicas.remove(volume);
    }
  });
}

void DiskStore::append(VolumeId volume, const Record& record) {
  const std::size_t block_count = record.blocks.get_block_count();
  CATENA_CHECK(
      is_valid_block_range(record.first_block, record.block_count) &&
          record.index <= MapEntry::kMaxVersion && block_count <= kMaxTransferBlockCount &&
          (block_count == 0 || block_count == std::max<std::uint64_t>(record.block_count, 1)) &&
          record.blocks.data.size() == block_count * kBlockSize,
      "volume={} index={} first_block={} block_count={} data_size={}", volume, record.index,
      record.first_block, record.block_count, record.blocks.data.size());
  const Demand demand{true, true, block_count,
                      sizeof(StoredRecordHeader) + (block_count * sizeof(StoredBlock))};
  scheduler_.record_request(volume, block_count);
  merger_.record_guest_request();
  waiting_blocks_ += block_count;
  waiting_record_bytes_ += get_record_entry_size(block_count);
  submit(volume, demand, [this, volume, record] {
    waiting_record_bytes_ -= get_record_entry_size(record.blocks.get_block_count());
    waiting_blocks_ -= record.blocks.get_block_count();
    apply_append(volume, record);
  });
}

void DiskStore::commit(VolumeId volume, LogIndex index, ByteSpan commit_state) {
  CATENA_CHECK(commit_state.size() <= kMaxCommitStateSize, "volume={} size={}", volume,
               commit_state.size());
  const Demand demand{.is_mutation = true, .entry_size = sizeof(index) + commit_state.size()};
  submit(volume, demand, [this, volume, index, state = Buffer::copy_from(commit_state)] {
    apply_commit(volume, index, state.get_bytes());
  });
}

void DiskStore::commit_layout(VolumeId volume, LogIndex index, ByteSpan commit_state,
                              const LayerLayout& layout, std::string table) {
  CATENA_CHECK(commit_state.size() <= kMaxCommitStateSize && table.size() <= kMaxTableSize,
               "volume={} state_size={} table_size={}", volume, commit_state.size(), table.size());
  LayoutCommit change{index, std::string(to_string_view(commit_state)), layout, std::move(table)};
  const std::size_t size = change.encode().size();
  submit_mutation(volume, size,
                  [this, volume, change = std::move(change)] { apply_layout(volume, change); });
}

void DiskStore::install(VolumeId volume, BlockBatch batch, std::uint64_t max_allocated_blocks,
                        Completion<void> completion) {
  const std::size_t block_count = batch.blocks.get_block_count();
  Status status = validate_batch(batch);
  if (status && block_count != 0 &&
      get_occupied_blocks() + block_count > state_->count_data_locations()) {
    status = make_error(ErrorCode::kNoSpace, "no free space to install {} blocks", block_count);
  }
  if (!status) {
    complete_later(state_->io, std::move(completion), std::move(status));
    return;
  }
  waiting_blocks_ += block_count;
  Completion<void> finish = [this, block_count,
                             completion = std::move(completion)](Status result) mutable {
    waiting_blocks_ -= block_count;
    completion(std::move(result));
  };
  submit_query(volume, std::move(finish),
               [this, batch = std::move(batch), max_allocated_blocks](
                   const std::shared_ptr<LayerStack>& layers, Completion<void> done) mutable {
                 auto task = std::make_unique<InstallTask>(InstallTask{
                     layers, std::move(batch), max_allocated_blocks, std::move(done), {}});
                 state_->io.defer(
                     [this, task = std::move(task)]() mutable { submit_install(std::move(task)); });
               });
}

void DiskStore::mark_complete(VolumeId volume) {
  submit_mutation(volume, 0, [this, volume] {
    const StoredReplica* replica = state_->replicas.find(volume);
    if (replica != nullptr && !replica->layers->is_complete()) {
      journal_.get_open_group().add_entry(EntryType::kComplete, volume);
      replica->layers->set_complete(true);
    }
  });
}

void DiskStore::set_damaged_block_count(VolumeId volume, std::uint64_t block_count) {
  if (const StoredReplica* replica = state_->replicas.find(volume)) {
    replica->layers->set_damaged_block_count(block_count);
  }
}

void DiskStore::scrub_metadata(VolumeId volume) {
  if (const StoredReplica* replica = state_->replicas.find(volume)) {
    scrubber_.scrub_replica(*replica->layers);
  }
}

void DiskStore::sync(Callback callback) {
  scheduler_.run_after_queues(
      [this, callback = std::move(callback)]() mutable { start_sync(std::move(callback)); });
}

void DiskStore::sync_volume(VolumeId volume, Callback callback) {
  submit(volume, {},
         [this, done = std::move(callback)]() mutable { journal_.sync(std::move(done)); });
}

void DiskStore::confirm_mutations(Callback callback) {
  sync([this, callback = std::move(callback)]() mutable {
    run_when_space_is_free({.is_mutation = true}, [this, done = std::move(callback)]() mutable {
      journal_.confirm_groups(std::move(done));
    });
  });
}

void DiskStore::read(VolumeId volume, LogIndex view_index, Interval range,
                     Completion<ReadResult> completion) {
  CATENA_CHECK(range.end - range.begin <= kMaxTransferBlockCount, "volume={} begin={} end={}",
               volume, range.begin, range.end);
  scheduler_.record_request(volume, range.end - range.begin);
  merger_.record_guest_request();
  submit_query(volume, std::move(completion), [=, this](const auto& layers, auto done) {
    reader_.read(layers, view_index, range, std::move(done));
  });
}

void DiskStore::scan(VolumeId volume, ScanRequest request, Completion<ScanResult> completion) {
  submit_query(volume, std::move(completion),
               [this, request = std::move(request)](const auto& layers, auto done) {
                 reader_.scan(layers, request, std::move(done));
               });
}

void DiskStore::find_allocated(VolumeId volume, LogIndex view_index, Interval range,
                               std::size_t max_interval_count,
                               Completion<AllocatedBlocks> completion) {
  CATENA_CHECK(max_interval_count != 0, "volume={}", volume);
  submit_query(volume, std::move(completion), [=, this](const auto& layers, auto done) {
    reader_.find_allocated(layers, view_index, range, max_interval_count, std::move(done));
  });
}

void DiskStore::find_changes(VolumeId volume, Interval versions, Interval range,
                             std::size_t max_interval_count,
                             Completion<AllocatedBlocks> completion) {
  CATENA_CHECK(max_interval_count != 0 && versions.begin < versions.end,
               "volume={} max_interval_count={} versions from {} to {}", volume, max_interval_count,
               versions.begin, versions.end - 1);
  submit_query(volume, std::move(completion), [=, this](const auto& layers, auto done) {
    reader_.find_changes(layers, versions, range, max_interval_count, std::move(done));
  });
}

void DiskStore::make_progress() {
  const std::uint64_t occupied_blocks = get_occupied_blocks();
  scheduler_.make_progress();
  has_released_space_ |= get_occupied_blocks() < occupied_blocks;
  if (!state_->io.get_failure()) {
    state_->maps.make_progress();
    index_builder_.make_progress();
    if (backlog_.empty()) {
      has_released_space_ |= merger_.make_progress();
    }
    journal_.make_progress(!backlog_.empty());
    read_errors_.make_progress();
    discarder_.make_progress();
    provide_page_locations();
    checkpoints_.make_progress();
    state_->cache.make_progress(checkpoints_.get_dirty_page_limit());
  }
  run_backlog();
  notify_listener();
}

void DiskStore::provide_page_locations() {
  PageCache& cache = state_->cache;
  cache.adjust_borrowed_blocks(journal_.get_allocator(), state_->maps.is_overlay_full());
  // Any other data block is released, and about to be free.
  const std::uint64_t block_count = state_->maps.get_used_blocks() +
                                    state_->replicas.get_uncommitted_blocks() +
                                    cache.get_borrowed_blocks().size();
  state_->maps.set_exhausted(cache.is_area_full() && block_count >= state_->count_data_locations());
}

void DiskStore::run_backlog() {
  while (!backlog_.empty() && has_free_space(backlog_.front().demand)) {
    // The operation leaves the backlog afterwards, so that calls from its callback queue behind it.
    const std::uint64_t occupied_blocks = get_occupied_blocks();
    backlog_.front().run();
    backlog_.pop_front();
    has_released_space_ |= get_occupied_blocks() < occupied_blocks;
    state_->io.request_progress();
  }
}

void DiskStore::notify_listener() {
  if (listener_ == nullptr) {
    return;
  }
  if (const std::optional<Error>& failure = state_->io.get_failure()) {
    if (!std::exchange(is_failure_reported_, true)) {
      listener_->handle_store_failure(*failure);
    }
    return;
  }
  for (const DamagedPage& page : state_->maps.take_damaged_pages()) {
    if (!page.map->is_removed) {
      listener_->handle_map_damage(page.map->volume, page.map->first_version, page.range);
      replace_damaged_page(page);
      read_errors_.watch_page(page);
    }
  }
  has_released_space_ |= state_->maps.take_background_release();
  if (std::exchange(has_released_space_, false)) {
    listener_->handle_space_released();
  }
}

std::uint64_t DiskStore::get_occupied_blocks() const {
  const SpaceUsage usage = get_space_usage();
  return usage.used_blocks + usage.uncommitted_blocks;
}

StoredReplica& DiskStore::get_replica(VolumeId volume) const {
  StoredReplica* replica = state_->replicas.find(volume);
  CATENA_CHECK(replica != nullptr, "store has no replica of volume={}", volume);
  return *replica;
}

MapSpan DiskStore::get_maps(VolumeId volume) const {
  const StoredReplica* replica = state_->replicas.find(volume);
  return replica == nullptr ? MapSpan() : replica->layers->get_maps();
}

std::uint64_t DiskStore::estimate_live_blocks(MapSpan maps) const {
  std::uint64_t block_count = 0;
  for (const auto& map : maps) {
    block_count += state_->maps.get_policy().estimate_live_blocks(*map);
  }
  return block_count;
}

void DiskStore::apply_append(VolumeId volume, const Record& record) {
  if (state_->io.get_failure()) {
    return;
  }
  StoredReplica& replica = get_replica(volume);
  const auto& records = replica.uncommitted_records;
  const LogIndex last_index = records.empty() ? replica.commit_index : records.back().header.index;
  CATENA_CHECK(record.index == last_index + 1, "volume={} index={} last_index={}", volume,
               record.index, last_index);
  trimmer_.record_activity();
  StoredRecord stored{{record.index, record.first_block, record.block_count, record.tag}, {}};
  const Temperature temperature = record.blocks.data.empty()
                                      ? Temperature::kCold
                                      : temperatures_.record_write(volume, record.get_range());
  for (std::size_t index = 0; index < record.blocks.get_block_count(); ++index) {
    stored.blocks.push_back({journal_.add_block(record.blocks.get_block(index), temperature),
                             record.blocks.get_checksum(index)});
  }
  journal_.get_open_group().add_record(volume, stored);
  state_->replicas.append(replica, std::move(stored));
  checkpoints_.add_replay_work(2);
  journal_.finish_mutation();
}

void DiskStore::apply_commit(VolumeId volume, LogIndex index, ByteSpan commit_state) {
  if (state_->io.get_failure()) {
    return;
  }
  StoredReplica& replica = get_replica(volume);
  CATENA_CHECK(index >= replica.commit_index, "volume={} index={} commit_index={}", volume, index,
               replica.commit_index);
  journal_.get_open_group().add_commit(volume, index, commit_state);
  checkpoints_.add_replay_work(state_->replicas.commit(replica, index, commit_state));
  journal_.finish_mutation();
}

void DiskStore::apply_layout(VolumeId volume, const LayoutCommit& change) {
  StoredReplica& replica = get_replica(volume);
  const Status status = validate_layout_change(replica.layers->get_layout(), replica.commit_index,
                                               change.layout, change.index);
  CATENA_CHECK(status, "volume={}: {}", volume, status.error().message);
  const bool is_revert = !replica.layers->list_maps(change.layout.discarded_versions).empty();
  journal_.get_open_group().add_entry(EntryType::kLayout, volume, to_bytes(change.encode()));
  checkpoints_.add_replay_work(state_->replicas.commit_layout(replica, change));
  merger_.add_replica(replica.layers);
  if (is_revert) {
    index_builder_.add_replica(replica.layers);
  }
}

void DiskStore::put_in_map(BlockMap& map, std::span<const MapEntry> entries) {
  journal_.get_open_group().add_entry(EntryType::kMapPut, map.volume,
                                      get_object_bytes(map.first_version), std::as_bytes(entries));
  LayerStack& layers = *get_replica(map.volume).layers;
  for (const MapEntry& entry : entries) {
    layers.put_in_map(map, entry);
  }
  checkpoints_.add_replay_work(entries.size());
}

void DiskStore::put_in_layer(LayerStack& layers, LogIndex version,
                             std::span<const MapEntry> entries) {
  journal_.get_open_group().add_entry(EntryType::kLayerPut, layers.get_volume(),
                                      get_object_bytes(version), std::as_bytes(entries));
  const LayerStack::Layer layer = layers.prepare_layer(version);
  for (const MapEntry& entry : entries) {
    layers.put_in_layer(layer, entry);
  }
  checkpoints_.add_replay_work(entries.size() * layer.maps.size());
}

void DiskStore::discard_uncommitted(VolumeId volume, LogIndex first_index) {
  submit_mutation(volume, sizeof(first_index), [this, volume, first_index] {
    StoredReplica* replica = state_->replicas.find(volume);
    if (replica != nullptr && !replica->uncommitted_records.empty()) {
      journal_.get_open_group().add_entry(EntryType::kDiscard, volume,
                                          get_object_bytes(first_index));
      state_->replicas.discard_records(*replica, first_index);
    }
  });
}

// The lost entries are logged, because the locations of the page's blocks are reused afterwards.
void DiskStore::replace_damaged_page(const DamagedPage& page) {
  const std::size_t size_limit = journal_.get_group_size_limit();
  submit_mutation(page.map->volume, sizeof(LogIndex) + size_limit, [this, page, size_limit] {
    const std::vector<MapEntry> entries =
        page.map->list_lost_entries(page.range.begin, size_limit / sizeof(MapEntry));
    if (!page.map->is_removed && !entries.empty()) {
      put_in_map(*page.map, entries);
      state_->io.defer([this, page] { replace_damaged_page(page); });
    }
  });
}

void DiskStore::submit_install(std::unique_ptr<InstallTask> task) {
  const Demand demand{true, true, task->batch.blocks.get_block_count(),
                      sizeof(LogIndex) + journal_.get_group_size_limit()};
  const bool is_bulk = demand.block_count >= BulkScheduler::kMinBulkBlocks;
  const VolumeId queue = is_bulk ? kInstallQueue : task->layers->get_volume();
  submit(queue, demand, [this, task = std::move(task)]() mutable { run_install(std::move(task)); });
}

void DiskStore::run_install(std::unique_ptr<InstallTask> task) {
  const LayerStack& layers = *task->layers;
  const std::optional<Error>& failure = state_->io.get_failure();
  Status status = failure ? std::unexpected(*failure) : check_view_exists(layers);
  if (status) {
    status = validate_batch_layer(task->batch, layers.get_layout(),
                                  get_replica(layers.get_volume()).commit_index);
  }
  if (!status) {
    task->completion(std::move(status));
    return;
  }
  const MapList maps = layers.list_maps(task->batch.layer_versions);
  InstallPlan plan = plan_install(maps, task->batch);
  if (plan.lookup.needs_fetch) {
    state_->cache.fetch(plan.lookup.pages,
                        [this, task = std::move(task)](PageCache::Pins pins) mutable {
                          task->pins = std::move(pins);
                          submit_install(std::move(task));
                        });
  } else if (plan.needs_unreadable_page && !task->batch.is_repair) {
    task->completion(
        make_error(ErrorCode::kIo, "a map page of volume={} is unreadable", layers.get_volume()));
  } else if (const std::uint64_t block_count = count_new_blocks(maps, plan);
             block_count > task->max_allocated_blocks) {
    task->completion(make_error(ErrorCode::kNoSpace,
                                "install needs {} blocks, but max_allocated_blocks={}", block_count,
                                task->max_allocated_blocks));
  } else if (apply_install(*task, plan)) {
    task->completion({});
  } else {
    count_probe("store.install_split");
    submit_install(std::move(task));
  }
}

// Returns the allocated blocks of `plan` for which no damaged page of its layer has left space. A
// lost entry may hide that of a lower map, so it does not tell which page held the block.
std::uint64_t DiskStore::count_new_blocks(MapSpan maps, const InstallPlan& plan) const {
  const StoreGeometry& geometry = state_->superblock.geometry;
  std::uint64_t replaceable_blocks = 0;
  if (plan.restored_blocks != 0 &&
      get_occupied_blocks() <= geometry.capacity_blocks + (geometry.withheld_blocks / 2)) {
    for (const auto& map : maps) {
      replaceable_blocks += state_->maps.count_replaceable_blocks(*map);
    }
  }
  return plan.allocated_blocks - std::min(plan.restored_blocks, replaceable_blocks);
}

// Returns false if the plan needs more than one log entry. It then applies only entries without
// data, which the next plan omits.
bool DiskStore::apply_install(InstallTask& task, InstallPlan& plan) {
  if (lower_lost_entries(plan)) {
    return false;
  }
  LayerStack& layers = *task.layers;
  std::vector<MapEntry>& entries = plan.tombstones;
  const std::size_t max_entry_count = journal_.get_group_size_limit() / sizeof(MapEntry);
  const bool is_complete = entries.size() + plan.data_entries.size() <= max_entry_count;
  if (is_complete) {
    for (const auto& map : layers.list_maps(task.batch.layer_versions)) {
      const std::uint64_t block_count =
          std::min(plan.restored_blocks, map->repair_space.get_unrepaired_blocks());
      state_->maps.update_repair_space(*map, &RepairSpace::record_repair, block_count);
      plan.restored_blocks -= block_count;
    }
    for (const MapEntry& entry : plan.data_entries) {
      DataReference data = entry.get_data_reference();
      data.location =
          journal_.add_block(task.batch.blocks.get_block(data.location), Temperature::kCold);
      entries.push_back(MapEntry::for_data(entry.get_begin(), entry.get_version(), data));
    }
  } else {
    entries.resize(std::min(entries.size(), max_entry_count));
  }
  const LogIndex version = task.batch.layer_versions.get_intervals().front().begin;
  if (!entries.empty()) {
    put_in_layer(layers, version, entries);
    journal_.finish_mutation();
  }
  if (is_complete && task.batch.is_repair && !plan.data_entries.empty()) {
    read_errors_.verify_repair(layers.get_layer(version).maps.front(), entries,
                               journal_.cut_log().position);
  }
  return is_complete;
}

// Logs the lowered entries of at most one map, and returns whether there were any.
bool DiskStore::lower_lost_entries(const InstallPlan& plan) {
  BlockMap* map = nullptr;
  std::vector<MapEntry> entries;
  for (const LayerEntry& entry : plan.lowered_entries) {
    if (entry.is_unreadable()) {
      entry.map->lowered_entries.insert(entry.map->erase_lowered_entries(entry.get_range()), entry);
    } else if ((map == nullptr || map == entry.map) &&
               entries.size() < journal_.get_group_size_limit() / sizeof(MapEntry)) {
      map = entry.map;
      entries.push_back(entry);
    }
  }
  if (map != nullptr) {
    put_in_map(*map, entries);
    journal_.finish_mutation();
  }
  return map != nullptr;
}

}  // namespace catena
