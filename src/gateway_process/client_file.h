#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "gateway/client_store.h"
#include "gateway_process/background_loop.h"

namespace catena {

// The ClientRecords of all shards in one file, which a background thread replaces after changes.
// Changes that arrive during one write share the next.
class ClientFile {
 public:
  static Result<std::unique_ptr<ClientFile>> open(const std::filesystem::path& path);

  ClientFile(std::filesystem::path path, proto::ClientRecords records,
             std::unique_ptr<UringLoop> loop);
  ClientFile(const ClientFile&) = delete;
  ClientFile& operator=(const ClientFile&) = delete;
  // Writes the remaining changes. The loops of the stores must still exist.
  ~ClientFile();

  // Returns the store of the shard that runs on `loop` and serves the names that `is_local`
  // accepts.
  std::unique_ptr<ClientStore> create_store(UringLoop& loop,
                                            std::function<bool(const std::string&)> is_local);

 private:
  class Store;
  using Key = std::pair<std::uint64_t, std::uint32_t>;  // The volume and the client.

  // These run on the background thread.
  void schedule_write();
  void write_records();

  std::filesystem::path path_;
  const proto::ClientRecords initial_records_;
  // Each is a ClientRecords message with one record, so that their concatenation has them all.
  std::map<Key, std::string> encoded_records_;
  std::map<VolumeId, std::string> encoded_volumes_;
  Format zone_format_ = to_format(initial_records_.zone_format());
  std::vector<Callback> callbacks_;
  bool is_write_scheduled_ = false;
  bool has_failed_ = false;
  BackgroundLoop background_;
};

}  // namespace catena
