#pragma once

#include <map>
#include <tuple>

#include "base/clock.h"
#include "wire/chain_messages.h"
#include "wire/server.pb.h"

namespace catena {

// The read leases that this process has granted for one volume.
class GrantedLeases {
 public:
  void add_lease(NodeId reader, const Lease& lease, TimePoint now);
  // Adds the unexpired leases to `report`.
  void fill_report(proto::SealReport& report, TimePoint now) const;

 private:
  struct Term {
    Epoch epoch = 0;
    TimePoint expiry;
  };

  // By reader, gateway and client id.
  std::map<std::tuple<NodeId, NodeId, std::uint64_t>, Term> terms_;
};

}  // namespace catena
