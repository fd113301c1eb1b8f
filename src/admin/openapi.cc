#include "admin/openapi.h"

#include <absl/strings/ascii.h>
#include <google/protobuf/descriptor.h>

#include "admin/api_routes.h"
#include "admin/message_json.h"
#include "config/api/request_target.h"

namespace catena {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::FieldDescriptor;

constexpr const char* kDocumentTemplate = R"({
  "openapi": "3.1.0",
  "info": {"title": "Catena admin API", "version": "1"},
  "security": [{"adminToken": []}],
  "paths": {},
  "components": {
    "securitySchemes": {"adminToken": {"type": "http", "scheme": "bearer"}},
    "responses": {
      "Error": {
        "description": "307: repeat the request at Location, the leader. 503: it had no effect; repeat it after Retry-After. 504: it may have taken effect.",
        "content": {"application/json": {"schema": {
          "type": "object",
          "required": ["code", "message"],
          "properties": {"code": {"type": "string"}, "message": {"type": "string"}}
        }}}
      }
    },
    "schemas": {}
  }
})";

Json describe_message(const Descriptor& message, Json& schemas);

Json describe_value(const FieldDescriptor& field, Json& schemas) {
  switch (field.cpp_type()) {
    case FieldDescriptor::CPPTYPE_UINT64:
      return {{"type", "integer"}, {"minimum", 0}};
    case FieldDescriptor::CPPTYPE_DOUBLE:
      return {{"type", "number"}};
    case FieldDescriptor::CPPTYPE_BOOL:
      return {{"type", "boolean"}};
    case FieldDescriptor::CPPTYPE_STRING:
      return {{"type", "string"}};
    default:
      return describe_message(*field.message_type(), schemas);
  }
}

Json describe_field(const FieldDescriptor& field, Json& schemas) {
  if (field.is_map()) {
    return {{"type", "object"},
            {"additionalProperties", describe_value(*field.message_type()->map_value(), schemas)}};
  }
  Json schema = describe_value(field, schemas);
  if (field.has_optional_keyword() && field.message_type() != nullptr) {
    return {{"anyOf", Json::array({schema, Json{{"type", "null"}}})}};
  }
  if (field.has_optional_keyword()) {
    schema["type"] = Json::array({schema["type"], "null"});
  }
  return field.is_repeated() ? Json{{"type", "array"}, {"items", schema}} : schema;
}

// Adds a response's message to `schemas` and returns a reference to it.
Json describe_message(const Descriptor& message, Json& schemas) {
  Json schema{{"type", "object"}, {"required", Json::array()}, {"properties", Json::object()}};
  for (int index = 0; index < message.field_count(); ++index) {
    const FieldDescriptor& field = *message.field(index);
    schema["required"].push_back(field.name());
    schema["properties"][field.name()] = describe_field(field, schemas);
  }
  const std::string name = message.full_name().substr(message.file()->package().size() + 1);
  schemas[name] = schema;
  return {{"$ref", "#/components/schemas/" + name}};
}

Json wrap_content(const Json& schema) { return {{kJsonMediaType, {{"schema", schema}}}}; }

const Descriptor& get_field_type(const Descriptor& message, std::string_view field) {
  return *message.FindFieldByName(std::string(field))->message_type();
}

Json describe_route(const ApiRoute& route, Json& schemas) {
  Json operation{{"operationId", route.operation}, {"summary", route.summary}};
  const Descriptor& request = get_field_type(*admin::Request::descriptor(), route.operation);
  Json body_fields = Json::object();
  for (int index = 0; index < request.field_count(); ++index) {
    const std::string& name = request.field(index)->name();
    const Json schema = describe_field(*request.field(index), schemas);
    const bool is_in_path = route.is_path_field(name);
    if (is_in_path || !route.has_body()) {
      operation["parameters"].push_back({{"name", name},
                                         {"in", is_in_path ? "path" : "query"},
                                         {"required", is_in_path},
                                         {"schema", schema}});
    } else {
      body_fields[name] = schema;
    }
  }
  if (route.method != "GET") {
    operation["parameters"].push_back({{"name", kIdempotencyHeader},
                                       {"in", "header"},
                                       {"required", false},
                                       {"schema", {{"type", "string"}}}});
  }
  admin::Request example;
  admin::Request::GetReflection()->MutableMessage(
      &example, admin::Request::GetDescriptor()->FindFieldByName(std::string(route.operation)));
  if (config::find_request_target(example)) {
    operation["parameters"].push_back({{"name", kExpectedIdHeader},
                                       {"in", "header"},
                                       {"required", false},
                                       {"schema", {{"type", "integer"}}}});
  }
  if (!body_fields.empty()) {
    operation["requestBody"]["content"] = wrap_content(
        {{"type", "object"}, {"additionalProperties", false}, {"properties", body_fields}});
  }
  const Descriptor& result = get_field_type(*admin::Response::descriptor(), route.result);
  operation["responses"]["200"] = {{"description", "Success"},
                                   {"content", wrap_content(describe_message(result, schemas))}};
  operation["responses"]["default"]["$ref"] = "#/components/responses/Error";
  return operation;
}

}  // namespace

std::string format_openapi_description() {
  Json document = Json::parse(kDocumentTemplate);
  for (const ApiRoute& route : get_api_routes()) {
    const Json operation = describe_route(route, document["components"]["schemas"]);
    document["paths"][std::string(route.path)][absl::AsciiStrToLower(std::string(route.method))] =
        operation;
  }
  return format_json(document, 2) + "\n";
}

}  // namespace catena
