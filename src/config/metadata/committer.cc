#include "config/metadata/committer.h"

#include <algorithm>

#include "config/metadata/metadata_state.h"

namespace catena::config {
namespace {

// A commit costs etcd about as much as a hundred records (journal/design/storm-latency.md).
constexpr double kCommitsPerSecond = 50;
// The chains of a failed server stall one by one, as requests arrive. Each change may need a
// commit.
constexpr double kMaxCommitBurst = 256;
constexpr Duration kBackgroundInterval = 100ms;
constexpr Duration kStallTimeout = 1s;

}  // namespace

Committer::Committer(EventLoop& loop, MetadataStore& store, proto::ClusterRecord cluster,
                     Listener listener)
    : loop_(loop),
      store_(store),
      cluster_(std::move(cluster)),
      listener_(std::move(listener)),
      commit_tokens_(kCommitsPerSecond, kMaxCommitBurst, loop.get_time()),
      pacing_timer_(loop),
      commit_task_(loop, [this] { commit_batch(); }) {
  raise_format(Format::k2);
  commit_tokens_.fill();
}

void Committer::start() {
  if (!std::exchange(is_started_, true)) {
    may_commit_ = true;
    commit_task_.schedule();
  }
}

void Committer::discard_queued_changes() {
  queue_.clear();
  outcomes_.clear();
  queued_changes_.clear();
  barriers_.clear();
}

bool Committer::is_stalled() const { return commit_start_time_ < loop_.get_time() - kStallTimeout; }

void Committer::write_cluster() { enqueue({.key = std::string(kClusterKey)}); }

void Committer::raise_format(Format format) {
  cluster_.set_format_version(to_number(std::max(format, get_format())));
}

std::uint64_t Committer::allocate_revision() {
  cluster_.set_revision(cluster_.revision() + 1);
  return cluster_.revision();
}

void Committer::write(std::string key, const google::protobuf::MessageLite& record,
                      CommitPriority priority) {
  enqueue({.key = std::move(key), .value = record.SerializeAsString()}, priority);
}

void Committer::erase(std::string key) { enqueue({.key = std::move(key)}); }

void Committer::run_step(absl::FunctionRef<void()> step) {
  is_in_step_ = true;
  step();
  is_in_step_ = false;
  step_position_.reset();
}

void Committer::write_outcome(std::string key, const google::protobuf::MessageLite& record) {
  if (const auto queued = queued_changes_.find(key); queued != queued_changes_.end()) {
    const auto [begin, end] = outcomes_.equal_range(queued->second.position);
    if (const auto earlier =
            std::find_if(begin, end, [&](const auto& entry) { return entry.second.key == key; });
        earlier != end && step_position_ > earlier->first) {
      outcomes_.erase(earlier);
      queued_changes_.erase(queued);
    }
  }
  if (!step_position_ || queued_changes_.contains(key)) {
    write(std::move(key), record);
    return;
  }
  const auto outcome = outcomes_.emplace(
      *step_position_, MetadataChange{.key = key, .value = record.SerializeAsString()});
  queued_changes_[std::move(key)] = {&outcome->second, outcome->first};
}

void Committer::call_after_commit(Callback callback) {
  if (queue_.empty()) {
    write_cluster();
  }
  barriers_.push_back({dequeued_count_ + queue_.size(), std::move(callback)});
  commit_task_.schedule();
}

bool Committer::renew_authority() {
  const TimePoint now = loop_.get_time();
  if (may_commit_ && now + kAuthorityDuration / 2 > authority_end_time_) {
    write_cluster();
  }
  return now < authority_end_time_;
}

void Committer::enqueue(MetadataChange change, CommitPriority priority) {
  has_prompt_change_ =
      priority == CommitPriority::kPrompt || (has_prompt_change_ && !queue_.empty());
  const auto [entry, is_new] = queued_changes_.try_emplace(change.key);
  if (is_new) {
    entry->second.position = dequeued_count_ + queue_.size();
    entry->second.change = &queue_.emplace_back();
  }
  if (is_in_step_) {
    step_position_ = std::max(step_position_.value_or(0), entry->second.position);
  }
  *entry->second.change = std::move(change);
  if (may_commit_) {
    commit_task_.schedule();
  }
}

// A full batch, or one for which a caller waits, is not delayed.
bool Committer::try_admit_commit() {
  const TimePoint now = loop_.get_time();
  const bool is_due = has_prompt_change_ || now >= next_background_time_;
  if ((is_due && commit_tokens_.try_consume(1, now)) || !barriers_.empty() ||
      queue_.size() >= kMaxCommitChangeCount) {
    next_background_time_ = now + kBackgroundInterval;
    return true;
  }
  pacing_timer_.start(is_due ? commit_tokens_.get_delay(1, now) : next_background_time_ - now,
                      [this] { commit_task_.schedule(); });
  return false;
}

// An id up to last_volume_id without a record counts as deleted, also in a backup that was taken
// between two commits. So the committed value covers no volume whose first record is still queued.
std::string Committer::serialize_cluster(const MetadataBatch& batch) {
  if (queue_.empty()) {
    committed_volume_id_ = cluster_.last_volume_id();
    return cluster_.SerializeAsString();
  }
  committed_volume_id_ =
      std::max<VolumeId>(committed_volume_id_, cluster_.last_rebuilt_volume_id());
  for (const MetadataChange& change : batch) {
    committed_volume_id_ = std::max(committed_volume_id_, parse_volume_key(change.key));
  }
  proto::ClusterRecord cluster = cluster_;
  cluster.set_last_volume_id(committed_volume_id_);
  return cluster.SerializeAsString();
}

void Committer::commit_batch() {
  if (!may_commit_ || queue_.empty() || !try_admit_commit()) {
    return;
  }
  allocate_revision();
  MetadataBatch batch{{.key = std::string(kClusterKey)}};
  // Half of the limit is left for the last record and the cluster record.
  std::size_t byte_count = 0;
  const auto add_change = [&](MetadataChange& change) {
    queued_changes_.erase(change.key);
    if (change.key.starts_with(kTenantPrefix)) {
      cluster_.set_credentials_revision(cluster_.revision());
    }
    if (change.key != kClusterKey) {
      byte_count += change.key.size() + (change.value ? change.value->size() : 0);
      batch.push_back(std::move(change));
    }
  };
  while (!queue_.empty() && byte_count < kMaxCommitBytes / 2 &&
         batch.size() + outcomes_.count(dequeued_count_) < kMaxCommitChangeCount) {
    add_change(queue_.front());
    queue_.pop_front();
    ++dequeued_count_;
    while (!outcomes_.empty() && outcomes_.begin()->first < dequeued_count_) {
      add_change(outcomes_.extract(outcomes_.begin()).mapped());
    }
  }
  batch.front().value = serialize_cluster(batch);
  may_commit_ = false;
  commit_start_time_ = loop_.get_time();
  committing_batch_ = std::move(batch);
  store_.commit(committing_batch_,
                lifetime_.guard([this, change_count = dequeued_count_](Status status) {
                  if (status) {
                    finish_commit(change_count);
                  } else {
                    listener_(std::unexpected(std::move(status.error())));
                  }
                }));
}

void Committer::finish_commit(std::uint64_t change_count) {
  may_commit_ = true;
  authority_end_time_ = std::exchange(commit_start_time_, TimePoint::max()) + kAuthorityDuration;
  commit_task_.schedule();
  listener_(std::move(committing_batch_));
  while (!barriers_.empty() && barriers_.front().change_count <= change_count) {
    Callback callback = std::move(barriers_.front().callback);
    barriers_.pop_front();
    callback();
  }
}

}  // namespace catena::config
