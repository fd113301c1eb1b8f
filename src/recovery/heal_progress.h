#pragma once

#include <cstdint>
#include <optional>

#include "recovery/heal_deadline.h"
#include "recovery/zone.h"

namespace catena::recovery {

// Measures the rate of recovery, to report a heal deadline that is out of reach before it passes.
class HealProgress {
 public:
  HealProgress(const Zone& zone, const HealDeadline& deadline) : zone_(zone), deadline_(deadline) {}

  // No progress is expected before the hold-downs end.
  void update(const RecoveryStatus& status);
  // Returns a problem if the latest rate would miss the deadline, with a volume that it concerns.
  [[nodiscard]] std::optional<Advice> find_delay(const RecoveryStatus& status) const;

 private:
  struct Work {
    double volume_count = 0;
    double byte_count = 0;
  };

  [[nodiscard]] Work get_remaining_work(const RecoveryStatus& status) const;

  const Zone& zone_;
  const HealDeadline& deadline_;
  std::optional<TimePoint> sample_time_;
  Work sampled_work_;
  std::optional<Work> work_per_second_;
};

}  // namespace catena::recovery
