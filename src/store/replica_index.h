#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <list>
#include <memory>
#include <string>

#include "store/layer_stack.h"
#include "store/log_format.h"

namespace catena {

struct StoredReplica {
  std::string metadata;
  LogIndex commit_index = 0;
  std::string commit_state;
  std::list<StoredRecord> uncommitted_records;
  std::shared_ptr<LayerStack> layers;
  std::string table;
  std::size_t slot_count = 0;  // See Store::count_free_slots.
};

// The replicas in memory. Live mutations and recovery apply the same functions to it.
class ReplicaIndex {
 public:
  using Replicas = absl::btree_map<VolumeId, std::unique_ptr<StoredReplica>>;

  ReplicaIndex(MapUpdater& maps, ReleaseQueue& releases, std::uint64_t max_index_bytes);

  // Returns null if the replica does not exist.
  [[nodiscard]] StoredReplica* find(VolumeId volume) const;
  [[nodiscard]] const Replicas& get_replicas() const { return replicas_; }
  [[nodiscard]] std::uint64_t get_uncommitted_blocks() const { return uncommitted_blocks_; }
  // Returns the total size of the log entries of the uncommitted records.
  [[nodiscard]] std::uint64_t get_record_bytes() const { return record_bytes_; }
  // Returns the total size of metadata, commit states and tables.
  [[nodiscard]] std::uint64_t get_state_size() const { return state_size_; }
  [[nodiscard]] std::uint64_t get_slot_count() const { return slot_count_; }

  void set_metadata(VolumeId volume, std::string_view metadata);
  void remove(VolumeId volume);
  void append(StoredReplica& replica, StoredRecord record);
  // Returns the number of map entries that were applied.
  std::size_t commit(StoredReplica& replica, LogIndex index, ByteSpan commit_state);
  // Requires a valid change. Records enter their layers of the new layout. Returns like commit.
  std::size_t commit_layout(StoredReplica& replica, const LayoutCommit& change);
  // Removes an upper map without entries.
  void remove_merged_map(BlockMap& map);
  void discard_records(StoredReplica& replica, LogIndex first_index);

  // Applies an entry of the log. Returns false if it is invalid.
  bool replay(LogEntry& entry, std::uint64_t data_blocks);
  // Encodes entries whose replay creates every replica and every map, empty and in order of id.
  void encode_snapshot(EntryEncoder& encoder) const;

 private:
  void assign_state(std::string& state, std::string_view value);
  void update_slot_count(StoredReplica& replica);
  std::size_t apply_record(LayerStack& layers, const StoredRecord& record);
  void release_blocks(const StoredRecord& record);
  bool replay_map_entries(StoredReplica& replica, LogEntry& entry, std::uint64_t data_blocks);

  MapUpdater& maps_;
  ReleaseQueue& releases_;
  std::shared_ptr<IndexMemory> index_memory_;
  Replicas replicas_;
  absl::flat_hash_map<VolumeId, StoredReplica*> replicas_by_hash_;  // The same, for the data path.
  std::uint64_t slot_count_ = 0;
  std::uint64_t uncommitted_blocks_ = 0;
  std::uint64_t record_bytes_ = 0;
  std::uint64_t state_size_ = 0;
};

}  // namespace catena
