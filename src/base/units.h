#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "base/error.h"

namespace catena {

// Parses a byte count such as "4096", "64M" or "1.5 GiB". Suffixes are binary and case-insensitive,
// so "1G", "1g", "1GB" and "1GiB" are equal. A fraction is rounded down to a whole byte.
Result<std::uint64_t> parse_size(std::string_view text);
// Parses a size with an optional "/s", as bytes per second.
Result<std::uint64_t> parse_rate(std::string_view text);
// Parses a non-negative duration such as "400ms", "1.5 s", "10min" or "1h30m". Only "0" may omit
// the unit.
Result<Duration> parse_duration(std::string_view text);

// Returns a rounded size for display, for example "1.5 GiB".
std::string format_size(std::uint64_t byte_count);
// Returns the shortest text that parse_size maps to `byte_count`, for example "1536M".
std::string format_exact_size(std::uint64_t byte_count);
// Returns three significant digits for display, for example "1.25 ms".
std::string format_latency(double seconds);
// Returns text that parse_duration maps to `duration`, for example "1m30s".
std::string format_duration(Duration duration);

}  // namespace catena
