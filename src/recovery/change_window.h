#pragma once

#include <algorithm>
#include <cstdint>

#include "recovery/zone.h"

namespace catena::recovery {

// Limits the concurrent changes of chains without waiting I/O. The limit rises while changes finish
// quickly. Once they queue, more of them finish no sooner, and only delay guest I/O
// (journal/storm-latency.md).
class ChangeWindow {
 public:
  explicit ChangeWindow(const Zone& zone) : zone_(zone) {}

  // Returns the limit that holds however slow the changes are.
  static std::uint64_t get_min_limit(const Zone& zone) {
    return zone.settings.is_reflex_enabled
               ? zone.settings.max_chain_changes
               : std::min(zone.settings.max_chain_changes,
                          std::max<std::uint64_t>(zone.get_servers().size(), kSmallZoneLimit));
  }

  [[nodiscard]] std::uint64_t get_limit() const {
    return std::min(get_min_limit(zone_) + extra_count_, zone_.settings.max_chain_changes);
  }

  void record_change(Duration duration) {
    const std::uint64_t max_extra_count =
        subtract_saturating(std::min(kMaxChangesPerServer * zone_.get_servers().size(),
                                     zone_.settings.max_chain_changes),
                            get_min_limit(zone_));
    extra_count_ = duration <= kTargetDuration ? std::min(extra_count_ + 1, max_extra_count)
                                               : subtract_saturating(extra_count_, 1);
  }

  // Call it when no change is running, because earlier durations say nothing about the next fault.
  void reset() { extra_count_ = 0; }

 private:
  static constexpr std::uint64_t kSmallZoneLimit = 64;
  static constexpr std::uint64_t kMaxChangesPerServer = 5;
  static constexpr Duration kTargetDuration = 300ms;

  const Zone& zone_;
  std::uint64_t extra_count_ = 0;
};

}  // namespace catena::recovery
