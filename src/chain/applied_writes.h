#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "chain/record.h"

namespace catena {

// Which writes of one session token are in the log, so that a resent one takes effect once. It is
// stored as it is laid out in memory.
struct AppliedWrites {
  std::uint64_t token = 0;
  std::uint64_t watermark = 0;
  // Bit `number % kRequestWindow` is set if the request `number`, above the watermark, was applied.
  std::array<std::uint64_t, kRequestWindow / 64> bits{};

  // Also true at or below the watermark, where the gateway has its final reply.
  [[nodiscard]] bool contains(const RecordTag& tag) const {
    const std::uint64_t number = tag.request_number;
    return tag.session_token == token &&
           (number <= watermark || (number - watermark <= kRequestWindow &&
                                    (bits[get_word_index(number)] & get_bit_mask(number)) != 0));
  }

  // A write with another token replaces the content.
  void add(const RecordTag& tag) {
    if (tag.session_token != token || tag.watermark >= watermark + kRequestWindow) {
      *this = {.token = tag.session_token, .watermark = tag.watermark};
    }
    while (watermark < tag.watermark) {
      ++watermark;
      bits[get_word_index(watermark)] &= ~get_bit_mask(watermark);
    }
    bits[get_word_index(tag.request_number)] |= get_bit_mask(tag.request_number);
  }

 private:
  static std::size_t get_word_index(std::uint64_t number) { return number % kRequestWindow / 64; }
  static std::uint64_t get_bit_mask(std::uint64_t number) {
    return std::uint64_t{1} << (number % 64);
  }
};

}  // namespace catena
