#include "gateway/process_monitor.h"

#include <algorithm>

namespace catena {
namespace {

constexpr Duration kCheckInterval = 250ms;

}  // namespace

bool ProcessMonitor::is_running(const Key& key) const {
  return store_.is_process_running(key.first) || store_.is_process_running(key.second);
}

void ProcessMonitor::watch_client(const proto::ClientIdentity& client,
                                  const std::shared_ptr<Callback>& callback) {
  auto& callbacks = callbacks_[{client.process(), client.program()}];
  if (callbacks.size() == callbacks.capacity()) {
    std::erase_if(callbacks, [](const auto& earlier) { return earlier.expired(); });
    callbacks.reserve(2 * callbacks.size());
  }
  callbacks.push_back(callback);
  start_timer();
}

void ProcessMonitor::start_timer() {
  if (!callbacks_.empty() && !timer_.is_running()) {
    timer_.start(kCheckInterval, [this] { check_processes(); });
  }
}

void ProcessMonitor::check_processes() {
  std::vector<std::weak_ptr<Callback>> due_callbacks;
  for (auto entry = callbacks_.begin(); entry != callbacks_.end();) {
    auto& [key, callbacks] = *entry;
    while (!callbacks.empty() && callbacks.back().expired()) {
      callbacks.pop_back();
    }
    if (!callbacks.empty() && is_running(key)) {
      ++entry;
    } else {
      std::ranges::move(callbacks, std::back_inserter(due_callbacks));
      entry = callbacks_.erase(entry);
    }
  }
  for (const auto& weak_callback : due_callbacks) {
    if (const auto callback = weak_callback.lock()) {
      (*callback)();
    }
  }
  start_timer();
}

}  // namespace catena
