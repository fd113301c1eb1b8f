#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <list>
#include <memory>
#include <string>

#include "store/log_format.h"
#include "store/map_updater.h"

namespace catena {

struct StoredReplica {
  std::string metadata;
  LogIndex commit_index = 0;
  std::string commit_state;
  std::list<StoredRecord> uncommitted_records;
  std::shared_ptr<BlockMap> map;
};

// The replicas in memory. Live mutations and recovery apply the same functions to it.
class ReplicaIndex {
 public:
  using Replicas = absl::btree_map<VolumeId, std::unique_ptr<StoredReplica>>;

  ReplicaIndex(MapUpdater& maps, ReleaseQueue& releases) : maps_(maps), releases_(releases) {}

  // Returns null if the replica does not exist.
  [[nodiscard]] StoredReplica* find(VolumeId volume) const;
  [[nodiscard]] const Replicas& get_replicas() const { return replicas_; }
  [[nodiscard]] std::uint64_t get_uncommitted_blocks() const { return uncommitted_blocks_; }
  // Returns the total size of the log entries of the uncommitted records.
  [[nodiscard]] std::uint64_t get_record_bytes() const { return record_bytes_; }
  // Returns the total size of metadata and commit states.
  [[nodiscard]] std::uint64_t get_state_size() const { return state_size_; }

  void set_metadata(VolumeId volume, std::string_view metadata);
  void remove(VolumeId volume);
  void append(StoredReplica& replica, StoredRecord record);
  // Returns the number of map entries that were applied.
  std::size_t commit(StoredReplica& replica, LogIndex index, ByteSpan commit_state);
  void discard_records(StoredReplica& replica, LogIndex first_index);

  // Applies an entry of the log. Returns false if it is invalid.
  bool replay(LogEntry& entry, std::uint64_t data_blocks);
  // Encodes entries whose replay creates every replica and every map, empty and in order of id.
  void encode_snapshot(EntryEncoder& encoder) const;

 private:
  void assign_state(std::string& state, std::string_view value);
  std::size_t apply_record(BlockMap& map, const StoredRecord& record);

  MapUpdater& maps_;
  ReleaseQueue& releases_;
  Replicas replicas_;
  std::uint64_t uncommitted_blocks_ = 0;
  std::uint64_t record_bytes_ = 0;
  std::uint64_t state_size_ = 0;
};

}  // namespace catena
