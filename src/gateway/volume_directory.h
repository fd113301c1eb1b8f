#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/ids.h"
#include "gateway/attachment.h"
#include "gateway/client_identity.h"
#include "wire/volume.pb.h"

namespace catena {

// The volumes that a block protocol server exports. No callback runs inside the call that
// registered it.
class VolumeDirectory {
 public:
  using LookupCallback = std::move_only_function<void(Result<proto::VolumeSpec>)>;
  using ListCallback = std::move_only_function<void(Result<std::vector<proto::VolumeSpec>>)>;

  virtual ~VolumeDirectory() = default;

  // Returns the volume as `client` must see it, with the size that its chain has confirmed. A
  // client that is attached to a volume of that name gets this volume, even after its deletion.
  // Fails with kNotFound, with kFailedPrecondition if the client must use the pinned name, or with
  // kUnavailable if the config service is needed and does not answer, or the chain does not.
  //
  // The name VOLUME@SNAPSHOT gives a read-only volume with the id and the size of that snapshot.
  virtual void find_volume(const std::string& name, const proto::ClientIdentity& client,
                           LookupCallback callback) = 0;
  // Returns the snapshots that precede the snapshot VOLUME@SNAPSHOT, oldest first, and fails like
  // find_volume. See Attachment::query_changes.
  virtual void list_earlier_snapshots(const std::string& name, const proto::ClientIdentity& client,
                                      ListCallback callback) = 0;
  // Returns whether the plain name could lead a new `client` to another volume than it expects.
  [[nodiscard]] virtual bool needs_pinned_name(const proto::VolumeSpec& spec,
                                               const proto::ClientIdentity& client) const = 0;
  // Returns an upper bound of the config service's Unix time in seconds, which is infinite before
  // its first reply. Returns nullopt if its release does not tell it.
  [[nodiscard]] virtual std::optional<double> find_config_time() const { return std::nullopt; }
  // An empty `tenant` lists the volumes of all tenants. Fails with kUnavailable.
  virtual void list_volumes(const std::string& tenant, ListCallback callback) = 0;
  // Attaches a volume that find_volume has returned. After that callback it returns null if the
  // volume has been deleted or has left the cache. It also does for an export without a record
  // whose age matters, until the config service's time is known.
  virtual std::unique_ptr<Attachment> attach_volume(VolumeId volume,
                                                    const proto::ClientIdentity& client) = 0;
};

}  // namespace catena
