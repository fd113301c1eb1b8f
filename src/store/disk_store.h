#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "store/block_reader.h"
#include "store/bulk_scheduler.h"
#include "store/checkpoint.h"
#include "store/discarder.h"
#include "store/install_plan.h"
#include "store/journal.h"
#include "store/layer_index_builder.h"
#include "store/layer_merger.h"
#include "store/memory_trimmer.h"
#include "store/metadata_scrubber.h"
#include "store/read_error_monitor.h"
#include "store/store.h"
#include "store/store_state.h"

namespace catena {

// The Store on a Disk. A call normally takes effect at once, but may wait in two stages. First the
// BulkScheduler may delay it with its volume. Then, if the log or the data area has no space until
// background work finishes, that call and all later ones wait in a backlog, in order.
class DiskStore final : public Store {
 public:
  // `recovered` lacks the uncommitted records of `state` that are damaged.
  DiskStore(std::unique_ptr<StoreState> state, std::vector<RecoveredReplica> recovered);

  // Returns whether the recovered state is durable and confirmed, or the error that prevented it.
  [[nodiscard]] Result<bool> is_started() const;
  [[nodiscard]] bool is_merging() const { return state_->maps.is_busy(); }
  // Returns whether unmerged overwrites may make the store look full, or close to its reserve.
  [[nodiscard]] bool may_look_full() const;
  // Resumes the merges of layers and rebuilds their indexes. The opening does not wait for these.
  void start_layer_tasks();

  void set_listener(StoreListener* listener) override;
  [[nodiscard]] std::uint64_t get_disk_id() const override { return state_->superblock.disk_id; }
  std::vector<RecoveredReplica> take_recovered_replicas() override { return std::move(recovered_); }
  [[nodiscard]] SpaceUsage get_space_usage() const override;
  [[nodiscard]] std::uint64_t get_used_blocks(VolumeId volume) const override;
  [[nodiscard]] std::uint64_t get_min_used_blocks(VolumeId volume) const override;
  [[nodiscard]] std::vector<LayerUsage> get_layer_usage(VolumeId volume) const override;
  [[nodiscard]] std::uint64_t count_free_slots() const override;
  [[nodiscard]] bool has_map_space(VolumeId volume, MapDemand demand) const override;

  void set_metadata(VolumeId volume, std::string metadata) override;
  void remove_replica(VolumeId volume) override;
  void append(VolumeId volume, const Record& record) override;
  void commit(VolumeId volume, LogIndex index, ByteSpan commit_state) override;
  void commit_layout(VolumeId volume, LogIndex index, ByteSpan commit_state,
                     const LayerLayout& layout, std::string table) override;
  void discard_uncommitted(VolumeId volume, LogIndex first_index) override;
  void install(VolumeId volume, BlockBatch batch, std::uint64_t max_allocated_blocks,
               Completion<void> completion) override;
  void mark_complete(VolumeId volume) override;
  void set_damaged_block_count(VolumeId volume, std::uint64_t block_count) override;
  void evict_disk_cache(Callback callback) override { state_->io.evict_cache(std::move(callback)); }
  void scrub_metadata(VolumeId volume) override;
  void sync(Callback callback) override;
  void sync_volume(VolumeId volume, Callback callback) override;
  void confirm_mutations(Callback callback) override;
  void wait_for_hung_reads(Callback callback) override {
    state_->io.wait_for_hung_reads(std::move(callback));
  }
  void read(VolumeId volume, LogIndex view_index, Interval range,
            Completion<ReadResult> completion) override;
  void scan(VolumeId volume, ScanRequest request, Completion<ScanResult> completion) override;
  void find_changes(VolumeId volume, Interval versions, Interval range,
                    std::size_t max_interval_count,
                    Completion<AllocatedBlocks> completion) override;
  void find_allocated(VolumeId volume, LogIndex view_index, Interval range,
                      std::size_t max_interval_count,
                      Completion<AllocatedBlocks> completion) override;

 private:
  // What an operation needs before it can run.
  struct Demand {
    bool is_mutation = false;
    bool adds_map_entries = false;
    std::uint64_t block_count = 0;
    std::size_t entry_size = 0;
  };
  struct Operation {
    Demand demand;
    Callback run;
  };
  struct InstallTask {
    std::shared_ptr<LayerStack> layers;
    BlockBatch batch;
    std::uint64_t max_allocated_blocks;
    Completion<void> completion;
    PageCache::Pins pins;
  };

  void start();
  void mark_unverified_blocks_lost();
  void make_progress();
  void provide_page_locations();
  void run_backlog();
  void notify_listener();
  [[nodiscard]] std::uint64_t get_occupied_blocks() const;
  [[nodiscard]] std::uint64_t count_used_slots() const;

  [[nodiscard]] bool has_free_space(const Demand& demand) const;
  template <typename Function>
  void run_when_space_is_free(const Demand& demand, Function function);
  template <typename Function>
  void start_operation(const Demand& demand, Function function);
  template <typename Function>
  void submit(VolumeId volume, const Demand& demand, Function function);
  template <typename Function>
  void submit_mutation(VolumeId volume, std::size_t entry_size, Function function);
  template <typename Value, typename Function>
  void submit_query(VolumeId volume, Completion<Value> completion, Function function);

  void start_sync(Callback callback);

  [[nodiscard]] StoredReplica& get_replica(VolumeId volume) const;
  // Returns none if the replica does not exist.
  [[nodiscard]] MapSpan get_maps(VolumeId volume) const;
  [[nodiscard]] std::uint64_t estimate_live_blocks(MapSpan maps) const;
  void apply_append(VolumeId volume, const Record& record);
  void apply_commit(VolumeId volume, LogIndex index, ByteSpan commit_state);
  void apply_layout(VolumeId volume, const LayoutCommit& change);
  void put_in_map(BlockMap& map, std::span<const MapEntry> entries);
  void put_in_layer(LayerStack& layers, LogIndex version, std::span<const MapEntry> entries);
  void replace_damaged_page(const DamagedPage& page);
  void submit_install(std::unique_ptr<InstallTask> task);
  void run_install(std::unique_ptr<InstallTask> task);
  [[nodiscard]] std::uint64_t count_new_blocks(MapSpan maps, const InstallPlan& plan) const;
  bool apply_install(InstallTask& task, InstallPlan& plan);
  bool lower_lost_entries(const InstallPlan& plan);

  std::unique_ptr<StoreState> state_;
  Journal journal_;
  CheckpointWriter checkpoints_;
  MetadataScrubber scrubber_;
  LayerMerger merger_;
  LayerIndexBuilder index_builder_;
  BlockReader reader_;
  ReadErrorMonitor read_errors_;
  BulkScheduler scheduler_;
  Discarder discarder_{*state_, journal_.get_allocator()};
  MemoryTrimmer trimmer_;
  TemperaturePredictor temperatures_;
  std::vector<RecoveredReplica> recovered_;
  StoreListener* listener_ = nullptr;
  std::deque<Operation> backlog_;
  std::uint64_t waiting_blocks_ = 0;            // Of waiting appends and of unfinished installs.
  std::uint64_t waiting_record_bytes_ = 0;      // Of waiting appends.
  absl::btree_set<VolumeId> waiting_replicas_;  // Whose creation waits.
  std::optional<std::uint64_t> recovery_end_;   // Log position after the groups that `start` wrote.
  bool has_released_space_ = false;
  bool is_failure_reported_ = false;
};

}  // namespace catena
