#include "health/observer_limit.h"

#include <algorithm>

#include "health/report_timing.h"

namespace catena {

bool ObserverLimit::admit_observer(NodeId observer, TimePoint now) {
  auto* entry = std::ranges::find(entries_, observer, &Entry::observer);
  if (entry == entries_.end()) {
    entry = std::ranges::min_element(entries_, {}, &Entry::expiry_time);
    if (entry->expiry_time > now) {
      return false;
    }
  }
  *entry = {observer, now + kEvidenceLifetime};
  return true;
}

}  // namespace catena
