#include "chain/replica_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/probe.h"
#include "chain/snapshot_deletions.h"
#include "chain/snapshot_record.h"
#include "wire/codec.h"
#include "wire/repeated_field.h"
#include "wire/replica_limits.h"
#include "wire/volume_record.h"

namespace catena {
namespace {

// This limit keeps the metadata within the store's 32 KiB.
constexpr std::size_t kMaxIntervalCount = 64;
constexpr int kMaxSourcePositionCount = 16;

void join_closest_intervals(IntervalSet& set, std::size_t max_count) {
  const std::vector<Interval>& intervals = set.get_intervals();
  if (intervals.size() <= max_count) {
    return;
  }
  std::vector<Interval> gaps;
  gaps.reserve(intervals.size());
  for (std::size_t index = 1; index < intervals.size(); ++index) {
    gaps.push_back({intervals[index - 1].end, intervals[index].begin});
  }
  std::vector<Interval> widest_gaps(max_count - 1);
  std::ranges::partial_sort_copy(gaps, widest_gaps, [](Interval left, Interval right) {
    return std::pair(left.end - left.begin, left.begin) >
           std::pair(right.end - right.begin, right.begin);
  });
  set = {{intervals.front().begin, intervals.back().end}};
  for (const Interval gap : widest_gaps) {
    set.remove(gap);
  }
}

}  // namespace

ReplicaLog::ReplicaLog(Store& store, VolumeId volume, proto::ReplicaMetadata metadata)
    : store_(&store),
      volume_(volume),
      metadata_(std::move(metadata)),
      gaps_(decode_intervals(metadata_.gaps())),
      damaged_blocks_(decode_intervals(metadata_.damaged_blocks())) {}

ReplicaLog::ReplicaLog(Store& store, VolumeId volume) : ReplicaLog(store, volume, {}) {
  store_metadata();
}

std::optional<ReplicaLog> ReplicaLog::load(Store& store, RecoveredReplica recovered) {
  proto::ReplicaMetadata metadata;
  auto table = OwnerTable::decode(to_bytes(recovered.commit_state));
  auto snapshot_table = SnapshotTable::decode(recovered.table);
  if (!table || !snapshot_table || !metadata.ParseFromString(recovered.metadata)) {
    return std::nullopt;
  }
  ReplicaLog log(store, recovered.volume, std::move(metadata));
  log.snapshot_table_ = std::move(*snapshot_table);
  log.layout_ = std::move(recovered.layout);
  for (const LogIndex view_index : log.layout_.list_views()) {
    log.layer_damage_.add_blocks(log.layout_, view_index, log.damaged_blocks_);
  }
  store.set_damaged_block_count(log.volume_, log.layer_damage_.count_blocks());
  log.commit_index_ = recovered.commit_index;
  log.owner_table_ = std::move(*table);
  // A crash inside skip_to can leave a gap that the commit index never reached.
  log.gaps_ = log.gaps_.intersect({{1, log.commit_index_ + 1}});
  log.gaps_.remove_all(log.layout_.discarded_versions);
  for (Record& record : recovered.uncommitted_records) {
    log.uncommitted_blocks_ += record.blocks.get_block_count();
    log.records_.push_back(std::move(record));
  }
  log.find_last_table_record();
  log.unverified_indexes_ = std::move(recovered.unverified_indexes);
  if (recovered.dropped_last_index != 0) {
    spdlog::warn("volume={} has a damaged record at index={}; its log had last_index={}",
                 log.volume_, log.get_last_index() + 1, recovered.dropped_last_index);
    log.has_damaged_records_ = true;
    log.metadata_.set_dropped_last_index(
        std::max(log.get_dropped_last_index(), recovered.dropped_last_index));
  }
  return log;
}

const Record* ReplicaLog::find_last_overlap(Interval range) const {
  for (const Record& record : std::views::reverse(records_)) {
    if (record.get_range().overlaps(range)) {
      return &record;
    }
  }
  return nullptr;
}

void ReplicaLog::append(Record record) {
  CATENA_CHECK(record.index == get_last_index() + 1, "volume={} index={} last_index={}", volume_,
               record.index, get_last_index());
  store_->append(volume_, record);
  if (is_snapshot_record(record)) {
    last_table_record_index_ = record.index;
  }
  uncommitted_blocks_ += record.blocks.get_block_count();
  records_.push_back(std::move(record));
}

void ReplicaLog::commit_through(LogIndex index) {
  CATENA_CHECK(index <= get_last_index(), "volume={} index={} last_index={}", volume_, index,
               get_last_index());
  if (index <= commit_index_) {
    return;
  }
  while (commit_index_ < index) {
    IntervalSet replaced_blocks;
    for (; commit_index_ < index && !is_snapshot_record(records_.front()); ++commit_index_) {
      if (const Interval range = records_.front().get_range(); damaged_blocks_.overlaps(range)) {
        replaced_blocks.add(range);
      }
      owner_table_.apply(records_.front());
      uncommitted_blocks_ -= records_.front().blocks.get_block_count();
      records_.pop_front();
    }
    store_commit_index();
    if (!replaced_blocks.empty()) {
      remove_damaged_blocks(kLiveView, replaced_blocks);
    }
    if (commit_index_ < index) {
      commit_snapshot_record();
    }
  }
}

void ReplicaLog::commit_snapshot_record() {
  const proto::SnapshotChange change = parse_snapshot_record(records_.front());
  uncommitted_blocks_ -= records_.front().blocks.get_block_count();
  records_.pop_front();
  ++commit_index_;
  if (snapshot_table_.apply_change(commit_index_, change)) {
    store_snapshot_table();
  } else {
    store_commit_index();
  }
}

void ReplicaLog::add_snapshot_deletions(const proto::SnapshotDeletions& deletions) {
  if (!has_applied_deletions(snapshot_table_.get_message(), deletions)) {
    count_probe("chain.snapshot_deletions_stored");
    *metadata_.mutable_snapshot_deletions() =
        merge_deletions(metadata_.snapshot_deletions(), deletions);
    store_metadata();
  }
}

std::optional<proto::SnapshotDeletions> ReplicaLog::find_snapshot_deletions(
    LogIndex layout_index) const {
  if (layout_.index <= layout_index && !metadata_.has_snapshot_deletions()) {
    return std::nullopt;
  }
  return merge_deletions(make_deletions(snapshot_table_.get_message()),
                         metadata_.snapshot_deletions());
}

const proto::Snapshot* ReplicaLog::find_readable_snapshot(SnapshotId id) const {
  const proto::Snapshot* snapshot = snapshot_table_.find_by_id(id);
  return snapshot == nullptr || is_deleted(metadata_.snapshot_deletions(), *snapshot) ? nullptr
                                                                                      : snapshot;
}

proto::SnapshotTable ReplicaLog::make_reported_table() const {
  proto::SnapshotTable table = snapshot_table_.get_message();
  for (proto::Snapshot& snapshot : *table.mutable_snapshots()) {
    if (is_deleted(metadata_.snapshot_deletions(), snapshot)) {
      snapshot.set_is_hidden(true);
    }
  }
  return table;
}

void ReplicaLog::attach_parent() {
  if (commit_index_ == 0 && !layout_.has_parent) {
    snapshot_table_ = SnapshotTable(true);
    store_snapshot_table();
  }
}

void ReplicaLog::discard_uncommitted(LogIndex first_index) {
  first_index = std::max<LogIndex>(first_index, commit_index_ + 1);
  if (first_index <= get_last_index()) {
    count_probe("chain.uncommitted_records_discarded");
    store_->discard_uncommitted(volume_, first_index);
  }
  for (; first_index <= get_last_index(); records_.pop_back()) {
    uncommitted_blocks_ -= records_.back().blocks.get_block_count();
  }
  unverified_indexes_.remove({first_index, kVersionRange.end});
  find_last_table_record();
}

ReplicaLog::RecordDigests ReplicaLog::list_unverified_records() const {
  RecordDigests digests;
  for (const Record& record : records_) {
    if (unverified_indexes_.contains(record.index)) {
      digests[record.index] = compute_crc32c(record.blocks.checksums.get_bytes());
    }
  }
  return digests;
}

// A record that any member has committed was durable on all of them, so it is not torn.
void ReplicaLog::discard_unverified_records(const proto::Prepare& prepare, bool is_source) {
  LogIndex first_index = std::numeric_limits<LogIndex>::max();
  for (const auto& [index, digest] : list_unverified_records()) {
    const auto found = prepare.source_records().find(index);
    const bool is_same =
        is_source || (found != prepare.source_records().end() && found->second == digest);
    if (index > prepare.base_index() && (index > prepare.last_index() || !is_same)) {
      first_index = std::min<LogIndex>(first_index, index);
    }
  }
  discard_uncommitted(first_index);
}

void ReplicaLog::discard_damaged_records() {
  if (std::exchange(has_damaged_records_, false)) {
    store_metadata();  // With dropped_last_index, which the records no longer show afterwards.
    store_->discard_uncommitted(volume_, get_last_index() + 1);
  }
}

void ReplicaLog::skip_to(LogIndex index, const OwnerTable& table, SnapshotTable snapshot_table) {
  count_probe(is_full() ? "chain.gap_created" : "chain.second_gap_created");
  commit_through(get_last_index());
  const std::uint64_t missed_blocks =
      table.get_written_blocks() - owner_table_.get_written_blocks();
  gaps_.add({commit_index_ + 1, index + 1});
  metadata_.set_missing_bytes(get_missing_bytes() + (missed_blocks * kBlockSize));
  store_metadata();
  commit_index_ = index;
  owner_table_ = table;
  snapshot_table_ = std::move(snapshot_table);
  if (snapshot_table_.make_layout() == layout_) {
    store_commit_index();
  } else {
    count_probe("chain.snapshot_table_installed");
    store_snapshot_table();
  }
}

void ReplicaLog::set_prepared_epoch(Epoch epoch, Epoch previous_epoch) {
  metadata_.set_prepared_epoch(epoch);
  metadata_.clear_dropped_last_index();
  unverified_indexes_ = {};
  set_previous_epoch(previous_epoch);
}

void ReplicaLog::set_previous_epoch(Epoch previous_epoch) {
  metadata_.set_previous_epoch(previous_epoch);
  store_metadata();
}

LogPosition ReplicaLog::get_position() const {
  return {.prepared_epoch = get_prepared_epoch(),
          .known_epoch =
              get_known_epoch(get_previous_epoch(), get_activation().epoch(), metadata_.decision()),
          .commit_index = commit_index_};
}

// An index means nothing without its epoch, because a rollback may lie between two sources.
void ReplicaLog::add_source_position(const proto::SourcePosition& position) {
  if (position.commit_index() <= commit_index_) {
    return;
  }
  auto& positions = *metadata_.mutable_source_positions();
  const auto entry = std::ranges::find(positions, position.epoch(), &proto::SourcePosition::epoch);
  if (entry != positions.end()) {
    entry->set_commit_index(std::max(entry->commit_index(), position.commit_index()));
    return;
  }
  *positions.Add() = position;
  std::ranges::sort(positions.pointer_begin(), positions.pointer_end(), {},
                    &proto::SourcePosition::epoch);
  if (positions.size() > kMaxSourcePositionCount) {
    // This can only cause a needless copy.
    positions[0].set_commit_index(
        std::max(positions[0].commit_index(), positions[1].commit_index()));
    positions.DeleteSubrange(1, 1);
  }
}

proto::SourcePosition ReplicaLog::make_source_position() const {
  const auto& positions = metadata_.source_positions();
  if (!positions.empty() && positions.rbegin()->commit_index() > commit_index_) {
    return *positions.rbegin();
  }
  proto::SourcePosition position;
  position.set_epoch(std::max(get_prepared_epoch(), get_previous_epoch()));
  position.set_commit_index(commit_index_);
  return position;
}

bool ReplicaLog::has_discarded_source(const Rollbacks& rollbacks) const {
  return std::ranges::any_of(
      metadata_.source_positions(), [&](const proto::SourcePosition& source) {
        return std::ranges::any_of(rollbacks, [&](const proto::Rollback& rollback) {
          return std::max<Epoch>(get_prepared_epoch(), source.epoch()) < rollback.epoch() &&
                 source.commit_index() > rollback.last_index();
        });
      });
}

void ReplicaLog::set_activation(proto::Volume volume, const proto::ChainDecision* decision) {
  for (const proto::Member& member : volume.members()) {
    if (std::ranges::count(get_activation().members(), member.server(), &proto::Member::server) ==
        0) {
      repair_sources_.erase(NodeId{member.server()});  // It has committed its last records since.
    }
  }
  *volume.mutable_retained() = list_former_replicas(volume);
  volume.clear_delete_orders();
  // The former disk of a member cannot be asked for a repair.
  erase_elements(*volume.mutable_retained(), [&](const proto::RetainedReplica& retained) {
    return std::ranges::count(volume.members(), retained.server(), &proto::Member::server) != 0;
  });
  while (volume.retained_size() > kMaxStoredRetainedCount) {
    volume.mutable_retained()->RemoveLast();
  }
  if (volume.epoch() > get_activation().epoch()) {
    metadata_.clear_freshness();
    metadata_.clear_source_positions();
  }
  *metadata_.mutable_activation() = std::move(volume);
  if (decision != nullptr) {
    set_decision(*decision);
  } else {
    metadata_.clear_decision();
    store_metadata();
  }
}

void ReplicaLog::set_decision(const proto::ChainDecision& decision) {
  *metadata_.mutable_decision() = decision;
  store_metadata();
}

void ReplicaLog::set_freshness(proto::Freshness freshness) {
  metadata_.set_freshness(freshness);
  store_metadata();
}

bool ReplicaLog::has_map_space_for(const BlockBatch& batch) const {
  const bool has_only_data = std::ranges::all_of(
      batch.extents, [](const Extent& extent) { return extent.kind == ExtentKind::kData; });
  return batch.is_repair ||
         !is_map_full(has_only_data ? MapDemand::kRecord : MapDemand::kCopiedTombstones);
}

IntervalSet ReplicaLog::get_coverage() const {
  IntervalSet coverage{{1, commit_index_ + 1}};
  coverage.remove_all(gaps_);
  return coverage;
}

BackfillCursor ReplicaLog::get_cursor() const {
  IntervalSet versions = decode_intervals(metadata_.cursor_versions());
  versions.remove_all(layout_.discarded_versions);
  return {std::move(versions), metadata_.cursor_block()};
}

void ReplicaLog::advance_cursor(BackfillCursor cursor, std::uint64_t copied_bytes) {
  metadata_.set_missing_bytes(get_missing_bytes() - std::min(get_missing_bytes(), copied_bytes));
  if (cursor.next_block >= kMaxVolumeBlockCount) {
    gaps_.remove_all(cursor.versions);
    cursor = {};
  }
  if (cursor.versions.get_intervals().size() > kMaxIntervalCount) {
    cursor = {};
  }
  *metadata_.mutable_cursor_versions() = encode_intervals(cursor.versions);
  metadata_.set_cursor_block(cursor.next_block);
  store_metadata();
}

bool ReplicaLog::add_damaged_blocks(LogIndex version, const IntervalSet& blocks) {
  if (blocks.empty()) {
    return false;
  }
  if (!layer_damage_.add_blocks(layout_, version, blocks) &&
      std::ranges::all_of(blocks.get_intervals(), [this](Interval interval) {
        return observed_damaged_blocks_.contains_interval(interval);
      })) {
    return false;
  }
  for (const Interval interval : blocks.get_intervals()) {
    damaged_blocks_.add(interval);
    observed_damaged_blocks_.add(interval);
  }
  clear_repair_sources();
  store_metadata();
  return true;
}

void ReplicaLog::clear_repair_sources() {
  ++damage_sequence_;
  repair_sources_.clear();
}

void ReplicaLog::remove_damaged_blocks(LogIndex version, const IntervalSet& blocks) {
  if (!damaged_blocks_.intersect(blocks).empty()) {
    const IntervalSet intact_blocks = layer_damage_.remove_blocks(layout_, version, blocks);
    damaged_blocks_.remove_all(intact_blocks);
    observed_damaged_blocks_.remove_all(intact_blocks);
    store_metadata();
  }
}

void ReplicaLog::remove_unobserved_damage() {
  if (damaged_blocks_ != observed_damaged_blocks_) {
    damaged_blocks_ = observed_damaged_blocks_;
    layer_damage_.keep_blocks(damaged_blocks_);
    store_metadata();
  }
}

void ReplicaLog::store_snapshot_table() {
  const LayerLayout previous = std::exchange(layout_, snapshot_table_.make_layout());
  OwnerTable::Encoding encoding;
  store_->commit_layout(volume_, commit_index_, owner_table_.encode(encoding), layout_,
                        snapshot_table_.encode());
  if (metadata_.has_snapshot_deletions() &&
      has_applied_deletions(snapshot_table_.get_message(), metadata_.snapshot_deletions())) {
    metadata_.clear_snapshot_deletions();
    store_metadata();
  }
  // The scrub has not read the layer that may have merged into its current one.
  if (scrub_cursor_.next_block != 0) {
    scrub_cursor_.end_version = std::min<LogIndex>(
        scrub_cursor_.end_version, previous.get_layer_bounds(scrub_cursor_.version).end);
  }
  if (is_full() && damaged_blocks_.empty()) {
    return;
  }
  const IntervalSet discarded_blocks = layer_damage_.apply_layout(layout_);
  damaged_blocks_.remove_all(discarded_blocks);
  observed_damaged_blocks_.remove_all(discarded_blocks);
  // After a merge, a newer block may hide a damaged one.
  if (!std::ranges::includes(layout_.snapshot_indexes, previous.snapshot_indexes)) {
    clear_repair_sources();
  }
  gaps_.remove_all(layout_.discarded_versions);
  advance_cursor(get_cursor(), 0);
}

void ReplicaLog::find_last_table_record() {
  const auto records = std::views::reverse(records_);
  const auto record = std::ranges::find_if(records, is_snapshot_record);
  last_table_record_index_ = record == records.end() ? LogIndex{0} : record->index;
}

void ReplicaLog::store_commit_index() {
  OwnerTable::Encoding encoding;
  store_->commit(volume_, commit_index_, owner_table_.encode(encoding));
}

void ReplicaLog::store_metadata() {
  if (is_full()) {
    metadata_.clear_missing_bytes();
  }
  *metadata_.mutable_gaps() = encode_intervals(gaps_);
  join_closest_intervals(damaged_blocks_, kMaxDamagedIntervalCount);
  *metadata_.mutable_damaged_blocks() = encode_intervals(damaged_blocks_);
  store_->set_metadata(volume_, metadata_.SerializeAsString());
  store_->set_damaged_block_count(
      volume_, std::max(damaged_blocks_.count_values(), layer_damage_.count_blocks()));
  if (is_full()) {
    store_->mark_complete(volume_);
  }
}

}  // namespace catena
