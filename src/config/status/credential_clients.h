#pragma once

#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "config/status/problem.h"
#include "config/status/zone_view.h"

// Which NBD clients depend on which credential.
namespace catena::config {

struct CredentialClients {
  std::uint64_t count = 0;
  std::set<NodeId> gateways;
  std::set<VolumeId> volumes;  // Some of them.
};

// By identity. Includes the last report of a gateway that is down, whose clients will reconnect.
std::map<std::string, CredentialClients> list_credential_clients(const GuestMonitor& guests);

// Returns for example "2 clients on gateway-1".
std::string describe_clients(const CredentialClients& clients);

// An empty `tenant` selects all. `guests` is null at a replica that does not lead.
admin::Response list_credentials(const MetadataState& committed, std::string_view tenant,
                                 const GuestMonitor* guests);

// Reports the clients that a revocation has stopped, and the connections that gateways refuse.
void add_credential_problems(const ZoneView& zone, std::vector<Problem>& problems);

}  // namespace catena::config
