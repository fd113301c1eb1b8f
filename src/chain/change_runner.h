#pragma once

#include <functional>
#include <set>

#include "chain/context.h"
#include "chain/replica_log.h"
#include "change/coordinator.h"
#include "wire/chain.pb.h"

namespace catena {

// Hosts the coordinator of a chain change that the config leader has delegated to the head of a
// working chain, so that the change ends whatever happens to the config service (I7).
//
// Each step waits for all of its participants. The members make the decision durable in place of
// the config service, and all of them are sealed, so no lease needs to expire. If a joining server
// fails before the decision, the old members continue in the next epoch. A joining server is sealed
// by its probe, which interrupts nothing, and gets the records that it lacks with its Prepare.
//
// A standby runner finishes a change that the leader runs, if every old member answers. The leader
// and other members may decide the same epoch, so it never reverts, and gives up unless it reaches
// the same members and last index. Both kinds start only on a member that serves the previous epoch
// and both seal every member, so the members decide at most one successor of an epoch.
//
// The first survivor of an exclusion runs the steps without the excluded members, whose leases it
// has revoked. It seals itself last, so that the old chain stays intact unless the others take
// part. Every new member stores the decision before any is activated. It gives up at the first
// refusal, and the leader takes over when the exclusion is closed. If a temporary member does not
// prepare, and the exclusion stays open, the old members continue in the next epoch once all of
// them answer a probe. That is a delegated change, which no decision of the exclusion can have
// preceded.
class ChangeRunner {
 public:
  using LocalHandler = std::function<void(const proto::ChangeRequest&)>;

  // `local_handler` receives the requests to this server. `writer` is the gateway that is told the
  // new chain, or kNone.
  ChangeRunner(ChainContext& context, ReplicaLog& log, proto::DelegatedChange change, NodeId writer,
               LocalHandler local_handler);
  ChangeRunner(const ChangeRunner&) = delete;
  ChangeRunner& operator=(const ChangeRunner&) = delete;
  ~ChangeRunner() = default;

  void start() { start_step(proto::ChangeRequest::PROBE); }
  void start_standby();
  // See ExclusionNotice for `reversion_epoch`.
  void start_exclusion(Epoch reversion_epoch);
  // Adds a gateway that is told the new chain.
  void add_gateway(NodeId gateway);
  void handle_lease_revocation_reply(const LeaseRevocation& revocation);
  void handle_reply(NodeId sender, const proto::ChangeReply& reply);
  // Turns a standby runner into one that only passes the leader's `activation` to the joining
  // servers, which have no runner of their own.
  void forward_activation(const proto::Volume& activation);
  // Continues without the joining servers, unless the new epoch is already decided.
  void reject_joining_servers();
  // Ends the change of an exclusion, and tells its gateways to turn to the leader.
  void abandon_exclusion();

  [[nodiscard]] Epoch get_epoch() const { return coordinator_.get_epoch(); }
  [[nodiscard]] Epoch get_previous_epoch() const { return record_.epoch(); }
  [[nodiscard]] bool is_standby() const { return is_standby_; }
  [[nodiscard]] bool is_exclusion() const { return is_exclusion_; }
  [[nodiscard]] bool is_finished() const { return !timer_.is_running(); }

 private:
  using Step = proto::ChangeRequest::Step;

  [[nodiscard]] bool takes_part(const Participant& participant) const;
  [[nodiscard]] bool should_send_log(const Participant& participant) const;
  [[nodiscard]] proto::ChangeRequest make_request(const Participant& participant) const;
  [[nodiscard]] bool can_replace_leader() const;
  [[nodiscard]] bool has_full_member() const;
  [[nodiscard]] proto::ChainDecision make_decision() const;
  void revoke_leases();
  [[nodiscard]] bool may_revert_exclusion() const;
  void probe_excluded_members();
  void handle_excluded_member_reply(NodeId sender, std::uint64_t incarnation);
  void revert_to_old_members(Epoch epoch);
  void send_exclusion_refusals();
  // Returns true, and finishes the step later, while an excluded member may answer a read.
  bool wait_for_leases();
  [[nodiscard]] bool is_own_seal_deferred() const;
  void start_timer();
  void start_step(Step step);
  void finish_step();
  void send_requests();
  void handle_timeout();
  void handle_join_failure(NodeId server, bool is_out_of_space);

  ChainContext& context_;
  ReplicaLog& log_;
  std::set<NodeId> gateways_;
  LocalHandler local_handler_;
  proto::Volume record_;  // Of the previous epoch.
  ChangeCoordinator coordinator_;

  bool is_standby_ = false;
  bool is_exclusion_ = false;
  bool is_forwarding_ = false;
  Epoch reversion_epoch_ = 0;  // Of an exclusion.
  Step step_ = proto::ChangeRequest::PROBE;
  std::set<NodeId> awaited_servers_;
  int timeout_count_ = 0;  // Since the last reply.
  TimePoint step_start_time_;
  Duration old_member_delay_{};  // The longest that an old member has taken for a step.
  proto::Volume activation_;
  Timer timer_;
};

}  // namespace catena
