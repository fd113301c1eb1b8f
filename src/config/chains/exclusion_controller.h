#pragma once

#include <span>

#include "config/chains/chain_table.h"

namespace catena::config {

// Takes an exclusion from the verdict to the removal of its record: commits it, announces it,
// adopts the survivors' decisions in the background, and closes it. There is one at a time, and the
// leader changes the chains of a further fault itself. See docs/exclusions.md.
class ExclusionController {
 public:
  // Loads the committed exclusion, which it closes.
  explicit ExclusionController(ChainTable& chains);

  // It does nothing before `start` or after `stop`.
  void start();
  void stop();

  // See HealthListener.
  void handle_outage(std::span<const NodeId> servers, bool is_confirmed);
  // Returns true if it takes over the change of an excluded `server`: it tells the scheduler after
  // the notices, and has the server's volumes evaluated after the closure.
  bool handle_server_change(const ServerState& server);
  // Returns whether the scheduler has yet to learn of an excluded server, and must not plan.
  [[nodiscard]] bool is_scheduler_outdated() const { return !unpublished_servers_.empty(); }
  // The statuses that came with `report` have been applied.
  void handle_report(const ServerState& server, const proto::ExclusionReport& report);

 private:
  struct Outage {
    std::vector<NodeId> servers;
    bool is_confirmed = false;
    TimePoint deadline;
  };

  void record_crash(NodeId server);
  void exclude_crashed_servers();
  // Weighs the chains of the failed participants against those of the excluded servers.
  [[nodiscard]] bool should_close_early() const;
  void schedule_step(Duration delay);
  void run_step();
  [[nodiscard]] bool is_zone_ready() const;
  void try_open_exclusion();
  void load_record();
  void publish_servers();
  void adopt_decisions();
  void adopt_decision(VolumeId id);
  // Returns whether the survivors still change chains faster than the leader should.
  bool is_closure_postponed();
  // Returns whether `server` is reachable and has yet to report.
  bool request_report(NodeId server);
  void request_urgent_reports();
  void evaluate_postponed_volumes();
  void advance_closure();
  void commit_closures();
  void evaluate_waiting_volumes();
  [[nodiscard]] bool has_open_successor();
  void erase_exclusion();

  ChainTable& chains_;
  Exclusion& exclusion_ = chains_.exclusion;
  bool is_started_ = false;
  std::optional<Outage> outage_;  // Until the leader knows every server.
  proto::ExclusionRecord record_;
  bool is_committing_ = false;  // A second write could overtake the adoptions before it.
  TimePoint closing_time_ = kDistantPast;
  bool is_closing_ = true;  // Every participant is asked for its report.
  TimePoint rate_check_time_ = kDistantPast;
  std::uint64_t recent_adoption_count_ = 0;  // Since then.
  std::vector<NodeId> postponed_servers_;
  std::vector<NodeId> unpublished_servers_;  // The volume queue is stopped while there are any.
  int resolved_count_ = 0;  // The first participants, which have no open successor.
  Timer timer_;
  std::vector<NodeId> crashed_servers_;  // Each within a failure timeout of the one before.
  TimePoint crash_time_ = kDistantPast;
  Timer crash_timer_{chains_.get_loop()};
};

}  // namespace catena::config
