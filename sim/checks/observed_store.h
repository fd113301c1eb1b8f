#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "sim/checks/invariant_monitor.h"
#include "store/store.h"

namespace catena::sim {

// Forwards every call to a store, and tells the monitor what is durable, committed or deleted.
class ObservedStore final : public Store {
 public:
  ObservedStore(std::unique_ptr<Store> store, NodeId server, InvariantMonitor& monitor)
      : store_(std::move(store)), server_(server), monitor_(monitor) {}

  std::vector<RecoveredReplica> take_recovered_replicas() override;
  void remove_replica(VolumeId volume) override;
  void append(VolumeId volume, const Record& record) override;
  void commit(VolumeId volume, LogIndex index, ByteSpan commit_state) override;
  void commit_layout(VolumeId volume, LogIndex index, ByteSpan commit_state,
                     const LayerLayout& layout, std::string table) override;
  void discard_uncommitted(VolumeId volume, LogIndex first_index) override;
  void install(VolumeId volume, BlockBatch batch, std::uint64_t max_allocated_blocks,
               Completion<void> completion) override;
  void evict_disk_cache(Callback callback) override {
    store_->evict_disk_cache(std::move(callback));
  }
  void scrub_metadata(VolumeId volume) override { store_->scrub_metadata(volume); }
  void sync(Callback callback) override;
  void sync_volume(VolumeId volume, Callback callback) override;
  void confirm_mutations(Callback callback) override {
    store_->confirm_mutations(report_durable_records(std::nullopt, std::move(callback)));
  }
  void wait_for_hung_reads(Callback callback) override {
    store_->wait_for_hung_reads(std::move(callback));
  }

  [[nodiscard]] std::uint64_t count_uncommitted_blocks(VolumeId volume) const;

  void set_listener(StoreListener* listener) override { store_->set_listener(listener); }
  [[nodiscard]] std::uint64_t get_disk_id() const override { return store_->get_disk_id(); }
  [[nodiscard]] SpaceUsage get_space_usage() const override { return store_->get_space_usage(); }
  [[nodiscard]] std::uint64_t get_used_blocks(VolumeId volume) const override {
    return store_->get_used_blocks(volume);
  }
  [[nodiscard]] std::uint64_t get_min_used_blocks(VolumeId volume) const override {
    return store_->get_min_used_blocks(volume);
  }
  [[nodiscard]] std::vector<LayerUsage> get_layer_usage(VolumeId volume) const override {
    return store_->get_layer_usage(volume);
  }
  [[nodiscard]] std::uint64_t count_free_slots() const override {
    return store_->count_free_slots();
  }
  void set_metadata(VolumeId volume, std::string metadata) override {
    store_->set_metadata(volume, std::move(metadata));
  }
  [[nodiscard]] bool has_map_space(VolumeId volume, MapDemand demand) const override {
    return store_->has_map_space(volume, demand);
  }
  void set_damaged_block_count(VolumeId volume, std::uint64_t block_count) override {
    store_->set_damaged_block_count(volume, block_count);
  }
  void mark_complete(VolumeId volume) override { store_->mark_complete(volume); }
  void read(VolumeId volume, LogIndex view_index, Interval range,
            Completion<ReadResult> completion) override {
    store_->read(volume, view_index, range, std::move(completion));
  }
  void scan(VolumeId volume, ScanRequest request, Completion<ScanResult> completion) override {
    store_->scan(volume, std::move(request), std::move(completion));
  }
  void find_changes(VolumeId volume, Interval versions, Interval range,
                    std::size_t max_interval_count,
                    Completion<AllocatedBlocks> completion) override {
    store_->find_changes(volume, versions, range, max_interval_count, std::move(completion));
  }
  void find_allocated(VolumeId volume, LogIndex view_index, Interval range,
                      std::size_t max_interval_count,
                      Completion<AllocatedBlocks> completion) override {
    store_->find_allocated(volume, view_index, range, max_interval_count, std::move(completion));
  }

 private:
  void report_committed_records(VolumeId volume, LogIndex index);
  Callback report_durable_records(std::optional<VolumeId> volume, Callback callback);

  std::unique_ptr<Store> store_;
  NodeId server_;
  InvariantMonitor& monitor_;
  std::map<VolumeId, std::deque<RecordSummary>> uncommitted_records_;
  std::map<VolumeId, LogIndex> commit_indexes_;
  // By the number of earlier appends.
  std::map<std::uint64_t, std::pair<VolumeId, RecordSummary>> unsynced_records_;
  std::uint64_t append_count_ = 0;
};

}  // namespace catena::sim
