#pragma once

#include <fmt/format.h>

#include <compare>
#include <cstdint>
#include <functional>
#include <limits>

namespace catena {

// A 64-bit unsigned integer that can be neither assigned to nor compared with one of another `Tag`.
// It converts to and from a plain integer, because Protobuf fields and intervals hold those.
template <typename Tag>
class TaggedInteger {
 public:
  constexpr TaggedInteger() = default;
  // NOLINTNEXTLINE(google-explicit-constructor)
  constexpr TaggedInteger(std::uint64_t value) : value_(value) {}
  template <typename OtherTag>
  explicit TaggedInteger(TaggedInteger<OtherTag>) = delete;

  // NOLINTNEXTLINE(google-explicit-constructor)
  constexpr operator std::uint64_t() const { return value_; }

  constexpr TaggedInteger& operator+=(std::uint64_t count) { return *this = value_ + count; }
  constexpr TaggedInteger& operator-=(std::uint64_t count) { return *this = value_ - count; }
  constexpr TaggedInteger& operator++() { return *this += 1; }
  constexpr TaggedInteger& operator--() { return *this -= 1; }
  constexpr TaggedInteger operator++(int) { return value_++; }
  constexpr TaggedInteger operator--(int) { return value_--; }

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, TaggedInteger integer) {
    return Hash::combine(std::move(hash), integer.value_);
  }

 private:
  std::uint64_t value_ = 0;
};

template <typename Left, typename Right>
  requires(!std::same_as<Left, Right>)
bool operator==(TaggedInteger<Left>, TaggedInteger<Right>) = delete;
template <typename Left, typename Right>
  requires(!std::same_as<Left, Right>)
std::strong_ordering operator<=>(TaggedInteger<Left>, TaggedInteger<Right>) = delete;

}  // namespace catena

template <typename Tag>
struct fmt::formatter<catena::TaggedInteger<Tag>> : fmt::formatter<std::uint64_t> {};

template <typename Tag>
struct std::hash<catena::TaggedInteger<Tag>> : std::hash<std::uint64_t> {};

template <typename Tag>
struct std::numeric_limits<catena::TaggedInteger<Tag>> : std::numeric_limits<std::uint64_t> {};
