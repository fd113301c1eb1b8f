#include "admin/message_json.h"

#include <google/protobuf/descriptor.h>

#include <map>

#include "base/check.h"

namespace catena {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

// Converts element `index` of a repeated field, or else the field's only value.
Json convert_value(const Message& message, const FieldDescriptor* field, int index = 0) {
  const auto& reflection = *message.GetReflection();
  const bool is_repeated = field->is_repeated();
  switch (field->cpp_type()) {
    case FieldDescriptor::CPPTYPE_UINT64:
      return is_repeated ? reflection.GetRepeatedUInt64(message, field, index)
                         : reflection.GetUInt64(message, field);
    case FieldDescriptor::CPPTYPE_DOUBLE:
      return is_repeated ? reflection.GetRepeatedDouble(message, field, index)
                         : reflection.GetDouble(message, field);
    case FieldDescriptor::CPPTYPE_BOOL:
      return is_repeated ? reflection.GetRepeatedBool(message, field, index)
                         : reflection.GetBool(message, field);
    case FieldDescriptor::CPPTYPE_STRING:
      return is_repeated ? reflection.GetRepeatedString(message, field, index)
                         : reflection.GetString(message, field);
    default:
      CATENA_CHECK(field->message_type() != nullptr, "the field {} has the unsupported type {}",
                   field->full_name(), field->type_name());
      return convert_to_json(is_repeated ? reflection.GetRepeatedMessage(message, field, index)
                                         : reflection.GetMessage(message, field));
  }
}

Json convert_field(const Message& message, const FieldDescriptor* field) {
  const auto& reflection = *message.GetReflection();
  if (!field->is_repeated()) {
    const bool is_absent = field->has_optional_keyword() && !reflection.HasField(message, field);
    return is_absent ? Json() : convert_value(message, field);
  }
  Json values = Json::array();
  for (int index = 0; index < reflection.FieldSize(message, field); ++index) {
    values.push_back(convert_value(message, field, index));
  }
  if (!field->is_map()) {
    return values;
  }
  std::map<std::string, Json> entries;
  for (Json& entry : values) {
    entries[entry["key"]] = std::move(entry["value"]);
  }
  return entries;
}

}  // namespace

Json convert_to_json(const Message& message) {
  const auto& descriptor = *message.GetDescriptor();
  Json::object_t object;
  object.reserve(descriptor.field_count());
  for (int index = 0; index < descriptor.field_count(); ++index) {
    const FieldDescriptor* field = descriptor.field(index);
    object.emplace_back(field->name(), convert_field(message, field));
  }
  return object;
}

const FieldDescriptor* get_selected_field(const Message& message) {
  return message.GetReflection()->GetOneofFieldDescriptor(message,
                                                          message.GetDescriptor()->oneof_decl(0));
}

Json convert_selected_field(const Message& message) {
  const auto* field = get_selected_field(message);
  return field == nullptr ? Json::object()
                          : convert_to_json(message.GetReflection()->GetMessage(message, field));
}

std::string format_json(const Json& value, int indent) {
  return value.dump(indent, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace);
}

}  // namespace catena
