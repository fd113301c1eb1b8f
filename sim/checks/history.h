#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <limits>
#include <set>
#include <vector>

#include "base/error.h"
#include "base/interval_set.h"

namespace catena::sim {

// The position of an event in the history of one volume. It also identifies the operation that
// started there.
using Tick = std::uint32_t;

// Checks online that the sectors of one volume are linearizable registers.
//
// A write and the reads that return its value form a group. One group must precede another if any
// of its operations ended before one of the other's started, and the history of a sector is
// linearizable exactly if no two groups must precede each other. Zeroing writes share one value,
// so a read of zeroes that several of them can explain joins no group. It still ends the data that
// preceded it, but the checker may take one such write for two.
class History {
 public:
  static constexpr Tick kZeroValue = 0;

  explicit History(std::uint64_t sector_count);

  // The value of a write that is not a zeroing one is the returned tick. A write that is never
  // finished may take effect at any later time.
  Tick start_write(Interval sectors, bool is_zeroing);
  // Records the acknowledgement. The unfinished writes that `is_fenced` selects can no longer take
  // effect after this one.
  void finish_write(Tick write, Interval sectors, absl::FunctionRef<bool(Tick)> is_fenced);
  // Reads of `sectors` that start from now on may not return the writes that `is_selected` selects,
  // until unfence_writes selects them.
  void fence_writes(Interval sectors, absl::FunctionRef<bool(Tick)> is_selected);
  void unfence_writes(absl::FunctionRef<bool(Tick)> is_selected);

  // Records a write that gives each sector the value of an earlier one, and ends at once.
  void restore_values(const std::vector<Tick>& values);
  Tick start_read();
  // Fails if no linearization lets `read` return `value` for `sector`.
  [[nodiscard]] Status check_value(Tick read, std::uint64_t sector, Tick value);
  // Follows the read's check_value calls, also if it failed or was abandoned.
  void finish_read(Tick read) { pending_reads_.erase(read); }

  Tick take_tick() { return ++tick_; }

 private:
  static constexpr Tick kNever = std::numeric_limits<Tick>::max();

  struct Group {
    Tick write = 0;
    Tick value = kZeroValue;
    Tick latest_start = 0;
    Tick earliest_end = kNever;
    Tick overwrite_end = kNever;  // No read that starts later may return this group's value.
    Tick fence_end = kNever;      // The same, but revocable.
  };
  using Groups = absl::InlinedVector<Group, 4>;

  static bool can_explain(const Groups& groups, const Group& group, Tick read, Tick now);
  void remove_overwritten_groups(Groups& groups) const;

  Tick tick_ = 0;
  std::vector<Groups> sectors_;
  std::set<Tick> pending_reads_;
};

}  // namespace catena::sim
