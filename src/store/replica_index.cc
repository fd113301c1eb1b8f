#include "store/replica_index.h"

#include <algorithm>

namespace catena {
namespace {

bool is_upper_map(const LayerStack& layers, LogIndex first_version) {
  const BlockMap* map = layers.find_map(first_version);
  return map != nullptr && map == layers.find_upper_map(first_version);
}

// A hole in a log of format 1 stands for a damaged page.
void replay_base_entries(LayerStack& layers, std::span<const MapEntry> entries) {
  for (const MapEntry& entry : entries) {
    if (entry.get_kind() == EntryKind::kHole) {
      layers.set_complete(false);
    }
    layers.put_in_map(*layers.get_maps().front(), entry);
  }
}

bool replay_layer_entries(LayerStack& layers, LogIndex version, std::span<const MapEntry> entries) {
  const IntervalSet versions = layers.get_layout().get_layer_versions(version);
  if (!std::ranges::all_of(entries, [&](const MapEntry& entry) {
        return entry.get_version() == 0 || versions.contains(entry.get_version());
      })) {
    return false;
  }
  const LayerStack::Layer layer = layers.prepare_layer(version);
  for (const MapEntry& entry : entries) {
    layers.put_in_layer(layer, entry);
  }
  return true;
}

}  // namespace

ReplicaIndex::ReplicaIndex(MapUpdater& maps, ReleaseQueue& releases, std::uint64_t max_index_bytes)
    : maps_(maps),
      releases_(releases),
      index_memory_(std::make_shared<IndexMemory>(IndexMemory{max_index_bytes})) {
  maps_.set_damage_handler([this](BlockMap& map, PageCache::Page page) {
    const StoredReplica& replica = *replicas_.at(map.volume);
    replica.layers->handle_damaged_page(map, page, replica.commit_index);
  });
}

StoredReplica* ReplicaIndex::find(VolumeId volume) const {
  const auto replica = replicas_by_hash_.find(volume);
  return replica == replicas_by_hash_.end() ? nullptr : replica->second;
}

void ReplicaIndex::set_metadata(VolumeId volume, std::string_view metadata) {
  std::unique_ptr<StoredReplica>& replica = replicas_[volume];
  if (!replica) {
    replica = std::make_unique<StoredReplica>();
    replicas_by_hash_.emplace(volume, replica.get());
    replica->layers = std::make_shared<LayerStack>(maps_, index_memory_, volume);
    update_slot_count(*replica);
  }
  assign_state(replica->metadata, metadata);
}

void ReplicaIndex::remove(VolumeId volume) {
  StoredReplica& replica = *replicas_.at(volume);
  discard_records(replica, 0);
  state_size_ -= replica.metadata.size() + replica.commit_state.size() + replica.table.size();
  slot_count_ -= replica.slot_count;
  replica.layers->remove_all_maps();
  replicas_by_hash_.erase(volume);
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
    if (records.front().header.index != replica.commit_index + 1) {
      replica.layers->set_complete(false);
    }
    replica.commit_index = records.front().header.index;
    record_bytes_ -= get_record_entry_size(records.front().blocks.size());
    entry_count += apply_record(*replica.layers, records.front());
  }
  if (replica.commit_index != index) {
    replica.layers->set_complete(false);
  }
  replica.commit_index = index;
  assign_state(replica.commit_state, to_string_view(commit_state));
  return entry_count;
}

std::size_t ReplicaIndex::commit_layout(StoredReplica& replica, const LayoutCommit& change) {
  replica.layers->set_layout(change.layout);
  assign_state(replica.table, change.table);
  update_slot_count(replica);
  return commit(replica, change.index, to_bytes(change.commit_state));
}

void ReplicaIndex::remove_merged_map(BlockMap& map) {
  StoredReplica& replica = *replicas_.at(map.volume);
  replica.layers->remove_map(map);
  update_slot_count(replica);
}

void ReplicaIndex::discard_records(StoredReplica& replica, LogIndex first_index) {
  for (auto& records = replica.uncommitted_records;
       !records.empty() && records.back().header.index >= first_index; records.pop_back()) {
    uncommitted_blocks_ -= records.back().blocks.size();
    record_bytes_ -= get_record_entry_size(records.back().blocks.size());
    release_blocks(records.back());
  }
}

bool ReplicaIndex::replay(LogEntry& entry, std::uint64_t data_blocks) {
  if (entry.type == EntryType::kMetadata) {
    set_metadata(entry.key, to_string_view(entry.payload.get_bytes()));
    return true;
  }
  if (entry.type == EntryType::kRemovedMap) {
    maps_.remove_map(*maps_.create_map(entry.key, kBaseVersion));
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
      replica->layers->set_complete(true);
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
    case EntryType::kLayout:
      if (const auto change = decode_layout_commit(entry.payload);
          change && validate_layout_change(replica->layers->get_layout(), replica->commit_index,
                                           change->layout, change->index)) {
        commit_layout(*replica, *change);
        return true;
      }
      return false;
    default:
      return replay_map_entries(*replica, entry, data_blocks);
  }
}

bool ReplicaIndex::replay_map_entries(StoredReplica& replica, LogEntry& entry,
                                      std::uint64_t data_blocks) {
  LayerStack& layers = *replica.layers;
  const LogIndex version = entry.type == EntryType::kPut
                               ? kBaseVersion
                               : entry.payload.take_value<LogIndex>().value_or(0);
  const auto entries = decode_map_entries(entry.payload, data_blocks);
  if (!entries || version == 0 || version > MapEntry::kMaxVersion ||
      layers.get_layout().discarded_versions.contains(version)) {
    return false;
  }
  switch (entry.type) {
    case EntryType::kPut:
      replay_base_entries(layers, *entries);
      return true;
    case EntryType::kLayerPut:
      return replay_layer_entries(layers, version, *entries);
    case EntryType::kMapPut: {
      BlockMap* map = layers.find_map(version);
      if (map == nullptr) {
        // Only a checkpoint creates a map in this way. Its pages may have any block.
        map = &layers.add_map(version);
        layers.get_index().raise_bounds({0, kMaxVolumeBlockCount}, version);
        update_slot_count(replica);
      }
      for (const MapEntry& map_entry : *entries) {
        map->has_replayed_loss |= map_entry.is_lost();
        layers.put_in_map(*map, map_entry);
      }
      return true;
    }
    case EntryType::kMove:
    case EntryType::kRemoveMap:
      if (!is_upper_map(layers, version)) {
        return false;
      }
      entry.type == EntryType::kMove ? layers.move_entries(*layers.find_map(version), *entries)
                                     : remove_merged_map(*layers.find_map(version));
      return true;
    default:
      return false;
  }
}

void ReplicaIndex::encode_snapshot(EntryEncoder& encoder) const {
  for (const auto& [id, map] : maps_.get_maps()) {
    const VolumeId volume = map->volume;
    if (map->is_removed) {
      encoder.add_entry(EntryType::kRemovedMap, volume);
      continue;
    }
    if (map->first_version != kBaseVersion) {
      encoder.add_entry(EntryType::kMapPut, volume, get_object_bytes(map->first_version));
      continue;
    }
    const StoredReplica& replica = *replicas_.at(volume);
    const LayoutCommit commit{replica.commit_index, replica.commit_state,
                              replica.layers->get_layout(), replica.table};
    encoder.add_entry(EntryType::kMetadata, volume, to_bytes(replica.metadata));
    encoder.add_entry(EntryType::kLayout, volume, to_bytes(commit.encode()));
    if (replica.layers->is_complete()) {
      encoder.add_entry(EntryType::kComplete, volume);
    }
    for (const StoredRecord& record : replica.uncommitted_records) {
      encoder.add_record(volume, record);
    }
  }
}

void ReplicaIndex::assign_state(std::string& state, std::string_view value) {
  state_size_ += value.size() - state.size();
  state.assign(value);
}

void ReplicaIndex::update_slot_count(StoredReplica& replica) {
  const std::size_t count =
      1 + replica.layers->get_layout().snapshot_indexes.size() + replica.layers->count_upper_maps();
  slot_count_ += count - std::exchange(replica.slot_count, count);
}

std::size_t ReplicaIndex::apply_record(LayerStack& layers, const StoredRecord& record) {
  const StoredRecordHeader& header = record.header;
  uncommitted_blocks_ -= record.blocks.size();
  if (header.block_count == 0 || layers.get_layout().discarded_versions.contains(header.index)) {
    release_blocks(record);
    return 0;
  }
  const LayerStack::Layer layer = layers.prepare_layer(header.index);
  if (record.blocks.empty()) {
    const Interval range{header.first_block, header.first_block + header.block_count};
    layers.put_in_layer(layer, MapEntry::for_range(range, header.index, EntryKind::kTombstone));
    return layer.maps.size();
  }
  std::uint64_t block = header.first_block;
  for (const DataReference& data : record.list_data_references()) {
    layers.put_in_layer(layer, MapEntry::for_data(block++, header.index, data));
  }
  // A replay has no layer index, so it may erase each block from every upper map.
  return record.blocks.size() * layer.maps.size();
}

void ReplicaIndex::release_blocks(const StoredRecord& record) {
  for (const StoredBlock& block : record.blocks) {
    releases_.release(block.location);
  }
}

}  // namespace catena
