#include "admin/api_routes.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <google/protobuf/util/json_util.h>

#include <algorithm>
#include <array>
#include <memory>
#include <optional>
#include <vector>

#include "admin/message_json.h"
#include "base/assign_or_return.h"
#include "base/check.h"
#include "config/common/admin_operation.h"

namespace catena {
namespace {

constexpr auto kRoutes = std::to_array<ApiRoute>({
    {"GET", "/v1/status", "get_status", "status", "Get the state of the cluster"},
    {"GET", "/v1/top", "list_top", "top_list",
     "List the volumes, tenants or servers with the highest load"},
    {"GET", "/v1/usage", "list_usage", "usage_list", "List each tenant's usage"},
    {"GET", "/v1/volumes", "list_volumes", "volume_list", "List one page of volumes"},
    {"POST", "/v1/volumes", "create_volume", "created", "Create volumes"},
    {"GET", "/v1/volumes/{name}", "show_volume", "volume", "Get a volume"},
    {"PATCH", "/v1/volumes/{name}", "update_volume", "volume",
     "Grow a volume, or set its limits, labels or protection"},
    {"DELETE", "/v1/volumes/{name}", "delete_volume", "deleted", "Delete volumes"},
    {"POST", "/v1/volumes/{name}/complete", "complete_volume", "volume",
     "Give an incomplete volume its final name"},
    {"POST", "/v1/volumes/{name}/rename", "rename_volume", "volume",
     "Rename a volume that has no client"},
    {"POST", "/v1/volumes/{name}/attach", "attach_volume", "volume",
     "Release a volume's owner on another gateway, and outdate its earlier clients"},
    {"POST", "/v1/volumes/{name}/handover", "hand_over_volume", "handover",
     "Let the next write of a gateway's newest client acquire a volume"},
    {"PUT", "/v1/volumes/{name}/nvme-exports/{host}", "create_nvme_export", "nvme_export",
     "Export a volume to a host over NVMe/TCP"},
    {"DELETE", "/v1/volumes/{name}/nvme-exports/{host}", "delete_nvme_export", "empty",
     "Delete an NVMe export, and end its writes"},
    {"GET", "/v1/volumes/{name}/explanation", "explain_volume", "explanation",
     "Explain why a volume is slow, stalled or waiting"},
    {"GET", "/v1/volumes/{name}/position", "get_write_position", "write_position",
     "Get the number of bytes that have been written to a volume"},
    {"POST", "/v1/volumes/{name}/confirm", "confirm_witness", "empty",
     "Accept one restarted server as the only witness of a volume"},
    {"POST", "/v1/volumes/{name}/salvage", "salvage_volume", "salvage",
     "Report what a volume has lost, and continue it from what remains"},
    {"GET", "/v1/volumes/{name}/snapshots", "list_snapshots", "snapshot_list",
     "List a volume's snapshots"},
    {"POST", "/v1/volumes/{name}/snapshots", "create_snapshot", "snapshot", "Take a snapshot"},
    {"DELETE", "/v1/volumes/{name}/snapshots/{snapshot}", "delete_snapshot", "empty",
     "Delete a snapshot"},
    {"POST", "/v1/volumes/{name}/snapshots/{snapshot}/revert", "revert_snapshot", "reverted",
     "Discard all writes to a volume since a snapshot"},
    {"POST", "/v1/volumes/{name}/snapshots/{snapshot}/clone", "clone_volume", "created",
     "Create volumes that share a snapshot's data"},
    {"POST", "/v1/volumes/{name}/flatten", "flatten_volume", "volume",
     "Start to copy what a clone inherits into it"},
    {"GET", "/v1/servers", "list_servers", "server_list", "List the storage servers"},
    {"PUT", "/v1/servers/{server}", "add_server", "server", "Add or readmit a server"},
    {"POST", "/v1/servers/{server}/drain", "drain_server", "server",
     "Start to move every replica off a server"},
    {"POST", "/v1/servers/{server}/remove", "remove_server", "server",
     "Declare a server permanently lost"},
    {"POST", "/v1/servers/skip", "skip_servers", "skipped",
     "Resume restarted volumes without unreachable servers, which keep their replicas"},
    {"PUT", "/v1/servers/{server}/maintenance", "set_maintenance", "server",
     "Suppress or allow the replacement of a server"},
    {"DELETE", "/v1/gateways/{gateway}", "remove_gateway", "empty", "Forget a retired gateway"},
    {"GET", "/v1/tenants", "list_tenants", "tenant_list", "List the tenants"},
    {"PUT", "/v1/tenants/{name}", "set_tenant", "tenant", "Create a tenant or set its quota"},
    {"DELETE", "/v1/tenants/{name}", "delete_tenant", "empty", "Delete a tenant"},
    {"GET", "/v1/credentials", "list_credentials", "credential_list",
     "List the NBD credentials and their clients"},
    {"POST", "/v1/credentials", "add_credential", "tenant", "Add an NBD credential to a tenant"},
    {"DELETE", "/v1/credentials/{identity}", "revoke_credential", "empty", "Revoke a credential"},
    {"POST", "/v1/credentials/resume", "resume_credentials", "empty",
     "Resume credentials that a rebuild has suspended"},
    {"GET", "/v1/tokens", "list_tokens", "token_list", "List the API tokens"},
    {"POST", "/v1/tokens", "create_token", "token", "Add an API token"},
    {"DELETE", "/v1/tokens/{name}", "revoke_token", "empty", "Revoke an API token"},
    {"GET", "/v1/settings", "get_settings", "settings", "Get the recovery settings"},
    {"PUT", "/v1/settings/{key}", "set_setting", "settings", "Override a recovery setting"},
    {"POST", "/v1/recovery/pause", "pause_recovery", "empty", "Pause recovery"},
    {"POST", "/v1/recovery/resume", "resume_recovery", "empty", "Resume recovery"},
    {"POST", "/v1/config/bootstrap", "bootstrap", "bootstrapped",
     "Initialize the empty metadata store of a new deployment"},
    {"GET", "/v1/config/backup", "get_backup", "backup",
     "Get one page of the metadata that a rebuild cannot restore, with the pre-shared keys"},
    {"POST", "/v1/config/restore", "restore_record", "restored",
     "Add one record of a backup to a rebuilt metadata store"},
    {"POST", "/v1/config/rebuild", "rebuild", "rebuilt",
     "Rebuild a lost or rolled-back metadata store from the storage servers"},
});

struct ErrorKind {
  ErrorCode code;
  unsigned status;
  std::string_view name;
};

constexpr auto kErrorKinds = std::to_array<ErrorKind>({
    {ErrorCode::kInvalidArgument, 400, "invalid_argument"},
    {ErrorCode::kPermissionDenied, 403, "permission_denied"},
    {ErrorCode::kNotFound, 404, "not_found"},
    {ErrorCode::kAlreadyExists, 409, "already_exists"},
    {ErrorCode::kFailedPrecondition, 422, "failed_precondition"},
    {ErrorCode::kIdRequired, 428, "id_required"},
    {ErrorCode::kIo, 500, "io"},
    {ErrorCode::kCorruption, 500, "corruption"},
    {ErrorCode::kUnavailable, 503, "unavailable"},
    {ErrorCode::kTimeout, 504, "timeout"},
    {ErrorCode::kPending, 504, "pending"},
    {ErrorCode::kOutcomeUnknown, 504, "outcome_unknown"},
    {ErrorCode::kNoSpace, 507, "no_space"},
});

std::string encode_percent(const Json& value) {
  std::string encoded;
  for (const char character : value.is_string() ? value.get<std::string>() : value.dump()) {
    if (absl::ascii_isalnum(character) || character == '-' || character == '_') {
      encoded += character;
    } else {
      encoded += fmt::format("%{:02X}", static_cast<unsigned char>(character));
    }
  }
  return encoded;
}

std::string decode_percent(std::string_view text) {
  std::string decoded;
  for (std::size_t index = 0; index < text.size(); ++index) {
    if (text[index] == '%' && index + 2 < text.size() && absl::ascii_isxdigit(text[index + 1]) &&
        absl::ascii_isxdigit(text[index + 2])) {
      decoded += absl::HexStringToBytes(std::string(text.substr(index + 1, 2)));
      index += 2;
    } else {
      decoded += text[index];
    }
  }
  return decoded;
}

std::vector<std::string> split_text(std::string_view text, char separator) {
  return absl::StrSplit(std::string(text), separator);
}

std::string get_field_name(const std::string& segment) {
  return segment.substr(1, segment.size() - 2);
}

// Returns the fields in `path`, or nullopt if it is not the path of `route`.
std::optional<Json> match_path(const ApiRoute& route, const std::vector<std::string>& path) {
  const std::vector<std::string> pattern = split_text(route.path, '/');
  if (pattern.size() != path.size()) {
    return std::nullopt;
  }
  Json fields = Json::object();
  for (std::size_t index = 0; index < path.size(); ++index) {
    if (pattern[index].starts_with('{')) {
      fields[get_field_name(pattern[index])] = decode_percent(path[index]);
    } else if (pattern[index] != path[index]) {
      return std::nullopt;
    }
  }
  return fields;
}

Result<Json> parse_fields(const std::string& query, const std::string& body) {
  bool is_nested = false;
  const auto skip_nested = [&](int depth, Json::parse_event_t event, const Json&) {
    const bool is_list_element = depth == 2 && event == Json::parse_event_t::value;
    is_nested = is_nested || (depth > 1 && !is_list_element);
    return !is_nested;
  };
  Json fields = body.empty() ? Json::object() : Json::parse(body, skip_nested, false);
  if (!fields.is_object() || is_nested) {
    return make_error(ErrorCode::kInvalidArgument, "the request body is not a flat JSON object");
  }
  for (const auto parameter : absl::StrSplit(query, '&', absl::SkipEmpty())) {
    const std::pair<std::string, std::string> parts =
        absl::StrSplit(parameter, absl::MaxSplits('=', 1));
    fields[decode_percent(parts.first)] = decode_percent(parts.second);
  }
  return fields;
}

Result<admin::Request> build_request(const ApiRoute& route, const Json& fields,
                                     const HttpRequest& encoded) {
  admin::Request request;
  if (const std::string text(get_header(encoded.headers, kExpectedIdHeader)); !text.empty()) {
    std::uint64_t id = 0;
    if (!absl::SimpleAtoi(text, &id)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "invalid Catena-Expected-Id {}: expected a decimal number",
                        format_json(text));
    }
    request.set_expected_id(id);
  }
  const std::string idempotency_key(get_header(encoded.headers, kIdempotencyHeader));
  if (!idempotency_key.empty()) {
    CATENA_RETURN_IF_ERROR(validate_name("idempotency key", idempotency_key));
    request.set_idempotency_key(idempotency_key);
  }
  google::protobuf::Message& operation = *admin::Request::GetReflection()->MutableMessage(
      &request, admin::Request::GetDescriptor()->FindFieldByName(std::string(route.operation)));
  for (const auto& [name, value] : fields.items()) {
    if (operation.GetDescriptor()->FindFieldByName(name) == nullptr) {
      return make_error(ErrorCode::kInvalidArgument, "unknown field {}", format_json(name));
    }
  }
  const auto status = google::protobuf::util::JsonStringToMessage(format_json(fields), &operation);
  if (!status.ok()) {
    return make_error(ErrorCode::kInvalidArgument, "invalid field {}", status.message().ToString());
  }
  return request;
}

}  // namespace

std::span<const ApiRoute> get_api_routes() { return kRoutes; }

HttpRequest encode_api_request(const admin::Request& request) {
  const auto* field = get_selected_field(request);
  CATENA_CHECK(field != nullptr, "the admin request has no operation");
  const auto* route = std::ranges::find(kRoutes, field->name(), &ApiRoute::operation);
  CATENA_CHECK(route != kRoutes.end(), "the operation {} has no route", field->name());

  Json fields = convert_selected_field(request);
  HttpRequest encoded{std::string(route->method), "", {{"accept", kProtobufMediaType}}};
  if (!request.idempotency_key().empty()) {
    encoded.headers[kIdempotencyHeader] = request.idempotency_key();
  }
  if (request.has_expected_id()) {
    encoded.headers[kExpectedIdHeader] = std::to_string(request.expected_id());
  }
  for (const std::string& segment : split_text(route->path.substr(1), '/')) {
    encoded.target += '/';
    if (segment.starts_with('{')) {
      encoded.target += encode_percent(fields[get_field_name(segment)]);
      fields.erase(get_field_name(segment));
    } else {
      encoded.target += segment;
    }
  }
  // A leader of an earlier version refuses the fields that it does not know.
  const google::protobuf::Message& operation =
      admin::Request::GetReflection()->GetMessage(request, field);
  const Json defaults =
      convert_to_json(*std::unique_ptr<google::protobuf::Message>(operation.New()));
  for (const auto& [name, value] : defaults.items()) {
    if (fields.contains(name) && fields[name] == value) {
      fields.erase(name);
    }
  }
  if (route->has_body()) {
    encoded.headers["content-type"] = kJsonMediaType;
    encoded.body = format_json(fields);
    return encoded;
  }
  char separator = '?';
  for (const auto& [name, value] : fields.items()) {
    encoded.target +=
        fmt::format("{}{}={}", std::exchange(separator, '&'), name, encode_percent(value));
  }
  return encoded;
}

Result<admin::Request> decode_api_request(const HttpRequest& request) {
  const std::pair<std::string, std::string> target =
      absl::StrSplit(request.target, absl::MaxSplits('?', 1));
  const std::vector<std::string> path = split_text(target.first, '/');
  for (const ApiRoute& route : kRoutes) {
    const std::optional<Json> path_fields =
        route.method == request.method ? match_path(route, path) : std::nullopt;
    if (path_fields) {
      CATENA_ASSIGN_OR_RETURN(Json fields, parse_fields(target.second, request.body));
      fields.update(*path_fields);
      return build_request(route, fields, request);
    }
  }
  return make_error(ErrorCode::kNotFound, "no such operation: {} {}", request.method, target.first);
}

HttpResponse encode_api_response(const admin::Response& response, std::string_view accepted_type) {
  if (accepted_type == kProtobufMediaType) {
    return {200, {{"content-type", kProtobufMediaType}}, response.SerializeAsString()};
  }
  return {200, {{"content-type", kJsonMediaType}}, format_json(convert_selected_field(response))};
}

HttpResponse encode_api_error(const Error& error) {
  const ErrorKind& kind = *std::ranges::find(kErrorKinds, error.code, &ErrorKind::code);
  HttpResponse response{kind.status,
                        {{"content-type", kJsonMediaType}},
                        format_json({{"code", kind.name}, {"message", error.message}})};
  if (error.code == ErrorCode::kUnavailable) {
    response.headers["retry-after"] = "1";
  }
  return response;
}

Result<admin::Response> decode_api_response(const HttpResponse& response) {
  if (admin::Response decoded; response.status == 200 && decoded.ParseFromString(response.body)) {
    return decoded;
  }
  const Json body = Json::parse(response.body, nullptr, false);
  const bool has_error = body.is_object() && body.contains("code") && body.contains("message");
  for (const ErrorKind& kind : kErrorKinds) {
    if (has_error && body["code"] == kind.name) {
      return std::unexpected(Error{kind.code, body["message"]});
    }
  }
  const auto* kind = std::ranges::find(kErrorKinds, response.status, &ErrorKind::status);
  return make_error(kind == kErrorKinds.end() ? ErrorCode::kIo : kind->code,
                    "the admin API answered with status {}: {:.200}", response.status,
                    std::string(absl::StripAsciiWhitespace(response.body)));
}

}  // namespace catena
