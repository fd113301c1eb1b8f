#include "admin/revision_file.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/background_thread.h"
#include "base/clock.h"
#include "base/file.h"

namespace catena {
namespace {

constexpr Duration kWriteInterval = 1s;

std::uint64_t read_revision(const std::filesystem::path& path) {
  std::uint64_t revision = 0;
  return absl::SimpleAtoi(read_file(path).value_or(""), &revision) ? revision : 0;
}

}  // namespace

RevisionFile::RevisionFile(const std::filesystem::path& directory)
    : path_(directory / "highest-revision"),
      initial_revision_(read_revision(path_)),
      thread_(
          start_background_thread([this](const std::stop_token& stop) { write_revisions(stop); })) {
}

void RevisionFile::raise_revision(std::uint64_t revision) {
  const std::lock_guard lock(mutex_);
  revision_ = std::max(revision_, revision);
  changed_.notify_one();
}

void RevisionFile::write_revisions(const std::stop_token& stop) {
  std::uint64_t written_revision = initial_revision_;
  bool has_failed = false;
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop, [&] { return revision_ != written_revision; })) {
    written_revision = revision_;
    lock.unlock();
    const Status status =
        write_file_durably(path_, fmt::format("{}\n", written_revision), kPublicFileMode);
    if (!std::exchange(has_failed, !status) && !status) {
      spdlog::warn("{}", status.error().message);
    }
    lock.lock();
    changed_.wait_for(lock, stop, kWriteInterval, [] { return false; });
  }
}

}  // namespace catena
