#pragma once

#include <absl/container/btree_map.h>

#include <bit>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "base/check.h"
#include "store/map_entry.h"

namespace catena {

// A reference count per location, in one bit while it is at most 1. It is higher only while an
// entry moves between maps, and after recovery, when a checkpointed page still refers to a location
// that was released and reused.
// Memory is resident only up to the highest location that has had a reference.
class ReferenceCounts {
 public:
  static constexpr std::size_t kWordBits = 64;

  static constexpr std::size_t count_words(std::uint64_t location_count) {
    return (location_count + kWordBits - 1) / kWordBits;
  }

  // Reserves address space, so that later growth copies nothing.
  explicit ReferenceCounts(std::uint64_t location_count) {
    words_.reserve(count_words(location_count));
  }

  [[nodiscard]] bool contains(Location location) const {
    return (get_word(location / kWordBits) & get_mask(location)) != 0;
  }
  [[nodiscard]] std::uint64_t get_total() const { return total_; }
  [[nodiscard]] std::uint64_t get_word(std::size_t index) const {
    return index < words_.size() ? words_[index] : 0;
  }
  // The words after these are zero.
  [[nodiscard]] std::span<const std::uint64_t> get_words() const { return words_; }

  // Returns whether this is the first reference.
  bool add(Location location) {
    if (contains(location)) {
      ++total_;
      ++extra_counts_[location];
      return false;
    }
    add_word(location / kWordBits, get_mask(location));
    return true;
  }

  // Returns whether this was the last reference.
  bool remove(Location location) {
    CATENA_CHECK(contains(location), "location={} has no reference", location);
    --total_;
    if (const auto extra = extra_counts_.find(location); extra != extra_counts_.end()) {
      if (--extra->second == 0) {
        extra_counts_.erase(extra);
      }
      return false;
    }
    words_[location / kWordBits] &= ~get_mask(location);
    return true;
  }

  // Gives the locations of the set bits their first reference.
  void add_word(std::size_t index, std::uint64_t word) {
    if (index >= words_.size()) {
      words_.resize(index + 1);
    }
    total_ += std::popcount(word & ~words_[index]);
    words_[index] |= word;
  }

  // Requires that no location of the word has a second reference.
  void clear_word(std::size_t index) { total_ -= std::popcount(std::exchange(words_[index], 0)); }

  // Returns one element for each reference after the first.
  [[nodiscard]] std::vector<Location> list_extra_references() const;
  // Returns one element for each reference that `other` lacks.
  [[nodiscard]] std::vector<Location> subtract(const ReferenceCounts& other) const;

 private:
  static std::uint64_t get_mask(Location location) {
    return std::uint64_t{1} << (location % kWordBits);
  }

  std::vector<std::uint64_t> words_;
  absl::btree_map<Location, std::uint32_t> extra_counts_;
  std::uint64_t total_ = 0;
};

}  // namespace catena
