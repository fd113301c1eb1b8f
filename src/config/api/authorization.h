#pragma once

#include <absl/functional/function_ref.h>

#include "config/catalog/catalog.h"
#include "config/common/admin_operation.h"

// What a token other than the admin token may do. An operation, a field of a request and a field of
// a response that authorization.cc does not list is denied to a tenant's token. An operation that
// it does not list as a query is denied to a read-only token.
namespace catena::config {

// Passes `request` to `run` with its tenant set to that of its token, and removes from the result
// what the token may not see. Otherwise `callback` gets kPermissionDenied, or for another tenant's
// volume the error of a nonexistent one. Unless `is_store_current`, the store may lack a
// revocation, so a token can only read the status.
void run_authorized_request(const MetadataState& committed, bool is_store_current,
                            const admin::Request& request, AdminCallback callback,
                            absl::FunctionRef<void(const admin::Request&, AdminCallback)> run);

// Checks an authorized request against the uncommitted names, right before it starts.
Status check_tenant_scope(const Catalog& catalog, const admin::Request& request);

}  // namespace catena::config
