#include "drill/zone.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "base/assign_or_return.h"
#include "base/units.h"

namespace catena::drill {
namespace {

constexpr std::uint64_t kMinVolumeSize = kGiB;
constexpr std::uint64_t kMinBandwidth = 256 * kKiB;
constexpr Duration kBulkTimeout = 5min;
constexpr std::uint64_t kBatchSize = 100'000;

std::string get_batch_prefix(const std::string& prefix, std::uint64_t index) {
  return index < kBatchSize ? prefix : fmt::format("{}{}-", prefix, index / kBatchSize);
}

}  // namespace

std::vector<bench::VolumeTarget> VolumeSet::list_targets() const {
  std::vector<bench::VolumeTarget> targets;
  targets.reserve(count);
  for (std::uint64_t index = 0; index < count; ++index) {
    targets.push_back({nbd_uris[index % nbd_uris.size()],
                       get_batch_prefix(prefix, index) + std::to_string(index % kBatchSize)});
  }
  return targets;
}

std::optional<std::uint64_t> parse_volume_index(std::string_view name, std::string_view prefix) {
  if (!name.starts_with(prefix)) {
    return std::nullopt;
  }
  const std::string suffix(name.substr(prefix.size()));
  const std::size_t separator = suffix.find('-');
  const bool has_batch = separator != std::string::npos;
  std::uint64_t batch = 0;
  std::uint64_t index = 0;
  if ((has_batch && !absl::SimpleAtoi(suffix.substr(0, separator), &batch)) ||
      !absl::SimpleAtoi(has_batch ? suffix.substr(separator + 1) : suffix, &index)) {
    return std::nullopt;
  }
  return (batch * kBatchSize) + index;
}

Result<admin::ClusterStatus> get_status(AdminClient& client) {
  admin::Request request;
  request.mutable_get_status()->set_include_servers(true);
  CATENA_ASSIGN_OR_RETURN(admin::Response response, client.call(request));
  return std::move(*response.mutable_status());
}

Result<std::vector<admin::VolumeInfo>> list_volumes(AdminClient& client,
                                                    const std::string& prefix) {
  constexpr std::uint64_t kPageSize = 500;
  std::vector<admin::VolumeInfo> volumes;
  admin::Request request;
  admin::ListVolumesRequest& list = *request.mutable_list_volumes();
  list.set_after_name(prefix);
  list.set_limit(kPageSize);
  do {
    CATENA_ASSIGN_OR_RETURN(const admin::Response response, client.call(request));
    std::ranges::copy_if(
        response.volume_list().volumes(), std::back_inserter(volumes),
        [&](const admin::VolumeInfo& volume) { return volume.name().starts_with(prefix); });
    list.set_after_name(response.volume_list().next_after_name());
  } while (!list.after_name().empty() && list.after_name().starts_with(prefix));
  return volumes;
}

Result<ChainMap> list_chains(AdminClient& client) {
  CATENA_ASSIGN_OR_RETURN(const auto volumes, list_volumes(client));
  return list_chains(volumes);
}

ChainMap list_chains(const std::vector<admin::VolumeInfo>& volumes) {
  ChainMap chains;
  for (const admin::VolumeInfo& volume : volumes) {
    for (const admin::ChainMemberInfo& member : volume.chain()) {
      chains[volume.id()].push_back(member.server());
    }
  }
  return chains;
}

std::vector<Rejoin> list_rejoins(const std::vector<admin::VolumeInfo>& volumes,
                                 std::int64_t origin) {
  std::vector<Rejoin> rejoins;
  for (const admin::VolumeInfo& volume : volumes) {
    for (const admin::ChainMemberInfo& member : volume.chain()) {
      if (member.rejoin_time() > 0) {
        rejoins.push_back({member.server(), member.rejoin_time() - static_cast<double>(origin)});
      }
    }
  }
  return rejoins;
}

Status create_volumes(AdminClient& client, const VolumeSet& volumes) {
  admin::Request request;
  admin::CreateVolumeRequest& create = *request.mutable_create_volume();
  create.set_size_bytes(std::max(kMinVolumeSize, volumes.working_set_size));
  create.set_request_id(volumes.request_id);
  for (std::uint64_t index = 0; index < volumes.count; index += kBatchSize) {
    create.set_name(get_batch_prefix(volumes.prefix, index));
    create.set_count(std::min(kBatchSize, volumes.count - index));
    CATENA_RETURN_IF_ERROR(client.call(request, kBulkTimeout));
  }
  return {};
}

Status delete_volumes(AdminClient& client, const std::string& prefix, std::uint64_t count) {
  admin::Request request;
  request.mutable_delete_volume()->set_name(prefix);
  request.mutable_delete_volume()->set_count(count);
  request.mutable_delete_volume()->set_force(true);
  CATENA_RETURN_IF_ERROR(client.call(request, kBulkTimeout));
  return {};
}

Status set_settings(AdminClient& client, const SettingMap& settings) {
  for (const auto& [key, value] : settings) {
    admin::Request request;
    request.mutable_set_setting()->set_key(key);
    request.mutable_set_setting()->set_value(value);
    CATENA_RETURN_IF_ERROR(client.call(request));
  }
  return {};
}

std::uint64_t compute_working_set_size(const admin::ClusterStatus& status, double usage,
                                       std::uint64_t volume_count) {
  const auto bytes =
      static_cast<std::uint64_t>(usage * static_cast<double>(status.space().capacity_bytes()));
  return std::max<std::uint64_t>(
      (bytes / kCopyCount / volume_count + (kBlockSize / 2)) / kBlockSize * kBlockSize, kBlockSize);
}

SettingMap compute_budgets(const admin::ClusterStatus& status, std::uint64_t target_bytes,
                           Duration fault_duration) {
  const double zone_rate = static_cast<double>(target_bytes) / (10 * to_seconds(fault_duration));
  const auto format_share = [&](double share) {
    return std::to_string(
        std::max(static_cast<std::uint64_t>(zone_rate * std::min(share, 1.0)), kMinBandwidth));
  };
  return {{"recovery.zone_bandwidth", format_share(1)},
          {"recovery.rack_bandwidth", format_share(5 / static_cast<double>(status.racks_size()))},
          {"recovery.server_bandwidth",
           format_share(12 / static_cast<double>(status.servers().total()))}};
}

Status check_prefill(const bench::Failures& failures) {
  if (failures.has_any() || failures.no_space_count > 0) {
    return make_error(ErrorCode::kIo, "the prefill failed with {} ENOSPC errors; {}",
                      failures.no_space_count, fmt::join(failures.messages, "; "));
  }
  return {};
}

std::string describe_zone(const admin::ClusterStatus& status, std::size_t gateway_count,
                          std::uint64_t volume_count, std::uint64_t working_set_size,
                          const bench::Workload& workload) {
  const std::uint64_t server_count = std::max<std::uint64_t>(status.servers().total(), 1);
  return fmt::format(
      "{} servers in {} racks with {} each, {} gateways, {} volumes with {} each, {:.0f} "
      "requests/s of which {:.0f}% are reads",
      server_count, status.racks_size(),
      format_size(working_set_size * volume_count * kCopyCount / server_count), gateway_count,
      volume_count, format_size(working_set_size), workload.rate, 100 * workload.read_fraction);
}

}  // namespace catena::drill
