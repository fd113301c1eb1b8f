#include "config/status/admin_top.h"

#include <algorithm>
#include <array>
#include <vector>

namespace catena::config {
namespace {

constexpr std::size_t kDefaultLimit = 20;
constexpr std::size_t kMaxLimit = 2000;
// In the order of LoadMetric.
constexpr auto kMetricNames =
    std::to_array<std::string_view>({"iops", "bandwidth", "latency", "errors", "throttled"});

// Selects the entries with the highest values, without describing the others.
template <typename Key>
class Ranking {
 public:
  Ranking(std::size_t metric, std::size_t limit) : metric_(metric), limit_(limit) {}

  void add_candidate(const LoadMetrics& metrics, Key key) {
    candidates_.emplace_back(-metrics[metric_], -metrics[0], key);
  }

  std::vector<Key> take_highest() {
    const auto end = candidates_.begin() + std::min(limit_, candidates_.size());
    std::ranges::partial_sort(candidates_, end);
    std::vector<Key> keys;
    std::transform(candidates_.begin(), end, std::back_inserter(keys),
                   [](const auto& candidate) { return std::get<2>(candidate); });
    return keys;
  }

 private:
  std::size_t metric_;
  std::size_t limit_;
  std::vector<std::tuple<float, float, Key>> candidates_;
};

void add_entry(admin::TopList& list, std::string_view name, const std::string& owner,
               const GuestLoad& load) {
  admin::TopList::Entry& entry = *list.add_entries();
  entry.set_name(std::string(name));
  entry.set_owner(owner);
  *entry.mutable_io() = load.describe();
}

void add_volumes(const ZoneView& zone, const std::string& tenant_name, Ranking<VolumeId> ranking,
                 admin::TopList& list) {
  const auto tenant = zone.guests.tenants.find(tenant_name);
  for (const auto& [id, volume] : zone.guests.volumes) {
    if (tenant_name.empty() ||
        (tenant != zone.guests.tenants.end() && volume.reports.front().tenant == &tenant->second)) {
      ranking.add_candidate(volume.metrics, id);
    }
  }
  for (const VolumeId id : ranking.take_highest()) {
    if (const VolumeState* volume = zone.find_volume(id)) {
      const proto::VolumeSpec& spec = volume->record.volume().spec();
      add_entry(list, spec.name(), spec.tenant(), zone.guests.get_volume_load(id));
    }
  }
}

void add_tenants(const ZoneView& zone, Ranking<std::string_view> ranking, admin::TopList& list) {
  for (const auto& [name, tenant] : zone.guests.tenants) {
    if (!tenant.load.is_empty()) {
      ranking.add_candidate(get_load_metrics(tenant.load.describe()), name);
    }
  }
  for (const std::string_view name : ranking.take_highest()) {
    add_entry(list, name, "", zone.guests.tenants.find(std::string(name))->second.load);
  }
}

void add_servers(const ZoneView& zone, Ranking<NodeId> ranking, admin::TopList& list) {
  for (const auto& [id, load] : zone.guests.servers) {
    if (!load.is_empty()) {
      ranking.add_candidate(get_load_metrics(load.describe()), id);
    }
  }
  for (const NodeId id : ranking.take_highest()) {
    add_entry(list, format_node_id(id), zone.get_server(id).record.rack(),
              zone.guests.servers.at(id));
  }
}

}  // namespace

AdminResult list_top(const ZoneView& zone, const admin::TopRequest& request) {
  const std::size_t metric =
      request.sort().empty()
          ? 0
          : std::ranges::find(kMetricNames, request.sort()) - kMetricNames.begin();
  if (metric == kMetricNames.size()) {
    return make_error(ErrorCode::kInvalidArgument, "invalid sort {}: expected one of {}",
                      quote_text(request.sort()), fmt::join(kMetricNames, ", "));
  }
  const bool is_volumes = request.group().empty() || request.group() == "volumes";
  if (!request.tenant().empty() && !is_volumes) {
    return make_error(ErrorCode::kInvalidArgument, "a tenant selects volumes, not {}",
                      quote_text(request.group()));
  }
  if (!request.tenant().empty() && !zone.catalog.get_tenants().contains(request.tenant())) {
    return make_error(ErrorCode::kNotFound, "tenant {} does not exist",
                      quote_text(request.tenant()));
  }
  const std::size_t limit =
      request.limit() == 0 ? kDefaultLimit : std::min<std::size_t>(request.limit(), kMaxLimit);
  admin::Response response;
  admin::TopList& list = *response.mutable_top_list();
  *list.mutable_zone() = zone.guests.zone.describe();
  if (is_volumes) {
    add_volumes(zone, request.tenant(), {metric, limit}, list);
  } else if (request.group() == "tenants") {
    add_tenants(zone, {metric, limit}, list);
  } else if (request.group() == "servers") {
    add_servers(zone, {metric, limit}, list);
  } else {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid group {}: expected volumes, tenants or servers",
                      quote_text(request.group()));
  }
  return response;
}

}  // namespace catena::config
