#pragma once

#include <google/protobuf/message.h>

#include <nlohmann/json.hpp>
#include <string>

namespace catena {

using Json = nlohmann::ordered_json;

// Unlike Protobuf's own JSON mapping, writes 64-bit integers as numbers and includes every field.
// An optional field that is not set is null.
Json convert_to_json(const google::protobuf::Message& message);

// For a message that consists of one oneof of messages. Returns the field that is set, or nullptr.
const google::protobuf::FieldDescriptor* get_selected_field(
    const google::protobuf::Message& message);
// Converts that field, or returns an empty object.
Json convert_selected_field(const google::protobuf::Message& message);

// Replaces invalid UTF-8 instead of throwing. A negative `indent` gives one line.
std::string format_json(const Json& value, int indent = -1);

}  // namespace catena
