#pragma once

#include <string>
#include <string_view>

namespace catena {

// Returns `text`, or if it exceeds `max_size` bytes, a prefix of at most that size and "...". The
// prefix ends between two UTF-8 characters.
inline std::string truncate_text(std::string_view text, std::size_t max_size) {
  if (text.size() <= max_size) {
    return std::string(text);
  }
  while (max_size != 0 && (static_cast<unsigned char>(text[max_size]) & 0xC0U) == 0x80U) {
    --max_size;
  }
  return std::string(text.substr(0, max_size)) + "...";
}

}  // namespace catena
