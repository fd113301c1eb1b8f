#pragma once

#include <cstdint>
#include <map>

#include "flow/credit_controller.h"
#include "flow/credit_window.h"
#include "io/transport.h"
#include "wire/chain.pb.h"

namespace catena {

// Applies the background credit of both ends to the blocks that one server sends for catch-ups, new
// copies and scrubs. A probe follows each reply on its connection, and its echo returns the credit.
class BackgroundCredit {
 public:
  // A credit of 0 ends without an event, so a sender that waits must ask again after this time.
  static constexpr Duration kPollInterval = 50ms;

  // `on_release` runs when is_open may have become true.
  BackgroundCredit(EventLoop& loop, Transport& transport, CreditController& controller,
                   Callback on_release);

  [[nodiscard]] std::uint64_t get_size(NodeId receiver) const;
  [[nodiscard]] bool is_open(NodeId receiver) const;
  // Call it right after sending a reply of `cost` to `receiver` on Lane::kBulk.
  void record_reply(NodeId receiver, double cost);
  // Call it once the blocks that preceded `probe` are durable.
  void answer_probe(NodeId sender, proto::BackfillProbe probe);
  void handle_probe_reply(NodeId sender, const proto::BackfillProbe& reply);

 private:
  struct ReceiverCredit {
    std::uint64_t size = 0;
    TimePoint expiry_time;
  };

  EventLoop& loop_;
  Transport& transport_;
  CreditController& controller_;
  CreditWindow window_;
  std::map<NodeId, ReceiverCredit> receiver_credits_;
};

}  // namespace catena
