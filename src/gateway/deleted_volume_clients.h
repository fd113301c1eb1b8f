#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "gateway/process_monitor.h"

namespace catena {

// The records of running processes that have used a deleted volume. Each only keeps its process
// from the next volume of that name, so it needs no session until it opens the name or exits.
class DeletedVolumeClients {
 public:
  using Restorer = std::function<void(const proto::ClientRecord&)>;

  // `restore_session` receives each record that leaves this object.
  DeletedVolumeClients(ProcessMonitor& processes, Restorer restore_session)
      : processes_(processes), restore_session_(std::move(restore_session)) {}

  void add_record(const proto::ClientRecord& record);
  void restore_records(const std::string& volume_name);

 private:
  struct Entry {
    std::string encoded_record;
    std::shared_ptr<Callback> exit_callback;
  };
  using Entries = std::multimap<std::string, Entry>;  // By the name that the client has used.

  void restore_record(Entries::iterator entry);

  ProcessMonitor& processes_;
  Restorer restore_session_;
  Entries entries_;
};

}  // namespace catena
