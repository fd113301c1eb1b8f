#pragma once

#include <functional>
#include <memory>

#include "base/error.h"
#include "config/common/admin_operation.h"
#include "config/common/config_options.h"
#include "config/metadata/metadata_store.h"
#include "config/metadata/records.pb.h"
#include "io/event_loop.h"
#include "io/transport.h"

namespace catena {

class MetadataState;

// One replica of the config service. Performs no I/O. Not thread-safe: every call is made on the
// thread of `loop`.
class ConfigService {
 public:
  // Installs itself as the handler of `transport` and starts `store`.
  ConfigService(EventLoop& loop, Transport& transport, MetadataStore& store, ConfigOptions options);
  ~ConfigService();

  // Runs `callback` exactly once, possibly before it returns. A change is answered once it is
  // committed. The errors that call for a retry are:
  // - kUnavailable: the request had no effect, because this replica is not the leader (see
  //   get_leader), is not ready or is overloaded.
  // - kTimeout: the request may have taken effect.
  void handle_admin_request(const admin::Request& request, AdminCallback callback);

  // Answers a request that only reads from this replica's memory, which may be out of date. Fails
  // with kUnavailable until the replica has loaded the store.
  AdminResult answer_stale_query(const admin::Request& request);

  // Runs `on_stopped` once this replica can exit without stalling a chain, or after a timeout.
  void request_stop(Callback on_stopped);

  [[nodiscard]] const MetadataState& get_committed() const;
  // Returns the leader as far as this replica knows, or kNone.
  [[nodiscard]] NodeId get_leader() const;
  // Returns whether this replica leads on a store whose rollback nobody could have revealed yet, or
  // which is not yet marked for one.
  [[nodiscard]] bool is_store_unchecked() const;
  // Returns whether every other replica has followed this one after `time`. A successor would be
  // one of them, so none had changed anything by then. It takes about 0.5 s and no commit.
  [[nodiscard]] bool is_followed_since(TimePoint time) const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace catena
