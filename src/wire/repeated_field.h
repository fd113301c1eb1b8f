#pragma once

#include <algorithm>

namespace catena {

// Removes the elements of a repeated Protobuf field that satisfy `predicate`. Returns whether any.
template <typename Field, typename Predicate>
bool erase_elements(Field& field, Predicate predicate) {
  const auto end = std::remove_if(field.begin(), field.end(), predicate);
  const bool has_match = end != field.end();
  field.erase(end, field.end());
  return has_match;
}

}  // namespace catena
