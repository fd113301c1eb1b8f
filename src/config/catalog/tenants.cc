#include "config/catalog/tenants.h"

#include "config/catalog/catalog.h"

namespace catena::config {

QuotaReservation reserve_quota(const TenantState& tenant, std::uint64_t byte_count) {
  *tenant.reserved_bytes += byte_count;
  return {tenant.reserved_bytes.get(),
          [total = tenant.reserved_bytes, byte_count](const void*) { *total -= byte_count; }};
}

TenantStates load_tenants(const MetadataState& committed, std::string_view scope) {
  TenantStates tenants;
  if (scope.empty() || scope == kDefaultTenant) {
    tenants[std::string(kDefaultTenant)].record.set_name(std::string(kDefaultTenant));
  }
  for (const auto& [name, record] : select_tenants(committed.get_tenants(), scope)) {
    tenants[name].record = record;
  }
  // After a rebuild a tenant may have volumes and no record.
  for (const auto& [name, usage] : select_tenants(committed.get_tenant_usages(), scope)) {
    tenants[name].record.set_name(name);
  }
  return tenants;
}

std::size_t count_suspended_credentials(const TenantStates& tenants) {
  std::size_t count = 0;
  for (const auto& [name, tenant] : tenants) {
    count += tenant.record.suspended_credentials_size();
  }
  return count;
}

void revoke_credentials(Catalog& catalog, proto::TenantRecord& tenant,
                        const std::function<bool(const std::string& identity)>& is_selected) {
  const auto revoke_if_selected = [&](const proto::TenantCredential& credential) {
    if (!is_selected(credential.identity())) {
      return false;
    }
    catalog.write_revocation(credential.identity(), tenant.name());
    return true;
  };
  erase_elements(*tenant.mutable_credentials(), revoke_if_selected);
  erase_elements(*tenant.mutable_suspended_credentials(), revoke_if_selected);
}

void revoke_all_credentials(Catalog& catalog, proto::TenantRecord& tenant) {
  revoke_credentials(catalog, tenant, [](const std::string&) { return true; });
}

}  // namespace catena::config
