#pragma once

// The transfer of uncommitted records from the source of a chain change to the new members.

#include <functional>

#include "chain/context.h"
#include "chain/replica_log.h"

namespace catena {

// Commits `log` through the base index and answers `request`, unless the log cannot satisfy it.
void serve_log_request(Transport& transport, NodeId sender, const LogRequest& request,
                       ReplicaLog& log);

// Extends a log to the last index of a Prepare, with a gap if it ends before the base index.
class LogFetcher {
 public:
  // The error is kTimeout if the source is silent and kNoSpace if the records do not fit. It is
  // kCorruption if the log may hold discarded writes that the source's table no longer lists.
  // The completion may destroy the fetcher.
  using Completion = std::move_only_function<void(Status)>;

  // `is_reply_announced` says that the source sends its first reply without a request.
  LogFetcher(ChainContext& context, ReplicaLog& log, proto::Prepare prepare,
             bool is_reply_announced, Completion completion);

  void handle_reply(NodeId sender, const LogReply& reply, Buffer body);

 private:
  [[nodiscard]] Status validate_snapshot_table(const SnapshotTable& table) const;
  void send_request();
  void start_timer();
  void handle_timeout(Duration waited);
  void complete(Status status);

  ChainContext& context_;
  ReplicaLog& log_;
  proto::Prepare prepare_;
  Completion completion_;
  Timer timer_;
  int attempt_count_ = 0;
};

}  // namespace catena
