#include "drill/interruption.h"

#include <atomic>
#include <csignal>

#include "base/units.h"
#include "deploy/wait_until.h"

namespace catena::drill {
namespace {

std::atomic<bool> is_interrupted = false;

}  // namespace

void install_interruption_handler() {
  struct sigaction action{};
  action.sa_handler = [](int) { is_interrupted = true; };
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP, SIGPIPE}) {
    sigaction(signal_number, &action, nullptr);
  }
}

Status check_interruption() {
  if (is_interrupted) {
    return make_error(ErrorCode::kUnavailable, "the drill was interrupted");
  }
  return {};
}

Status wait_for_condition(const std::function<bool()>& condition, Duration timeout,
                          std::string_view description) {
  if (!wait_until([&] { return is_interrupted || condition(); }, timeout)) {
    return make_error(ErrorCode::kTimeout, "timeout of {} while waiting until {}",
                      format_duration(timeout), description);
  }
  return check_interruption();
}

Status wait_for_duration(Duration duration) {
  wait_until([] { return is_interrupted.load(); }, duration);
  return check_interruption();
}

}  // namespace catena::drill
