#include "store/reference_counts.h"

#include <algorithm>
#include <iterator>

namespace catena {

std::vector<Location> ReferenceCounts::list_extra_references() const {
  std::vector<Location> locations;
  for (const auto& [location, count] : extra_counts_) {
    locations.insert(locations.end(), count, location);
  }
  return locations;
}

std::vector<Location> ReferenceCounts::subtract(const ReferenceCounts& other) const {
  std::vector<Location> locations;
  std::ranges::set_difference(list_extra_references(), other.list_extra_references(),
                              std::back_inserter(locations));
  for (std::size_t index = 0; index < words_.size(); ++index) {
    for (std::uint64_t word = words_[index] & ~other.get_word(index); word != 0; word &= word - 1) {
      locations.push_back(static_cast<Location>((index * kWordBits) + std::countr_zero(word)));
    }
  }
  return locations;
}

}  // namespace catena
