#pragma once

#include <cstdint>
#include <initializer_list>
#include <iterator>
#include <random>

#include "base/clock.h"

namespace catena::sim {

// A seeded generator. It avoids the standard distributions, whose results differ between library
// implementations, so that a seed replays on any machine.
class Random {
 public:
  explicit Random(std::uint64_t seed) : engine_(seed) {}

  std::uint64_t draw_bits() { return engine_(); }
  // Requires bound > 0.
  std::uint64_t draw_below(std::uint64_t bound) { return draw_bits() % bound; }
  // Both limits are included.
  std::uint64_t draw_between(std::uint64_t minimum, std::uint64_t maximum) {
    return minimum + draw_below(maximum - minimum + 1);
  }
  Duration draw_duration(Duration minimum, Duration maximum) {
    return Duration(draw_between(minimum.count(), maximum.count()));
  }
  // Returns a number from 0 up to but excluding 1.
  double draw_fraction() { return static_cast<double>(draw_bits() >> 11U) * 0x1p-53; }
  bool draw_chance(double probability) { return draw_fraction() < probability; }

  // Requires a nonempty range.
  template <typename Range>
  auto& draw_element(Range& range) {
    return *std::next(std::begin(range), static_cast<std::ptrdiff_t>(draw_below(std::size(range))));
  }
  template <typename Value>
  Value draw_choice(std::initializer_list<Value> choices) {
    return draw_element(choices);
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace catena::sim
