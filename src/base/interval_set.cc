#include "base/interval_set.h"

#include <algorithm>

namespace catena {

IntervalSet::IntervalSet(std::initializer_list<Interval> intervals) {
  for (const Interval interval : intervals) {
    add(interval);
  }
}

void IntervalSet::add(Interval interval) {
  if (interval.begin >= interval.end) {
    return;
  }
  const auto first = std::ranges::lower_bound(intervals_, interval.begin, {}, &Interval::end);
  const auto last = std::ranges::upper_bound(intervals_, interval.end, {}, &Interval::begin);
  if (first != last) {
    interval = {std::min(interval.begin, first->begin), std::max(interval.end, (last - 1)->end)};
  }
  intervals_.insert(intervals_.erase(first, last), interval);
}

void IntervalSet::remove(Interval interval) {
  if (!overlaps(interval)) {
    return;
  }
  const auto first = std::ranges::upper_bound(intervals_, interval.begin, {}, &Interval::end);
  const auto last = std::ranges::lower_bound(intervals_, interval.end, {}, &Interval::begin);
  const Interval before{first->begin, interval.begin};
  const Interval after{interval.end, (last - 1)->end};
  intervals_.erase(first, last);
  add(before);
  add(after);
}

void IntervalSet::remove_all(const IntervalSet& other) {
  for (const Interval interval : other.intervals_) {
    remove(interval);
  }
}

IntervalSet IntervalSet::intersect(const IntervalSet& other) const {
  IntervalSet difference = *this;
  difference.remove_all(other);
  IntervalSet intersection = *this;
  intersection.remove_all(difference);
  return intersection;
}

bool IntervalSet::contains_interval(Interval interval) const {
  const auto first = std::ranges::lower_bound(intervals_, interval.end, {}, &Interval::end);
  return first != intervals_.end() && first->begin <= interval.begin;
}

std::uint64_t IntervalSet::count_values() const {
  std::uint64_t count = 0;
  for (const Interval interval : intervals_) {
    count += interval.end - interval.begin;
  }
  return count;
}

bool IntervalSet::overlaps(Interval interval) const {
  const auto first = std::ranges::upper_bound(intervals_, interval.begin, {}, &Interval::end);
  return interval.begin < interval.end && first != intervals_.end() && first->begin < interval.end;
}

}  // namespace catena
