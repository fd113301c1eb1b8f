#include "config/status/credential_clients.h"

#include <algorithm>
#include <ranges>

#include "config/common/admin_operation.h"

namespace catena::config {
namespace {

void describe_use(const MetadataState& committed, const CredentialClients& clients,
                  admin::CredentialInfo& info) {
  info.set_client_count(clients.count);
  for (const NodeId gateway : clients.gateways) {
    info.add_gateways(format_node_id(gateway));
  }
  for (const VolumeId id : clients.volumes | std::views::take(kMaxNamedCount)) {
    if (const proto::VolumeRecord* record = committed.find_volume(id);
        record != nullptr && record->volume().spec().tenant() == info.tenant()) {
      info.add_volumes(record->volume().spec().name());
    }
  }
}

void add_clients(const proto::CredentialUse& use, NodeId gateway, CredentialClients& clients) {
  clients.count += use.client_count();
  clients.gateways.insert(gateway);
  clients.volumes.insert(use.volume_ids().begin(), use.volume_ids().end());
}

template <typename Visitor>
void visit_credential_uses(const GuestMonitor& guests, Visitor visit) {
  for (const auto& [id, gateway] : guests.gateways) {
    for (const auto& [shard, report] : gateway.reported_shards) {
      for (const proto::CredentialUse& use : report.credential_uses) {
        visit(use, id);
      }
    }
  }
}

void add_revoked_client_problem(const ZoneView& zone, std::vector<Problem>& problems) {
  CredentialClients clients;
  std::set<std::string> identities;
  visit_credential_uses(zone.guests, [&](const proto::CredentialUse& use, NodeId gateway) {
    if (zone.committed.get_revocations().contains(use.identity())) {
      identities.insert(use.identity());
      add_clients(use, gateway, clients);
    }
  });
  if (!identities.empty()) {
    problems.push_back(
        {.kind = "credential_revoked",
         .reason = fmt::format("the I/O of {} waits, because credential {}{} was revoked",
                               describe_clients(clients), quote_text(*identities.begin()),
                               identities.size() > 1 ? " or another" : ""),
         .action = "Restart each machine with a valid credential, or stop it",
         .nodes = {clients.gateways.begin(), clients.gateways.end()},
         .volumes = {clients.volumes.begin(), clients.volumes.end()}});
  }
}

void add_refusal_problem(const ZoneView& zone, std::vector<Problem>& problems) {
  std::set<std::string> identities;
  std::vector<NodeId> gateways;
  for (const auto& [id, gateway] : zone.guests.gateways) {
    for (const auto& [identity, time] : gateway.refusal_times) {
      if (zone.get_time() - time < GuestMonitor::kIncidentLifetime) {
        identities.insert(identity);
        if (gateways.empty() || gateways.back() != id) {
          gateways.push_back(id);
        }
      }
    }
  }
  if (identities.empty()) {
    return;
  }
  const std::string& identity = *identities.begin();
  problems.push_back(
      {.kind = "credential_refused",
       .reason = fmt::format(
           "{} just refused a client of credential {}, {}{}", format_nodes(gateways),
           quote_text(identity),
           zone.committed.get_revocations().contains(identity)
               ? "which is revoked"
               : "which is suspended, or whose certificate is expired or from another CA",
           identities.size() > 1 ? fmt::format(", and those of {} more", identities.size() - 1)
                                 : ""),
       .action = "If that is a machine that reconnects, restart it with a valid credential",
       .nodes = gateways});
}

}  // namespace

std::map<std::string, CredentialClients> list_credential_clients(const GuestMonitor& guests) {
  std::map<std::string, CredentialClients> clients;
  visit_credential_uses(guests, [&](const proto::CredentialUse& use, NodeId gateway) {
    add_clients(use, gateway, clients[use.identity()]);
  });
  return clients;
}

std::string describe_clients(const CredentialClients& clients) {
  return fmt::format("{} client{} on {}", clients.count, clients.count == 1 ? "" : "s",
                     format_nodes({clients.gateways.begin(), clients.gateways.end()}));
}

admin::Response list_credentials(const MetadataState& committed, std::string_view tenant,
                                 const GuestMonitor* guests) {
  admin::Response response;
  admin::CredentialList& list = *response.mutable_credential_list();
  absl::flat_hash_map<std::string, std::pair<admin::CredentialInfo*, CredentialClients>> entries;
  for (const auto& [name, record] : select_tenants(committed.get_tenants(), tenant)) {
    for (const auto& [credentials, state] : {std::pair{&record.credentials(), "active"},
                                             {&record.suspended_credentials(), "suspended"}}) {
      for (const proto::TenantCredential& credential : *credentials) {
        admin::CredentialInfo& info = *list.add_credentials();
        info.set_identity(credential.identity());
        info.set_tenant(name);
        info.set_state(state);
        info.set_has_pre_shared_key(!credential.pre_shared_key().empty());
        info.set_creation_time(static_cast<double>(credential.creation_time()));
        entries[credential.identity()].first = &info;
      }
    }
  }
  if (guests != nullptr) {
    visit_credential_uses(*guests, [&](const proto::CredentialUse& use, NodeId gateway) {
      if (const auto entry = entries.find(use.identity()); entry != entries.end()) {
        add_clients(use, gateway, entry->second.second);
      }
    });
  }
  for (const auto& [identity, entry] : entries) {
    describe_use(committed, entry.second, *entry.first);
  }
  return response;
}

void add_credential_problems(const ZoneView& zone, std::vector<Problem>& problems) {
  add_revoked_client_problem(zone, problems);
  if (std::ranges::count(problems, "credentials_lost", &Problem::kind) == 0) {
    add_refusal_problem(zone, problems);
  }
}

}  // namespace catena::config
