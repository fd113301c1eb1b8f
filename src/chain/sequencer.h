#pragma once

#include <deque>
#include <map>
#include <optional>
#include <tuple>

#include "chain/block_repairer.h"
#include "chain/ownership_handler.h"
#include "chain/replicator.h"
#include "chain/snapshot_handler.h"

namespace catena {

// The head's admission of writes into the log during one epoch: deduplication, the owner check, the
// conversion of sub-block writes into whole blocks, and ENOSPC. Requests are admitted in order of
// arrival.
class Sequencer {
 public:
  Sequencer(ChainContext& context, const ReplicaLog& log, Replicator& replicator,
            BlockRepairer& repairer, OwnershipHandler& ownership, SnapshotHandler& snapshots);

  // `sender` is the gateway or the member that relayed the request. A copy of a request that still
  // waits here only changes the route of its reply.
  void handle_request(NodeId sender, const WriteRequest& request, Buffer payload);
  // Admits queued requests until one has to wait.
  void admit_requests();
  // Answers every queued request with kRetryLater, which releases its memory.
  void refuse_queued_requests();
  [[nodiscard]] bool has_queued_requests() const { return !queue_.empty(); }
  // Called when credit is released after a second without a commit.
  void handle_credit_timeout() { is_credit_overdue_ = has_queued_requests(); }

 private:
  // The session token, the request number and the acquire index.
  using RequestKey = std::tuple<std::uint64_t, std::uint64_t, std::uint64_t>;

  struct QueuedRequest {
    NodeId sender = NodeId::kNone;
    WriteRequest request;
    BlockData blocks;
    RequestMemory::Reservation memory;
    std::uint32_t space_probe = 0;
    bool is_lookup_started = false;
    std::optional<bool> is_overwrite;
    std::optional<bool> shrinks_map;  // Of a trim.
    std::optional<Result<IntervalSet>>
        unwritten_blocks;  // Of a fill: those that it has yet to store.

    [[nodiscard]] bool is_sub_block() const;
    [[nodiscard]] Interval get_range() const;
  };

  // A reply that waits for a commit.
  struct DeferredReply {
    NodeId receiver = NodeId::kNone;
    RequestMemory::Reservation memory;
  };

  // The content, after the last record, of a block that queued sub-block writes modify.
  struct CachedBlock {
    std::size_t reference_count = 0;
    std::uint64_t load_number = 0;
    std::optional<Result<Buffer>> content;  // An empty Buffer is a block of zeroes.
    bool is_unwritten = false;
  };

  static RequestKey get_key(const WriteRequest& request);
  // Returns false unless an earlier copy of `request` waits.
  bool redirect_waiting_copy(NodeId sender, const WriteRequest& request);
  void pop_request();
  void admit_snapshot_request();

  // Each returns false if the request has to wait.
  bool try_complete(QueuedRequest& queued);
  bool try_append_write(QueuedRequest& queued);

  bool try_append_fill(QueuedRequest& queued);
  bool try_append_trim(QueuedRequest& queued);
  bool try_reject_for_space(const QueuedRequest& queued);
  // Requires that `request` lacks credit, and that the members have been asked for it.
  [[nodiscard]] bool should_split(const WriteRequest& request) const;
  void answer_duplicate(const QueuedRequest& queued);
  [[nodiscard]] ReplyStatus check_request(const WriteRequest& request) const;
  void reject(const QueuedRequest& queued, ReplyStatus status);
  void reply_after_commit(LogIndex index, const QueuedRequest& queued, ReplyStatus status);
  void append(Record record, const WriteRequest& request);
  void acquire_block(std::uint64_t block);
  void start_overwrite_lookup(QueuedRequest& queued);
  void start_fill_lookup(QueuedRequest& queued);
  void start_tombstone_lookup(QueuedRequest& queued);
  void count_tombstones(Interval range, std::uint64_t sequence, std::uint64_t count);
  void look_up_allocation(Interval range, std::uint64_t sequence, bool should_repair);

  ChainContext& context_;
  const ReplicaLog& log_;
  Replicator& replicator_;
  BlockRepairer& repairer_;
  OwnershipHandler& ownership_;
  SnapshotHandler& snapshots_;

  std::deque<QueuedRequest> queue_;
  std::map<RequestKey, DeferredReply> deferred_replies_;
  std::uint64_t queued_blocks_ = 0;
  std::uint64_t lookup_sequence_ = 0;  // Rises when a lookup for the first request is outdated.
  bool is_credit_overdue_ = false;     // Until a write of several blocks is admitted again.
  std::map<std::uint64_t, CachedBlock> cached_blocks_;
  std::uint64_t load_count_ = 0;
  // Recent final errors by request number and token. A delayed copy of a failed request must not
  // take effect after the gateway has reported the failure.
  std::map<std::pair<std::uint64_t, std::uint64_t>, ReplyStatus> rejections_;
  std::deque<std::pair<std::uint64_t, std::uint64_t>> rejection_order_;
  Lifetime lifetime_;
};

}  // namespace catena
