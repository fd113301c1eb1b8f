#pragma once

#include <span>
#include <string>
#include <string_view>

#include "base/error.h"
#include "config/admin.pb.h"
#include "http/message.h"

// The mapping between HTTP and config/admin.proto, from which the server, the client and the
// OpenAPI description all derive.
namespace catena {

inline constexpr const char* kJsonMediaType = "application/json";
// A client that accepts this type gets a successful response as a serialized admin::Response.
inline constexpr const char* kProtobufMediaType = "application/x-protobuf";
inline constexpr const char* kIdempotencyHeader = "catena-idempotency-key";
inline constexpr const char* kExpectedIdHeader = "catena-expected-id";

struct ApiRoute {
  std::string_view method;
  std::string_view path;       // A segment "{field}" holds that field of the request.
  std::string_view operation;  // A field of admin::Request.
  std::string_view result;     // A field of admin::Response.
  std::string_view summary;

  // The fields that are not in the path are in a JSON body, or else in the query.
  [[nodiscard]] bool has_body() const { return method != "GET" && method != "DELETE"; }
  [[nodiscard]] bool is_path_field(const std::string& field) const {
    return path.contains("{" + field + "}");
  }
};

std::span<const ApiRoute> get_api_routes();

// `request` must have an operation.
HttpRequest encode_api_request(const admin::Request& request);
// Fails with kNotFound for an unknown method and path, and otherwise with kInvalidArgument.
Result<admin::Request> decode_api_request(const HttpRequest& request);

HttpResponse encode_api_response(const admin::Response& response, std::string_view accepted_type);
HttpResponse encode_api_error(const Error& error);
Result<admin::Response> decode_api_response(const HttpResponse& response);

}  // namespace catena
