#include "store/open.h"

#include "base/probe.h"
#include "store/disk_store.h"
#include "store/embedded_crc.h"
#include "store/recovery.h"

namespace catena {
namespace {

constexpr Duration kPollInterval = 500us;
// Until the replayed entries are merged, the used blocks include overwritten ones. A store that
// may look full for that reason waits without a limit.
constexpr Duration kMaxMergeWait = 250ms;

using OpenCompletion = Store::Completion<std::unique_ptr<Store>>;

// Polls, so that the loop owns the store and a process that stops meanwhile destroys it.
void wait_until_started(EventLoop& loop, std::unique_ptr<DiskStore> store, TimePoint merge_deadline,
                        OpenCompletion completion) {
  loop.start_timer(kPollInterval, [&loop, store = std::move(store), merge_deadline,
                                   completion = std::move(completion)]() mutable {
    const Result<bool> is_started = store->is_started();
    if (!is_started) {
      store.reset();
      completion(std::unexpected(is_started.error()));
    } else if (*is_started && (!store->is_merging() ||
                               (loop.get_time() >= merge_deadline && !store->may_look_full()))) {
      store->start_layer_tasks();
      completion(std::move(store));
    } else {
      wait_until_started(loop, std::move(store), merge_deadline, std::move(completion));
    }
  });
}

// `records` is a prefix of `stored_records`, with the data.
IntervalSet find_unverified_records(const std::vector<Record>& records,
                                    const std::list<StoredRecord>& stored_records) {
  IntervalSet indexes;
  auto stored = stored_records.begin();
  for (const Record& record : records) {
    const bool has_crc32c = (stored++)->checksum_type == ChecksumType::kCrc32c;
    for (std::size_t index = 0; has_crc32c && index < record.blocks.get_block_count(); ++index) {
      if (has_embedded_crc32c(record.blocks.get_block(index))) {
        indexes.add({record.index, record.index + 1});
      }
    }
  }
  return indexes;
}

// Reads the data of the uncommitted records, and then starts the store.
class RecordLoader : public std::enable_shared_from_this<RecordLoader> {
 public:
  RecordLoader(std::unique_ptr<StoreState> state, OpenCompletion completion)
      : state_(std::move(state)), completion_(std::move(completion)) {}

  void start() {
    for (const auto& [volume, stored] : state_->replicas.get_replicas()) {
      replicas_.push_back({.volume = volume,
                           .metadata = stored->metadata,
                           .commit_index = stored->commit_index,
                           .commit_state = stored->commit_state,
                           .layout = stored->layers->get_layout(),
                           .table = stored->table});
      for (const StoredRecord& record : stored->uncommitted_records) {
        load_record(replicas_.size() - 1, record);
      }
    }
    finish_load();
  }

 private:
  void load_record(std::size_t replica_index, const StoredRecord& stored) {
    const StoredRecordHeader& header = stored.header;
    std::vector<Record>& records = replicas_[replica_index].uncommitted_records;
    const std::size_t record_index = records.size();
    records.push_back({header.index, header.first_block, header.block_count, header.tag, {}});
    if (stored.blocks.empty()) {
      return;
    }
    ++pending_count_;
    load_blocks(*state_, stored.list_data_references(),
                [self = shared_from_this(), replica_index, record_index](LoadedBlocks loaded) {
                  std::vector<Record>& result = self->replicas_[replica_index].uncommitted_records;
                  if (record_index < result.size() && loaded.damaged_indexes.empty()) {
                    result[record_index].blocks = std::move(loaded.blocks);
                  } else if (record_index < result.size()) {
                    result.resize(record_index);
                  }
                  if (!loaded.io_status) {  // The record may be intact.
                    self->state_->io.fail(loaded.io_status.error());
                  }
                  self->finish_load();
                });
  }

  void finish_load() {
    if (--pending_count_ == 0) {
      for (RecoveredReplica& replica : replicas_) {
        const auto& stored_records = state_->replicas.find(replica.volume)->uncommitted_records;
        replica.unverified_indexes =
            find_unverified_records(replica.uncommitted_records, stored_records);
        if (replica.uncommitted_records.size() != stored_records.size()) {
          count_probe("store.record_damaged");
          replica.dropped_last_index = stored_records.back().header.index;
        }
      }
      EventLoop& loop = state_->io.get_loop();
      wait_until_started(loop, std::make_unique<DiskStore>(std::move(state_), std::move(replicas_)),
                         loop.get_time() + kMaxMergeWait, std::move(completion_));
    }
  }

  std::unique_ptr<StoreState> state_;
  OpenCompletion completion_;
  std::vector<RecoveredReplica> replicas_;
  std::size_t pending_count_ = 1;
};

Status check_geometry(const StoreGeometry& geometry, std::uint64_t disk_size) {
  CATENA_RETURN_IF_ERROR(geometry.validate());
  if (geometry.get_disk_size() > disk_size) {
    return make_error(ErrorCode::kNoSpace,
                      "a capacity of {} bytes needs a disk of {} bytes, but it has {} bytes",
                      geometry.capacity_blocks * kBlockSize, geometry.get_disk_size(), disk_size);
  }
  return {};
}

}  // namespace

void format_store(EventLoop& loop, Disk& disk, const StoreIdentity& identity,
                  const StoreGeometry& geometry, Store::Completion<void> completion) {
  if (Status status = check_geometry(geometry, disk.get_size()); !status) {
    loop.defer([status, completion = std::move(completion)]() mutable { completion(status); });
    return;
  }
  const Superblock superblock{.cluster_id = identity.cluster_id,
                              .node = std::to_underlying(identity.node),
                              .disk_id = std::max<std::uint64_t>(loop.get_random(), 1),
                              .geometry = geometry};
  disk.write_durably(0, encode_superblock(superblock), std::move(completion));
}

void open_store(EventLoop& loop, Disk& disk, const StoreIdentity& identity,
                const StoreOptions& options, OpenCompletion completion) {
  recover_state(
      loop, disk, identity, options,
      [completion = std::move(completion)](Result<std::unique_ptr<StoreState>> state) mutable {
        if (state) {
          std::make_shared<RecordLoader>(std::move(*state), std::move(completion))->start();
        } else {
          completion(std::unexpected(std::move(state.error())));
        }
      });
}

}  // namespace catena
