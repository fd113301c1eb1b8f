#include "recovery/unplaced_copies.h"

#include <algorithm>

#include "recovery/placement.h"

namespace catena::recovery {

UnplacedCopies::UnplacedCopies(const Zone& zone) : zone_(zone) {
  for (const Server& server : zone.get_servers()) {
    const double headroom = server_headrooms_.emplace_back(
        accepts_missing_copies(server) ? server.get_headroom(kNewCopyFloorPercent) : 0);
    headroom_ += headroom;
    for (std::size_t level = 0; level < levels_.size(); ++level) {
      if (is_in_level(server.index, level)) {
        levels_[level].domains[get_domain(server.index, level)].headroom += headroom;
        levels_[level].headroom += headroom;
      }
    }
  }
}

DomainIndex UnplacedCopies::get_domain(ServerIndex server, std::size_t level) const {
  return level >= kServerLevel ? server : zone_.get_server(server).location[level];
}

bool UnplacedCopies::is_in_level(ServerIndex server, std::size_t level) const {
  return zone_.get_server(server).view.is_in_maintenance == (level == kMaintenanceLevel);
}

void UnplacedCopies::add_copy(std::uint64_t bytes, const ReplicaList& peers) {
  const auto size = static_cast<double>(bytes);
  bytes_ += size;
  for (std::size_t level_index = 0; level_index < levels_.size(); ++level_index) {
    Level& level = levels_[level_index];
    absl::InlinedVector<DomainIndex, kCopyCount> avoided_domains;
    double headroom = level.headroom;
    for (const Replica* peer : peers) {
      const DomainIndex domain = get_domain(peer->server, level_index);
      if (std::ranges::count(avoided_domains, domain) == 0) {
        avoided_domains.push_back(domain);
        headroom -= level.domains[domain].headroom;
      }
    }
    if (headroom >= std::max<double>(size, kBlockSize)) {
      level.share += size / headroom;
      for (const DomainIndex domain : avoided_domains) {
        level.domains[domain].avoiding_share += size / headroom;
      }
      return;
    }
  }
}

void UnplacedCopies::add_inbound_bytes(double reclaimable_bytes,
                                       std::vector<double>& inbound_bytes) const {
  std::vector<double> spare_bytes = server_headrooms_;
  double placed_bytes = 0;
  for (ServerIndex server = 0; server < server_headrooms_.size(); ++server) {
    double share = 0;
    for (std::size_t index = 0; index < levels_.size(); ++index) {
      if (!is_in_level(server, index)) {
        continue;
      }
      const auto domain = levels_[index].domains.find(get_domain(server, index));
      share += levels_[index].share -
               (domain != levels_[index].domains.end() ? domain->second.avoiding_share : 0);
    }
    const double bytes = std::clamp(share, 0.0, 1.0) * server_headrooms_[server];
    inbound_bytes[server] += bytes;
    spare_bytes[server] -= bytes;
    placed_bytes += bytes;
  }
  // The copies for which the preferred servers have no space go to the others.
  const double spare_headroom = headroom_ - placed_bytes;
  const double other_bytes = std::clamp(bytes_ - placed_bytes, 0.0, std::max(spare_headroom, 0.0));
  const double excess_bytes = std::clamp(bytes_ - headroom_, 0.0, reclaimable_bytes);
  for (ServerIndex server = 0; server < server_headrooms_.size(); ++server) {
    inbound_bytes[server] += (other_bytes * spare_bytes[server] / std::max(spare_headroom, 1.0)) +
                             (excess_bytes * server_headrooms_[server] / std::max(headroom_, 1.0));
  }
}

}  // namespace catena::recovery
