#pragma once

#include <cstdint>

#include "wire/stamp.pb.h"

namespace catena {

// Stamps are ordered by the leader's term, and then by its count of seconds.
constexpr std::uint64_t make_stamp_value(std::uint64_t term, std::uint32_t tick) {
  return term << 32U | tick;
}

constexpr std::uint64_t get_stamp_term(std::uint64_t value) { return value >> 32U; }

// Returns whether the disk with `stamp` has taken the place of another in `term` or a later one.
inline bool is_replaced_since(const proto::DiskStamp& stamp, std::uint64_t term) {
  return stamp.replaced_end() != 0 && get_stamp_term(stamp.replaced_end()) >= term;
}

// Returns the verdict on a disk that holds the stamp `value`.
inline proto::Freshness check_stamp(std::uint64_t value, const proto::DiskStamp& recorded) {
  if (recorded.value() == 0 || (value != 0 && value < recorded.unrecorded_end())) {
    return proto::FRESHNESS_UNKNOWN;
  }
  const bool is_replaced_disk =
      recorded.replaced_begin() <= value && value < recorded.replaced_end();
  return value >= recorded.value() || is_replaced_disk ? proto::FRESH : proto::STALE;
}

// Returns whether `verdict` is further from FRESH than `current` is.
inline bool is_less_fresh(proto::Freshness verdict, proto::Freshness current) {
  return verdict != current && (current == proto::FRESH || verdict == proto::STALE);
}

}  // namespace catena
