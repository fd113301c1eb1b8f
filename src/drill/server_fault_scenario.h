#pragma once

#include "drill/drill.h"

namespace catena::drill {

// Injects each selected fault into another server, and waits for the heal in between.
Status run_server_faults(Drill& drill);

}  // namespace catena::drill
