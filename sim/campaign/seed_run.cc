#include "sim/campaign/seed_run.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probe.h"
#include "sim/campaign/clone_check.h"
#include "sim/campaign/command_check.h"
#include "sim/campaign/damage_injector.h"
#include "sim/campaign/fault_injector.h"
#include "sim/campaign/healing_check.h"
#include "sim/campaign/old_disks.h"
#include "sim/campaign/operator_rollback.h"
#include "sim/campaign/reserve_check.h"
#include "sim/checks/violation.h"
#include "sim/cluster/admin_client.h"
#include "sim/cluster/clone_workload.h"
#include "sim/cluster/convergence.h"
#include "sim/cluster/snapshot_user.h"
#include "sim/cluster/space_oracle.h"

namespace catena::sim {
namespace {

constexpr std::uint64_t kSmallCapacityBlocks = 100;
constexpr std::uint64_t kLargeCapacityBlocks = 2048;
constexpr std::uint64_t kSlotCountWithSnapshots = 256;
constexpr std::uint64_t kSmallImageSectors = 29;
constexpr std::uint64_t kReserveCheckInterval = 32;  // In seeds.
constexpr Duration kFailoverTimeout = 20s;
// The timeouts of a first access and of a silent owner, on a clock that is 5% slow.
constexpr Duration kHostLossTimeout = 35s;
constexpr Duration kWriteHoldTimeout = 60s;
constexpr Duration kSettlingDelay = 2s;  // Until every commit is durable and confirmed.

ClusterOptions draw_cluster_options(Random& random, const SeedOptions& seed_options) {
  ClusterOptions options{.is_tracing = seed_options.is_tracing};
  options.server_count = random.draw_choice({3, 4, 4, 5, 5, 6});
  options.rack_count = options.server_count == 6 ? 3 : options.server_count;
  if (random.draw_chance(0.3)) {
    options.rack_count = random.draw_choice({1U, 2U, options.rack_count});
    options.row_count = random.draw_choice({1, 2, 3});
    options.servers_per_host = random.draw_choice({1, 2});
  }
  options.config_count = random.draw_choice({1, 2, 3});
  options.capacity_blocks = random.draw_chance(0.1) || seed_options.has_full_disks
                                ? kSmallCapacityBlocks
                                : kLargeCapacityBlocks;
  options.log_blocks = random.draw_choice({16, 64, 256});
  options.slot_count = random.draw_choice({options.slot_count, kSlotCountWithSnapshots});
  options.store = {.map_cache_pages = random.draw_choice({2U, 0U}),
                   .max_page_entries = random.draw_choice({8U, 0U}),
                   .max_inline_blocks = random.draw_choice({0U, 2U, 8U}),
                   .blocks_per_deferred_entry = 4,
                   .discards_free_space = random.draw_chance(0.5)};
  options.lease_duration =
      random.draw_choice<Duration>({options.lease_duration, options.lease_duration, 2s});
  options.forward_after_sync_share = random.draw_choice({0.0, 0.0, 0.5, 1.0, 1.0});
  options.maximum_disk_latency = random.draw_choice<Duration>({50us, 300us, 3ms});
  options.maximum_clock_drift = random.draw_choice({0.0, 0.001, 0.05});
  options.has_random_wakeups = random.draw_chance(0.5);
  options.network = {.maximum_latency = random.draw_choice<Duration>({50us, 500us}),
                     .delay_probability = random.draw_choice({0.0, 0.002, 0.03}),
                     .maximum_delay = random.draw_choice<Duration>({5ms, 50ms, 300ms}),
                     .connection_timeout = random.draw_choice<Duration>({2s, 5s})};
  options.metadata = {.maximum_commit_latency = random.draw_choice<Duration>({1ms, 20ms}),
                      .maximum_watch_lag = random.draw_choice<Duration>({1ms, 20ms, 500ms}),
                      .leader_timeout = random.draw_choice<Duration>({300ms, 1s})};
  options.server_bandwidth = random.draw_choice({256 * kKiB, kMiB, 64 * kMiB});
  options.zone_bandwidth = options.server_bandwidth * random.draw_choice({1, 4});
  options.replace_delay = random.draw_choice<Duration>({500ms, 3s, 10min});
  options.initial_format =
      random.draw_chance(0.2) ? random.draw_choice({Format::k2, Format::k3}) : kMaxFormat;
  // Progress at a bound needs space for a backfill, which the space oracle does not model.
  if (options.capacity_blocks == kLargeCapacityBlocks) {
    options.limits = {.max_gap_count = random.draw_choice({1UL, 2UL, options.limits.max_gap_count}),
                      .max_merge_member_count = random.draw_choice({2UL, 3UL, kMaxMemberCount})};
  }
  options.limits.max_request_bytes =
      random.draw_choice({RequestMemory::kMinBoundBytes, options.limits.max_request_bytes});
  options.min_excluded_replica_count =
      random.draw_choice({1UL, 1UL, options.min_excluded_replica_count});
  return seed_options.checks_reserve ? draw_reserve_options(random, options) : options;
}

// Returns whether `next` has fewer members or full members than `previous`, up to kCopyCount. One
// of `outliers` may leave if two full members remain.
bool has_lost_member(const proto::Volume& previous, const proto::Volume& next,
                     const std::set<NodeId>& outliers) {
  const auto count_members = [&](const proto::Volume& record, bool needs_full) {
    const auto is_counted = [&](const proto::Member& member) {
      return (member.is_full() || !needs_full) &&
             (!outliers.contains(NodeId{member.server()}) ||
              std::ranges::count(next.members(), member.server(), &proto::Member::server) != 0);
    };
    return std::min<std::size_t>(std::ranges::count_if(record.members(), is_counted), kCopyCount);
  };
  return count_members(next, false) < count_members(previous, false) ||
         count_members(next, true) < std::max<std::size_t>(count_members(previous, true), 2);
}

class SeedRun {
 public:
  SeedRun(std::uint64_t seed, const SeedOptions& options)
      : world_(seed), cluster_(world_, draw_cluster_options(random_, options)) {}

  std::uint64_t execute_reserve_check() {
    wait_for_servers();
    check_space_reserve(cluster_, workload_);
    workload_.read_volumes();
    check_healed_stores(cluster_);
    return cluster_.get_digest();
  }

  std::uint64_t execute() {
    wait_for_servers();
    const bool has_overload = !is_space_scarce() && random_.draw_chance(0.1);
    if (!has_overload && !is_space_scarce() && cluster_.get_options().server_count > kCopyCount &&
        cluster_.get_options().initial_format == kMaxFormat && random_.draw_chance(0.1)) {
      using enum RollbackKind;
      run_operator_rollback(cluster_, workload_, has_snapshots() ? &snapshots_ : nullptr,
                            random_.draw_choice({kConfirm, kLoneWitness, kForcedRebuild,
                                                 kSalvageOldCopy, kSalvageMerged}));
    } else if (!has_overload && !is_space_scarce() && random_.draw_chance(0.15)) {
      check_old_disks(cluster_, workload_);
    }
    create_volumes();
    if (has_snapshots() && !is_space_scarce()) {
      create_early_snapshots();
    }
    clones_.is_space_scarce = is_space_scarce();
    if (is_space_scarce() && can_clone() && random_.draw_chance(0.5)) {
      count_probe("sim.clones_on_full_disks");
      clones_.create_family(kSmallImageSectors);
      clones_.wait_until_idle();
    }
    // It comes first, because a connection may close seconds after an earlier fault has ended.
    if (has_overload) {
      check_overload();
    }
    if (random_.draw_chance(0.15)) {
      check_config_outage();
    }
    if (!is_space_scarce() && random_.draw_chance(0.1)) {
      check_lasting_fault();
    }
    if (!is_space_scarce() && random_.draw_chance(0.1)) {
      check_host_loss();
    }
    if (!is_space_scarce() && cluster_.get_options().server_count > kCopyCount &&
        cluster_.get_options().replace_delay < 1min && random_.draw_chance(0.2)) {
      using enum LastingFault;
      check_healing_during_fault(cluster_, workload_,
                                 random_.draw_choice({kCrashLoop, kMaintenance, kBlockedDrain,
                                                      kHungDisk, kHungReads, kPartialPartition}));
    }
    if (!is_space_scarce() && random_.draw_chance(0.15)) {
      check_damage();
    }
    if (!is_space_scarce() && cluster_.is_format_3_enabled() && random_.draw_chance(0.12)) {
      check_commands(cluster_, workload_, has_snapshots() ? &snapshots_ : nullptr);
    }
    const MetadataBatch backup = cluster_.get_metadata_cluster().make_snapshot();
    run_faults();
    complete_operations();
    check_healed_cluster();
    if (random_.draw_chance(0.05)) {
      check_rebuild(random_.draw_chance(0.7) ? backup : MetadataBatch());
    }
    clones_.delete_all_volumes();
    if (can_clone() && !is_space_scarce() && random_.draw_chance(0.2)) {
      check_guests_on_clones();
    }
    get_probe_counts()["sim.operations"] += workload_.get_success_count();
    get_probe_counts()["sim.virtual_seconds"] += world_.get_time() / 1s;
    return cluster_.get_digest();
  }

 private:
  [[nodiscard]] bool is_space_scarce() const {
    return cluster_.get_options().capacity_blocks == kSmallCapacityBlocks;
  }

  [[nodiscard]] bool has_snapshots() const {
    return cluster_.get_options().slot_count == kSlotCountWithSnapshots;
  }

  [[nodiscard]] bool can_clone() const { return has_snapshots() && cluster_.is_format_3_enabled(); }

  void wait_for_servers() {
    const std::uint32_t server_count = cluster_.get_options().server_count;
    while (get_cluster_status(cluster_).servers().up() < server_count) {
      require(world_.get_time() < kLivenessTimeout, "liveness: not every server has registered");
      world_.run_for(100ms);
    }
  }

  void create_volumes() {
    std::set<IoStatus> expected_errors;
    if (is_space_scarce()) {
      expected_errors.insert(IoStatus::kNoSpace);
    }
    for (std::uint64_t count = random_.draw_choice({1, 1, 2, 3}); count > 0; --count) {
      std::vector<NodeId> gateways = cluster_.list_nodes(Role::kGateway);
      if (random_.draw_chance(0.6)) {
        gateways = {random_.draw_element(gateways)};
      }
      for (std::uint64_t extra_count =
               random_.draw_chance(0.02) ? 16 : random_.draw_choice({0U, 0U, 0U, 1U, 2U});
           extra_count > 0; --extra_count) {
        gateways.push_back(NodeId{random_.draw_element(gateways)});
      }
      const OperationMix mix{.write_share = random_.draw_choice({0.2, 0.4, 0.6}),
                             .zero_share = random_.draw_choice({0.0, 0.03, 0.15}),
                             .sub_block_share = random_.draw_choice({0.0, 0.1, 0.5}),
                             .large_share = random_.draw_choice({0.0, 0.01}),
                             .queue_depth = random_.draw_chance(0.02)
                                                ? kRequestWindow + 20
                                                : random_.draw_choice({1U, 4U, 16U}),
                             .unidentified_share = random_.draw_choice({0.0, 0.0, 0.25}),
                             .restart_share = 0.3,
                             .disturbs_owner = true};
      const std::uint64_t block_count = is_space_scarce() ? 120 : random_.draw_choice({4, 24, 80});
      workload_.create_volume(block_count, gateways, mix, expected_errors);
    }
    workload_.wait_until_idle("liveness of volume creation");
    require(!workload_.get_guests().empty(), "availability: no volume could be created");
  }

  void create_early_snapshots() {
    for (std::uint64_t count = random_.draw_below(4); count > 0; --count) {
      for (int round = 0; round < 5; ++round) {
        queue_burst();
        workload_.wait_until_idle("liveness before a snapshot");
      }
      snapshots_.create_snapshots();
    }
  }

  // Returns the number of operations that it has queued.
  std::uint64_t queue_burst() {
    Guest& guest = random_.draw_element(workload_.get_guests());
    const std::uint64_t count = random_.draw_between(1, 2 * guest.get_mix().queue_depth);
    guest.queue_operations(count);
    return count;
  }

  void check_progress(std::string_view context) {
    for (int round = 0; round < 10; ++round) {
      random_.draw_element(workload_.get_guests()).queue_operations(10);
      workload_.wait_until_idle(context, kFailoverTimeout);
      world_.run_for(random_.draw_duration(0s, 2s));
    }
  }

  // The chains must work around one faulty server or link for as long as the fault lasts.
  void check_lasting_fault() {
    wait_until_healthy(cluster_);
    injector_.inject_lasting_fault();
    check_progress("liveness during a lasting fault");
    injector_.stop();
  }

  // A guest that starts on another host writes in time, while the owner's host is cut off with
  // writes in transit.
  void check_host_loss() {
    Guest& owner = random_.draw_element(workload_.get_guests());
    std::vector<Guest*>& guests = owner.get_volume().guests;
    const auto successor = std::ranges::find_if(
        guests, [&](const Guest* guest) { return guest->get_gateway() != owner.get_gateway(); });
    if (successor == guests.end()) {
      return;
    }
    count_probe("sim.host_loss_checked");
    wait_until_healthy(cluster_);
    Workload::restart_guests(owner.get_volume());
    workload_.wait_until_idle("liveness of a restart");
    owner.write({0, 1});
    workload_.wait_until_idle("liveness of a first write");
    owner.queue_operations(10);
    world_.run_for(random_.draw_duration(0s, 5ms));
    cluster_.get_network().isolate(owner.get_gateway());
    world_.run_for(kSettlingDelay);
    Guest& guest = **successor;
    guest.restart();
    const auto is_idle = [&] { return guest.is_idle(); };
    require(world_.run_until(is_idle, kFailoverTimeout), "liveness of a restart on another host");
    guest.write({0, 1});
    require(world_.run_until(is_idle, kHostLossTimeout) && guest.get_last_status() == IoStatus::kOk,
            "ownership: the write on {} has status={} after the loss of the owner's host",
            guest.get_gateway(), std::to_underlying(guest.get_last_status()));
    cluster_.get_network().heal();
    workload_.wait_until_idle("liveness after the loss of a host");
    world_.run_for(2 * cluster_.get_options().network.connection_timeout);
  }

  // Invariant I9: no chain loses a member while hosts, disks and links are merely slow, except
  // one that is slower than the others and was judged so. That includes a member that is catching
  // up.
  void check_overload() {
    count_probe("sim.overload_checked");
    wait_until_healthy(cluster_);
    if (random_.draw_chance(0.5)) {
      count_probe("sim.overload_during_recovery");
      workload_.read_volumes();
      injector_.start_background_changes();
      world_.run_for(random_.draw_duration(0s, 2s));
    }
    const std::set<NodeId> outliers = injector_.inject_lasting_overload();
    const std::uint64_t verdict_count = get_probe_counts()["config.slow_server_found"];
    std::map<VolumeId, proto::Volume> previous_records;
    const auto has_wrong_eviction = [&] {
      return std::ranges::any_of(cluster_.get_metadata().get_volumes(), [&](const auto& entry) {
        proto::Volume& previous = previous_records[entry.first];
        if (previous.revision() == entry.second.volume().revision()) {
          return false;
        }
        // The leader records a member as partial until its status of a new epoch has arrived.
        proto::Volume record = entry.second.volume();
        for (proto::Member& member : *record.mutable_members()) {
          member.set_is_full(member.is_full() ||
                             cluster_.get_monitor().has_reported_full(NodeId{member.server()},
                                                                      entry.first, record.epoch()));
        }
        const bool has_verdict = get_probe_counts()["config.slow_server_found"] > verdict_count;
        return has_lost_member(std::exchange(previous, record), record,
                               has_verdict ? outliers : std::set<NodeId>());
      });
    };
    for (int round = 0; round < 30; ++round) {
      queue_burst();
      require(!world_.run_until(has_wrong_eviction, random_.draw_duration(0s, 1s)),
              "I9: a chain lost a member under overload");
    }
    injector_.stop();
    workload_.wait_until_idle("liveness after an overload");
  }

  // Invariant I7, also at any point of a background change.
  void check_config_outage() {
    count_probe("sim.config_outage_checked");
    wait_until_healthy(cluster_);
    workload_.read_volumes();
    if (!is_space_scarce() && random_.draw_chance(0.7)) {
      injector_.start_background_changes();
      queue_burst();
    }
    injector_.inject_lasting_config_outage();
    check_progress("I7 during an outage of the config service");
    if (random_.draw_chance(0.5)) {
      injector_.replace_config_outage();
      queue_burst();
      world_.run_for(5s);
    }
    injector_.stop();
    wait_for_guests("liveness after an outage of the config service");
  }

  // Damage on any number of servers costs only the blocks that no copy has, also while other faults
  // move the copies.
  void check_damage() {
    count_probe("sim.damage_checked");
    for (int round = 0; round < 40; ++round) {
      queue_burst();
      workload_.wait_until_idle("liveness before damage");
    }
    if (can_clone() && random_.draw_chance(0.7)) {
      count_probe("sim.clones_damaged");
      clones_.create_family(random_.draw_choice({kSmallImageSectors, 160UL, 560UL}));
      clones_.wait_until_idle();
    }
    wait_until_healthy(cluster_);
    world_.run_for(kSettlingDelay);
    if (random_.draw_chance(0.3)) {
      injector_.drain_until_delete_order();
    }
    damage_servers(cluster_, workload_);
    clones_.allow_lost_blocks();
    run_faults(false);
    wait_for_guests("liveness with damaged blocks");
    snapshots_.wait_until_idle();
    clones_.wait_until_idle();
    wait_until_healthy(cluster_);
    check_reported_damage(cluster_, workload_);
    workload_.read_volumes();
    snapshots_.read_snapshots();
    snapshots_.delete_snapshots();
    clones_.verify_all_views();
    clones_.delete_all_volumes();
    overwrite_lost_blocks(cluster_, workload_);  // The later phases allow no EIO.
    check_reported_damage(cluster_, workload_);
    cluster_.get_monitor().damage_monitor.reset();
  }

  void run_faults(bool may_destroy_data = true) {
    // A long run builds up many gaps and retained replicas.
    const int length_factor = random_.draw_chance(0.02) ? 8 : 1;
    const Duration duration = random_.draw_choice<Duration>({4s, 8s, 16s});
    const Duration end_time = world_.get_time() + (length_factor * duration);
    cluster_.get_metadata_cluster().get_options().ambiguous_commit_probability =
        random_.draw_choice({0.0, 0.0, 0.03, 0.2});
    injector_.start(duration / random_.draw_choice({5, 15, 40}), may_destroy_data);
    clones_.set_random_steps(clones_.has_volumes() ||
                             (can_clone() && !is_space_scarce() && random_.draw_chance(0.5)));
    if (has_snapshots()) {
      snapshots_.start(duration / random_.draw_choice({10, 30, 100}), may_destroy_data);
    }
    Duration upgrade_time =
        cluster_.get_options().initial_format != kMaxFormat && random_.draw_chance(0.8)
            ? random_.draw_duration(world_.get_time(), end_time)
            : Duration::max();
    while (world_.get_time() < end_time) {
      if (world_.get_time() >= upgrade_time) {
        count_probe("sim.format_upgraded");
        cluster_.upgrade_config_replicas();
        upgrade_time = Duration::max();
      }
      const Duration mean_delay = duration * queue_burst() / kMinOperationCount;
      world_.run_for(random_.draw_duration(0ns, 2 * mean_delay));
    }
    get_probe_counts()["sim.operations_under_faults"] += workload_.get_success_count();
    snapshots_.stop();
    clones_.set_random_steps(false);
    injector_.stop();
  }

  // The other phases and the SnapshotUser do not expect such guests, so this one comes last.
  void check_guests_on_clones() {
    const std::vector<std::string> names = start_guests_on_clones(cluster_, workload_);
    const Duration duration = random_.draw_choice<Duration>({2s, 8s});
    const Duration end_time = world_.get_time() + duration;
    for (const std::string& name : names) {
      if (random_.draw_chance(0.7)) {
        start_flattening(cluster_, name, random_.draw_duration(0s, duration / 2));
      }
    }
    injector_.start(duration / random_.draw_choice({2, 10}), /*may_destroy_data=*/false);
    while (world_.get_time() < end_time) {
      const Duration mean_delay = duration * queue_burst() / kMinOperationCount;
      world_.run_for(random_.draw_duration(0ns, 2 * mean_delay));
    }
    injector_.stop();
    wait_for_guests("liveness of guests on clones");
    wait_until_healthy(cluster_);
    check_settled_clones(cluster_);
    workload_.read_volumes();
    check_healed_stores(cluster_);
  }

  // A chain that has lost copies cannot serve I/O if that would take a server below the space
  // reserve. It must resume once the operator has added servers.
  // Returns the part of the liveness timeout that is left.
  Duration add_servers_if_blocked(const std::function<bool()>& is_idle,
                                  const std::function<bool()>& is_blocked) {
    const Duration deadline = world_.get_time() + kLivenessTimeout;
    if (is_space_scarce() && !world_.run_until(is_idle, 60s)) {
      while (!is_idle() && world_.get_time() < deadline) {
        if (is_blocked()) {
          count_probe("sim.servers_added_to_full_zone");
          cluster_.add_servers(2, kLargeCapacityBlocks);
          return kLivenessTimeout;
        }
        world_.run_for(1s);
      }
    }
    return std::max(deadline - world_.get_time(), 0ns);
  }

  void wait_for_guests(std::string_view context) {
    workload_.wait_until_idle(
        context, add_servers_if_blocked(
                     [this] { return workload_.is_idle(); },
                     [this] { return is_blocked_by_space_reserve(cluster_, workload_); }));
  }

  void wait_for_clones() {
    clones_.wait_until_idle(
        add_servers_if_blocked([this] { return clones_.is_idle(); },
                               [this] { return clones_.is_blocked_by_space_reserve(); }));
  }

  void complete_operations() {
    Duration deadline = world_.get_time() + (2 * kLivenessTimeout);
    const Duration max_deadline = deadline + (2 * kLivenessTimeout);
    while (workload_.get_success_count() < kMinOperationCount) {
      const Duration start_time = world_.get_time();
      const std::uint64_t success_count = workload_.get_success_count();
      const std::uint64_t refusal_count = workload_.get_refusal_count();
      require(start_time < deadline, "liveness: only {} operations succeeded", success_count);
      for (int round = 0; round < 20 && workload_.get_success_count() < kMinOperationCount;
           ++round) {
        queue_burst();
        world_.run_for(random_.draw_duration(0ms, 30ms));
      }
      wait_for_guests("liveness after the faults");
      // The documented wait of a competing client's write does not count.
      if (workload_.get_success_count() > success_count &&
          workload_.get_refusal_count() > refusal_count &&
          world_.get_time() - start_time >= kWriteHoldTimeout) {
        deadline = std::min(deadline + kWriteHoldTimeout, max_deadline);
      }
    }
    wait_for_guests("liveness after the faults");
    workload_.start_full_reads();
    wait_for_guests("liveness of a full read");
  }

  // Three copies need not fit on the remaining servers until the guests have released space.
  void trim_volumes() {
    for (Guest& guest : workload_.get_guests()) {
      if (GuestVolume& volume = guest.get_volume();
          &guest == volume.guests.front() && !volume.expected_errors.contains(IoStatus::kDeleted)) {
        Workload::restart_guests(volume);
        wait_for_guests("liveness of a restart on full disks");
        guest.zero({8, volume.checker.get_sector_count()});
        wait_for_guests("liveness of a trim on full disks");
      }
    }
  }

  void check_healed_cluster() {
    snapshots_.wait_until_idle();
    wait_for_guests("liveness of a restart after a revert");
    wait_for_clones();
    if (is_space_scarce()) {
      snapshots_.read_snapshots();
      snapshots_.delete_snapshots();
      trim_volumes();
    }
    wait_until_healthy(cluster_);
    if (const NodeId server = injector_.get_damaged_server(); server != NodeId::kNone) {
      scrub_until_repaired(cluster_, server);
    }
    if (!is_space_scarce()) {
      check_spread();
    }
    if (!is_space_scarce()) {
      check_settled_clones(cluster_);
    }
    workload_.read_volumes();
    clones_.verify_all_views();
    snapshots_.read_snapshots();
    check_healed_stores(cluster_);
  }

  // The timeout covers the limit on the rate of one volume's moves.
  void check_spread() {
    const Duration deadline = world_.get_time() + 35min;
    while (const std::uint64_t count = get_cluster_status(cluster_).volumes().underspread()) {
      count_probe("sim.spread_awaited");
      require(world_.get_time() < deadline, "healing: volume_count={} stay underspread", count);
      world_.run_for(2s);
    }
    wait_until_healthy(cluster_);
  }

  // The config service must change nothing on a lost or old store until it is rebuilt.
  void check_rebuild(const MetadataBatch& backup) {
    const std::vector<NodeId> servers = cluster_.list_nodes(Role::kStorage);
    if (std::ranges::any_of(servers,
                            [&](NodeId id) { return cluster_.get_node(id).is_decommissioned; })) {
      return;
    }
    count_probe("sim.rebuild_checked");
    cluster_.roll_back_metadata(backup);
    const NodeId restarted_server = random_.draw_element(servers);
    cluster_.stop_node(restarted_server, StopMode::kPowerLoss);
    for (int round = 0; round < 5; ++round) {
      queue_burst();
      world_.run_for(random_.draw_duration(0s, 2s));
    }
    cluster_.start_node(restarted_server);
    world_.run_for(2s);
    const auto response = execute_admin_request(cluster_, parse_admin_request("rebuild {}"));
    require(response || !get_cluster_status(cluster_).config().rolled_back(), "rebuild: {}",
            response ? "" : response.error().message);
    // A rebuild cannot tell a deleted volume from one whose disks were replaced, and keeps it.
    for (Guest& guest : workload_.get_guests()) {
      if (guest.get_volume().expected_errors.contains(IoStatus::kDeleted)) {
        workload_.delete_volume(guest.get_volume());
      }
    }
    wait_for_guests("liveness after a rebuild");
    check_healed_cluster();
  }

  World world_;
  Random& random_ = world_.get_random();
  Cluster cluster_;
  Workload workload_{cluster_};
  SnapshotUser snapshots_{cluster_, workload_};
  CloneWorkload clones_{cluster_};
  FaultInjector injector_{cluster_, workload_};
};

}  // namespace

std::uint64_t run_seed(std::uint64_t seed, SeedOptions options) {
  options.checks_reserve |= seed % kReserveCheckInterval == 0 && !options.has_full_disks;
  SeedRun run(seed, options);
  return options.checks_reserve ? run.execute_reserve_check() : run.execute();
}

}  // namespace catena::sim
