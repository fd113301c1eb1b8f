#pragma once

#include <cstdint>
#include <initializer_list>
#include <vector>

namespace catena {

// The integers from `begin` up to but excluding `end`.
struct Interval {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;

  [[nodiscard]] bool overlaps(Interval other) const {
    return begin < other.end && other.begin < end;
  }
  bool operator==(const Interval&) const = default;
};

// A set of integers as sorted, disjoint, non-adjacent intervals. Intended for few intervals.
class IntervalSet {
 public:
  IntervalSet() = default;
  IntervalSet(std::initializer_list<Interval> intervals);

  void add(Interval interval);
  void remove(Interval interval);
  void remove_all(const IntervalSet& other);

  [[nodiscard]] IntervalSet intersect(const IntervalSet& other) const;
  [[nodiscard]] bool overlaps(Interval interval) const;
  [[nodiscard]] bool contains(std::uint64_t value) const { return overlaps({value, value + 1}); }
  [[nodiscard]] bool contains_interval(Interval interval) const;
  [[nodiscard]] std::uint64_t count_values() const;
  [[nodiscard]] bool empty() const { return intervals_.empty(); }
  [[nodiscard]] const std::vector<Interval>& get_intervals() const { return intervals_; }
  bool operator==(const IntervalSet&) const = default;

 private:
  std::vector<Interval> intervals_;
};

}  // namespace catena
