#include "store/overlay_snapshot.h"

#include "base/probe.h"

namespace catena {

void OverlaySnapshot::prepare_replacement(Interval range) {
  for (auto entry = overlay_.lower_bound(range.begin);
       entry != overlay_.end() && entry->get_begin() < range.end; ++entry) {
    if (is_pending(*entry)) {
      count_probe("store.overlay_entry_saved");
      saved_entries_.push_back(*entry);
    }
    if (entry->get_begin() < range.begin) {
      new_begins_.insert(entry->get_begin());
    }
    if (entry->get_end() > range.end) {
      new_begins_.insert(range.end);
    }
  }
  new_begins_.insert(range.begin);
}

std::vector<MapEntry> OverlaySnapshot::take_entries(std::size_t max_count) {
  std::vector<MapEntry> entries;
  auto entry = overlay_.lower_bound(cursor_);
  for (; max_count != 0 && entry != overlay_.end(); --max_count, ++entry) {
    if (is_pending(*entry)) {
      entries.push_back(*entry);
    }
    cursor_ = entry->get_end();
  }
  if (entry == overlay_.end()) {
    cursor_ = kMaxVolumeBlockCount;
  }
  for (; max_count != 0 && !saved_entries_.empty(); --max_count) {
    entries.push_back(saved_entries_.back());
    saved_entries_.pop_back();
  }
  return entries;
}

}  // namespace catena
