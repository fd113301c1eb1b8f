#pragma once

#include <absl/strings/ascii.h>

#include <algorithm>
#include <filesystem>
#include <string>

#include "base/assign_or_return.h"
#include "base/file.h"

namespace catena {

inline constexpr std::size_t kMinAdminTokenLength = 16;

inline Result<std::string> load_admin_token(const std::filesystem::path& path) {
  CATENA_ASSIGN_OR_RETURN(std::string token, read_file(path));
  if (token.starts_with("\xEF\xBB\xBF")) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} starts with a UTF-8 byte order mark, expected only the admin token",
                      path.string());
  }
  absl::StripAsciiWhitespace(&token);
  if (token.size() < kMinAdminTokenLength || !std::ranges::all_of(token, absl::ascii_isgraph)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} must hold one admin token of at least {} printable characters",
                      path.string(), kMinAdminTokenLength);
  }
  return token;
}

}  // namespace catena
