#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <utility>

#include "sim/runtime/network.h"

namespace catena::sim {

// Checks invariant I6: more than one block is sent only under an unexpired grant, and block replies
// in no second of the world's time exceed the budget of the zone or of a server. They count with
// their headers. Budgets are in bytes per second.
class BudgetMonitor {
 public:
  BudgetMonitor(World& world, std::uint64_t zone_budget, std::uint64_t server_budget)
      : world_(world), zone_budget_(zone_budget), server_budget_(server_budget) {}

  // `loop` is the clock of the new process.
  void handle_process_start(NodeId server, const EventLoop& loop);
  void handle_sent_message(const Message& message);
  void handle_delivered_message(const Message& message);

 private:
  class Window {
   public:
    // Returns the bytes of the last second, including `byte_count`.
    std::uint64_t add_bytes(Duration now, std::uint64_t byte_count);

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
  std::uint64_t zone_budget_;
  std::uint64_t server_budget_;
  std::map<NodeId, Source> sources_;
  Window zone_window_;
  std::map<NodeId, Window> sender_windows_;
  std::map<NodeId, Window> receiver_windows_;
};

}  // namespace catena::sim
