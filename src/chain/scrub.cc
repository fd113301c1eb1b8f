#include "chain/scrub.h"

#include <algorithm>
#include <functional>

#include "base/probe.h"
#include "chain/damage.h"
#include "wire/grant.h"

namespace catena {

void Scrub::run() {
  // The last install of an interrupted repair may still be queued in the store.
  get_context().store.sync(get_lifetime().guard([this] {
    get_context().store.evict_disk_cache(get_lifetime().guard([this] {
      select_remaining_blocks();
      damage_sequence_ = get_log().get_damage_sequence();
      compare_next_range();
    }));
  }));
}

void Scrub::select_remaining_blocks() {
  if (get_grant().kind() == proto::Grant::REPAIR) {
    select_layer({});
    return;
  }
  select_layer(get_log().get_scrub_cursor());
  if (get_log().get_scrub_cursor() == ScrubCursor()) {
    get_log().set_scrub_grant_id(get_grant().id());
    get_context().store.scrub_metadata(get_log().get_volume());
    // A retained replica stays until it has been asked, which may take longer than scrub_interval.
    if (get_grant().min_scrub_grant_id() != 0 || get_log().get_activation().retained().empty()) {
      get_log().clear_repair_sources();
    }
  }
}

void Scrub::select_layer(ScrubCursor cursor) {
  layer_ = get_log().get_layer(cursor.version);
  versions_ = {cursor.version, std::min(cursor.end_version, layer_.get_end_version())};
  if (get_grant().kind() == proto::Grant::SCRUB) {
    remaining_blocks_ = {{cursor.next_block, kMaxVolumeBlockCount}};
  } else if (layer_.is_open() || get_log().may_have_damage(cursor.version)) {
    remaining_blocks_ = get_log().get_damaged_blocks();
  } else {
    remaining_blocks_ = {};
  }
}

// The blocks stay damaged, and those of the later ranges may need no space.
void Scrub::handle_reserve_reached() {
  is_source_exhausted_ = false;
  blocks_to_repair_.remove(fetched_range_);
  repair_next_range();
}

void Scrub::compare_next_range() {
  if (layer_.layout_index != get_log().get_layout().index) {
    restart();
    return;
  }
  while (remaining_blocks_.empty() && versions_.end != kVersionRange.end) {
    select_layer({versions_.end, 0});
  }
  if (get_grant().kind() == proto::Grant::SCRUB) {
    get_log().set_scrub_cursor(remaining_blocks_.empty()
                                   ? ScrubCursor()
                                   : ScrubCursor{versions_.begin,
                                                 remaining_blocks_.get_intervals().front().begin,
                                                 versions_.end});
    // A new leader does not resume the scrubs of its predecessor, so its grant is for the next one.
    const std::uint64_t min_grant_id = std::max(
        get_grant().id() >> kGrantTermShift << kGrantTermShift, get_grant().min_scrub_grant_id());
    if (remaining_blocks_.empty() && get_log().get_scrub_grant_id() < min_grant_id) {
      select_remaining_blocks();
    }
  }
  comparable_versions_ = get_log().get_coverage();
  if (remaining_blocks_.empty() || comparable_versions_.empty()) {
    // A replica that covers nothing yet has asked for nothing.
    if (remaining_blocks_.empty() && is_source_exhausted_ &&
        damage_sequence_ == get_log().get_damage_sequence()) {
      get_log().add_repair_source(NodeId{get_grant().source()}, has_source_read_error_);
    }
    if (remaining_blocks_.empty()) {
      get_log().remove_unobserved_damage();
    }
    end(proto::GrantReport::FINISHED);
    return;
  }
  const Interval requested = remaining_blocks_.get_intervals().front();
  IntervalSet versions = comparable_versions_;
  if (versions_.begin > layer_.get_first_version()) {
    versions.remove({0, versions_.begin});
  }
  fetch(
      {.range = requested, .versions = std::move(versions), .layer = layer_, .include_data = false},
      [this, requested](FetchedBlocks fetched) {
        range_ = {requested.begin, fetched.next_block};
        remaining_blocks_.remove(range_);
        RangeMap source_map{std::move(fetched.batch.extents)};
        std::erase_if(source_map.extents, std::mem_fn(&Extent::has_version_bound));
        verify_blocks([this, source_map = std::move(source_map)](const RangeMap& local_map) {
          lost_extents_ = local_map.list_lost_extents();
          blocks_to_repair_ = select_blocks(lost_extents_, ExtentKind::kLost);
          add_outdated_blocks(source_map, local_map);
          blocks_to_repair_.empty() ? compare_next_range() : repair_next_range();
        });
      });
}

// Reads the blocks in `range_`, and updates the replica's damaged blocks with the result.
void Scrub::verify_blocks(std::move_only_function<void(const RangeMap&)> callback) {
  auto handle_map = [this, callback = std::move(callback)](const Result<RangeMap>& map) mutable {
    if (layer_.layout_index != get_log().get_layout().index) {
      restart();
      return;
    }
    if (!map) {
      end(proto::GrantReport::FAILED);
      return;
    }
    const IntervalSet damaged_blocks = select_blocks(map->extents, ExtentKind::kLost);
    IntervalSet intact_blocks = versions_.begin > layer_.get_first_version()
                                    ? map->get_allocated_blocks()
                                    : IntervalSet{range_};
    intact_blocks.remove_all(damaged_blocks);
    get_log().remove_damaged_blocks(layer_.get_first_version(), intact_blocks);
    record_damage(get_context(), get_log(), layer_.get_first_version(), damaged_blocks);
    callback(*map);
  };
  load_range_map(get_context().store, get_log().get_volume(), range_,
                 get_lifetime().guard(std::move(handle_map)), true, layer_, versions_.begin);
}

void Scrub::add_outdated_blocks(const RangeMap& source_map, const RangeMap& local_map) {
  // See Store::install for whether the data or the tombstone wins.
  const IntervalSet disputed_blocks = select_blocks(local_map.extents, ExtentKind::kMergedTombstone)
                                          .intersect(source_map.get_allocated_blocks());
  for (const Interval interval : disputed_blocks.get_intervals()) {
    blocks_to_repair_.add(interval);
  }
  for (const RangeMap* map : {&source_map, &local_map}) {
    const IntervalSet blocks = map->get_allocated_blocks();
    for (const Interval interval : blocks.get_intervals()) {
      for (std::uint64_t block = interval.begin; block < interval.end; ++block) {
        const LogIndex source_version = source_map.get_version(block);
        if (local_map.get_version(block) < source_version &&
            comparable_versions_.contains(source_version) && !blocks_to_repair_.contains(block)) {
          count_probe("chain.scrub_found_outdated_block");
          blocks_to_repair_.add({block, block + 1});
        }
      }
    }
  }
}

void Scrub::repair_next_range() {
  if (blocks_to_repair_.empty()) {
    verify_repairs();
    return;
  }
  repair_range(blocks_to_repair_.get_intervals().front(), 0);
}

// A lost entry needs the interval of the source's coverage that has its version. If they do not all
// fit into one reply, the range is fetched again for the rest.
void Scrub::repair_range(Interval range, LogIndex first_covered_version) {
  BlockQuery query = make_repair_query(get_log(), layer_, range);
  query.first_covered_version = first_covered_version;
  fetch(std::move(query), [this, first_block = range.begin](FetchedBlocks fetched) {
    BlockBatch batch = make_repair_batch(first_block, fetched, get_log().get_commit_index());
    has_source_read_error_ |= fetched.has_read_error;
    is_source_exhausted_ &= !is_source_behind(fetched.commit_index);
    const std::uint64_t block_count = batch.blocks.get_block_count();
    has_unverified_repair_ = true;
    fetched_range_ = {first_block, fetched.next_block};
    install(std::move(batch), [this, block_count, next_version = fetched.next_covered_version] {
      if (next_version != 0) {
        repair_range(fetched_range_, next_version);
        return;
      }
      fetched_block_count_ += block_count;
      blocks_to_repair_.remove(fetched_range_);
      repair_next_range();
    });
  });
}

void Scrub::verify_repairs() {
  verify_blocks([this](const RangeMap& map) {
    const std::vector<Extent> remaining_extents = map.list_lost_extents();
    const std::uint64_t block_count = std::exchange(fetched_block_count_, 0);
    has_unverified_repair_ = false;
    if (remaining_extents.empty() || remaining_extents != lost_extents_) {
      count_probe("chain.scrub_repaired_range");
      get_context().metrics.repaired_block_count += block_count;
      // A source that was asked before may cover the versions that are left.
      const bool is_current = damage_sequence_ == get_log().get_damage_sequence();
      get_log().clear_repair_sources();
      damage_sequence_ = is_current ? get_log().get_damage_sequence() : damage_sequence_;
    }
    compare_next_range();
  });
}

// The install may have lowered a lost entry to a version that an earlier source covers.
void Scrub::handle_end() {
  if (std::exchange(has_unverified_repair_, false)) {
    count_probe("chain.repair_interrupted");
    get_log().clear_repair_sources();
  }
}

// A retained replica commits nothing until it rejoins.
bool Scrub::is_source_behind(LogIndex source_commit_index) const {
  return std::ranges::count(get_log().get_activation().members(), get_grant().source(),
                            &proto::Member::server) != 0 &&
         std::ranges::any_of(lost_extents_, [&](const Extent& extent) {
           return extent.version > source_commit_index;
         });
}

}  // namespace catena
