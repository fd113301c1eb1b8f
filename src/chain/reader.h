#pragma once

#include <map>
#include <utility>
#include <vector>

#include "chain/block_repairer.h"
#include "chain/replicator.h"

namespace catena {

// Serves the reads of one full member during one epoch.
//
// A read first waits for the uncommitted records that it overlaps, since any of them may have been
// acknowledged already. It is answered only if, after the data was fetched, this member holds a
// lease for the read's client from every other member. That proves that no later epoch had been
// activated, or that the client has confirmed a revocation and discards the answer.
class Reader {
 public:
  Reader(ChainContext& context, const ChainPosition& position, const ReplicaLog& log,
         Replicator& replicator, BlockRepairer& repairer);

  void handle_request(NodeId gateway, const ReadRequest& request);
  void handle_lease_grant(NodeId sender, const Lease& lease);
  // Repeats the requests of the clients whose reads wait, to `member` or else to all members.
  void repeat_lease_requests(NodeId member = NodeId::kNone);

  [[nodiscard]] bool is_waiting_for_lease() const;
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

  using ClientKey = std::pair<NodeId, std::uint64_t>;  // The gateway and the client id.
  struct Client {
    std::vector<TimePoint> lease_expiries;  // By chain position.
    TimePoint valid_until = TimePoint::min();
    TimePoint renewal_time = TimePoint::min();
    std::vector<Read> fetched_reads;
  };

  // Returns the client of `read`, after requesting its leases if their renewal is due.
  Client& renew_leases(const Read& read, TimePoint now);
  void send_lease_requests(const ClientKey& key, NodeId only_member, TimePoint now);
  void fetch_data(Read read);
  void fetch_allocation(Read read);
  void handle_fetched(Read read);
  void answer(const Read& read);

  ChainContext& context_;
  const ChainPosition& position_;
  const ReplicaLog& log_;
  Replicator& replicator_;
  BlockRepairer& repairer_;

  std::map<ClientKey, Client> clients_;
  std::size_t unanswered_count_ = 0;
  std::uint64_t answered_count_ = 0;
  Lifetime lifetime_;
};

}  // namespace catena
