#include "chain/granted_leases.h"

namespace catena {

void GrantedLeases::add_lease(NodeId reader, const Lease& lease, TimePoint now) {
  const Term term{lease.epoch, now + Duration(lease.duration_ns)};
  if (terms_.insert_or_assign({reader, lease.gateway, lease.client_id}, term).second) {
    std::erase_if(terms_, [now](const auto& entry) { return entry.second.expiry <= now; });
  }
}

void GrantedLeases::fill_report(proto::SealReport& report, TimePoint now) const {
  for (const auto& [key, term] : terms_) {
    if (term.expiry > now) {
      const auto [reader, gateway, client_id] = key;
      proto::LeaseExpiry& lease = *report.add_leases();
      lease.set_server(std::to_underlying(reader));
      lease.set_remaining_ns((term.expiry - now).count());
      lease.set_epoch(term.epoch);
      lease.set_gateway(std::to_underlying(gateway));
      lease.set_client_id(client_id);
    }
  }
}

}  // namespace catena
