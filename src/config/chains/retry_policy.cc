#include "config/chains/retry_policy.h"

namespace catena::config {
namespace {

constexpr Duration kPlainResendDelay = 300ms;

}  // namespace

Duration take_resend_delay(ChainTable& chains, VolumeState& volume) {
  if (chains.scheduler.is_plain_retry_enabled()) {
    return kPlainResendDelay;
  }
  const Duration backlog = chains.get_failure_timeout() - chains.options.failure_timeout;
  return backlog + volume.resend_backoff.take_delay(chains.get_loop().get_random());
}

bool has_phase_timed_out(const ChainTable& chains, const ChainChange& change, Duration timeout) {
  return chains.get_time() - change.phase_start_time >
         (chains.scheduler.is_plain_retry_enabled() ? chains.options.failure_timeout : timeout);
}

Duration take_restart_delay(ChainTable& chains, VolumeState& volume) {
  return chains.scheduler.is_plain_retry_enabled()
             ? 0ns
             : volume.retry_backoff.take_delay(chains.get_loop().get_random());
}

}  // namespace catena::config
