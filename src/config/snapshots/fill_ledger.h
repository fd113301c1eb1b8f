#pragma once

#include <map>

#include "config/chains/chain_table.h"

namespace catena::config {

// The space that flattening steps have taken, or may take, and that no heartbeat shows yet.
class FillLedger {
 public:
  explicit FillLedger(const ChainTable& chains) : chains_(chains) {}

  // Returns how many bytes, in whole blocks, leave the reserve of each member of `volume`.
  [[nodiscard]] std::uint64_t get_available_bytes(const proto::Volume& volume) const;
  // Charges the members of `volume` for a step that has ended by `end_time`.
  void add_step(std::uint64_t request_id, const proto::Volume& volume, std::uint64_t byte_count,
                TimePoint end_time);
  // Corrects the charges of a step that has ended now.
  void finish_step(std::uint64_t request_id, std::uint64_t byte_count);
  void remove_reported_steps();

 private:
  struct Charge {
    NodeId server = NodeId::kNone;
    std::uint64_t byte_count = 0;
    TimePoint end_time;
  };

  const ChainTable& chains_;
  std::multimap<std::uint64_t, Charge> charges_;  // By request id.
  std::map<NodeId, std::uint64_t> charged_bytes_;
};

}  // namespace catena::config
