#include "sim/checks/observed_store.h"

#include "sim/checks/violation.h"
#include "wire/grant.h"

namespace catena::sim {
namespace {

RecordSummary summarize_record(const Record& record) {
  const std::uint32_t checksum =
      compute_crc32c(record.blocks.checksums.get_bytes(), compute_crc32c(record.tag));
  return {record.index, get_tag(record), checksum, summarize_effect(record)};
}

}  // namespace

std::vector<RecoveredReplica> ObservedStore::take_recovered_replicas() {
  std::vector<RecoveredReplica> replicas = store_->take_recovered_replicas();
  for (const RecoveredReplica& replica : replicas) {
    commit_indexes_[replica.volume] = replica.commit_index;
    for (const Record& record : replica.uncommitted_records) {
      monitor_.handle_durable_record(
          server_, uncommitted_records_[replica.volume].emplace_back(summarize_record(record)));
    }
  }
  return replicas;
}

void ObservedStore::remove_replica(VolumeId volume) {
  monitor_.handle_replica_removal(server_, volume);
  uncommitted_records_.erase(volume);
  commit_indexes_.erase(volume);
  store_->remove_replica(volume);
}

void ObservedStore::append(VolumeId volume, const Record& record) {
  unsynced_records_[append_count_++] = {
      volume, uncommitted_records_[volume].emplace_back(summarize_record(record))};
  store_->append(volume, record);
}

void ObservedStore::commit(VolumeId volume, LogIndex index, ByteSpan commit_state) {
  report_committed_records(volume, index);
  store_->commit(volume, index, commit_state);
}

void ObservedStore::commit_layout(VolumeId volume, LogIndex index, ByteSpan commit_state,
                                  const LayerLayout& layout, std::string table) {
  report_committed_records(volume, index);
  store_->commit_layout(volume, index, commit_state, layout, std::move(table));
}

void ObservedStore::report_committed_records(VolumeId volume, LogIndex index) {
  std::deque<RecordSummary>& records = uncommitted_records_[volume];
  for (; !records.empty() && records.front().index <= index; records.pop_front()) {
    monitor_.handle_committed_record(server_, volume, records.front());
  }
  commit_indexes_[volume] = index;
}

void ObservedStore::discard_uncommitted(VolumeId volume, LogIndex first_index) {
  std::erase_if(uncommitted_records_[volume],
                [&](const RecordSummary& record) { return record.index >= first_index; });
  store_->discard_uncommitted(volume, first_index);
}

void ObservedStore::install(VolumeId volume, BlockBatch batch, std::uint64_t max_allocated_blocks,
                            Completion<void> completion) {
  const SpaceUsage usage = get_space_usage();
  require(max_allocated_blocks == 0 || (usage.used_blocks + max_allocated_blocks) * 100 <=
                                           usage.capacity_blocks * (100 - kSpaceReservePercent),
          "I6: {} lets a copy allocate {} blocks with used_blocks={} capacity_blocks={}", server_,
          max_allocated_blocks, usage.used_blocks, usage.capacity_blocks);
  for (const Extent& extent : batch.extents) {
    require(extent.version <= commit_indexes_[volume],
            "I2: {} installs version={} in volume={} with commit_index={}", server_, extent.version,
            volume, commit_indexes_[volume]);
  }
  store_->install(volume, std::move(batch), max_allocated_blocks, std::move(completion));
}

void ObservedStore::sync(Callback callback) {
  store_->sync(report_durable_records(std::nullopt, std::move(callback)));
}

void ObservedStore::sync_volume(VolumeId volume, Callback callback) {
  store_->sync_volume(volume, report_durable_records(volume, std::move(callback)));
}

std::uint64_t ObservedStore::count_uncommitted_blocks(VolumeId volume) const {
  std::uint64_t count = 0;
  if (const auto entry = uncommitted_records_.find(volume); entry != uncommitted_records_.end()) {
    for (const RecordSummary& record : entry->second) {
      count += record.effect.blocks.size() +
               (record.effect.change && record.effect.change->has_create() ? 1 : 0);
    }
  }
  return count;
}

// Returns a callback that reports the records appended so far, to `volume` or else to any, and then
// runs `callback`. A record stays listed until then, because a later sync_volume may finish first.
Callback ObservedStore::report_durable_records(std::optional<VolumeId> volume, Callback callback) {
  return [this, volume, append_count = append_count_, callback = std::move(callback)]() mutable {
    for (auto entry = unsynced_records_.begin();
         entry != unsynced_records_.end() && entry->first < append_count;) {
      if (const auto& [record_volume, record] = entry->second;
          !volume || record_volume == *volume) {
        monitor_.handle_durable_record(server_, record);
        entry = unsynced_records_.erase(entry);
      } else {
        ++entry;
      }
    }
    callback();
  };
}

}  // namespace catena::sim
