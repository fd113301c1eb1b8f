#pragma once

#include <absl/container/inlined_vector.h>

#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "chain/block_repairer.h"
#include "chain/replicator.h"

namespace catena {

// Serves the reads of one full member during one epoch.
//
// A read first waits for the uncommitted records that it overlaps, and for those of the snapshot
// table, since any of them may have been acknowledged already. It is answered only if, after the
// data was fetched, this member holds a lease for the read's client from every other member. That
// proves that no later epoch had been activated, or that the client has confirmed a revocation and
// discards the answer.
//
// The leases must have been requested after the read arrived. The epoch was then active during the
// read even if a clock has stopped, as in a paused virtual host. A client has one round of requests
// in flight, and the reads that arrive meanwhile share the next. A ChainRead needs no
// lease, because it has passed every other member.
class Reader {
 public:
  // `on_lease_wait` runs when a fetched read has to wait for a lease.
  Reader(ChainContext& context, const ChainPosition& position, const ReplicaLog& log,
         Replicator& replicator, BlockRepairer& repairer, Callback on_lease_wait);

  // Ignores a copy of a request that is still unanswered.
  void handle_request(NodeId gateway, const ReadRequest& request, std::optional<ReadView> view,
                      bool needs_leases);
  void handle_lease_grant(NodeId sender, const Lease& lease);
  // Repeats the requests that are in flight.
  void repeat_lease_requests();
  // Answers the reads that wait for a lease with kRetryLater, which releases their memory.
  void refuse_fetched_reads();

  [[nodiscard]] bool is_waiting_for_lease() const;
  // Changes when the oldest read that waits for a lease is answered.
  [[nodiscard]] std::uint64_t get_progress() const;

 private:
  struct Read {
    NodeId gateway = NodeId::kNone;
    ReadRequest request;
    std::optional<ReadView> view;
    TimePoint previous_request_time;  // `last_request_time_` at the read's arrival.
    bool needs_leases = true;
    ReplyStatus status = ReplyStatus::kOk;
    std::uint64_t block_count = 0;
    BlockData payload;
    LogIndex table_index = 0;  // When the fetch began.
    ViewReply view_reply;
    bool is_snapshot_hidden = false;

    [[nodiscard]] Read make_refusal() const {
      return {
          gateway, request, view, previous_request_time, needs_leases, ReplyStatus::kRetryLater};
    }
  };

  using ClientKey = std::pair<NodeId, std::uint64_t>;  // The gateway and the client id.
  struct HeldLease {
    TimePoint request_time = TimePoint::min();
    TimePoint expiry = TimePoint::min();
  };
  struct UnansweredRead {
    std::uint64_t request_id = 0;
    RequestMemory::Reservation memory;  // Includes the reply from the start of the fetch.
  };
  // Exists while it has unanswered reads.
  struct Client {
    std::vector<HeldLease> leases;  // By chain position.
    std::optional<TimePoint> pending_request_time;
    bool needs_request = false;
    absl::InlinedVector<UnansweredRead, 2> unanswered_reads;
    std::vector<Read> fetched_reads;
  };
  using ClientIterator = std::map<ClientKey, Client>::iterator;

  ClientIterator find_client(const Read& read);
  // Answers the reads that the leases of `entry` cover, and requests leases for the others.
  void update_client(ClientIterator entry);
  void send_lease_requests(const ClientKey& key, Client& client);
  void start_fetch(Read read);
  void fetch_data(Read read, LogIndex view_index);
  // `versions` end with the view.
  void fetch_intervals(Read read, Interval versions);
  void handle_fetched(Read read);
  void answer(Client& client, const Read& read);

  ChainContext& context_;
  const ChainPosition& position_;
  const ReplicaLog& log_;
  Replicator& replicator_;
  BlockRepairer& repairer_;
  Callback on_lease_wait_;

  std::map<ClientKey, Client> clients_;
  // Strictly increases, so that it identifies a round of requests.
  TimePoint last_request_time_ = TimePoint::min();
  std::size_t unanswered_count_ = 0;
  Lifetime lifetime_;
};

}  // namespace catena
