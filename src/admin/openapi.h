#pragma once

#include <string>

namespace catena {

// Returns the OpenAPI 3.1 description of the admin API, as JSON.
std::string format_openapi_description();

}  // namespace catena
