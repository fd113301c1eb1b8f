#pragma once

#include <string>
#include <string_view>

#include "config/metadata/metadata_state.h"

namespace catena::config {

// Returns null for an unknown or revoked token, and for the admin token, whose `sha256` is empty.
const admin::TokenInfo* find_token(const TokenRecords& tokens, const std::string& sha256);

// Returns the tenant to which the token of `request` is limited, or an empty string. The token may
// have been revoked since the request was authorized.
std::string get_tenant_scope(const MetadataState& committed, const admin::Request& request);

// The names of volumes and credentials are unique in the zone. A tenant's token chooses only names
// that start with "TENANT.", which no other tenant can then get, so no conflict reveals a name.
inline bool is_in_namespace(std::string_view name, std::string_view tenant) {
  return name.size() > tenant.size() && name.starts_with(tenant) && name[tenant.size()] == '.';
}

}  // namespace catena::config
