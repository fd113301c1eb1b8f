#pragma once

#include "config/catalog/catalog.h"
#include "config/common/admin_operation.h"

namespace catena::config {

AdminResult create_token(Catalog& catalog, const admin::CreateTokenRequest& request);
AdminResult revoke_token(Catalog& catalog, const admin::TokenName& request);

// Fails if `name`, which an object of `tenant` is to get, is in the namespace of another tenant
// that has a token.
Status check_name_unreserved(const Catalog& catalog, std::string_view name,
                             std::string_view tenant);

// Fails during an upgrade, when an older config leader would ignore `feature`.
Status check_upgraded(const Catalog& catalog, std::string_view feature);

}  // namespace catena::config
