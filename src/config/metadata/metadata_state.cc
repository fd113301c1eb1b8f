#include "config/metadata/metadata_state.h"

#include <algorithm>
#include <charconv>

#include "base/check.h"
#include "config/metadata/record_prefetch.h"

namespace catena {
namespace {

constexpr std::string_view kServerPrefix = "server/";
constexpr std::string_view kVolumePrefix = "volume/";
constexpr std::string_view kIdRangePrefix = "ids/";
constexpr std::string_view kRevocationPrefix = "revoked/";
constexpr std::string_view kRequestPrefix = "request/";
constexpr std::string_view kNamePrefix = "name/";
constexpr std::string_view kGatewayPrefix = "gateway/";
constexpr std::string_view kUsagePrefix = "usage/";
constexpr std::size_t kMaxTenantChangeCount = 1024;

// A replica must not act on part of the state, so an unreadable record is fatal.
void parse_record(const MetadataChange& change, google::protobuf::MessageLite& record) {
  CATENA_CHECK(change.value && record.ParseFromString(*change.value),
               "metadata record with key={} is corrupt", change.key);
}

std::uint64_t parse_key_number(std::string_view key, std::string_view prefix) {
  std::uint64_t number = 0;
  const auto result = std::from_chars(key.begin() + prefix.size(), key.end(), number);
  CATENA_CHECK(result.ec == std::errc(), "metadata key={} has no number", key);
  return number;
}

// What the names and the tenants' usage hold of one volume. It is empty for a deleted one.
struct Listing {
  std::string name;
  std::string tenant;
  std::uint64_t size_bytes = 0;

  bool operator==(const Listing&) const = default;
};

Listing get_listing(const proto::VolumeRecord* record) {
  if (record == nullptr || record->volume().is_deleted()) {
    return {};
  }
  const proto::VolumeSpec& spec = record->volume().spec();
  return {spec.name(), spec.tenant(), get_provisioned_bytes(*record)};
}

template <typename Map>
void apply_map_change(Map& records, const typename Map::key_type& key,
                      const MetadataChange& change) {
  if (change.value) {
    parse_record(change, records[key]);
  } else {
    records.erase(key);
  }
}

}  // namespace

std::string make_server_key(NodeId server) {
  return fmt::format("{}{}", kServerPrefix, std::to_underlying(server));
}

std::string make_volume_key(VolumeId volume) { return fmt::format("{}{}", kVolumePrefix, volume); }

VolumeId parse_volume_key(std::string_view key) {
  return key.starts_with(kVolumePrefix) ? parse_key_number(key, kVolumePrefix) : 0;
}

std::string make_id_range_key(VolumeId first_id) {
  return fmt::format("{}{}", kIdRangePrefix, first_id);
}

std::string make_request_key(std::string_view name) {
  return fmt::format("{}{}", kRequestPrefix, name);
}

std::string make_name_key(std::string_view volume_name) {
  return fmt::format("{}{}", kNamePrefix, volume_name);
}

std::string make_tenant_key(std::string_view name) {
  return fmt::format("{}{}", kTenantPrefix, name);
}

std::string make_revocation_key(std::string_view identity) {
  return fmt::format("{}{}", kRevocationPrefix, identity);
}

std::string make_gateway_key(NodeId gateway) {
  return fmt::format("{}{}", kGatewayPrefix, std::to_underlying(gateway));
}

std::string make_usage_key(std::string_view tenant) {
  return fmt::format("{}{}", kUsagePrefix, tenant);
}

std::vector<VolumeId> MetadataState::load_snapshot(const MetadataBatch& entries) {
  const MetadataState previous = std::exchange(*this, {});
  std::vector<VolumeId> changed = apply_changes(entries);
  std::erase_if(changed, [&](VolumeId volume) {
    const proto::VolumeRecord* record = previous.find_volume(volume);
    return record != nullptr &&
           record->volume().revision() == find_volume(volume)->volume().revision();
  });
  for (const auto& [volume, record] : previous.volumes_) {
    if (!volumes_.contains(volume)) {
      changed.push_back(volume);
    }
  }
  std::ranges::sort(changed);
  return changed;
}

std::vector<VolumeId> MetadataState::apply_changes(const MetadataBatch& changes) {
  std::vector<VolumeId> changed;
  base_credentials_revision_ = cluster_.credentials_revision();
  const auto get_volume_id = [](const MetadataChange& change) {
    return parse_volume_key(change.key);
  };
  config::for_each_prefetched(changes, get_volume_id,
                              std::bind_front(&MetadataState::prefetch_volumes, this),
                              [&](const MetadataChange& change) { apply_change(change, changed); });
  // The changes of one revision are dropped together, so that what remains is complete.
  while (tenant_changes_.size() > kMaxTenantChangeCount) {
    const std::uint64_t revision = tenant_changes_.front().first;
    std::erase_if(tenant_changes_,
                  [revision](const auto& entry) { return entry.first == revision; });
  }
  return changed;
}

std::optional<std::set<std::string>> MetadataState::list_changed_tenants(
    std::uint64_t credentials_revision) const {
  const auto first = std::ranges::find_if(
      tenant_changes_, [=](const auto& entry) { return entry.first == credentials_revision; });
  if (credentials_revision == 0 || first == tenant_changes_.end()) {
    return std::nullopt;
  }
  std::set<std::string> tenants;
  std::for_each(first, tenant_changes_.end(),
                [&](const auto& entry) { tenants.insert(entry.second); });
  return tenants;
}

void MetadataState::apply_change(const MetadataChange& change, std::vector<VolumeId>& changed) {
  if (change.key.starts_with(kVolumePrefix)) {
    changed.push_back(parse_key_number(change.key, kVolumePrefix));
    apply_volume_change(changed.back(), change);
  } else if (change.key.starts_with(kServerPrefix)) {
    apply_server_change(static_cast<NodeId>(parse_key_number(change.key, kServerPrefix)), change);
  } else if (change.key.starts_with(kIdRangePrefix)) {
    apply_map_change(id_ranges_, parse_key_number(change.key, kIdRangePrefix), change);
  } else if (change.key.starts_with(kTenantPrefix)) {
    apply_map_change(tenants_, change.key.substr(kTenantPrefix.size()), change);
    tenant_changes_.emplace_back(base_credentials_revision_,
                                 change.key.substr(kTenantPrefix.size()));
  } else if (change.key.starts_with(kUsagePrefix)) {
    apply_map_change(usage_records_, change.key.substr(kUsagePrefix.size()), change);
  } else if (change.key.starts_with(kGatewayPrefix)) {
    apply_map_change(gateways_, static_cast<NodeId>(parse_key_number(change.key, kGatewayPrefix)),
                     change);
  } else if (change.key.starts_with(kRevocationPrefix)) {
    const std::string identity = change.key.substr(kRevocationPrefix.size());
    apply_map_change(revocations_, identity, change);
    if (change.value) {
      revocation_log_.add_revocation(revocations_.at(identity).revision(), identity);
    }
  } else if (change.key.starts_with(kNamePrefix)) {
    apply_map_change(deleted_names_, change.key.substr(kNamePrefix.size()), change);
  } else if (change.key.starts_with(kTokenPrefix)) {
    apply_map_change(tokens_, change.key.substr(kTokenPrefix.size()), change);
  } else if (change.key.starts_with(kRequestPrefix)) {
    apply_map_change(requests_, change.key.substr(kRequestPrefix.size()), change);
  } else if (change.key == kStampsKey) {
    change.value ? parse_record(change, stamps_) : stamps_.Clear();
  } else if (change.key == kExclusionKey) {
    change.value ? parse_record(change, exclusion_) : exclusion_.Clear();
  } else if (change.key == kClusterKey) {
    parse_record(change, cluster_);
    CATENA_CHECK(get_format() <= kMaxFormat, "metadata has format_version={}, expected at most {}",
                 cluster_.format_version(), to_number(kMaxFormat));
  }
}

void MetadataState::prefetch_volumes(std::span<const VolumeId> volumes) const {
  for (const VolumeId volume : volumes) {
    volumes_.prefetch(volume);
  }
  config::RecordBatch records;
  for (const VolumeId volume : volumes) {
    if (const proto::VolumeRecord* record = find_volume(volume)) {
      records.push_back(record);
    }
  }
  config::prefetch_records(records);
}

void MetadataState::apply_server_change(NodeId server, const MetadataChange& change) {
  apply_map_change(servers_, server, change);
  const auto entry = servers_.find(server);
  const bool may_hold_replicas =
      entry != servers_.end() && entry->second.mode() != proto::ServerRecord::REMOVED &&
      (entry->second.disk_id() != 0 || entry->second.is_missed_by_rebuild());
  const Interval number{get_number(server), get_number(server) + 1};
  may_hold_replicas ? server_numbers_.add(number) : server_numbers_.remove(number);
}

void MetadataState::apply_volume_change(VolumeId volume, const MetadataChange& change) {
  const Listing previous = get_listing(find_volume(volume));
  apply_map_change(volumes_, volume, change);
  const Listing current = get_listing(find_volume(volume));
  if (current == previous) {
    return;
  }
  if (!previous.name.empty()) {
    TenantUsage& usage = tenant_usages_[previous.tenant];
    usage.provisioned_bytes -= previous.size_bytes;
    if (const auto named = usage.volume_names.find(previous.name);
        named != usage.volume_names.end() && named->second == volume) {
      usage.volume_names.erase(named);
    }
    if (--usage.volume_count == 0) {
      tenant_usages_.erase(previous.tenant);
    }
  }
  if (const auto named = volume_names_.find(previous.name);
      named != volume_names_.end() && named->second == volume) {
    volume_names_.erase(named);
  }
  if (!current.name.empty()) {
    volume_names_[current.name] = volume;
    TenantUsage& usage = tenant_usages_[current.tenant];
    usage.provisioned_bytes += current.size_bytes;
    usage.volume_names[current.name] = volume;
    ++usage.volume_count;
  }
}

const proto::VolumeRecord* MetadataState::find_volume(VolumeId volume) const {
  const auto entry = volumes_.find(volume);
  return entry == volumes_.end() ? nullptr : &entry->second;
}

bool MetadataState::is_tracked_id(VolumeId volume) const {
  if (volume > cluster_.last_rebuilt_volume_id()) {
    return volume <= cluster_.last_volume_id();
  }
  const auto next = id_ranges_.upper_bound(volume);
  if (next == id_ranges_.begin()) {
    return false;
  }
  const proto::IdRangeRecord& range = std::prev(next)->second;
  return volume <= range.last_id() && range.rebuild_time() == cluster_.rebuild_time();
}

bool MetadataState::is_purged(VolumeId volume) const {
  return is_tracked_id(volume) && !cluster_.is_rolled_back();
}

}  // namespace catena
