#include "config/api/admin_tokens.h"

#include <algorithm>

#include "base/assign_or_return.h"
#include "config/catalog/tokens.h"

namespace catena::config {
namespace {

constexpr std::size_t kSha256DigitCount = 64;
constexpr std::ptrdiff_t kMaxTokenCount = 10'000;
constexpr std::string_view kAdminTokenName = "admin";

// Returns the name of another tenant's object, or of another tenant, in the namespace of `tenant`.
std::optional<std::string> find_foreign_name(const Catalog& catalog, const std::string& tenant) {
  const VolumeNames& volumes = catalog.get_volume_names();
  for (auto named = volumes.lower_bound(tenant + ".");
       named != volumes.end() && is_in_namespace(named->first, tenant); ++named) {
    if (catalog.get_volume(named->second).volume().spec().tenant() != tenant) {
      return "volume " + quote_text(named->first);
    }
  }
  for (const auto& [name, state] : catalog.get_tenants()) {
    if (is_in_namespace(name, tenant)) {
      return "tenant " + quote_text(name);
    }
    for (const auto* credentials :
         {&state.record.credentials(), &state.record.suspended_credentials()}) {
      for (const proto::TenantCredential& credential : *credentials) {
        if (name != tenant && is_in_namespace(credential.identity(), tenant)) {
          return "credential " + quote_text(credential.identity());
        }
      }
    }
  }
  return std::nullopt;
}

Status check_token_tenant(const Catalog& catalog, const std::string& tenant) {
  if (!catalog.get_tenants().contains(tenant)) {
    return make_error(ErrorCode::kNotFound, "tenant {} does not exist", quote_text(tenant));
  }
  if (const std::optional<std::string> name = find_foreign_name(catalog, tenant)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "a token reserves the names '{0}.*' for tenant '{0}', but {1} is not its "
                      "own; rename or delete that first",
                      tenant, *name);
  }
  return {};
}

Status validate_token(const admin::CreateTokenRequest& request) {
  CATENA_RETURN_IF_ERROR(validate_name("token", request.name()));
  if (request.all_tenants() != request.tenant().empty()) {
    return make_error(ErrorCode::kInvalidArgument, "expected either a tenant or all_tenants=true");
  }
  if (request.sha256().size() != kSha256DigitCount ||
      request.sha256().find_first_not_of("0123456789abcdef") != std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "sha256 with length={} is not {} hexadecimal digits in lower case",
                      request.sha256().size(), kSha256DigitCount);
  }
  return {};
}

}  // namespace

Status check_upgraded(const Catalog& catalog, std::string_view feature) {
  if (!catalog.is_format_3_enabled()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} needs every node to be upgraded; see `catena status`", feature);
  }
  return {};
}

Status check_name_unreserved(const Catalog& catalog, std::string_view name,
                             std::string_view tenant) {
  if (!name.contains('.')) {
    return {};
  }
  for (const auto& [sha256, record] : catalog.get_tokens()) {
    const std::string& holder = record.info().tenant();
    if (!record.is_revoked() && !holder.empty() && holder != tenant &&
        is_in_namespace(name, holder)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the name {} is reserved for tenant {}, which has a token",
                        quote_text(name), quote_text(holder));
    }
  }
  return {};
}

AdminResult create_token(Catalog& catalog, const admin::CreateTokenRequest& request) {
  CATENA_RETURN_IF_ERROR(validate_token(request));
  CATENA_RETURN_IF_ERROR(check_upgraded(catalog, "a token"));
  admin::Response response;
  const TokenRecords& tokens = catalog.get_tokens();
  if (const admin::TokenInfo* token = find_token(tokens, request.sha256());
      token != nullptr && token->name() == request.name() && token->tenant() == request.tenant() &&
      token->read_only() == request.read_only()) {
    *response.mutable_token() = *token;  // A repeated request.
    return response;
  }
  if (tokens.contains(request.sha256())) {
    return make_error(ErrorCode::kAlreadyExists, "a token with this sha256 exists or was revoked");
  }
  const auto is_valid = [](const auto& entry) { return !entry.second.is_revoked(); };
  if (request.name() == kAdminTokenName || std::ranges::any_of(tokens, [&](const auto& entry) {
        return is_valid(entry) && entry.second.info().name() == request.name();
      })) {
    return make_error(ErrorCode::kAlreadyExists, "token {} already exists",
                      quote_text(request.name()));
  }
  if (std::ranges::count_if(tokens, is_valid) >= kMaxTokenCount) {
    return make_error(ErrorCode::kFailedPrecondition, "the zone has the maximum of {} tokens",
                      kMaxTokenCount);
  }
  if (!request.all_tenants()) {
    CATENA_RETURN_IF_ERROR(check_token_tenant(catalog, request.tenant()));
  }
  proto::TokenRecord record;
  admin::TokenInfo& token = *record.mutable_info();
  token.set_name(request.name());
  token.set_tenant(request.tenant());
  token.set_read_only(request.read_only());
  token.set_creation_time(catalog.options.get_unix_time());
  catalog.write_token(request.sha256(), record);
  *response.mutable_token() = token;
  return response;
}

AdminResult revoke_token(Catalog& catalog, const admin::TokenName& request) {
  catalog.revoke_tokens(
      [&](const admin::TokenInfo& token) { return token.name() == request.name(); });
  if (std::ranges::none_of(catalog.get_tokens(), [&](const auto& entry) {
        return entry.second.info().name() == request.name();
      })) {
    return make_error(ErrorCode::kNotFound, "token {} does not exist{}", quote_text(request.name()),
                      request.name() == kAdminTokenName
                          ? "; `catena init --rotate-admin-token` replaces the admin token"
                          : "");
  }
  return make_empty_response();
}

}  // namespace catena::config
