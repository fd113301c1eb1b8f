#pragma once

#include <cstdint>
#include <functional>
#include <map>

#include "chain/byte_window.h"
#include "chain/range_map.h"
#include "io/event_loop.h"
#include "io/transport.h"
#include "store/store.h"
#include "wire/chain.pb.h"
#include "wire/rollback.h"

namespace catena {

struct BlockQuery {
  VolumeId volume = 0;
  std::uint64_t grant_id = 0;
  Interval range;
  IntervalSet versions;
  Layer layer;  // Of the requester. The fetched batches belong to it.
  bool include_data = true;
  bool include_data_extents = true;          // If both are false, the reply has only tombstones.
  std::uint32_t max_continuation_count = 0;  // Further batches that the source may send unasked.
  bool is_repair = false;                    // See proto::BlockRequest.
  LogIndex first_covered_version = 0;
  Rollbacks rollbacks;
  google::protobuf::RepeatedPtrField<proto::RetainedReplica> retained;  // Of a repair.
  LogIndex forgotten_revert_index = 0;                                  // Of a repair.
};

struct FetchedBlocks {
  IntervalSet covered_versions;
  std::uint64_t next_block = 0;
  BlockBatch batch;
  LogIndex commit_index = 0;  // See proto::BlockReply.
  LogIndex next_covered_version = 0;
  proto::SnapshotDeletions snapshot_deletions;  // The replica stores them before the batch.
  proto::SourcePosition source_position;
  bool has_read_error = false;
  bool has_continuation = false;  // The completion runs again, for the following batch.
};

// Turns `query` into that for the batch after `fetched`.
void continue_query(BlockQuery& query, const FetchedBlocks& fetched);

// Fetches committed blocks from other servers and validates the replies against the query.
class BlockClient {
 public:
  // The error is kTimeout without a reply, kCorruption if the peer cannot supply the blocks, and
  // kFailedPrecondition if it has a newer layout than a repair, or gets one during its scan.
  using Completion = std::move_only_function<void(Result<FetchedBlocks>)>;

  BlockClient(EventLoop& loop, Transport& transport)
      : loop_(loop), transport_(transport), next_request_id_(loop.get_random()) {}

  // Returns whether one more reply without a grant fits into `bandwidth` bytes per second.
  [[nodiscard]] bool can_fetch_without_grant(std::uint64_t bandwidth);
  void fetch(NodeId peer, BlockQuery query, Duration timeout, Completion completion);
  void handle_reply(NodeId sender, Buffer body);

 private:
  struct Request {
    explicit Request(EventLoop& loop) : timer(loop) {}

    NodeId peer = NodeId::kNone;
    BlockQuery query;
    Completion completion;
    Duration timeout{};  // For each reply.
    Timer timer;
    std::uint64_t continued_block = 0;  // Expected in the next reply.
  };

  void start_timer(std::uint64_t request_id, Request& request);
  void complete(std::uint64_t request_id, Result<FetchedBlocks> result, std::uint64_t reply_bytes);

  EventLoop& loop_;
  Transport& transport_;
  std::uint64_t next_request_id_;
  std::map<std::uint64_t, Request> requests_;
  std::uint64_t ungranted_request_count_ = 0;  // In `requests_`.
  ByteWindow ungranted_replies_;
};

}  // namespace catena
