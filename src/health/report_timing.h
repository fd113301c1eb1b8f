#pragma once

#include "base/clock.h"

// The periods on which the observers and the config leader must agree.

namespace catena {

// The tolerance is this fraction of the failure timeout in a zone with too few requests to measure
// it. A zone with a higher one counts as starved.
inline constexpr int kUnmeasuredToleranceDivisor = 4;
// An observer repeats its report this often while some peer lags.
inline constexpr Duration kHealthReportInterval = 250ms;
// A late request, a late probe or a report of one is evidence for this long.
inline constexpr Duration kEvidenceLifetime = 1s;
// A gateway and the leader discard each other's last health message after this long.
inline constexpr Duration kHealthPolicyLifetime = 3s;
// A server holds a status for which no guest waits for up to this long. It is well below the
// interval at which the leader repeats a command.
inline constexpr Duration kMaxStatusDelay = 100ms;
// A connection whose packets are lost backs off until it times out, and its successor then does.
inline constexpr Duration kMaxConnectionBackoff = 3s;
// The longest silence of a connection after its link works again. The intervals between its
// retransmissions double, so the last is at most two thirds of the timeout. A dial repeats sooner.
inline constexpr Duration kMaxRetransmissionInterval = kMaxConnectionBackoff * 2 / 3;

}  // namespace catena
