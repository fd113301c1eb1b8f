#include "config/common/admin_operation.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>

#include "base/truncate_text.h"

namespace catena {
namespace {

constexpr std::size_t kMaxNameLength = 128;

}  // namespace

Status validate_name(std::string_view kind, std::string_view name) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || character == '.' || character == '_' ||
           character == '-';
  };
  if (name.empty() || name.size() > kMaxNameLength || !absl::ascii_isalnum(name.front()) ||
      !std::ranges::all_of(name, is_allowed)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid {} name {}: expected 1 to {} letters, digits, '.', '_' or '-', "
                      "starting with a letter or digit",
                      kind, quote_text(name), kMaxNameLength);
  }
  return {};
}

std::string quote_text(std::string_view text) {
  return fmt::format("'{}'", absl::Utf8SafeCEscape(truncate_text(text, 2 * kMaxNameLength)));
}

}  // namespace catena
