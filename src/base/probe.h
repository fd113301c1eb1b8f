#pragma once

#include <cstdint>
#include <map>
#include <string_view>

namespace catena {

// Counts of the rare branches that this thread has taken, by name. The simulator prints them to
// show which paths its seeds exercised, and the processes export them as metrics.
inline std::map<std::string_view, std::uint64_t>& get_probe_counts() {
  thread_local std::map<std::string_view, std::uint64_t> counts;
  return counts;
}

// `name` must be a string literal of the form "component.event".
inline void count_probe(std::string_view name) { ++get_probe_counts()[name]; }

}  // namespace catena
