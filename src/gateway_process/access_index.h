#pragma once

#include <absl/functional/function_ref.h>

#include <filesystem>
#include <vector>

#include "gateway/client_store.h"

namespace catena {

// Lets the gateways of a host treat a process as one client. Each has a file in its runtime
// directory for each local client, so a search does not depend on the number of volumes, and works
// while a gateway is down. See docs/disk-format.md. A change of state is a rename, which needs no
// space, and no gateway holds a lock. Thread-safe, and does not wait for a disk.
class AccessIndex {
 public:
  explicit AccessIndex(std::filesystem::path runtime_directory);

  // See ClientStore for these three.
  Status publish_client(const proto::ClientRecord& record,
                        std::span<const std::string> sockets) const;
  void end_client(const proto::ClientRecord& record, bool has_written) const;
  [[nodiscard]] Result<std::vector<proto::ClientRecord>> find_related_clients(
      const proto::ClientRecord& record) const;

  // Erases what a crash has left: this gateway's files that are no entries, and its entries of
  // handshakes that did not end. Call it before the other functions.
  void erase_unrecorded_entries(absl::FunctionRef<bool(VolumeId, std::uint32_t)> has_record) const;

 private:
  std::filesystem::path directory_;
  std::string gateway_process_;
};

}  // namespace catena
