#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/ids.h"
#include "gateway/client_record.pb.h"
#include "io/event_loop.h"
#include "wire/zone_format.h"

namespace catena {

// Returns whether the client has a session of version 2 that the chain has not yet given a number.
inline bool needs_import(const proto::ClientRecord& record) {
  return record.generation() != 0 && record.client_number() == 0 && !record.is_rolled_back();
}

inline bool may_have_number(const proto::ClientRecord& record, std::uint64_t client_number) {
  return needs_import(record) ||
         (record.client_number() == client_number && !record.is_rolled_back());
}

// What a gateway needs from its host to recognize its clients after a restart.
class ClientStore {
 public:
  using Credentials = proto::GatewayUpdate::Credentials;
  using ForksCallback = std::move_only_function<void(std::vector<proto::ClientIdentity>)>;

  virtual ~ClientStore() = default;

  // Returns the records that earlier gateway processes have left.
  virtual std::vector<proto::ClientRecord> load_records() = 0;
  // Returns the time, on the clock of ClientIdentity::start_time, since which it has every record.
  [[nodiscard]] virtual double get_start_time() const = 0;
  // Sets that time to 0 if the store is older than the zone's first volume, which has this age.
  virtual void handle_first_volume_age(Duration age) = 0;
  // Replaces the record with the same volume and id. `callback` runs once that is durable, in the
  // order of the calls.
  virtual void save_record(const proto::ClientRecord& record, Callback callback) = 0;
  virtual void erase_record(const proto::ClientRecord& record) = 0;
  // Returns whether a saved record of any shard may be that of this client. Shards are chosen by
  // name, so the clients of a renamed volume can be on two.
  virtual bool may_have_client(VolumeId volume, std::uint64_t client_number) = 0;
  // Shows a client that has not ended to the host's other gateways, at once. `sockets` has the
  // ClientIdentity::socket of each of its connections.
  virtual Status publish_client(const proto::ClientRecord& record,
                                std::span<const std::string> sockets) = 0;
  // The client stays visible while its process has one on another gateway. If it `has_written`
  // since its last lost connection, those that have no open connection no longer count.
  virtual void end_client(const proto::ClientRecord& record, bool has_written) = 0;
  // Returns the other visible clients of the record's volume whose past its process may share.
  virtual Result<std::vector<proto::ClientRecord>> find_related_clients(
      const proto::ClientRecord& record) = 0;
  // Returns the volumes that earlier gateway processes have saved and not released.
  virtual std::vector<VolumeId> load_used_volumes() = 0;
  // Returns the saved chain, if any.
  virtual std::optional<proto::Volume> load_volume(VolumeId volume) = 0;
  // Saves `volume` in the background. It is kept until release_volume, and then while it has a
  // client's record or a descendant that is kept.
  virtual void save_volume(const proto::Volume& volume) = 0;
  virtual void release_volume(VolumeId volume) = 0;
  // Returns all saved credentials. Their revision is 0 if there are none.
  virtual Credentials load_credentials() = 0;
  // Saves an update from the config service in the background.
  virtual void save_credentials(const Credentials& update) = 0;
  // Returns the highest format that an earlier gateway process has saved.
  virtual Format load_zone_format() = 0;
  // Saves `format` in the background. It is durable no later than any record that is saved later.
  virtual void save_zone_format(Format format) = 0;
  // Takes ClientIdentity::program or ClientIdentity::process of an identified client.
  virtual bool is_process_running(const std::string& process) = 0;
  // `callback` later receives the running processes that may be forks of the client's exited one,
  // oldest first.
  virtual void find_forks(const proto::ClientIdentity& client, ForksCallback callback) = 0;
};

}  // namespace catena
