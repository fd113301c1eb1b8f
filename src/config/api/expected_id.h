#pragma once

#include "config/catalog/catalog.h"

// Keeps a repeated or delayed request from reaching a later holder of its name.

namespace catena::config {

// Fails if an object that `request` would change is not that of its expected_id, or if it has none
// and the name may have had an earlier holder.
Status check_expected_id(const Catalog& catalog, const admin::Request& request);

}  // namespace catena::config
