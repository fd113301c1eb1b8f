#pragma once

#include <string>

namespace catena {

// Returns the Unix time at which the first of the PEM certificates in `text` expires, or 0 if it
// has none.
double find_certificate_expiry(const std::string& text);

}  // namespace catena
