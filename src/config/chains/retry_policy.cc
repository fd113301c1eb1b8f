#include "config/chains/retry_policy.h"

namespace catena::config {
namespace {

constexpr Duration kPlainResendDelay = 300ms;

}  // namespace

Duration take_resend_delay(Zone& zone, VolumeState& volume) {
  if (zone.scheduler.is_plain_retry_enabled()) {
    return kPlainResendDelay;
  }
  const Duration backlog = zone.failure_timeout - zone.options.failure_timeout;
  return backlog + volume.resend_backoff.take_delay(zone.loop.get_random());
}

bool has_phase_timed_out(const Zone& zone, const ChainChange& change, Duration timeout) {
  return zone.get_time() - change.phase_start_time >
         (zone.scheduler.is_plain_retry_enabled() ? zone.options.failure_timeout : timeout);
}

Duration take_restart_delay(Zone& zone, VolumeState& volume) {
  return zone.scheduler.is_plain_retry_enabled()
             ? 0ns
             : volume.retry_backoff.take_delay(zone.loop.get_random());
}

}  // namespace catena::config
