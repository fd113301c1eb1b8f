#include "base/units.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <absl/time/time.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <limits>
#include <optional>

#include "base/block.h"

namespace catena {
namespace {

constexpr std::string_view kSizePrefixes = "KMGTPE";
constexpr std::size_t kMaxFractionDigitCount = 18;

struct DurationUnit {
  std::array<std::string_view, 5> names;
  Duration length;
};

constexpr std::array<DurationUnit, 7> kDurationUnits = {{
    {{"ns", "nsec", "nanosecond", "nanoseconds"}, 1ns},
    {{"us", "µs", "usec", "microsecond", "microseconds"}, 1us},
    {{"ms", "msec", "millisecond", "milliseconds"}, 1ms},
    {{"s", "sec", "secs", "second", "seconds"}, 1s},
    {{"m", "min", "mins", "minute", "minutes"}, 1min},
    {{"h", "hr", "hrs", "hour", "hours"}, 1h},
    {{"d", "day", "days"}, 24h},
}};

std::string_view strip_whitespace(std::string_view text) {
  const auto stripped = absl::StripAsciiWhitespace({text.data(), text.size()});
  return {stripped.data(), stripped.size()};
}

std::string normalize_text(std::string_view text) {
  return absl::AsciiStrToLower(std::string(strip_whitespace(text)));
}

// Removes the first `length` characters of `text` and returns them without surrounding whitespace.
std::string_view take_prefix(std::string_view& text, std::size_t length) {
  const std::string_view prefix = text.substr(0, length);
  text.remove_prefix(prefix.size());
  return strip_whitespace(prefix);
}

std::string_view take_number(std::string_view& text) {
  return take_prefix(text, text.find_first_not_of("0123456789."));
}

// Returns the decimal `number` times `unit`, or nullopt if it is malformed or exceeds 63 bits.
std::optional<std::uint64_t> scale_decimal(std::string_view number, std::uint64_t unit) {
  std::string digits(number);
  __uint128_t divisor = 1;
  if (const std::size_t point = digits.find('.'); point != std::string::npos) {
    digits.erase(point, 1);
    if (digits.size() - point > kMaxFractionDigitCount) {
      return std::nullopt;
    }
    for (std::size_t index = point; index < digits.size(); ++index) {
      divisor *= 10;
    }
  }
  std::uint64_t mantissa = 0;
  const char* end = digits.data() + digits.size();
  const auto [parsed_end, error] = std::from_chars(digits.data(), end, mantissa);
  const __uint128_t value = static_cast<__uint128_t>(mantissa) * unit / divisor;
  if (error != std::errc{} || parsed_end != end ||
      value > static_cast<std::uint64_t>(std::numeric_limits<std::int64_t>::max())) {
    return std::nullopt;
  }
  return static_cast<std::uint64_t>(value);
}

std::optional<std::uint64_t> find_size_unit(std::string_view suffix) {
  if (suffix.empty() || suffix == "b" || suffix == "byte" || suffix == "bytes") {
    return 1;
  }
  const std::size_t index = kSizePrefixes.find(absl::ascii_toupper(suffix.front()));
  const std::string_view rest = suffix.substr(1);
  if (index == std::string_view::npos ||
      !(rest.empty() || rest == "b" || rest == "i" || rest == "ib")) {
    return std::nullopt;
  }
  return std::uint64_t{1} << (10 * (index + 1));
}

std::optional<std::uint64_t> parse_normalized_size(std::string_view text) {
  const std::string_view number = take_number(text);
  const std::optional<std::uint64_t> unit = find_size_unit(strip_whitespace(text));
  if (!unit || (*unit == 1 && number.contains('.'))) {
    return std::nullopt;
  }
  return scale_decimal(number, *unit);
}

std::optional<Duration> take_duration_term(std::string_view& text) {
  const std::string_view number = take_number(text);
  const std::string_view name = take_prefix(text, text.find_first_of("0123456789."));
  for (const DurationUnit& unit : kDurationUnits) {
    if (!name.empty() && std::ranges::find(unit.names, name) != unit.names.end()) {
      const std::optional<std::uint64_t> count = scale_decimal(number, unit.length.count());
      return count ? std::optional(Duration(*count)) : std::nullopt;
    }
  }
  return std::nullopt;
}

}  // namespace

Result<std::uint64_t> parse_size(std::string_view text) {
  if (const std::optional<std::uint64_t> size = parse_normalized_size(normalize_text(text))) {
    return *size;
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid size '{}': expected a size below 8E, such as 4096, 64M or 1.5GiB",
                    text);
}

Result<std::uint64_t> parse_rate(std::string_view text) {
  const std::string size_text(absl::StripSuffix(normalize_text(text), "/s"));
  if (const std::optional<std::uint64_t> rate = parse_normalized_size(size_text)) {
    return *rate;
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid rate '{}': expected bytes per second, such as 100M or 1GiB/s", text);
}

Result<Duration> parse_duration(std::string_view text) {
  const std::string normalized = normalize_text(text);
  Duration total{};
  if (normalized == "0") {
    return total;
  }
  for (std::string_view rest = normalized;;) {
    const std::optional<Duration> term = take_duration_term(rest);
    if (!term || *term > Duration::max() - total) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "invalid duration '{}': expected a number with a unit, such as 400ms, 30s, 10m or 1h30m",
          text);
    }
    total += *term;
    if (rest.empty()) {
      return total;
    }
  }
}

std::string format_size(std::uint64_t byte_count) {
  if (byte_count < kKiB) {
    return fmt::format("{} B", byte_count);
  }
  double value = static_cast<double>(byte_count) / kKiB;
  std::size_t index = 0;
  for (; value >= kKiB; ++index) {
    value /= kKiB;
  }
  return fmt::format("{:.{}g} {}iB", value, value < 999.5 ? 3 : 4, kSizePrefixes[index]);
}

std::string format_exact_size(std::uint64_t byte_count) {
  std::string suffix;
  for (std::size_t index = 0; byte_count != 0 && byte_count % kKiB == 0; ++index) {
    byte_count /= kKiB;
    suffix = kSizePrefixes[index];
  }
  return fmt::format("{}{}", byte_count, suffix);
}

std::string format_latency(double seconds) {
  if (seconds >= 100) {
    return fmt::format("{:.0f} s", seconds);
  }
  return seconds >= 0.9995 ? fmt::format("{:.3g} s", seconds)
                           : fmt::format("{:.3g} ms", 1000 * seconds);
}

std::string format_duration(Duration duration) {
  return absl::FormatDuration(absl::FromChrono(duration));
}

}  // namespace catena
