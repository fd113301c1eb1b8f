#include "gateway_process/fork_finder.h"

#include <algorithm>

#include "gateway/client_identity.h"
#include "gateway_process/peer_process.h"

namespace catena {
namespace {

constexpr Duration kRetryDelay = 250ms;

}  // namespace

void ForkFinder::find_forks(proto::ClientIdentity client, ForksCallback callback) {
  background_.get().post(
      [this, client = std::move(client), callback = std::move(callback)]() mutable {
        if (searches_.empty()) {
          background_.get().defer([this] { run_searches(); });
        }
        searches_.emplace_back(std::move(client), std::move(callback));
      });
}

void ForkFinder::run_searches() {
  const Result<std::vector<proto::ClientIdentity>> orphans = list_orphaned_forks();
  if (!orphans) {  // A lack of file descriptors does not prove that there is no fork.
    background_.get().start_timer(kRetryDelay, [this] { run_searches(); });
    return;
  }
  for (auto& [client, callback] : std::exchange(searches_, {})) {
    std::vector<proto::ClientIdentity> forks;
    std::ranges::copy_if(*orphans, std::back_inserter(forks),
                         [&](const auto& orphan) { return may_be_fork_of(orphan, client); });
    callback(std::move(forks));
  }
}

}  // namespace catena
