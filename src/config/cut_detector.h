#pragma once

#include <absl/container/btree_set.h>

#include <vector>

#include "config/zone.h"

namespace catena::config {

// Finds a cut of many servers in about a quarter of the failure timeout. When many heartbeats are
// overdue, it asks every server for one. In a cut the answers end abruptly, whereas under
// congestion late ones keep arriving, and each of them postpones the verdict (I9).
class CutDetector {
 public:
  // The first poll starts with the leadership, whose predecessor may be inside a cut.
  explicit CutDetector(Zone& zone);

  void handle_heartbeat(NodeId server);
  // Returns the servers of a cut, once. `delay` is how late the leader reads its messages.
  [[nodiscard]] std::vector<NodeId> find_cut_off_servers(Duration delay);

 private:
  [[nodiscard]] std::size_t get_min_cut_size() const;
  [[nodiscard]] std::size_t count_overdue_servers() const;
  void start_poll(Duration min_duration);

  Zone& zone_;
  absl::btree_set<NodeId> silent_servers_;  // Have not answered the poll; empty without one.
  std::size_t polled_count_ = 0;
  TimePoint poll_time_;
  TimePoint last_answer_time_;
  TimePoint earliest_verdict_time_;
};

}  // namespace catena::config
