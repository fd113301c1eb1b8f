#include "store/layer_layout.h"

#include <algorithm>
#include <span>

namespace catena {
namespace {

struct EncodedLayout {
  LogIndex index;
  std::uint16_t snapshot_count;
  std::uint16_t discarded_interval_count;
  std::uint32_t has_parent;
};
static_assert(sizeof(EncodedLayout) == 16);

// Returns the rule that `layout` breaks, or null.
const char* find_malformed_field(const LayerLayout& layout) {
  const std::vector<LogIndex>& snapshots = layout.snapshot_indexes;
  const std::vector<Interval>& discarded = layout.discarded_versions.get_intervals();
  if (snapshots.size() > kMaxSnapshotCount || discarded.size() > kMaxDiscardedIntervalCount) {
    return "it has too many snapshots or discarded intervals";
  }
  if (std::ranges::adjacent_find(snapshots, std::greater_equal()) != snapshots.end() ||
      (!snapshots.empty() && (snapshots.front() == 0 || snapshots.back() > layout.index))) {
    return "its snapshots do not ascend from 1 to its index";
  }
  if (!discarded.empty() &&
      (discarded.front().begin < 2 || discarded.back().end > layout.index + 1)) {
    return "it discards a version outside the range from 2 to its index";
  }
  if (std::ranges::any_of(
          snapshots, [&](LogIndex index) { return layout.discarded_versions.contains(index); })) {
    return "it discards the record of one of its snapshots";
  }
  return nullptr;
}

// Returns the rule that the change breaks, or null.
const char* find_impossible_change(const LayerLayout& previous, LogIndex commit_index,
                                   const LayerLayout& next) {
  if (commit_index == 0 || next == previous) {
    return nullptr;
  }
  if (next.index <= commit_index) {
    return "its record is already committed";
  }
  if (next.has_parent && !previous.has_parent) {
    return "it gives a parent to a replica with committed records";
  }
  if (std::ranges::any_of(next.snapshot_indexes, [&](LogIndex index) {
        return index <= commit_index && !previous.has_view(index);
      })) {
    return "it adds a snapshot whose record is already committed";
  }
  for (const LogIndex view_index : previous.list_views()) {
    const IntervalSet versions =
        previous.get_layer_versions(view_index).intersect({{1, commit_index + 1}});
    const IntervalSet discarded = versions.intersect(next.discarded_versions);
    if (!discarded.empty() && discarded != versions) {
      return "it discards only a part of a layer";
    }
  }
  return nullptr;
}

}  // namespace

bool LayerLayout::has_view(LogIndex view_index) const {
  return view_index == kLiveView || std::ranges::binary_search(snapshot_indexes, view_index);
}

Interval LayerLayout::get_layer_bounds(LogIndex version) const {
  const auto last = std::ranges::lower_bound(snapshot_indexes, version);
  return {last == snapshot_indexes.begin() ? kVersionRange.begin : *std::prev(last) + 1,
          last == snapshot_indexes.end() ? kVersionRange.end : *last + 1};
}

IntervalSet LayerLayout::get_layer_versions(LogIndex version) const {
  IntervalSet versions{get_layer_bounds(version)};
  versions.remove_all(discarded_versions);
  return versions;
}

std::vector<LogIndex> LayerLayout::list_views() const {
  std::vector<LogIndex> views = snapshot_indexes;
  views.push_back(kLiveView);
  return views;
}

std::string LayerLayout::encode() const {
  const std::vector<Interval>& discarded = discarded_versions.get_intervals();
  const EncodedLayout header{index, static_cast<std::uint16_t>(snapshot_indexes.size()),
                             static_cast<std::uint16_t>(discarded.size()), has_parent ? 1U : 0U};
  std::string bytes(to_string_view(get_object_bytes(header)));
  bytes += to_string_view(std::as_bytes(std::span(snapshot_indexes)));
  bytes += to_string_view(std::as_bytes(std::span(discarded)));
  return bytes;
}

std::optional<LayerLayout> LayerLayout::decode(Buffer& bytes) {
  const auto header = bytes.take_value<EncodedLayout>();
  if (!header || bytes.size() < (header->snapshot_count * sizeof(LogIndex)) +
                                    (header->discarded_interval_count * sizeof(Interval))) {
    return std::nullopt;
  }
  LayerLayout layout{.index = header->index, .has_parent = header->has_parent != 0};
  for (std::size_t count = 0; count < header->snapshot_count; ++count) {
    layout.snapshot_indexes.push_back(bytes.take_value<LogIndex>().value_or(0));
  }
  for (std::size_t count = 0; count < header->discarded_interval_count; ++count) {
    layout.discarded_versions.add(bytes.take_value<Interval>().value_or(Interval()));
  }
  return layout;
}

Status validate_layout_change(const LayerLayout& previous, LogIndex previous_commit_index,
                              const LayerLayout& next, LogIndex next_commit_index) {
  const char* reason = find_malformed_field(next);
  if (next_commit_index < std::max(previous_commit_index, next.index) ||
      next_commit_index >= kLiveView) {
    reason = "the commit index falls, or is below the layout's index";
  } else if (reason == nullptr) {
    reason = find_impossible_change(previous, previous_commit_index, next);
  }
  if (reason != nullptr) {
    return make_error(ErrorCode::kInvalidArgument,
                      "layout with index={} at commit_index={} cannot follow that with index={} at "
                      "commit_index={}: {}",
                      next.index, next_commit_index, previous.index, previous_commit_index, reason);
  }
  return {};
}

}  // namespace catena
