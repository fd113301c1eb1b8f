#pragma once

#include <optional>
#include <vector>

#include "chain/context.h"
#include "wire/chain_read.h"

namespace catena {

// Passes a member's ChainReads to its successor. Only the gateway learns which were answered, and
// it does not see this connection close, so the most recent ones are then sent again.
class ReadForwarder {
 public:
  explicit ReadForwarder(ChainContext& context) : context_(context) {}

  void forward_read(NodeId successor, const ChainRead& read, std::optional<ReadView> view);
  // Sends each read at most once more. The gateway ignores a second reply.
  void resend_recent_reads(NodeId successor);

 private:
  struct ForwardedRead {
    ChainRead read;
    std::optional<ReadView> view;
    TimePoint resend_deadline;
  };

  void send_read(NodeId successor, const ForwardedRead& forwarded);

  ChainContext& context_;
  std::vector<ForwardedRead> recent_reads_;  // Oldest first.
};

}  // namespace catena
