#include "store/replica_index.h"

namespace catena {

StoredReplica* ReplicaIndex::find(VolumeId volume) const {
  const auto replica = replicas_.find(volume);
  return replica == replicas_.end() ? nullptr : replica->second.get();
}

void ReplicaIndex::set_metadata(VolumeId volume, std::string_view metadata) {
  std::unique_ptr<StoredReplica>& replica = replicas_[volume];
  if (!replica) {
    replica = std::make_unique<StoredReplica>();
    replica->map = maps_.create_map(volume);
  }
  assign_state(replica->metadata, metadata);
}

void ReplicaIndex::remove(VolumeId volume) {
  StoredReplica& replica = *replicas_.at(volume);
  discard_records(replica, 0);
  state_size_ -= replica.metadata.size() + replica.commit_state.size();
  maps_.remove_map(*replica.map);
  replicas_.erase(volume);
}

void ReplicaIndex::append(StoredReplica& replica, StoredRecord record) {
  uncommitted_blocks_ += record.blocks.size();
  record_bytes_ += get_record_entry_size(record.blocks.size());
  replica.uncommitted_records.push_back(std::move(record));
}

std::size_t ReplicaIndex::commit(StoredReplica& replica, LogIndex index, ByteSpan commit_state) {
  std::size_t entry_count = 0;
  for (auto& records = replica.uncommitted_records;
       !records.empty() && records.front().header.index <= index; records.pop_front()) {
    replica.map->is_complete &= records.front().header.index == replica.commit_index + 1;
    replica.commit_index = records.front().header.index;
    record_bytes_ -= get_record_entry_size(records.front().blocks.size());
    entry_count += apply_record(*replica.map, records.front());
  }
  replica.map->is_complete &= replica.commit_index == index;
  replica.commit_index = index;
  assign_state(replica.commit_state, to_string_view(commit_state));
  return entry_count;
}

void ReplicaIndex::discard_records(StoredReplica& replica, LogIndex first_index) {
  for (auto& records = replica.uncommitted_records;
       !records.empty() && records.back().header.index >= first_index; records.pop_back()) {
    uncommitted_blocks_ -= records.back().blocks.size();
    record_bytes_ -= get_record_entry_size(records.back().blocks.size());
    for (const StoredBlock& block : records.back().blocks) {
      releases_.release(block.location);
    }
  }
}

bool ReplicaIndex::replay(LogEntry& entry, std::uint64_t data_blocks) {
  if (entry.type == EntryType::kMetadata) {
    set_metadata(entry.key, to_string_view(entry.payload.get_bytes()));
    return true;
  }
  StoredReplica* replica = find(entry.key);
  if (replica == nullptr) {
    return false;
  }
  switch (entry.type) {
    case EntryType::kRemove:
      remove(entry.key);
      return true;
    case EntryType::kComplete:
      maps_.mark_complete(*replica->map);
      return true;
    case EntryType::kAppend:
    case EntryType::kAppendWithCrc32c:
      if (auto record = decode_record(entry, data_blocks)) {
        append(*replica, std::move(*record));
        return true;
      }
      return false;
    case EntryType::kCommit:
      if (const auto index = entry.payload.take_value<LogIndex>()) {
        commit(*replica, *index, entry.payload.get_bytes());
        return true;
      }
      return false;
    case EntryType::kDiscard:
      if (const auto first_index = entry.payload.take_value<LogIndex>()) {
        discard_records(*replica, *first_index);
        return true;
      }
      return false;
    case EntryType::kPut:
      if (const auto entries = decode_map_entries(entry.payload, data_blocks)) {
        for (const MapEntry& map_entry : *entries) {
          maps_.put(*replica->map, map_entry);
        }
        return true;
      }
      return false;
    default:
      return false;
  }
}

void ReplicaIndex::encode_snapshot(EntryEncoder& encoder) const {
  for (const auto& [id, map] : maps_.get_maps()) {
    const VolumeId volume = map->volume;
    if (map->is_removed) {
      encoder.add_entry(EntryType::kMetadata, volume);
      encoder.add_entry(EntryType::kRemove, volume);
      continue;
    }
    const StoredReplica& replica = *replicas_.at(volume);
    encoder.add_entry(EntryType::kMetadata, volume, to_bytes(replica.metadata));
    encoder.add_entry(EntryType::kCommit, volume, get_object_bytes(replica.commit_index),
                      to_bytes(replica.commit_state));
    for (const StoredRecord& record : replica.uncommitted_records) {
      encoder.add_record(volume, record);
    }
  }
}

void ReplicaIndex::assign_state(std::string& state, std::string_view value) {
  state_size_ += value.size() - state.size();
  state.assign(value);
}

std::size_t ReplicaIndex::apply_record(BlockMap& map, const StoredRecord& record) {
  const StoredRecordHeader& header = record.header;
  if (record.blocks.empty() && header.block_count != 0) {
    const Interval range{header.first_block, header.first_block + header.block_count};
    maps_.put(map, MapEntry::for_range(range, header.index, EntryKind::kTombstone));
    return 1;
  }
  std::uint64_t block = header.first_block;
  for (const DataReference& data : record.list_data_references()) {
    maps_.put(map, MapEntry::for_data(block++, header.index, data));
  }
  uncommitted_blocks_ -= record.blocks.size();
  return record.blocks.size();
}

}  // namespace catena
