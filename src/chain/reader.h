#pragma once

#include <vector>

#include "chain/block_repairer.h"
#include "chain/replicator.h"

namespace catena {

// Serves the reads of one full member during one epoch.
//
// A read first waits for the uncommitted records that it overlaps, since any of them may have been
// acknowledged already. It is answered only if, after the data was fetched, this member holds a
// lease from every other member, which proves that no later epoch had been activated.
class Reader {
 public:
  Reader(ChainContext& context, const ChainPosition& position, const ReplicaLog& log,
         Replicator& replicator, BlockRepairer& repairer);

  void handle_request(NodeId gateway, const ReadRequest& request);
  void handle_lease_grant(NodeId sender, const Lease& lease);
  void request_leases();
  void request_lease(NodeId member, TimePoint now);

  [[nodiscard]] bool is_waiting_for_lease() const { return !fetched_reads_.empty(); }
  [[nodiscard]] std::uint64_t get_answered_count() const { return answered_count_; }

 private:
  struct Read {
    NodeId gateway = NodeId::kNone;
    ReadRequest request;
    ReplyStatus status = ReplyStatus::kOk;
    std::uint64_t block_count = 0;
    BlockData payload;
    Contention contention = Contention::kNone;
  };

  void fetch_data(Read read);
  void fetch_allocation(Read read);
  void handle_fetched(Read read);
  void answer(const Read& read);

  ChainContext& context_;
  const ChainPosition& position_;
  const ReplicaLog& log_;
  Replicator& replicator_;
  BlockRepairer& repairer_;

  std::vector<TimePoint> lease_expiries_;  // By chain position.
  TimePoint valid_until_ = TimePoint::min();
  TimePoint renewal_time_ = TimePoint::min();
  std::vector<Read> fetched_reads_;
  std::size_t unanswered_count_ = 0;
  std::uint64_t answered_count_ = 0;
  Lifetime lifetime_;
};

}  // namespace catena
