#pragma once

#include <google/protobuf/repeated_field.h>

#include <string>
#include <string_view>

#include "base/error.h"

namespace catena::config {

using Labels = google::protobuf::RepeatedPtrField<std::string>;  // Each is KEY=VALUE.

// Returns `labels` without the `removed_keys` and with the `added` ones, sorted by key.
Result<Labels> change_labels(const Labels& labels, const Labels& added, const Labels& removed_keys);

// `selector` is KEY=VALUE, KEY for any value, or empty for any volume.
bool has_label(const Labels& labels, std::string_view selector);

std::pair<std::string, std::string> split_label(const std::string& label);

}  // namespace catena::config
