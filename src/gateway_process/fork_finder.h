#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "gateway/client_record.pb.h"
#include "gateway_process/background_loop.h"

namespace catena {

// Searches /proc on its own thread. Searches that are requested together read it once.
class ForkFinder {
 public:
  using ForksCallback = std::move_only_function<void(std::vector<proto::ClientIdentity>)>;

  explicit ForkFinder(std::unique_ptr<UringLoop> loop) : background_(std::move(loop)) {}

  // Thread-safe. `callback` runs on the finder's thread; see ClientStore::find_forks.
  void find_forks(proto::ClientIdentity client, ForksCallback callback);

 private:
  void run_searches();

  std::vector<std::pair<proto::ClientIdentity, ForksCallback>> searches_;
  BackgroundLoop background_;
};

}  // namespace catena
