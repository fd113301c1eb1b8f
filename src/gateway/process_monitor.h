#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "gateway/client_store.h"

namespace catena {

// Detects the exit of clients that have no connection. Its cost depends on the number of their
// processes, and not on the number of volumes that each has used.
class ProcessMonitor {
 public:
  ProcessMonitor(EventLoop& loop, ClientStore& store) : store_(store), timer_(loop) {}

  // Returns whether the process or the program of the identified `client` runs.
  [[nodiscard]] bool is_running(const proto::ClientIdentity& client) const {
    return is_running(Key(client.process(), client.program()));
  }
  // Runs `callback`, if it still exists, once neither runs.
  void watch_client(const proto::ClientIdentity& client, const std::shared_ptr<Callback>& callback);
  // Makes the next check due at once.
  void schedule_check() {
    timer_.start(0ns, [this] { check_processes(); });
  }

 private:
  using Key = std::pair<std::string, std::string>;  // The process and the program.

  [[nodiscard]] bool is_running(const Key& key) const;
  void start_timer();
  void check_processes();

  ClientStore& store_;
  std::map<Key, std::vector<std::weak_ptr<Callback>>> callbacks_;
  Timer timer_;
};

}  // namespace catena
