#include "etcd/etcd_store.h"

#include <absl/random/random.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <utility>

#include "base/assign_or_return.h"
#include "base/background_thread.h"
#include "etcd/etcd_client.h"
#include "etcd/leader_key.h"
#include "etcd/leader_timeout.h"
#include "etcd/member_comparison.h"
#include "etcd/store_layout.h"

namespace catena {
namespace {

using Clock = BootClock;

constexpr Duration kRenewInterval = 250ms;
constexpr Duration kRequestedRenewInterval = 10ms;
constexpr Duration kCampaignStagger = 40ms;  // Per replica, so that campaigns seldom collide.
constexpr Duration kCampaignRetryDelay = 100ms;
// A leader that answers but commits nothing has a slow store, or cannot reach it. Linearizable
// reads wait for the same syncs as commits, so several fast ones in a row show that it is the
// latter.
constexpr Duration kFirstProbeDelay = 1250ms;  // After the last commit.
constexpr int kMinProbeCount = 4;

// The first attempts are short, because etcd loses a proposal when its Raft leader changes. On a
// slow disk an attempt must outlast a sync, so the timeout follows the duration of commits.
constexpr Duration kMinCommitTimeout = 200ms;
constexpr Duration kMaxCommitTimeout = 5s;
constexpr Duration kTimeoutPerByte = 500ns;
constexpr Duration kCommitDeadline = 10s;
constexpr Duration kRetryDelay = 50ms;
constexpr Duration kMinReadTimeout = 800ms;
constexpr Duration kMaxReadTimeout = 5s;
constexpr Duration kLogInterval = 10s;

}  // namespace

// The reader thread delivers the snapshot, the changes and the election result in revision order.
// While this replica leads, it prepares the checkpoints. The writer thread campaigns, renews and
// commits.
class EtcdStore::Implementation {
 public:
  Implementation(const NodeConfig& config, Executor executor, EtcdClient reader,
                 EtcdClient verifier, EtcdClient writer)
      : self_(config.id),
        stagger_(kCampaignStagger * (&config.get_own_replica() - config.config_replicas.data())),
        own_member_address_(config.get_own_replica().etcd_client_address),
        executor_(std::move(executor)),
        reader_(std::move(reader)),
        verifier_(std::move(verifier)),
        replicas_(config.config_replicas),
        writer_(std::move(writer)) {}
  Implementation(const Implementation&) = delete;
  Implementation& operator=(const Implementation&) = delete;

  ~Implementation() {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
    end_attempt();
    writer_.interrupt();
  }

  void start(MetadataObserver* observer) {
    observer_ = observer;
    resign(0ns);
    reader_thread_ = start_background_thread([this] { run_reader(); });
    writer_thread_ = start_background_thread([this] { run_writer(); });
  }

  void commit(const MetadataBatch& changes, CommitCallback callback) {
    std::string packed_changes = pack_changes(changes);
    const std::lock_guard lock(mutex_);
    commits_.push_back({attempt_, std::move(packed_changes), std::move(callback)});
    changed_.notify_all();
  }

  void resign(Duration campaign_delay) {
    const std::lock_guard lock(mutex_);
    end_attempt();
    attempt_ = std::make_shared<Attempt>();
    attempt_->first_campaign_time = Clock::now() + campaign_delay;
    attempt_->token = fmt::format("{} {:x}", self_, absl::Uniform<std::uint64_t>(absl::BitGen()));
  }

  void suspect_leader(NodeId leader) {
    const std::lock_guard lock(mutex_);
    if (attempt_ && parse_leader(attempt_->leader.value) == leader) {
      attempt_->leader_timeout.record_closed_connection();
      changed_.notify_all();
    }
  }

  void record_leader_contact(NodeId leader) {
    const std::lock_guard lock(mutex_);
    if (attempt_ && parse_leader(attempt_->leader.value) == leader) {
      attempt_->leader_timeout.record_contact(Clock::now());
    }
  }

  bool has_led_until(TimePoint time) {
    const std::lock_guard lock(mutex_);
    if (!attempt_ || attempt_->phase != Phase::kLeading) {
      return false;
    }
    if (attempt_->last_write_time <= time) {
      attempt_->renew_interval = kRequestedRenewInterval;
      changed_.notify_all();
    }
    return time < attempt_->confirmed_time;
  }

  TimePoint get_sync_time() {
    const std::lock_guard lock(mutex_);
    return attempt_ ? std::max(attempt_->event_time, attempt_->confirmed_time) : TimePoint();
  }

 private:
  enum class Phase : std::uint8_t { kLoading, kFollowing, kLeading, kEnded };

  // The state from one snapshot to the end of the leadership that follows it. Guarded by `mutex_`.
  struct Attempt {
    [[nodiscard]] std::string get_campaign_value() const {
      return format_leader_value(token, 0, 0);
    }

    [[nodiscard]] bool is_checkpoint_due() const {
      return phase == Phase::kLeading && log_budget.is_exhausted() && checkpoint_steps.empty();
    }

    std::string token;  // Constant.
    Phase phase = Phase::kLoading;
    bool is_abandoned = false;  // Only the observer's thread writes it.
    EtcdEntry leader;
    LeaderTimeout leader_timeout;
    Clock::time_point event_time;  // When the reader last delivered a commit or a snapshot.
    Clock::time_point next_probe_time;
    int remaining_probe_count = kMinProbeCount;  // Fast ones, before a campaign.
    Clock::time_point last_write_time;
    Clock::time_point first_campaign_time;
    Clock::time_point confirmed_time;  // The start of the last successful commit.
    Duration renew_interval = kRenewInterval;
    std::optional<NodeId> announced_leader;
    LogBudget log_budget;
    std::deque<CheckpointStep> checkpoint_steps;  // The first may be in flight.
    // Only the writer thread uses these.
    std::uint64_t commit_count = 0;
    std::size_t last_change_count = 0;
    Duration last_commit_duration{};
  };
  using AttemptPointer = std::shared_ptr<Attempt>;

  struct Commit {
    AttemptPointer attempt;
    std::string packed_changes;
    CommitCallback callback;  // Empty for a renewal.
  };

  // Requires `mutex_`.
  void end_attempt() {
    if (attempt_) {
      attempt_->phase = Phase::kEnded;
      attempt_->is_abandoned = true;
      reader_.interrupt();
    }
    changed_.notify_all();
  }

  void notify_observer(const AttemptPointer& attempt, Callback callback) {
    executor_([attempt, callback = std::move(callback)]() mutable {
      if (!attempt->is_abandoned) {
        callback();
      }
    });
  }

  bool is_in_phase(const AttemptPointer& attempt, Phase phase) {
    const std::lock_guard lock(mutex_);
    return attempt->phase == phase;
  }

  void run_reader() {
    Duration timeout = kMinReadTimeout;
    Clock::time_point next_log_time = Clock::now() + kLogInterval;
    std::unique_lock lock(mutex_);
    while (!is_stopping_) {
      const AttemptPointer attempt = attempt_;
      const Phase phase = attempt->phase;
      if (phase != Phase::kLoading && phase != Phase::kFollowing && !attempt->is_checkpoint_due()) {
        changed_.wait(lock);
        continue;
      }
      if (phase == Phase::kLeading) {
        attempt->log_budget.start_checkpoint();
      }
      lock.unlock();
      const Revision old_revision = revision_;
      const auto start_time = Clock::now();
      const Status status = read_store(attempt, phase, timeout);
      lock.lock();
      if (status || revision_ != old_revision) {
        // A watch usually falls silent because the leader's host has failed, and the next member
        // may be on that host.
        if (!status) {
          reader_.select_member(own_member_address_);
        }
        timeout = kMinReadTimeout;
        continue;
      }
      if (Clock::now() >= next_log_time) {
        next_log_time = Clock::now() + kLogInterval;
        spdlog::warn("cannot read the metadata store: {}", status.error().message);
      }
      // Only a slow member raises the timeout. One that is down or has no quorum fails at once.
      if (Clock::now() >= start_time + timeout) {
        timeout = std::min(timeout * 3 / 2, kMaxReadTimeout);
      }
      changed_.wait_for(lock, kRetryDelay);
    }
  }

  Status read_store(const AttemptPointer& attempt, Phase phase, Duration timeout) {
    if (phase == Phase::kFollowing) {
      return watch(attempt, timeout);
    }
    CATENA_ASSIGN_OR_RETURN(const StoredContent content, read_content(reader_, timeout));
    const auto leader = std::ranges::find(content.entries, kLeaderKey, &EtcdEntry::key);
    CATENA_RETURN_IF_ERROR(
        confirm_history(leader == content.entries.end() ? std::string() : leader->value,
                        content.revision, timeout));
    if (phase == Phase::kLoading) {
      deliver_snapshot(attempt, content);
      return {};
    }
    std::vector<CheckpointStep> steps = plan_checkpoint(content);
    const std::lock_guard lock(mutex_);
    std::ranges::move(steps, std::back_inserter(attempt->checkpoint_steps));
    changed_.notify_all();
    return {};
  }

  // The reader's member may be divergent; see member_comparison.h.
  Status confirm_history(const std::string& leader_value, Revision revision, Duration timeout) {
    // The previous leader's host is the most likely to be silent.
    std::ranges::stable_partition(replicas_, [this](const ConfigReplica& replica) {
      return replica.id != parse_leader(leader_.value);
    });
    Status status = confirm_by_majority(verifier_, replicas_, leader_value, revision, timeout);
    if (!status) {
      reader_.select_next_member();
    }
    return status;
  }

  void record_entry(const EtcdEntry& entry) {
    log_budget_.record_value(entry.key, entry.value);
    if (entry.key == kLeaderKey) {
      leader_ = entry;
    }
  }

  void deliver_snapshot(const AttemptPointer& attempt, const StoredContent& content) {
    revision_ = content.revision;
    leader_ = {};
    log_budget_ = {};
    for (const EtcdEntry& entry : content.entries) {
      record_entry(entry);
    }
    notify_observer(attempt, [this, entries = merge_records(content.entries)]() mutable {
      observer_->handle_snapshot(std::move(entries));
    });
    publish_leader(attempt);
  }

  // Starts at the last change of the leader key that was seen, instead of after it. If that change
  // does not recur, the store was replaced by another one with the same revision numbers.
  Status watch(const AttemptPointer& attempt, Duration timeout) {
    bool is_verified = leader_.mod_revision == 0;
    bool has_diverged = false;
    const auto handle_events = [&](std::vector<EtcdEntry> events) {
      is_verified = is_verified || std::ranges::any_of(events, [&](const EtcdEntry& event) {
                      return event.mod_revision == leader_.mod_revision &&
                             event.key == kLeaderKey && event.value == leader_.value;
                    });
      std::erase_if(events,
                    [&](const EtcdEntry& event) { return event.mod_revision <= revision_; });
      has_diverged = !is_verified || !are_consecutive_commits(events, revision_ + 1);
      if (!has_diverged && !events.empty() &&
          events.back().value == attempt->get_campaign_value()) {
        has_diverged = !confirm_history(events.back().value, events.back().mod_revision, timeout);
      }
      return !has_diverged && deliver_events(attempt, events);
    };
    Status status =
        reader_.watch(kWatchBegin, kKeysEnd, is_verified ? revision_ + 1 : leader_.mod_revision,
                      timeout, handle_events);
    if (has_diverged || (!status && status.error().code == ErrorCode::kFailedPrecondition)) {
      const std::lock_guard lock(mutex_);
      if (attempt->phase == Phase::kFollowing) {
        attempt->phase = Phase::kLoading;
      }
    }
    return status;
  }

  // Returns whether to keep watching. A leader does not watch its own commits.
  bool deliver_events(const AttemptPointer& attempt, std::span<const EtcdEntry> events) {
    MetadataBatch changes;
    for (const EtcdEntry& event : events) {
      revision_ = event.mod_revision;
      record_entry(event);
      unpack_changes(event, changes);
    }
    if (!changes.empty()) {
      notify_observer(attempt, [this, changes = std::move(changes)]() mutable {
        observer_->handle_changes(std::move(changes));
      });
    }
    if (!events.empty()) {
      publish_leader(attempt);
    }
    return is_in_phase(attempt, Phase::kFollowing);
  }

  // Passes `leader_` to the writer thread and the observer.
  void publish_leader(const AttemptPointer& attempt) {
    const std::lock_guard lock(mutex_);
    if (attempt->phase == Phase::kEnded) {
      return;
    }
    attempt->event_time = Clock::now();
    if (attempt->phase == Phase::kFollowing &&
        parse_leader(attempt->leader.value) == parse_leader(leader_.value)) {
      attempt->leader_timeout.record_contact(attempt->event_time);
    } else {
      attempt->leader_timeout.record_new_leader(attempt->event_time);
    }
    attempt->leader = leader_;
    attempt->log_budget = log_budget_;
    attempt->next_probe_time = attempt->event_time + kFirstProbeDelay;
    attempt->remaining_probe_count = kMinProbeCount;
    changed_.notify_all();
    if (leader_.value == attempt->get_campaign_value()) {
      attempt->phase = Phase::kLeading;
      attempt->announced_leader = self_;
      notify_observer(attempt, [this] { observer_->handle_elected(); });
    } else {
      attempt->phase = Phase::kFollowing;
      announce_leader(attempt, parse_leader(leader_.value));
    }
  }

  // Requires `mutex_`. A value that names this replica is left from one of its earlier attempts.
  void announce_leader(const AttemptPointer& attempt, NodeId leader) {
    leader = leader == self_ ? NodeId::kNone : leader;
    if (std::exchange(attempt->announced_leader, leader) != leader) {
      notify_observer(attempt, [this, leader] { observer_->handle_leader_changed(leader); });
    }
  }

  // Requires `mutex_`. Returns when to campaign or to renew.
  [[nodiscard]] Clock::time_point get_next_write_time(const Attempt& attempt) const {
    if (attempt.phase == Phase::kLeading) {
      return attempt.last_write_time +
             (attempt.checkpoint_steps.empty() ? attempt.renew_interval : 0ns);
    }
    if (attempt.phase != Phase::kFollowing) {
      return Clock::now() + 1h;
    }
    const NodeId leader = parse_leader(attempt.leader.value);
    const bool is_vacant =
        leader == NodeId::kNone || leader == self_ || attempt.remaining_probe_count <= 0;
    const LeaderTimeout& timeout = attempt.leader_timeout;
    return std::max({(is_vacant ? timeout.get_contact_time() : timeout.get_deadline()) + stagger_,
                     attempt.last_write_time + kCampaignRetryDelay, attempt.first_campaign_time});
  }

  void run_writer() {
    std::unique_lock lock(mutex_);
    while (!is_stopping_) {
      const AttemptPointer attempt = attempt_;
      attempt->leader_timeout.record_check(Clock::now());
      if (!commits_.empty()) {
        Commit commit = std::move(commits_.front());
        commits_.pop_front();
        execute_commit(std::move(commit), lock);
      } else if (const auto time = get_next_write_time(*attempt); Clock::now() < time) {
        if (attempt->phase != Phase::kFollowing) {
          changed_.wait_until(lock, time);
        } else if (Clock::now() < attempt->next_probe_time) {
          changed_.wait_until(lock, std::min({time, attempt->next_probe_time,
                                              Clock::now() + LeaderTimeout::kCheckInterval}));
        } else {
          probe_store(*attempt, lock);
        }
      } else if (attempt->phase == Phase::kLeading) {
        execute_commit({attempt, {}, {}}, lock);
      } else {
        campaign(*attempt, lock);
      }
    }
  }

  void probe_store(Attempt& attempt, std::unique_lock<std::mutex>& lock) {
    attempt.next_probe_time = Clock::now() + kRenewInterval;
    lock.unlock();
    const Result<EtcdRange> range = writer_.read_range(kLeaderKey, "", 0, 1, kMinCommitTimeout);
    lock.lock();
    // When etcd recovers, the leader may still wait for a proposal that etcd has lost.
    constexpr int kProbeCountAfterFailure = kMinProbeCount + (kMaxCommitTimeout / kRenewInterval);
    if (!range) {
      attempt.remaining_probe_count = kProbeCountAfterFailure;
    } else if (!range->entries.empty() &&
               range->entries.front().mod_revision == attempt.leader.mod_revision) {
      --attempt.remaining_probe_count;
    }
  }

  // A success counts only when the reader thread sees it, after every earlier commit.
  void campaign(Attempt& attempt, std::unique_lock<std::mutex>& lock) {
    // Divergent members may have equal revisions, but never an equal value.
    const EtcdCondition condition{kLeaderKey, attempt.leader.mod_revision == 0
                                                  ? std::nullopt
                                                  : std::optional(attempt.leader.value)};
    lock.unlock();
    const Result<std::string> result = writer_.transact(
        condition, {{kLeaderKey, attempt.get_campaign_value()}}, kMinCommitTimeout);
    if (!result && Clock::now() >= next_campaign_log_time_) {
      next_campaign_log_time_ = Clock::now() + kLogInterval;
      spdlog::warn("cannot campaign for the leadership: {}", result.error().message);
    }
    lock.lock();
    attempt.last_write_time = Clock::now();
  }

  // Each commit carries one step of a checkpoint, which thus delays it by no round trip.
  void execute_commit(Commit commit, std::unique_lock<std::mutex>& lock) {
    const AttemptPointer& attempt = commit.attempt;
    attempt->last_write_time = Clock::now();
    attempt->renew_interval = kRenewInterval;
    const bool has_step = !attempt->checkpoint_steps.empty();
    std::vector<EtcdWrite> writes =
        has_step ? std::move(attempt->checkpoint_steps.front()) : CheckpointStep();
    // At most the revision that the commit will have, so it rises across leaderships too.
    const Revision revision = attempt->leader.mod_revision + attempt->commit_count + 1;
    lock.unlock();
    if (!commit.packed_changes.empty()) {
      writes.push_back(make_log_write(revision, commit.packed_changes));
    }
    Status status = write_with_retries(attempt, writes);
    lock.lock();
    if (status) {
      attempt->confirmed_time = attempt->last_write_time;
      record_writes(*attempt, writes, has_step);
    } else if (attempt->phase == Phase::kLeading) {
      spdlog::warn("{} lost the leadership: {}", self_, status.error().message);
      attempt->phase = Phase::kEnded;
      announce_leader(attempt, NodeId::kNone);
    }
    if (commit.callback) {
      executor_([is_alive = std::weak_ptr(is_alive_), callback = std::move(commit.callback),
                 status = std::move(status)]() mutable {
        if (!is_alive.expired()) {
          callback(std::move(status));
        }
      });
    }
  }

  // Requires `mutex_`.
  void record_writes(Attempt& attempt, const std::vector<EtcdWrite>& writes, bool has_step) {
    for (const EtcdWrite& write : writes) {
      attempt.log_budget.record_value(write.key, write.value);
    }
    if (has_step) {
      attempt.checkpoint_steps.pop_front();
    }
    if (attempt.is_checkpoint_due()) {
      changed_.notify_all();
    }
  }

  // Appends the write of the leader key to `writes`.
  Status write_with_retries(const AttemptPointer& attempt, std::vector<EtcdWrite>& writes) {
    const EtcdCondition condition{
        kLeaderKey,
        format_leader_value(attempt->token, attempt->commit_count, attempt->last_change_count)};
    attempt->last_change_count = std::ranges::count_if(writes, is_watched);
    const std::string next_value =
        format_leader_value(attempt->token, ++attempt->commit_count, attempt->last_change_count);
    writes.push_back({kLeaderKey, next_value});
    Duration transfer_timeout = 0ns;
    for (const EtcdWrite& write : writes) {
      transfer_timeout += kTimeoutPerByte * write.value.size();
    }
    const auto start_time = Clock::now();
    while (is_in_phase(attempt, Phase::kLeading)) {
      const auto send_time = Clock::now();
      const Duration timeout =
          transfer_timeout +
          std::clamp(std::max(2 * attempt->last_commit_duration, (send_time - start_time) / 2),
                     kMinCommitTimeout, kMaxCommitTimeout);
      const Result<std::string> value = writer_.transact(condition, writes, timeout);
      if (value == next_value) {
        attempt->last_commit_duration = Clock::now() - start_time;
        return {};
      }
      if (value) {
        writer_.select_next_member();  // This one may be divergent.
        return make_error(ErrorCode::kTimeout, "the leader key changed to \"{}\"", *value);
      }
      if (Clock::now() >= start_time + kCommitDeadline) {
        return make_error(ErrorCode::kTimeout, "commit failed: {}", value.error().message);
      }
      std::this_thread::sleep_until(send_time + kRetryDelay);
    }
    return make_error(ErrorCode::kTimeout, "{} is no longer the leader", self_);
  }

  const NodeId self_;
  const Duration stagger_;
  const std::string own_member_address_;
  const Executor executor_;
  const std::shared_ptr<bool> is_alive_ = std::make_shared<bool>(true);
  MetadataObserver* observer_ = nullptr;

  // Only the reader thread uses these.
  EtcdClient reader_;
  EtcdClient verifier_;
  std::vector<ConfigReplica> replicas_;  // In the order in which their members are asked.
  Revision revision_ = 0;                // Everything up to this revision has been delivered.
  EtcdEntry leader_;
  LogBudget log_budget_;

  EtcdClient writer_;
  Clock::time_point next_campaign_log_time_;  // Only the writer thread uses it.

  std::mutex mutex_;
  std::condition_variable changed_;
  AttemptPointer attempt_;
  std::deque<Commit> commits_;
  bool is_stopping_ = false;

  std::jthread reader_thread_;
  std::jthread writer_thread_;
};

Result<std::unique_ptr<EtcdStore>> EtcdStore::create(const NodeConfig& config, Executor executor) {
  CATENA_ASSIGN_OR_RETURN(EtcdClient reader, EtcdClient::create(config));
  CATENA_ASSIGN_OR_RETURN(EtcdClient verifier, EtcdClient::create(config));
  CATENA_ASSIGN_OR_RETURN(EtcdClient writer, EtcdClient::create(config));
  return std::unique_ptr<EtcdStore>(new EtcdStore(std::make_unique<Implementation>(
      config, std::move(executor), std::move(reader), std::move(verifier), std::move(writer))));
}

EtcdStore::EtcdStore(std::unique_ptr<Implementation> implementation)
    : implementation_(std::move(implementation)) {}
EtcdStore::~EtcdStore() = default;

void EtcdStore::start(MetadataObserver* observer) { implementation_->start(observer); }
void EtcdStore::commit(const MetadataBatch& changes, CommitCallback callback) {
  implementation_->commit(changes, std::move(callback));
}
TimePoint EtcdStore::get_sync_time() const { return implementation_->get_sync_time(); }

bool EtcdStore::has_led_until(TimePoint time) const { return implementation_->has_led_until(time); }
void EtcdStore::resign(Duration campaign_delay) { implementation_->resign(campaign_delay); }
void EtcdStore::suspect_leader(NodeId leader) { implementation_->suspect_leader(leader); }
void EtcdStore::record_leader_contact(NodeId leader) {
  implementation_->record_leader_contact(leader);
}

}  // namespace catena
