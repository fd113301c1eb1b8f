#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <random>
#include <span>
#include <vector>

#include "recovery/scheduler.h"

namespace catena::recovery {

struct FlowOptions {
  std::size_t server_count = 30;
  std::size_t rack_count = 6;
  std::size_t row_count = 0;
  std::size_t servers_per_host = 1;
  std::size_t volume_count = 600;
  std::uint64_t capacity_bytes = kGiB;
  double usage = 0.85;
  // Volume sizes are log-normal with this sigma, at most max_volume_bytes, and scaled to `usage`.
  double size_sigma = 0.3;
  std::uint64_t max_volume_bytes = kTiB;
  double writes_per_second = 1000;  // Of 4 KiB, log-normal across volumes.
  double distinct_fraction = 0.6;   // Of the missed writes; the others overwrite one of them.
  Duration tick = kScheduleInterval;
  Duration change_latency = 100ms;
  RecoverySettings settings;
  std::uint64_t seed = 1;
};

struct FlowMeasurements {
  std::uint64_t copied_bytes = 0;
  std::uint64_t missed_bytes = 0;  // By the replicas that rejoined.

  std::uint64_t new_copy_count = 0;
  std::uint64_t scrub_count = 0;
  double lowest_free_fraction = 1;     // Left on a server by a recovery allocation.
  double highest_budget_fraction = 0;  // The rates and bursts of unexpired grants, in any budget.
  Duration longest_schedule_time{};    // CPU time.
};

// Drives the production scheduler against a model in which copies are flows of bytes and chain
// changes take a fixed time. It aborts on a deletion that two full members do not cover.
class FlowSimulation {
 public:
  explicit FlowSimulation(const FlowOptions& options);

  // The volumes of the servers have waiting I/O, and drop them at once.
  void stop_servers(std::span<const std::size_t> indexes);
  void start_servers(std::span<const std::size_t> indexes);
  void change_server(std::size_t index, const std::function<void(ServerView&)>& change);
  void remove_servers(std::span<const std::size_t> indexes);
  void add_servers(std::size_t count);
  void delete_volume(VolumeId id);
  // The volume allocates new blocks at this rate, except while it is out of space.
  void set_growth_rate(VolumeId id, double bytes_per_second) {
    growth_rates_[id] = bytes_per_second;
  }
  void change_leader();
  void set_settings(const RecoverySettings& settings);

  void run_for(Duration duration);
  // Returns false if `condition` does not hold within `timeout`.
  bool run_until(const std::function<bool()>& condition, Duration timeout);
  bool run_until_healthy(Duration timeout);

  std::vector<std::size_t> choose_servers(std::size_t count);
  [[nodiscard]] std::vector<std::size_t> list_rack_servers(std::size_t rack_count) const;
  [[nodiscard]] std::vector<std::size_t> list_members(VolumeId id) const;
  [[nodiscard]] const ServerView& get_server(std::size_t index) const { return servers_[index]; }
  [[nodiscard]] std::uint64_t get_volume_bytes(VolumeId id) const { return volumes_[id - 1].bytes; }
  [[nodiscard]] RecoveryScheduler& get_scheduler() { return *scheduler_; }
  [[nodiscard]] const FlowMeasurements& get_measurements() const { return measurements_; }
  [[nodiscard]] TimePoint get_time() const { return now_; }
  // Returns whether a write to a new block of the volume would fail.
  [[nodiscard]] bool is_out_of_space(VolumeId id) const;
  // Returns whether its writes fail for that reason, instead of waiting.
  [[nodiscard]] bool has_failing_writes(VolumeId id) const;
  // Returns the bytes on reachable servers beyond three copies of each volume.
  [[nodiscard]] std::int64_t get_excess_bytes() const;

 private:
  struct Replica {
    std::size_t server = 0;
    bool is_member = true;
    bool is_temporary = false;
    bool is_deleting = false;
    bool is_full = true;
    bool is_new = false;  // It has never been full.
    Epoch prepared_epoch = 1;
    bool is_active = true;
    TimePoint drop_time;
    std::uint64_t used_bytes = 0;
    std::uint64_t missing_bytes = 0;
  };
  struct Volume {
    VolumeId id = 0;
    Epoch epoch = 1;
    std::uint64_t bytes = 0;
    double write_rate = 0;
    TimePoint last_writable_time;  // Of the latest change of a chain that had a full member.
    bool is_deleted = false;
    absl::InlinedVector<Replica, kCopyCount> replicas;  // Members first.
  };
  struct Flow {
    proto::Grant grant;
    TimePoint start_time;
    TimePoint expiry_time;
    std::uint64_t copied_bytes = 0;
  };

  void create_volumes();
  void register_server(std::size_t index);
  void run_tick();
  void grow_volumes(Duration duration);
  void apply_decisions(RecoveryDecisions decisions);
  void apply_change(Volume& volume, const PlannedChain& chain);
  void apply_deletion(const ReplicaDeletion& deletion);
  void purge_replicas(Volume& volume);
  void measure_budgets();
  // Returns the state of the flow if it has ended.
  std::optional<proto::GrantReport::State> advance_flow(Flow& flow);
  void report_flow(const Flow& flow, proto::GrantReport::State state);
  void publish_record(const Volume& volume);
  void publish_status(const Volume& volume, const Replica& replica);
  proto::ReplicaStatus make_status(const Volume& volume, const Replica& replica);
  [[nodiscard]] std::uint64_t get_written_bytes(const Volume& volume, TimePoint time) const;
  static Replica* find_replica(Volume& volume, std::size_t server);

  FlowOptions options_;
  std::mt19937_64 random_;
  TimePoint now_{1h};
  TimePoint heartbeat_time_;
  std::uint64_t term_ = 1;
  std::uint64_t status_sequence_ = 0;
  std::unique_ptr<RecoveryScheduler> scheduler_;
  std::vector<ServerView> servers_;
  std::vector<std::vector<VolumeId>> server_volumes_;  // May name former replicas, also twice.
  std::vector<Volume> volumes_;
  std::deque<std::pair<TimePoint, ChainRequest>> changes_;
  absl::btree_map<std::uint64_t, Flow> flows_;
  absl::btree_map<VolumeId, double> growth_rates_;
  FlowMeasurements measurements_;
};

}  // namespace catena::recovery
