#pragma once

#include <cstdint>
#include <optional>

#include "recovery/heal_deadline.h"
#include "recovery/zone.h"

namespace catena::recovery {

// Measures the rate of recovery, to withdraw a heal deadline that is out of reach.
class HealProgress {
 public:
  HealProgress(const Zone& zone, const HealDeadline& deadline, const CopyQueue& copies)
      : zone_(zone), deadline_(deadline), copies_(copies) {}

  // No progress is expected before the hold-downs end.
  void update(const RecoveryStatus& status);
  // Returns whether the deadline has been reached, or the latest rate would miss it.
  [[nodiscard]] bool is_too_slow(const RecoveryStatus& status) const;
  // Returns a problem if is_too_slow, with a volume that it concerns.
  [[nodiscard]] std::optional<Advice> find_delay(const RecoveryStatus& status) const;

 private:
  struct Work {
    double volume_count = 0;
    double byte_count = 0;
  };

  [[nodiscard]] Work get_remaining_work(const RecoveryStatus& status) const;

  const Zone& zone_;
  const HealDeadline& deadline_;
  const CopyQueue& copies_;
  std::optional<TimePoint> sample_time_;
  std::uint64_t sampled_verified_bytes_ = 0;
  Work sampled_work_;
  std::optional<Work> work_per_second_;
};

}  // namespace catena::recovery
