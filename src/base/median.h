#pragma once

#include <algorithm>
#include <vector>

namespace catena {

// Returns the lower of two middle values, and a zero value for no `values`.
template <typename Value>
Value find_median(std::vector<Value> values) {
  if (values.empty()) {
    return {};
  }
  const auto median = values.begin() + ((std::ssize(values) - 1) / 2);
  std::ranges::nth_element(values, median);
  return *median;
}

}  // namespace catena
