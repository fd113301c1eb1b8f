#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <tuple>
#include <vector>

#include "sim/runtime/network.h"

namespace catena::sim {

// Checks invariant I8 for the requests that wait on a server: however often a gateway resends one,
// the server keeps a bounded number of copies. It uses the reference counts of the delivered
// payloads and the replies, not the server's own accounting.
class RequestMonitor {
 public:
  void handle_sent_message(const Message& message);
  void handle_delivered_message(const Message& message);

 private:
  void check_write_copies(const Message& message);

  // By server, session token and request number.
  absl::flat_hash_map<std::tuple<NodeId, std::uint64_t, std::uint64_t>, std::vector<Buffer>>
      write_payloads_;
  std::uint64_t delivered_write_count_ = 0;
  // The server, epoch and id of the reads that have arrived since their last successful reply.
  absl::flat_hash_set<std::tuple<NodeId, Epoch, std::uint64_t>> unanswered_reads_;
};

}  // namespace catena::sim
