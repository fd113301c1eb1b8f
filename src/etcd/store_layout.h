#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "config/metadata/metadata_store.h"
#include "etcd/etcd_client.h"

// How the records are stored in etcd: each commit is one compressed value of a log, and a
// checkpoint replaces the log with the records themselves. In key order:
//
//   checkpoint/<revision>/<index>  Part of the records that existed at that revision.
//   leader                         See leader_key.h.
//   limit                          The size of the log at which the next checkpoint is due.
//   log/<revision>                 The changes of one commit.
//
// The content is the result of applying the values in this order. That also holds with an
// incomplete checkpoint, because the log still has every change since the last complete one.

namespace catena {

// Followers watch this range, which excludes the checkpoints.
inline constexpr const char* kWatchBegin = "leader";
inline constexpr const char* kKeysEnd = "log0";
inline constexpr std::int64_t kMinLogBytes = 4 * kMiB;  // The lowest value of "limit".

// The writes that one commit adds to its own.
using CheckpointStep = std::vector<EtcdWrite>;

struct StoredContent {
  Revision revision = 0;
  std::vector<EtcdEntry> entries;  // In key order.
};

Result<StoredContent> read_content(EtcdClient& client, Duration timeout);
// Returns the records that exist after the changes in `entries`.
MetadataBatch merge_records(std::span<const EtcdEntry> entries);
// Returns the steps that replace the checkpoints and the log of `content` with a new checkpoint.
std::vector<CheckpointStep> plan_checkpoint(const StoredContent& content);

// Only copies, so that the event loop can leave the compression to another thread.
std::string pack_changes(std::span<const MetadataChange> changes);
EtcdWrite make_log_write(Revision revision, std::string_view packed_changes);
// Appends the changes that `entry` holds, if any.
void unpack_changes(const EtcdEntry& entry, MetadataBatch& changes);

// Decides when a checkpoint is due, from the values that are loaded, watched or written.
class LogBudget {
 public:
  void record_value(std::string_view key, std::string_view value);
  // The commits from now on remain in the log, so they count against the checkpoint's limit.
  void start_checkpoint() { remaining_bytes_at_checkpoint_ = remaining_bytes_; }
  [[nodiscard]] bool is_exhausted() const { return remaining_bytes_ < 0; }

 private:
  std::int64_t remaining_bytes_ = kMinLogBytes;
  std::optional<std::int64_t> remaining_bytes_at_checkpoint_;
};

// Returns whether followers see `write` as an event. They do not watch deletions.
bool is_watched(const EtcdWrite& write);

}  // namespace catena
