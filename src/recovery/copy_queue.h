#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <array>
#include <compare>
#include <cstdint>
#include <optional>
#include <vector>

#include "recovery/budget.h"
#include "recovery/grant_estimator.h"
#include "recovery/planner.h"
#include "recovery/priority.h"
#include "recovery/scheduler.h"
#include "recovery/zone.h"

namespace catena::recovery {

// Returns the bytes that one copy of `bytes` can transfer within kAdmissionWindow.
std::uint64_t get_window_bytes(const RecoverySettings& settings, std::uint64_t bytes);

struct CopyKey {
  VolumeId volume_id = 0;
  ServerIndex destination = 0;
  proto::Grant::Kind kind = proto::Grant::BACKFILL;

  auto operator<=>(const CopyKey&) const = default;
};

// Turns backfills, repairs and scrubs into grants that stay within the budgets.
class CopyQueue {
 public:
  // No grant is issued before `first_grant_time`.
  CopyQueue(Zone& zone, std::uint64_t term, TimePoint first_grant_time);

  // Makes the backfills of a volume equal to `destinations`, and cancels the others. Also queues
  // its due scrubs that have become possible.
  void set_backfills(VolumeId volume_id, const ReplicaList& destinations);
  void add_backfill(const Volume& volume, const Replica& destination);
  void add_scrub(const Volume& volume);
  // Queues a scrub of `member` with the urgency and the budget of a backfill.
  void add_verification(const Volume& volume, const Replica& member);
  // Queues a repair of each member that has damaged blocks and a source for them.
  void update_repairs(const Volume& volume);
  // Cancels every grant. The copies wait for new ones.
  void suspend_all();
  void handle_report(ServerIndex server, const proto::GrantReport& report);
  void confirm_cancellation(ServerIndex source, std::uint64_t grant_id);
  // Returns the grants to start, renew and cancel. Congested sources use only `required_share` of
  // their rates.
  std::vector<proto::Grant> schedule(double required_share);
  // Examines only the head of the queue, which is cheap enough for every report.
  std::vector<proto::Grant> reassign_bandwidth();

  // See RecoveryScheduler. Both are in idle_bandwidth.cc.
  std::optional<IdleBandwidth> reserve_idle_bandwidth(std::span<const NodeId> servers);
  void release_idle_bandwidth(const IdleBandwidth& bandwidth);

  // Returns get_window_bytes summed over the copies that wait for the zone's budget and are at
  // least as urgent as `urgency`.
  [[nodiscard]] std::uint64_t get_backlog_bytes(Urgency urgency) const;
  [[nodiscard]] std::size_t get_scrub_count() const { return scrub_count_; }
  // Counts the scrubs for which a deletion waits.
  [[nodiscard]] std::uint64_t get_verified_bytes() const { return verified_bytes_; }

  // Returns a periodic scrub of a healthy volume that has been due for a whole interval.
  [[nodiscard]] std::optional<Advice> find_overdue_scrub() const;

  // Returns the source and the rate of a running backfill.
  [[nodiscard]] std::optional<std::pair<ServerIndex, std::uint64_t>> find_grant(
      VolumeId volume_id, ServerIndex destination) const;
  void add_to_status(RecoveryStatus& status) const;

 private:
  using Key = CopyKey;
  struct Copy {
    Priority priority;
    std::uint64_t remaining_bytes = 0;  // Upper bound.
    std::uint64_t expected_bytes = 0;
    std::uint64_t window_bytes = 0;        // Its share of waiting_window_bytes_.
    std::uint64_t grant_id = 0;            // 0 while it waits.
    std::uint64_t min_scrub_grant_id = 0;  // Of a verification: earlier reads do not count.
    TimePoint retry_time;
    std::uint32_t failure_count = 0;
    ServerIndex failed_source = kNoServer;
  };
  struct Grant {
    Key key;
    Route route;
    Rank rank = Rank::kFirstCopy;  // When it was issued.
    bool is_periodic = false;
    std::uint64_t rate = 0;
    std::uint64_t preferred_rate = 0;
    std::uint64_t reserve_bytes = 0;
    std::uint64_t reserve_floor_bytes = 0;
    std::uint64_t initial_remaining_bytes = 0;
    std::uint64_t expected_bytes = 0;
    std::uint64_t copied_bytes = 0;
    TimePoint send_time;
    TimePoint report_time;
    std::optional<TimePoint> start_time;  // Empty once the rate has changed.

    // A cancelled grant keeps its budget until it has expired, or both servers have stopped: the
    // source sends several batches for one request.
    bool is_cancelled = false;
    bool has_source_stopped = false;
    bool has_destination_stopped = false;
  };
  using WaitingEntry = std::pair<Priority, Key>;
  enum class StartResult : std::uint8_t { kStarted, kSkipped, kZoneExhausted, kObsolete };

  void add_or_update_copy(const Key& key, const Volume& volume, const Replica& destination,
                          Urgency urgency);
  void queue_due_scrubs(VolumeId volume_id);
  void remove_copy(const Key& key);
  void enqueue(const Key& key, Copy& copy);
  void dequeue(const Key& key, Copy& copy);
  void record_completion(const Grant& grant);
  void record_verification(const Key& key);
  void record_repair(const Grant& grant, Copy& copy, const proto::ReplicaStatus& status);
  void record_failure(const Grant& grant, Copy& copy, bool is_out_of_space);
  void abandon_destination(const Key& key);

  // Returns whether `key` is a scrub that nothing waits for. These share a part of the budgets.
  [[nodiscard]] bool is_periodic(const Key& key) const;
  [[nodiscard]] bool may_grant() const;
  void renew_grants();
  void raise_rates_to_preferred();
  void raise_rates_beyond_preferred();
  void raise_rate(std::uint64_t id, Grant& grant, std::uint64_t max_rate);
  void preempt_grants();
  [[nodiscard]] std::vector<std::uint64_t> list_long_grants() const;
  void start_grants();
  bool start_grants_from(WaitingEntry& cursor, std::size_t max_count);
  StartResult start_grant(const Key& key, Copy& copy);
  void issue_grant(const Key& key, Copy& copy, const Volume& volume, const Route& route,
                   std::uint64_t rate);
  std::optional<Route> choose_route(const Volume& volume, const Replica& destination,
                                    const Key& key, const Copy& copy);
  [[nodiscard]] std::uint64_t get_preferred_rate(const Key& key, std::uint64_t bytes) const;
  [[nodiscard]] std::uint64_t get_min_rate(const Key& key, std::uint64_t bytes) const;
  [[nodiscard]] std::uint64_t get_spare_rate(const Key& key, const Route& route);
  void send_grant(std::uint64_t id, Grant& grant);
  void cancel_grant(std::uint64_t id);
  void suspend_grant(std::uint64_t id);
  void release_grant(std::uint64_t id);

  Zone& zone_;
  BandwidthLedger ledger_;
  GrantEstimator estimator_;
  std::uint64_t next_grant_id_;
  TimePoint first_grant_time_;
  TimePoint next_preemption_time_;

  absl::btree_map<Key, Copy> copies_;
  absl::btree_set<WaitingEntry> waiting_;
  // They wait for their replica outside copies_, whose number of scrubs is limited.
  absl::btree_set<Key> due_scrubs_;
  absl::btree_map<Key, TimePoint> scrub_due_times_;  // Of the unfinished periodic scrubs.
  absl::btree_map<std::uint64_t, Grant> grants_;
  // Those that started below their preferred rate, until raise_rates_to_preferred finds them done.
  absl::btree_set<std::uint64_t> throttled_grant_ids_;
  absl::btree_multimap<std::uint64_t, Route> idle_routes_;  // By IdleBandwidth::id.
  std::vector<proto::Grant> messages_;
  WaitingEntry scan_cursor_;
  bool is_zone_exhausted_ = true;
  bool is_scrub_share_used_ = false;
  double required_share_ = 1;

  std::array<std::uint64_t, kScrubUrgency + 1> waiting_window_bytes_{};
  std::size_t scrub_count_ = 0;
  std::uint64_t scrub_rate_ = 0;
  std::uint64_t copied_bytes_ = 0;
  std::uint64_t verified_bytes_ = 0;
};

}  // namespace catena::recovery
