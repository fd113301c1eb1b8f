#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <list>
#include <memory>

#include "gateway/volume_directory.h"
#include "nvme/controller.h"
#include "nvme/handshake.h"

namespace catena::nvme {

// The NVMe/TCP connections of one thread. An export has at most one controller: a new one replaces
// it, so that no command which the host has abandoned can start after one that it has resent.
class Server final : private Handshake::Handler, private Controller::Handler {
 public:
  // Returns the server, possibly on another thread, whose directory holds the named volume.
  using ServerSelector = std::function<Server&(const std::string& volume_name)>;

  Server(UringLoop& loop, VolumeDirectory& directory, MemoryBudget& memory_budget,
         FrontEndStatistics& statistics, ServerSelector select_server);

  // The peer may open every export.
  void add_connection(FileDescriptor socket);

 private:
  void handle_connect(Handshake& handshake, const ConnectRequest& request) override;
  void remove_handshake(Handshake& handshake) override;
  void remove_controller(Controller& controller) override;

  Handshake& add_handshake(DetachedStream connection, const std::optional<ConnectRequest>& request);
  // Ends `handshake`.
  DetachedStream take_connection(Handshake& handshake);
  void connect_io_queue(Handshake& handshake, const ConnectRequest& request);
  // Calls `callback` unless the lookup fails, which refuses the connection, or the handshake ends.
  void find_volume(Handshake& handshake, const std::string& name, VolumeId id,
                   std::function<void(const proto::VolumeSpec&)> callback);
  void open_export(Handshake& handshake, const ConnectRequest& request,
                   const proto::VolumeSpec& volume, std::uint32_t export_number);
  // `volume` may be a snapshot.
  void create_controller(Handshake& handshake, const ConnectRequest& request,
                         const proto::VolumeSpec& volume, const proto::NvmeExport& nvme_export);

  ServerContext context_;
  VolumeDirectory& directory_;
  ServerSelector select_server_;
  std::list<Handshake> handshakes_;                                            // Oldest first.
  absl::flat_hash_map<std::string, std::unique_ptr<Controller>> controllers_;  // By subsystem NQN.
  std::uint16_t last_controller_id_ = 0;
};

}  // namespace catena::nvme
