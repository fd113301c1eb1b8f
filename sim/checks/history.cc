#include "sim/checks/history.h"

#include <algorithm>
#include <string>

namespace catena::sim {

History::History(std::uint64_t sector_count) : sectors_(sector_count, {Group{.earliest_end = 0}}) {}

Tick History::start_write(Interval sectors, bool is_zeroing) {
  const Tick write = take_tick();
  for (std::uint64_t sector = sectors.begin; sector < sectors.end; ++sector) {
    sectors_[sector].push_back(
        {.write = write, .value = is_zeroing ? kZeroValue : write, .latest_start = write});
  }
  return write;
}

void History::finish_write(Tick write, Interval sectors, absl::FunctionRef<bool(Tick)> is_fenced) {
  const Tick now = take_tick();
  for (std::uint64_t sector = sectors.begin; sector < sectors.end; ++sector) {
    for (Group& group : sectors_[sector]) {
      if (group.write == write) {
        group.earliest_end = std::min(group.earliest_end, now);
      } else if (group.earliest_end < write || is_fenced(group.write)) {
        group.overwrite_end = std::min(group.overwrite_end, now);
      }
    }
    remove_overwritten_groups(sectors_[sector]);
  }
}

void History::restore_values(const std::vector<Tick>& values) {
  const Interval sectors{0, sectors_.size()};
  const Tick write = start_write(sectors, false);
  for (std::uint64_t sector = sectors.begin; sector < sectors.end; ++sector) {
    sectors_[sector].back().value = values[sector];
  }
  finish_write(write, sectors, [](Tick /*other_write*/) { return false; });
}

void History::fence_writes(Interval sectors, absl::FunctionRef<bool(Tick)> is_selected) {
  const Tick now = take_tick();
  for (std::uint64_t sector = sectors.begin; sector < sectors.end; ++sector) {
    for (Group& group : sectors_[sector]) {
      group.fence_end = is_selected(group.write) ? std::min(group.fence_end, now) : group.fence_end;
    }
  }
}

void History::unfence_writes(absl::FunctionRef<bool(Tick)> is_selected) {
  for (Groups& groups : sectors_) {
    for (Group& group : groups) {
      group.fence_end = is_selected(group.write) ? kNever : group.fence_end;
    }
  }
}

void History::remove_overwritten_groups(Groups& groups) const {
  const Tick oldest_read = pending_reads_.empty() ? kNever : *pending_reads_.begin();
  const auto removed = std::ranges::remove_if(
      groups, [&](const Group& group) { return group.overwrite_end < oldest_read; });
  groups.erase(removed.begin(), removed.end());
}

Tick History::start_read() { return *pending_reads_.insert(take_tick()).first; }

bool History::can_explain(const Groups& groups, const Group& group, Tick read, Tick now) {
  const Tick latest_start = std::max(group.latest_start, read);
  const Tick earliest_end = std::min(group.earliest_end, now);
  return read < std::min(group.overwrite_end, group.fence_end) &&
         std::ranges::none_of(
             groups,
             [&](const Group& other) {
               return &other != &group && earliest_end < other.latest_start &&
                      other.earliest_end < latest_start;
             });
}

Status History::check_value(Tick read, std::uint64_t sector, Tick value) {
  const Tick now = take_tick();
  Groups& groups = sectors_[sector];
  Group* match = nullptr;
  int match_count = 0;
  for (Group& group : groups) {
    if (match_count < 2 && group.value == value && can_explain(groups, group, read, now)) {
      match = &group;
      ++match_count;
    }
  }
  if (match == nullptr) {
    std::string candidates;
    for (const Group& group : groups) {
      candidates += fmt::format(" (write={} value={} latest_start={} earliest_end={})", group.write,
                                group.value, group.latest_start, group.earliest_end);
    }
    return make_error(ErrorCode::kCorruption, "read={} of sector={} returned value={}; writes:{}",
                      read, sector, value, candidates);
  }
  if (match_count > 1) {
    // Whichever zeroing write it has seen, that one follows the data that preceded the read.
    for (Group& group : groups) {
      if (group.value != value && group.earliest_end < read) {
        group.overwrite_end = std::min(group.overwrite_end, now);
      }
    }
    return {};
  }
  match->latest_start = std::max(match->latest_start, read);
  match->earliest_end = std::min(match->earliest_end, now);
  return {};
}

}  // namespace catena::sim
