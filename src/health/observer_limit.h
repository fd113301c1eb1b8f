#pragma once

#include <array>
#include <cstddef>

#include "base/clock.h"
#include "base/ids.h"

namespace catena {

// Selects the observers that may probe a server repeatedly. A late server of a large zone has
// hundreds, and their probes would outnumber its requests. A verdict needs two.
class ObserverLimit {
 public:
  static constexpr std::size_t kMaxObserverCount = 16;

  // Records a probe of `observer`, and returns whether that is selected. It then stays selected
  // until it has sent no probe for kEvidenceLifetime.
  bool admit_observer(NodeId observer, TimePoint now);

 private:
  struct Entry {
    NodeId observer = NodeId::kNone;
    TimePoint expiry_time = TimePoint::min();
  };

  std::array<Entry, kMaxObserverCount> entries_;
};

}  // namespace catena
