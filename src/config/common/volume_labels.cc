#include "config/common/volume_labels.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <map>

#include "base/assign_or_return.h"
#include "config/common/admin_operation.h"

namespace catena::config {
namespace {

// The labels are part of the record, which every chain change commits.
constexpr std::size_t kMaxLabelCount = 16;
constexpr std::size_t kMaxLabelBytes = 1024;

}  // namespace

std::pair<std::string, std::string> split_label(const std::string& label) {
  return absl::StrSplit(label, absl::MaxSplits('=', 1));
}

Result<Labels> change_labels(const Labels& labels, const Labels& added,
                             const Labels& removed_keys) {
  std::map<std::string, std::string> values;
  for (const std::string& label : labels) {
    values.insert(split_label(label));
  }
  for (const std::string& key : removed_keys) {
    CATENA_RETURN_IF_ERROR(validate_name("label", key));
    values.erase(key);
  }
  for (const std::string& label : added) {
    const auto [key, value] = split_label(label);
    CATENA_RETURN_IF_ERROR(validate_name("label", key));
    if (!label.contains('=') || std::ranges::any_of(value, absl::ascii_iscntrl)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "invalid label {}: expected KEY=VALUE without control characters",
                        quote_text(label));
    }
    values[key] = value;
  }
  Labels result;
  std::size_t byte_count = 0;
  for (const auto& [key, value] : values) {
    byte_count += (*result.Add() = fmt::format("{}={}", key, value)).size();
  }
  if (values.size() > kMaxLabelCount || byte_count > kMaxLabelBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} labels of {} bytes exceed a volume's limit of {} labels and {} bytes",
                      values.size(), byte_count, kMaxLabelCount, kMaxLabelBytes);
  }
  return result;
}

bool has_label(const Labels& labels, std::string_view selector) {
  return selector.empty() || std::ranges::any_of(labels, [selector](std::string_view label) {
           return label == selector || label.substr(0, label.find('=')) == selector;
         });
}

}  // namespace catena::config
