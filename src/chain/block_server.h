#pragma once

#include <functional>
#include <map>
#include <optional>

#include "base/lifetime.h"
#include "base/token_bucket.h"
#include "chain/backfill_window.h"
#include "chain/byte_window.h"
#include "chain/replica.h"
#include "wire/chain.pb.h"

namespace catena {

// Sends committed blocks to other servers. This is the only sender of background bytes, and it
// sends them only under an unexpired grant and at that grant's rate. The optional part of that rate
// also needs room in the BackfillWindow.
class BlockServer {
 public:
  using ReplicaLookup = std::move_only_function<Replica*(VolumeId)>;

  BlockServer(ChainContext& context, ReplicaLookup find_replica);

  void handle_grant(const proto::Grant& grant);  // Of which this server is the source.
  void handle_request(NodeId sender, proto::BlockRequest request);
  [[nodiscard]] BackfillWindow& get_window() { return window_; }

 private:
  struct Request {
    NodeId sender = NodeId::kNone;
    proto::BlockRequest message;
    bool is_continuation = false;
    LogIndex commit_index = 0;  // See proto::BlockReply.
    LogIndex next_covered_version = 0;
  };

  struct Reply {
    NodeId receiver = NodeId::kNone;
    proto::BlockReply message;
    BlockData blocks;
    std::uint64_t data_block_count = 0;   // In the extents, also if `blocks` is omitted.
    std::optional<Request> continuation;  // To serve when this reply is sent.
  };

  // What a reply may contain without exceeding `max_bytes`, at least kMinGrantBurstBytes.
  struct ReplyLimits {
    explicit ReplyLimits(std::uint64_t max_bytes);

    std::uint32_t block_count;
    std::size_t interval_count;
    std::size_t extent_count;
  };

  // One grant, or a request that arrived before its grant. It serves one request at a time.
  struct Stream {
    Stream(EventLoop& loop, TimePoint now)
        : bucket(0, 0, now), required_bucket(0, 0, now), expiry_timer(loop), send_timer(loop) {}

    std::optional<proto::Grant> grant;
    std::optional<Request> early_request;
    std::optional<Reply> reply;  // Loaded, and not yet allowed.
    TokenBucket bucket;
    TokenBucket required_bucket;  // Fills at the rate without its optional part.
    Timer expiry_timer;
    Timer send_timer;
    Lifetime request_lifetime;
  };

  using ReplyCallback = std::move_only_function<void(Reply)>;

  Stream& get_stream(std::uint64_t grant_id);
  void serve_without_grant(Request request);
  void serve(Stream& stream, Request request);
  void load_reply(Request request, ReplyLimits limits, ReplyCallback callback);
  void handle_scan(Request request, ReplyLimits limits, IntervalSet covered_versions,
                   Result<ScanResult> result, ReplyCallback callback);
  static void add_continuation(Reply& reply, Request request);
  [[nodiscard]] ReplyLimits get_reply_limits(const proto::Grant& grant) const;
  void send_when_allowed(Stream& stream);
  void send_waiting_replies();
  void send(const Reply& reply);

  ChainContext& context_;
  ReplicaLookup find_replica_;
  std::map<std::uint64_t, Stream> streams_;
  BackfillWindow window_;
  TokenBucket unprobed_bucket_;
  ByteWindow ungranted_replies_;
  std::uint64_t last_window_grant_id_ = 0;  // The streams take turns in the window.
  Lifetime lifetime_;
};

}  // namespace catena
