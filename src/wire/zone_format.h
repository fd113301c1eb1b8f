#pragma once

#include <algorithm>
#include <cstdint>

namespace catena {

// The zone's format selects what nodes may send and commit. It rises once every node supports the
// next one, and never falls. Nodes learn of that at different times, so each accepts the messages
// of every format that it supports. See docs/wire-format.md#the-format-gate.
enum class Format : std::uint8_t { k2 = 2, k3 = 3, k4 = 4 };

inline constexpr Format kMaxFormat = Format::k4;

// Converts a field of a message or record. Version 0.2.1 sets none of these fields.
constexpr Format to_format(std::uint32_t field) {
  return static_cast<Format>(std::clamp<std::uint32_t>(field, 2, UINT8_MAX));
}

constexpr std::uint32_t to_number(Format format) { return static_cast<std::uint32_t>(format); }

}  // namespace catena
