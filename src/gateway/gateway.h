#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/ids.h"
#include "gateway/attachment.h"
#include "io/event_loop.h"
#include "io/transport.h"
#include "wire/gateway.pb.h"

namespace catena {

struct GatewayOptions {
  NodeId node = NodeId::kNone;  // With its shard.
  // The caller has given the transport their addresses.
  std::vector<NodeId> config_replicas;
};

// Routes guest I/O to the chains of its volumes. Performs no I/O except through the loop and the
// transport. Not thread-safe. No callback runs inside the call that registered it.
class Gateway {
 public:
  using LookupCallback = std::move_only_function<void(Result<proto::VolumeSpec>)>;

  // Sets itself as the transport's handler.
  Gateway(EventLoop& loop, Transport& transport, GatewayOptions options);
  ~Gateway();

  // Finds a volume by name. Fails with kNotFound, or with kUnavailable if the volume is not cached
  // and no config replica answers within a few seconds.
  void find_volume(const std::string& name, LookupCallback callback);
  // Attaches a volume that find_volume has returned. Inside that callback it always succeeds; later
  // it returns null if the volume has been deleted or has left the cache.
  std::unique_ptr<Attachment> attach_volume(VolumeId volume);
};

}  // namespace catena
