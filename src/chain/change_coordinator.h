#pragma once

#include <functional>
#include <vector>

#include "chain/context.h"
#include "chain/replica_log.h"
#include "wire/chain.pb.h"

namespace catena {

// Runs a chain change that the config leader has delegated to the head of a working chain, so that
// the change ends whatever happens to the config service (I7).
//
// Each step waits for all of its participants. The head has not restarted, so its log is the
// longest, and every member is sealed, so no lease needs to expire. If a joining server fails
// before the decision, the old members continue in the next epoch.
class ChangeCoordinator {
 public:
  using LocalHandler = std::function<void(const proto::ChangeRequest&)>;

  // `local_handler` receives the requests to this server. `writer` is the gateway that is told the
  // new chain, or kNone.
  ChangeCoordinator(ChainContext& context, const ReplicaLog& log, proto::DelegatedChange change,
                    NodeId writer, LocalHandler local_handler);

  void start() { start_step(proto::ChangeRequest::PROBE); }
  void handle_reply(NodeId sender, const proto::ChangeReply& reply);
  // Continues without the joining servers, unless the new epoch is already decided.
  void reject_joining_servers();

  [[nodiscard]] Epoch get_epoch() const { return change_.epoch(); }
  [[nodiscard]] Epoch get_previous_epoch() const { return change_.previous_epoch(); }
  [[nodiscard]] bool is_finished() const { return !timer_.is_running(); }

 private:
  using Step = proto::ChangeRequest::Step;

  struct Participant {
    proto::DelegatedChange::Participant identity;
    bool is_old_member = false;
    bool is_new_member = false;
    bool is_awaited = false;
    bool is_full = false;

    [[nodiscard]] NodeId get_server() const { return NodeId{identity.member().server()}; }
  };

  [[nodiscard]] bool takes_part(const Participant& participant) const;
  [[nodiscard]] proto::ChangeRequest make_request(const Participant& participant) const;
  void start_step(Step step);
  void finish_step();
  void send_requests();
  void handle_timeout();
  void handle_join_failure(NodeId server, bool is_out_of_space);

  ChainContext& context_;
  const ReplicaLog& log_;
  proto::DelegatedChange change_;  // Without its participants.
  NodeId writer_;
  LocalHandler local_handler_;
  std::vector<Participant> participants_;  // The new members come first, in chain order.

  Step step_ = proto::ChangeRequest::PROBE;
  int timeout_count_ = 0;  // Since the last reply.
  LogIndex base_index_ = 0;
  proto::ChainDecision decision_;
  proto::Volume activation_;
  Timer timer_;
};

}  // namespace catena
