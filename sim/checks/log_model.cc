#include "sim/checks/log_model.h"

#include <algorithm>
#include <cstring>
#include <set>
#include <utility>

#include "chain/snapshot_record.h"

namespace catena::sim {

BlockContent summarize_block(ByteSpan block) {
  BlockContent content;
  for (std::size_t sector = 0; sector < content.size(); ++sector) {
    std::memcpy(&content[sector], block.data() + (sector * kSectorSize), sizeof(content[sector]));
  }
  return content;
}

RecordEffect summarize_effect(const Record& record) {
  if (is_snapshot_record(record)) {
    return {.change = parse_snapshot_record(record)};
  }
  RecordEffect effect{.range = record.get_range()};
  for (std::size_t index = 0; index < record.blocks.get_block_count(); ++index) {
    effect.blocks.push_back(summarize_block(record.blocks.get_block(index)));
  }
  return effect;
}

void LogModel::apply_record(LogIndex index, const RecordEffect& effect) {
  if (is_exact && index <= last_index_) {
    return;
  }
  last_index_ = index;
  if (effect.change) {
    apply_change(index, *effect.change);
    return;
  }
  live_blocks_.erase(live_blocks_.lower_bound(effect.range.begin),
                     live_blocks_.lower_bound(effect.range.end));
  for (std::size_t offset = 0; offset < effect.blocks.size(); ++offset) {
    live_blocks_[effect.range.begin + offset] = {index, effect.blocks[offset]};
  }
  changed_blocks_.add(effect.range);
}

// A head appends only changes that take effect.
void LogModel::apply_change(LogIndex index, const proto::SnapshotChange& change) {
  if (change.has_create()) {
    snapshots_[change.create().id()] = {change.create().name(), index, live_blocks_,
                                        std::exchange(last_snapshot_id_, change.create().id()),
                                        std::exchange(changed_blocks_, {})};
  } else if (change.has_hide_id()) {
    snapshots_.at(change.hide_id()).is_hidden = true;
  } else if (change.has_delete_id()) {
    snapshots_.at(change.delete_id()).is_deleted = true;
  } else if (change.has_revert_id()) {
    const Snapshot& target = snapshots_.at(change.revert_id());
    for (auto& [id, snapshot] : snapshots_) {
      snapshot.is_deleted |= snapshot.index > target.index;
    }
    live_blocks_ = target.blocks;
    last_snapshot_id_ = change.revert_id();
    changed_blocks_ = {};
    ++revert_count_;
    if (on_revert) {
      on_revert();
    }
  }
}

bool LogModel::has_snapshots() const {
  return std::ranges::any_of(snapshots_,
                             [](const auto& entry) { return !entry.second.is_deleted; });
}

IntervalSet LogModel::find_changes(std::uint64_t since_id, std::uint64_t id) const {
  IntervalSet blocks;
  for (; id != since_id; id = snapshots_.at(id).previous_id) {
    for (const Interval interval : snapshots_.at(id).changed_blocks.get_intervals()) {
      blocks.add(interval);
    }
  }
  return blocks;
}

std::uint64_t LogModel::count_used_blocks() const {
  std::set<std::pair<std::uint64_t, LogIndex>> versions;
  const auto add_view = [&](const View& view) {
    for (const auto& [number, block] : view) {
      versions.emplace(number, block.version);
    }
  };
  add_view(live_blocks_);
  for (const auto& [id, snapshot] : snapshots_) {
    if (!snapshot.is_deleted) {
      add_view(snapshot.blocks);
    }
  }
  return versions.size();
}

}  // namespace catena::sim
