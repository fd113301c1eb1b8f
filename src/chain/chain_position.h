#pragma once

#include <algorithm>
#include <vector>

#include "base/ids.h"

namespace catena {

// The members of one epoch of a volume, seen from one of them.
struct ChainPosition {
  VolumeId volume = 0;
  Epoch epoch = 0;
  std::vector<NodeId> members;  // Head first.
  std::size_t index = 0;

  [[nodiscard]] bool is_head() const { return index == 0; }
  [[nodiscard]] bool is_tail() const { return index + 1 == members.size(); }
  [[nodiscard]] NodeId get_predecessor() const {
    return is_head() ? NodeId::kNone : members[index - 1];
  }
  [[nodiscard]] NodeId get_successor() const {
    return is_tail() ? NodeId::kNone : members[index + 1];
  }
  [[nodiscard]] bool has_member(NodeId server) const {
    return std::ranges::find(members, server) != members.end();
  }
};

}  // namespace catena
