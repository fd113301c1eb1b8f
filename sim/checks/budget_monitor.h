#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <utility>

#include "sim/runtime/network.h"

namespace catena::sim {

// Checks invariant I6: background data is sent under an unexpired grant, and in no second exceeds
// the budget of the zone or of a server. Budgets are in bytes per second.
class BudgetMonitor {
 public:
  // A sender measures the second with its own clock, which may be fast by `clock_drift`.
  BudgetMonitor(World& world, std::uint64_t zone_budget, std::uint64_t server_budget,
                double clock_drift)
      : world_(world),
        window_(from_seconds(1 / (1 + clock_drift))),
        zone_budget_(zone_budget),
        server_budget_(server_budget) {}

  // `loop` is the clock of the new process.
  void handle_process_start(NodeId server, const EventLoop& loop);
  void handle_sent_message(const Message& message);
  void handle_delivered_message(const Message& message);

 private:
  class Window {
   public:
    // Returns the bytes in `period`, at whose end `byte_count` more are sent.
    std::uint64_t add_bytes(std::pair<Duration, Duration> period, std::uint64_t byte_count);

   private:
    std::deque<std::pair<Duration, std::uint64_t>> transfers_;
    std::uint64_t total_bytes_ = 0;
  };
  struct Source {
    const EventLoop* loop = nullptr;
    std::map<std::uint64_t, TimePoint> grant_expiries;
    std::map<std::pair<NodeId, std::uint64_t>, std::uint64_t> grants_by_request;
  };

  World& world_;
  Duration window_;
  std::uint64_t zone_budget_;
  std::uint64_t server_budget_;
  std::map<NodeId, Source> sources_;
  Window zone_window_;
  std::map<NodeId, Window> sender_windows_;
  std::map<NodeId, Window> receiver_windows_;
};

}  // namespace catena::sim
