#pragma once

#include <deque>
#include <map>
#include <optional>

#include "chain/layer_damage.h"
#include "chain/metadata.pb.h"
#include "chain/owner_table.h"
#include "chain/range_map.h"
#include "chain/snapshot_table.h"
#include "store/store.h"
#include "wire/rollback.h"
#include "wire/server.pb.h"

namespace catena {

// Backfill has copied every block below `next_block` whose version is in `versions`.
struct BackfillCursor {
  IntervalSet versions;
  std::uint64_t next_block = 0;
};

// A position in a pass over all layers, oldest first.
struct LayerCursor {
  LogIndex version = kVersionRange.begin;  // Of the layer.
  std::uint64_t next_block = 0;

  bool operator==(const LayerCursor&) const = default;
};

// A scrub has verified the versions below `version`, and below `next_block` also those up to
// `end_version` within that layer. Both versions stay when layers merge.
struct ScrubCursor {
  LogIndex version = kVersionRange.begin;
  std::uint64_t next_block = 0;
  LogIndex end_version = kVersionRange.end;

  bool operator==(const ScrubCursor&) const = default;
};

// The durable state of one replica, mirrored in memory. Each mutation is passed to the store at
// once, and is durable after the next Store::sync.
//
// The replica covers a committed index if it holds each block of that record that no later
// committed record of the same layer has overwritten, or knows that it has lost that block, or if a
// revert has discarded the record. It covers 1..commit_index except for its gaps.
class ReplicaLog {
 public:
  using RecordDigests = google::protobuf::Map<std::uint64_t, std::uint32_t>;

  static constexpr int kMaxStoredRetainedCount = 16;  // In the activation.

  // Creates an empty replica in the store.
  ReplicaLog(Store& store, VolumeId volume);
  // Returns nullopt if the stored state is malformed.
  static std::optional<ReplicaLog> load(Store& store, RecoveredReplica recovered);

  [[nodiscard]] VolumeId get_volume() const { return volume_; }
  [[nodiscard]] LogIndex get_commit_index() const { return commit_index_; }
  [[nodiscard]] LogIndex get_last_index() const { return commit_index_ + records_.size(); }
  // Returns the records after the commit index.
  [[nodiscard]] const std::deque<Record>& get_records() const { return records_; }
  [[nodiscard]] std::uint64_t get_uncommitted_blocks() const { return uncommitted_blocks_; }
  // Returns the last uncommitted record that overlaps `range`, or null.
  [[nodiscard]] const Record* find_last_overlap(Interval range) const;
  // Returns the index of the last uncommitted record that may change what a read of `range` returns
  // in any view, or 0.
  [[nodiscard]] LogIndex find_last_dependency(Interval range) const {
    const Record* overlap = find_last_overlap(range);
    return std::max(overlap == nullptr ? LogIndex{0} : overlap->index, get_pending_table_index());
  }
  // Returns the table as of the commit index.
  [[nodiscard]] const OwnerTable& get_owner_table() const { return owner_table_; }
  // The same for the following three.
  [[nodiscard]] const SnapshotTable& get_snapshot_table() const { return snapshot_table_; }
  [[nodiscard]] const LayerLayout& get_layout() const { return layout_; }
  // kLiveView selects the open layer.
  [[nodiscard]] Layer get_layer(LogIndex version) const {
    return {layout_.get_layer_versions(version), layout_.index};
  }
  // Returns the index of the last uncommitted record that changes the snapshot table, or 0.
  [[nodiscard]] LogIndex get_pending_table_index() const {
    return last_table_record_index_ > commit_index_ ? last_table_record_index_ : LogIndex{0};
  }
  // The following four concern the deletions of a later table; see snapshot_deletions.h.
  void add_snapshot_deletions(const proto::SnapshotDeletions& deletions);
  // Returns those that a replica with `layout_index` may lack, if there are any.
  [[nodiscard]] std::optional<proto::SnapshotDeletions> find_snapshot_deletions(
      LogIndex layout_index) const;
  // Returns null for a snapshot that is missing or deleted.
  [[nodiscard]] const proto::Snapshot* find_readable_snapshot(SnapshotId id) const;
  // Returns the table with the deleted snapshots hidden, so that the config leader removes them.
  [[nodiscard]] proto::SnapshotTable make_reported_table() const;
  // Makes the replica one of a clone. Does nothing once a record is committed.
  void attach_parent();

  void append(Record record);
  // Does nothing if `index` is already committed. Requires index <= get_last_index().
  void commit_through(LogIndex index);
  void discard_uncommitted(LogIndex first_index = 0);
  // The store keeps a damaged record and the later ones until this call, since the next start may
  // be able to read them. It must precede the first append or skip_to after load.
  void discard_damaged_records();
  // See SealReport.unverified_records.
  [[nodiscard]] RecordDigests list_unverified_records() const;
  // Discards the log from the first unverified record on that `prepare` does not confirm.
  void discard_unverified_records(const proto::Prepare& prepare, bool is_source);
  // See ReplicaStatus.
  [[nodiscard]] LogIndex get_dropped_last_index() const { return metadata_.dropped_last_index(); }
  // Commits every record, then leaves a gap through `index`, at which the tables are as given.
  // Requires that validate_layout_change accepts the layout of `snapshot_table`.
  void skip_to(LogIndex index, const OwnerTable& table, SnapshotTable snapshot_table);

  [[nodiscard]] Epoch get_prepared_epoch() const { return metadata_.prepared_epoch(); }
  [[nodiscard]] Epoch get_previous_epoch() const { return metadata_.previous_epoch(); }
  void set_prepared_epoch(Epoch epoch, Epoch previous_epoch);
  void set_previous_epoch(Epoch previous_epoch);
  [[nodiscard]] LogPosition get_position() const;
  // A backfill omits the blocks that its source has overwritten. If a rollback discards such an
  // overwrite, the replica lacks the block although it has no gap. The cursor stores the position.
  void add_source_position(const proto::SourcePosition& position);
  [[nodiscard]] proto::SourcePosition make_source_position() const;
  [[nodiscard]] bool has_discarded_source(const Rollbacks& rollbacks) const;
  [[nodiscard]] const proto::Volume& get_activation() const { return metadata_.activation(); }
  // `decision` is null for a committed record.
  void set_activation(proto::Volume volume, const proto::ChainDecision* decision);
  [[nodiscard]] const proto::ChainDecision* find_decision() const {
    return metadata_.has_decision() ? &metadata_.decision() : nullptr;
  }
  void set_decision(const proto::ChainDecision& decision);
  // The activation of a later epoch makes it FRESH.
  [[nodiscard]] proto::Freshness get_freshness() const {
    return metadata_.has_freshness() ? metadata_.freshness() : proto::FRESH;
  }
  void set_freshness(proto::Freshness freshness);

  // Credit does not count tombstones, so a replica takes no record while they fill its block map.
  [[nodiscard]] bool is_map_full(MapDemand demand = MapDemand::kRecord) const {
    return (!is_full() || !damaged_blocks_.empty()) && !store_->has_map_space(volume_, demand);
  }
  [[nodiscard]] bool has_map_space_for(const BlockBatch& batch) const;
  // Tombstones that hide a snapshot or a parent cannot be merged, so they too can fill the map.
  [[nodiscard]] bool refuses_trims() const {
    return !store_->has_map_space(volume_, MapDemand::kTrim);
  }
  [[nodiscard]] bool is_full() const { return gaps_.empty(); }
  [[nodiscard]] const IntervalSet& get_gaps() const { return gaps_; }
  [[nodiscard]] IntervalSet get_coverage() const;
  [[nodiscard]] std::uint64_t get_missing_bytes() const { return metadata_.missing_bytes(); }
  [[nodiscard]] BackfillCursor get_cursor() const;
  // Records that `copied_bytes` more were installed. A cursor that has passed the last block of the
  // largest volume removes its versions from the gaps, and is cleared.
  void advance_cursor(BackfillCursor cursor, std::uint64_t copied_bytes);

  // Where an interrupted scrub resumes. Not durable.
  [[nodiscard]] ScrubCursor get_scrub_cursor() const { return scrub_cursor_; }
  void set_scrub_cursor(ScrubCursor cursor) { scrub_cursor_ = cursor; }
  // The grant under which that scrub began.
  [[nodiscard]] std::uint64_t get_scrub_grant_id() const { return scrub_grant_id_; }
  void set_scrub_grant_id(std::uint64_t id) { scrub_grant_id_ = id; }

  // Returns the blocks that are known to be unreadable in some layer. Beyond a limit on the
  // number of intervals, it also includes the blocks between the closest ones.
  [[nodiscard]] const IntervalSet& get_damaged_blocks() const { return damaged_blocks_; }
  // Returns whether this process has found `block` itself damaged.
  [[nodiscard]] bool is_damage_observed(std::uint64_t block) const {
    return observed_damaged_blocks_.contains(block);
  }
  // In the following three, `version` selects a layer.
  [[nodiscard]] bool may_have_damage(LogIndex version) const {
    return layer_damage_.has_blocks(layout_, version);
  }
  // Returns whether any block is newly observed, which increments the damage sequence.
  bool add_damaged_blocks(LogIndex version, const IntervalSet& blocks);
  void remove_damaged_blocks(LogIndex version, const IntervalSet& blocks);
  // Call once all damaged blocks were read. Each interval then begins with a block that is damaged.
  void remove_unobserved_damage();
  [[nodiscard]] std::uint64_t get_damage_sequence() const { return damage_sequence_; }
  // The servers that were asked for all damaged blocks, and whether each had a read error. Not
  // durable.
  [[nodiscard]] const std::map<NodeId, bool>& get_repair_sources() const { return repair_sources_; }
  void add_repair_source(NodeId server, bool has_read_error = false) {
    repair_sources_[server] = has_read_error;
  }
  // Increments the damage sequence, so that a repair in progress does not add its source.
  void clear_repair_sources();

 private:
  ReplicaLog(Store& store, VolumeId volume, proto::ReplicaMetadata metadata);

  void commit_snapshot_record();
  // Stores `snapshot_table_` with the commit index, and adapts the other state to its layout.
  void store_snapshot_table();
  void find_last_table_record();
  void store_commit_index();
  void store_metadata();

  Store* store_;
  VolumeId volume_;
  proto::ReplicaMetadata metadata_;
  IntervalSet gaps_;
  ScrubCursor scrub_cursor_;
  std::uint64_t scrub_grant_id_ = 0;
  IntervalSet damaged_blocks_;
  IntervalSet observed_damaged_blocks_;  // Without the joined ones. Not durable.
  LayerDamage layer_damage_;  // Not durable: after a restart, each layer may have all damage.
  std::uint64_t damage_sequence_ = 0;
  std::map<NodeId, bool> repair_sources_;
  LogIndex commit_index_ = 0;
  OwnerTable owner_table_;
  SnapshotTable snapshot_table_;
  LayerLayout layout_;
  LogIndex last_table_record_index_ = 0;
  std::deque<Record> records_;
  std::uint64_t uncommitted_blocks_ = 0;
  IntervalSet unverified_indexes_;
  bool has_damaged_records_ = false;  // In the store, after `records_`.
};

}  // namespace catena
