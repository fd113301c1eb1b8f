#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "gateway/client_store.h"
#include "gateway_process/access_index.h"
#include "gateway_process/background_loop.h"
#include "gateway_process/client_log.h"
#include "gateway_process/fork_finder.h"
#include "io/file_descriptor.h"
#include "settings/runtime_directory.h"

namespace catena {

// The ClientRecords of all shards in one file. A background thread appends the changes, and
// replaces the file once most of it is outdated. Changes that arrive during one write share the
// next. The runtime directory has a copy, which replaces a file that is lost, damaged or outdated.
class ClientFile {
 public:
  static Result<std::unique_ptr<ClientFile>> open(const std::filesystem::path& data_directory,
                                                  const std::filesystem::path& runtime_directory);

  ClientFile(std::filesystem::path path, std::filesystem::path copy_path, ClientLog log,
             std::unique_ptr<UringLoop> loop, std::unique_ptr<UringLoop> fork_loop);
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

  // Thread-safe. `callback`, if set, runs on the background thread once `entry` is durable.
  void add_entry(proto::ClientRecords entry, Callback callback = nullptr);

  // These run on the background thread.
  void append_entry(proto::ClientRecords entry, Callback callback = nullptr);
  void write_entries();
  Status append_entries();
  Status replace_file();

  std::filesystem::path path_;
  std::filesystem::path copy_path_;
  AccessIndex access_index_{copy_path_.parent_path()};
  ClientLog log_;         // Only the background thread changes it.
  std::mutex log_mutex_;  // For those changes, and for the reads of other threads.
  std::atomic<double> start_time_ = log_.coverage.start_time();
  std::map<VolumeId, int> user_counts_;  // Of the shards that use each saved volume.
  std::string unwritten_entries_;
  FileDescriptor file_;  // Open only while the file is known to end with a complete entry.
  FileDescriptor copy_;
  std::size_t size_ = 0;
  std::size_t compacted_size_ = 0;
  std::vector<Callback> callbacks_;
  bool has_failed_ = false;
  ForkFinder fork_finder_;
  BackgroundLoop background_;
};

}  // namespace catena
