#pragma once

#include <memory>
#include <random>
#include <string>

#include "admin/admin_client.h"
#include "drill/fault_targets.h"
#include "drill/faults.h"
#include "drill/local_load.h"
#include "drill/monitor.h"
#include "drill/packet_capture.h"
#include "drill/record.h"
#include "drill/zone.h"

namespace catena::drill {

// The steps from which scenarios are built. It puts its measurements in a DrillRecord.
class Drill {
 public:
  Drill(const DrillOptions& options, ClusterConfig cluster, AdminClient client,
        FaultInjector& injector);

  // Creates and prefills the volumes, and starts the load and the monitor.
  Status start_load(ExtraVolumes extra_volumes);
  // Sets budgets with which copying the data of `server_count` servers takes ten fault durations,
  // then `scenario_settings`, then the settings of the options.
  Status apply_settings(std::size_t server_count, const SettingMap& scenario_settings);
  Status measure_baseline();
  // Stops the load and reads everything back.
  Status finish_load();

  // Returns `fraction` of the initial number of servers, and at least 1.
  [[nodiscard]] std::size_t count_servers(double fraction) const;
  // Returns the servers that may fail, in random order.
  Result<NodeNames> shuffle_servers(TargetChoice choice);
  // Chooses reachable servers, and marks them.
  Result<NodeNames> choose_targets(std::size_t count, TargetChoice choice);
  Result<admin::ClusterStatus> get_status();
  Result<std::uint64_t> sum_used_bytes(const NodeNames& servers);

  // Each returns when the fault exists, or has ended.
  Status start_partition(const NodeNames& nodes);
  Status end_partition();
  Status kill_nodes(const NodeNames& nodes);
  Status restart_nodes(const NodeNames& nodes);
  Status add_servers(std::uint32_t count);
  Status remove_servers(const NodeNames& servers);
  Status skip_servers(const NodeNames& servers);

  // Waits until a leader later than `term` answers.
  Status wait_for_new_leader(std::uint64_t term);
  // Waits until all servers serve their chains, and no chain is changing.
  Status wait_for_rejoin();
  // Waits until no recovery work remains, and records it as a Heal from `begin_seconds`.
  Status wait_for_heal(double begin_seconds);

  // Prints `description`, adds it to the report, and returns the time.
  double record_event(std::string description);
  [[nodiscard]] DrillRecord& get_record() { return record_; }
  [[nodiscard]] const DrillOptions& get_options() const { return options_; }
  [[nodiscard]] std::int64_t get_origin_unix_seconds() const { return origin_unix_seconds_; }
  [[nodiscard]] AdminClient& get_client() { return client_; }
  [[nodiscard]] LocalLoad& get_load() { return load_; }
  [[nodiscard]] Monitor& get_monitor() { return *monitor_; }
  [[nodiscard]] FaultInjector& get_injector() { return injector_; }

 private:
  Status count_missed_bytes();
  Status record_captured_traffic();
  Status print_unhealthy_volumes();

  DrillRecord record_;
  const DrillOptions& options_;
  ClusterConfig cluster_;
  AdminClient client_;
  FaultInjector& injector_;
  std::mt19937_64 random_;
  LocalLoad load_;
  std::size_t server_count_ = 0;
  std::int64_t origin_unix_seconds_ = 0;
  bool is_partitioned_ = false;
  std::unique_ptr<PacketCapture> capture_;
  std::unique_ptr<Monitor> monitor_;
};

}  // namespace catena::drill
