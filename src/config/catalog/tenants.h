#pragma once

#include <functional>
#include <map>
#include <memory>
#include <ranges>
#include <string>

#include "config/metadata/metadata_state.h"

namespace catena::config {

class Catalog;

inline constexpr std::string_view kDefaultTenant = "default";  // Exists without a record.

struct TenantState {
  proto::TenantRecord record;
  std::uint64_t provisioned_bytes = 0;
  std::uint64_t volume_count = 0;
  std::uint64_t snapshot_bytes = 0;  // As reported to this leader, or else as recorded.
  // Of the snapshots that are being created. A reservation may outlive the tenant.
  std::shared_ptr<std::uint64_t> reserved_bytes = std::make_shared<std::uint64_t>();
};

// Counts against the quota of a tenant for as long as it exists.
using QuotaReservation = std::shared_ptr<const void>;
[[nodiscard]] QuotaReservation reserve_quota(const TenantState& tenant, std::uint64_t byte_count);

using TenantStates = std::map<std::string, TenantState, std::less<>>;

// Returns the entry of `tenant` in a map by tenant name, or all entries if `tenant` is empty.
template <typename Map>
auto select_tenants(const Map& entries, std::string_view tenant) {
  const auto [begin, end] = tenant.empty() ? std::pair(entries.begin(), entries.end())
                                           : entries.equal_range(std::string(tenant));
  return std::ranges::subrange(begin, end);
}

// Returns the committed tenants and the default one, without their volumes. A `scope` that is not
// empty selects one of them.
TenantStates load_tenants(const MetadataState& committed, std::string_view scope = {});

// A rebuild suspends every credential, because the store may have forgotten its revocation.
std::size_t count_suspended_credentials(const TenantStates& tenants);

// Both write the revocations and remove the credentials. The caller writes or erases `tenant`.
void revoke_credentials(Catalog& catalog, proto::TenantRecord& tenant,
                        const std::function<bool(const std::string& identity)>& is_selected);
void revoke_all_credentials(Catalog& catalog, proto::TenantRecord& tenant);

}  // namespace catena::config
