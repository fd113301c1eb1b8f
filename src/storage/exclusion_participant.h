#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <vector>

#include "chain/replica.h"
#include "wire/exclusion.h"

namespace catena {

// A server's side of an exclusion: it admits the steps of the survivors' changes from the leader's
// notice until the closure. Nothing of it is durable, because a notice is for one process.
class ExclusionParticipant {
 public:
  using Replicas = std::map<VolumeId, std::unique_ptr<Replica>>;
  // Passes an admitted request to its replica, which it creates if necessary.
  using RequestHandler = std::function<void(NodeId, const proto::ChangeRequest&)>;

  ExclusionParticipant(ChainContext& context, const Replicas& replicas, RequestHandler handler)
      : context_(context), replicas_(replicas), request_handler_(std::move(handler)) {}

  void handle_notice(std::uint64_t term, const proto::ExclusionNotice& notice);
  // Takes no further step of the exclusion with `epoch`, and reports what it has stored.
  void close_exclusion(Epoch epoch, bool is_disk_fresh);
  // Takes no further step of any exclusion of `term` or an earlier one.
  void close_term(std::uint64_t term);

  void handle_gateway_request(NodeId gateway, const ExclusionRequest& request);
  // Requires a request with a base epoch.
  void handle_change_request(NodeId sender, const proto::ChangeRequest& request);

 private:
  void stop_changes();
  // Returns true, and runs `handler` later, if the notice of `epoch` has yet to arrive.
  bool try_defer(Epoch epoch, Callback handler);
  [[nodiscard]] Replica* find_replica(VolumeId volume) const;
  [[nodiscard]] bool may_end_epoch(VolumeId volume, Epoch base_epoch) const;
  [[nodiscard]] bool is_admitted(const proto::ChangeRequest& request) const;
  [[nodiscard]] std::optional<proto::DelegatedChange> plan_change(const ReplicaLog& log) const;

  ChainContext& context_;
  const Replicas& replicas_;
  RequestHandler request_handler_;

  proto::ExclusionNotice notice_;  // Its epoch is 0 unless an exclusion is open.
  Epoch highest_epoch_ = 0;        // Of a notice or a closure.
  std::uint64_t closed_term_ = 0;
  absl::flat_hash_map<VolumeId, Epoch> base_epochs_;  // Those that the notice has confirmed.
  std::vector<Callback> deferred_handlers_;
};

}  // namespace catena
