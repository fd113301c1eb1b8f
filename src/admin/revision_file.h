#pragma once

#include <condition_variable>
#include <cstdint>
#include <filesystem>
#include <mutex>
#include <thread>

namespace catena {

// Keeps the highest revision that a config replica has seen in its own directory, so that it
// detects a lost or restored etcd without the servers. It writes on its own thread, at most once a
// second. The file is only additional evidence, so no error stops the replica.
class RevisionFile {
 public:
  explicit RevisionFile(const std::filesystem::path& directory);

  // Returns what an earlier process has stored, or 0.
  [[nodiscard]] std::uint64_t get_initial_revision() const { return initial_revision_; }
  void raise_revision(std::uint64_t revision);

 private:
  void write_revisions(const std::stop_token& stop);

  const std::filesystem::path path_;
  const std::uint64_t initial_revision_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::uint64_t revision_ = initial_revision_;  // Guarded by `mutex_`.
  std::jthread thread_;
};

}  // namespace catena
