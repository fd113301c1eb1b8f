#pragma once

#include <functional>
#include <memory>

#include "base/error.h"
#include "io/transport.h"
#include "io/uring_loop.h"

namespace catena {

using TransportFactory = std::function<Result<std::unique_ptr<Transport>>(UringLoop& loop)>;

// Runs the transport that `factory` creates on a thread of its own, so that system calls and TLS
// take no time from `loop`. The result is used, and calls its handler, on the thread of `loop`.
//
// Every message is copied. `connect` and `get_queued_bytes` return the state that an earlier
// `connect` or message found. While several MiB of input wait for `loop`, no socket is served.
Result<std::unique_ptr<Transport>> create_threaded_transport(UringLoop& loop,
                                                             const TransportFactory& factory);

}  // namespace catena
