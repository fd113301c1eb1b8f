#include "drill/drill.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "base/assign_or_return.h"
#include "base/units.h"
#include "drill/interruption.h"
#include "recovery/types.h"

namespace catena::drill {
namespace {

constexpr const char* kExtraPrefix = "drill-extra-";
constexpr std::uint64_t kMinVolumeSize = kGiB;

constexpr std::uint64_t kMinBandwidth = 256 * kKiB;
constexpr Duration kBulkTimeout = 5min;
constexpr Duration kOperatorTimeout = 30min;

template <typename Predicate>
std::size_t count_servers(const admin::ClusterStatus& status, const NodeNames& nodes,
                          Predicate predicate) {
  const std::set<std::string_view> names(nodes.begin(), nodes.end());
  return std::ranges::count_if(status.server_list(), [&](const admin::ServerInfo& server) {
    return names.contains(server.id()) && predicate(server);
  });
}

std::vector<std::string> list_nbd_uris(const ClusterConfig& cluster) {
  std::vector<std::string> uris;
  uris.reserve(cluster.gateways.size());
  for (const GatewayEndpoint& gateway : cluster.gateways) {
    uris.push_back(gateway.nbd_socket.empty()
                       ? "nbd://" + gateway.nbd_address
                       : "nbd+unix://?socket=" + gateway.nbd_socket.string());
  }
  return uris;
}

}  // namespace

Drill::Drill(DrillRecord& record, ClusterConfig cluster, AdminClient client,
             FaultInjector& injector)
    : record_(record),
      options_(record.options),
      cluster_(std::move(cluster)),
      client_(std::move(client)),
      injector_(injector),
      random_(options_.seed),
      nbd_uris_(options_.nbd_uris.empty() ? list_nbd_uris(cluster_) : options_.nbd_uris) {}

Status Drill::start_load(ExtraVolumes extra_volumes) {
  CATENA_ASSIGN_OR_RETURN(const admin::ClusterStatus status, get_status());
  if (status.volumes().total() > 0 || nbd_uris_.empty() || status.servers().up() < kCopyCount) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "a drill fills its cluster, and needs no volumes, a gateway and three servers; "
        "found {} volumes, {} gateways and {} servers",
        status.volumes().total(), nbd_uris_.size(), status.servers().up());
  }
  server_count_ = status.servers().up();
  rack_count_ = status.racks_size();
  const std::uint64_t count = get_volume_count(options_, server_count_);
  const std::uint64_t extra_count = extra_volumes == ExtraVolumes::kNone ? 0 : 1 + (count / 50);
  const std::uint64_t prefilled_count =
      count + (extra_volumes == ExtraVolumes::kIdle ? extra_count : 0);
  const auto bytes = static_cast<std::uint64_t>(
      options_.usage * static_cast<double>(status.space().capacity_bytes()));
  working_set_size_ = std::max<std::uint64_t>(
      (bytes / kCopyCount / prefilled_count + (kBlockSize / 2)) / kBlockSize * kBlockSize,
      kBlockSize);
  server_bytes_ = working_set_size_ * prefilled_count * kCopyCount / server_count_;
  record_.description = fmt::format(
      "{} servers in {} racks with {} each, {} gateways, {} volumes with {} each, {:.0f} "
      "requests/s "
      "of which {:.0f}% are reads",
      server_count_, rack_count_, format_size(server_bytes_), nbd_uris_.size(), count,
      format_size(working_set_size_), options_.workload.rate,
      100 * options_.workload.read_fraction);
  fmt::print("{}\n", record_.description);

  groups_.assign(count, kUntouched);
  CATENA_ASSIGN_OR_RETURN(load_, create_volumes(kLoadPrefix, count, options_.workload, true));
  CATENA_RETURN_IF_ERROR(start_extra_volumes(extra_volumes, extra_count));
  CATENA_ASSIGN_OR_RETURN(const TimePoint start_time, load_->start_load());
  CATENA_ASSIGN_OR_RETURN(monitor_,
                          Monitor::start(cluster_, start_time, std::string(kLoadPrefix) + "0"));
  return {};
}

Status Drill::start_extra_volumes(ExtraVolumes extra_volumes, std::uint64_t count) {
  if (extra_volumes == ExtraVolumes::kIdle) {
    CATENA_RETURN_IF_ERROR(create_volumes(kExtraPrefix, count, options_.workload, true));
  } else if (extra_volumes == ExtraVolumes::kFilling) {
    // They fill over about twenty fault durations.
    const double rate = static_cast<double>(count * count_blocks(working_set_size_)) /
                        (20 * to_seconds(options_.fault_duration));
    CATENA_ASSIGN_OR_RETURN(filling_load_,
                            create_volumes(kExtraPrefix, count, {.rate = rate}, false));
    CATENA_RETURN_IF_ERROR(filling_load_->start_load());
    record_.is_filling = true;
  }
  return {};
}

Result<std::unique_ptr<LoadPool>> Drill::create_volumes(const std::string& prefix,
                                                        std::uint64_t count,
                                                        const bench::Workload& workload,
                                                        bool is_prefilled) {
  const TimePoint start_time = get_time();
  admin::Request request;
  request.mutable_create_volume()->set_name(prefix);
  request.mutable_create_volume()->set_count(count);
  request.mutable_create_volume()->set_size_bytes(std::max(kMinVolumeSize, working_set_size_));
  CATENA_RETURN_IF_ERROR(client_.call(request, kBulkTimeout));
  volume_counts_[prefix] = count;
  const TimePoint creation_time = get_time();

  std::vector<bench::VolumeTarget> targets;
  targets.reserve(count);
  for (std::uint64_t index = 0; index < count; ++index) {
    targets.push_back({nbd_uris_[index % nbd_uris_.size()], prefix + std::to_string(index)});
  }
  CATENA_ASSIGN_OR_RETURN(std::unique_ptr<LoadPool> pool,
                          LoadPool::create(targets, working_set_size_, workload));
  if (is_prefilled) {
    CATENA_RETURN_IF_ERROR(collect_failures(pool->prefill()));
    if (record_.failures.has_any() || record_.failures.no_space_count > 0) {
      return make_error(ErrorCode::kIo, "the prefill failed with {} ENOSPC errors; {}",
                        record_.failures.no_space_count,
                        fmt::join(record_.failures.messages, "; "));
    }
  }
  fmt::print("created {} volumes in {:.1f} s, and prepared them in {:.1f} s\n", count,
             to_seconds(creation_time - start_time), to_seconds(get_time() - creation_time));
  return pool;
}

Status Drill::collect_failures(const Result<bench::Report>& report) {
  if (!report) {
    return std::unexpected(report.error());
  }
  record_.failures.merge(report->failures);
  return {};
}

Status Drill::apply_settings(std::size_t server_count, const SettingMap& scenario_settings) {
  const double zone_rate = static_cast<double>(server_count * server_bytes_) /
                           (10 * to_seconds(options_.fault_duration));
  const auto format_share = [&](double share) {
    return std::to_string(
        std::max(static_cast<std::uint64_t>(zone_rate * std::min(share, 1.0)), kMinBandwidth));
  };
  SettingMap settings = scenario_settings;
  settings["recovery.zone_bandwidth"] = format_share(1);
  settings["recovery.rack_bandwidth"] = format_share(5 / static_cast<double>(rack_count_));
  settings["recovery.server_bandwidth"] = format_share(12 / static_cast<double>(server_count_));
  for (const std::string& setting : options_.settings) {
    const std::pair<std::string, std::string> parts =
        absl::StrSplit(setting, absl::MaxSplits('=', 1));
    if (parts.first.starts_with("recovery.")) {
      settings[parts.first] = parts.second;
    }
  }
  for (const auto& [key, value] : settings) {
    CATENA_RETURN_IF_ERROR(set_recovery_setting(record_.settings, key, value));
    CATENA_RETURN_IF_ERROR(set_setting(key, value));
  }
  return {};
}

Status Drill::set_setting(const std::string& key, const std::string& value) {
  admin::Request request;
  if (!original_settings_.contains(key)) {
    request.mutable_get_settings();
    CATENA_ASSIGN_OR_RETURN(admin::Response response, client_.call(request));
    original_settings_[key] = (*response.mutable_settings()->mutable_settings())[key];
  }
  request.mutable_set_setting()->set_key(key);
  request.mutable_set_setting()->set_value(value);
  CATENA_RETURN_IF_ERROR(client_.call(request));
  return {};
}

// The first seconds of the load are left out, because they open connections and fill caches.
Status Drill::measure_baseline() {
  CATENA_RETURN_IF_ERROR(wait_for_duration(options_.baseline_duration / 4));
  record_.baseline.begin_seconds = std::ceil(record_event("baseline"));
  const double end_seconds =
      record_.baseline.begin_seconds + std::ceil(to_seconds(options_.baseline_duration));
  record_.baseline.end_seconds = end_seconds;
  // The pause keeps the requests of the last window clear of the fault.
  return wait_for_duration(from_seconds(end_seconds - monitor_->get_seconds()) + 200ms);
}

Status Drill::finish_load() {
  CATENA_RETURN_IF_ERROR(check_interruption());
  if (record_.error && is_partitioned_) {
    CATENA_RETURN_IF_ERROR(end_partition({}));
  }
  // Rebalancing would otherwise continue while the stores are audited.
  const Status settings_status = set_setting("recovery.rebalance", "false");
  CATENA_RETURN_IF_ERROR(wait_for_duration(options_.tail_duration));
  record_event("end of load");
  Result<bench::Report> report = load_->stop_load();
  CATENA_RETURN_IF_ERROR(collect_failures(report));
  record_.load = std::move(*report);
  if (filling_load_ != nullptr) {
    CATENA_RETURN_IF_ERROR(collect_failures(filling_load_->stop_load()));
    CATENA_RETURN_IF_ERROR(collect_failures(filling_load_->read_back()));
  }
  const auto is_settled = [&](const admin::ClusterStatus& status) {
    record_.reserved_bytes = status.space().reserved_bytes();
    record_.unhealthy_volume_count = status.volumes().total() - status.volumes().healthy();
    return record_.error.has_value() || record_.reserved_bytes + record_.unhealthy_volume_count +
                                                status.volumes().pending_deletions() ==
                                            0;
  };
  const auto status =
      monitor_->wait_for_status(is_settled, options_.heal_timeout, "every volume is healthy");
  record_.observations = monitor_->stop();
  CATENA_RETURN_IF_ERROR(collect_failures(load_->read_back()));
  record_event("read back");
  CATENA_RETURN_IF_ERROR(status);
  return settings_status;
}

Status Drill::clean_up() {
  load_.reset();
  filling_load_.reset();
  for (const auto& [key, value] : original_settings_) {
    CATENA_RETURN_IF_ERROR(set_setting(key, value));
  }
  CATENA_RETURN_IF_ERROR(delete_volumes(kExtraPrefix));
  return delete_volumes(kLoadPrefix);
}

Status Drill::delete_volumes(const std::string& prefix) {
  if (const auto entry = volume_counts_.extract(prefix)) {
    admin::Request request;
    request.mutable_delete_volume()->set_name(prefix);
    request.mutable_delete_volume()->set_count(entry.mapped());
    request.mutable_delete_volume()->set_force(true);
    CATENA_RETURN_IF_ERROR(client_.call(request, kBulkTimeout));
  }
  return {};
}

Status Drill::delete_idle_volumes() {
  record_event(fmt::format("delete {} volumes", volume_counts_[kExtraPrefix]));
  return delete_volumes(kExtraPrefix);
}

Result<admin::ClusterStatus> Drill::get_status() {
  admin::Request request;
  request.mutable_get_status()->set_include_servers(true);
  CATENA_ASSIGN_OR_RETURN(admin::Response response, client_.call(request));
  return std::move(*response.mutable_status());
}

Status Drill::refresh_volumes() {
  volumes_.clear();
  admin::Request request;
  do {
    request.mutable_list_volumes();
    CATENA_ASSIGN_OR_RETURN(const admin::Response response, client_.call(request));
    const admin::VolumeList& page = response.volume_list();
    volumes_.insert(volumes_.end(), page.volumes().begin(), page.volumes().end());
    request.mutable_list_volumes()->set_after_name(page.next_after_name());
  } while (!request.list_volumes().after_name().empty());
  return {};
}

Result<ChainMap> Drill::list_chains() {
  CATENA_RETURN_IF_ERROR(refresh_volumes());
  ChainMap chains;
  for (const admin::VolumeInfo& volume : volumes_) {
    for (const admin::ChainMemberInfo& member : volume.chain()) {
      chains[volume.id()].push_back(member.server());
    }
  }
  return chains;
}

std::size_t Drill::get_share(double fraction) const {
  return std::max<std::size_t>(std::lround(fraction * static_cast<double>(server_count_)), 1);
}

Result<std::uint64_t> Drill::sum_used_bytes(const NodeNames& servers) {
  CATENA_ASSIGN_OR_RETURN(const admin::ClusterStatus status, get_status());
  std::uint64_t bytes = 0;
  for (const admin::ServerInfo& server : status.server_list()) {
    bytes += std::ranges::count(servers, server.id()) * server.used_bytes();
  }
  return bytes;
}

Result<NodeNames> Drill::choose_victims(std::size_t count, VictimChoice choice) {
  CATENA_ASSIGN_OR_RETURN(const admin::ClusterStatus status, get_status());
  CATENA_RETURN_IF_ERROR(refresh_volumes());
  CATENA_ASSIGN_OR_RETURN(NodeNames victims,
                          select_victims(shuffle_servers(status, options_.victims, choice, random_),
                                         volumes_, count, choice));
  CATENA_RETURN_IF_ERROR(mark_victims(victims));
  return victims;
}

Status Drill::mark_victims(const NodeNames& servers) {
  CATENA_RETURN_IF_ERROR(refresh_volumes());
  update_groups(volumes_, servers, groups_);
  return load_->set_groups(groups_);
}

Result<NodeNames> Drill::choose_gateways() {
  NodeNames gateways;
  // With --nbd-uri it is not known which gateway serves which volume.
  for (std::size_t index = 1; index < nbd_uris_.size() && options_.nbd_uris.empty(); index += 3) {
    gateways.push_back(format_node_id(cluster_.gateways[index].id));
    for (std::size_t volume = index; volume < groups_.size(); volume += nbd_uris_.size()) {
      groups_[volume] = kIsolated;
    }
  }
  CATENA_RETURN_IF_ERROR(load_->set_groups(groups_));
  return gateways;
}

// Waits for the operator, until the first of the servers changes its state.
Status Drill::wait_for_state(const NodeNames& nodes, bool is_reachable) {
  const auto has_changed = [&](const admin::ClusterStatus& status) {
    return count_servers(status, nodes, [&](const admin::ServerInfo& server) {
             return (server.state() != "unreachable") == is_reachable;
           }) > 0;
  };
  if (!injector_.is_immediate() && !nodes.empty()) {
    CATENA_RETURN_IF_ERROR(
        monitor_->wait_for_status(has_changed, kOperatorTimeout, "the operator has acted"));
  }
  return {};
}

Status Drill::start_partition(const NodeNames& nodes) {
  CATENA_RETURN_IF_ERROR(injector_.start_partition(nodes));
  is_partitioned_ = true;
  CATENA_RETURN_IF_ERROR(wait_for_state(nodes, false));
  record_event(fmt::format("cut off {} nodes", nodes.size()));
  return {};
}

Status Drill::end_partition(const NodeNames& nodes) {
  CATENA_RETURN_IF_ERROR(injector_.end_partition());
  is_partitioned_ = false;
  CATENA_RETURN_IF_ERROR(wait_for_state(nodes, true));
  record_event("heal");
  return {};
}

Status Drill::kill_nodes(const NodeNames& nodes) {
  CATENA_RETURN_IF_ERROR(injector_.kill_nodes(nodes));
  CATENA_RETURN_IF_ERROR(wait_for_state(nodes, false));
  record_event(fmt::format("kill {} servers", nodes.size()));
  return {};
}

Status Drill::restart_nodes(const NodeNames& nodes) {
  CATENA_RETURN_IF_ERROR(injector_.restart_nodes(nodes));
  CATENA_RETURN_IF_ERROR(wait_for_state(nodes, true));
  record_event(fmt::format("start {} servers", nodes.size()));
  return {};
}

Status Drill::add_servers(std::uint32_t count) {
  CATENA_ASSIGN_OR_RETURN(const admin::ClusterStatus before, get_status());
  CATENA_RETURN_IF_ERROR(injector_.add_servers(count));
  CATENA_RETURN_IF_ERROR(monitor_->wait_for_status(
      [&](const admin::ClusterStatus& status) {
        return status.servers().up() >= before.servers().up() + count;
      },
      kOperatorTimeout, "the added servers are up"));
  record_event(fmt::format("add {} servers", count));
  return {};
}

Status Drill::remove_servers(const NodeNames& servers) {
  for (const std::string& server : servers) {
    admin::Request request;
    request.mutable_remove_server()->set_server(server);
    CATENA_RETURN_IF_ERROR(client_.call(request));
  }
  return {};
}

Status Drill::wait_for_new_leader(std::uint64_t term, double begin_seconds) {
  CATENA_RETURN_IF_ERROR(monitor_->wait_for_status(
      [&](const admin::ClusterStatus& status) { return status.config().term() > term; },
      injector_.is_immediate() ? options_.heal_timeout : kOperatorTimeout,
      "the config service has a new leader"));
  record_.elections.push_back({begin_seconds, record_event("new leader")});
  return {};
}

Status Drill::wait_for_registration(const NodeNames& servers) {
  const auto has_registered = [&](const admin::ClusterStatus& status) {
    return count_servers(status, servers, [](const admin::ServerInfo& server) {
             return server.state() == "unreachable";
           }) == 0;
  };
  CATENA_RETURN_IF_ERROR(monitor_->wait_for_status(has_registered, options_.heal_timeout,
                                                   "the servers have registered"));
  return {};
}

Status Drill::wait_for_rejoin(const NodeNames& nodes) {
  // The leader requests the rejoins shortly after the servers are up, so the condition must last.
  std::size_t sample_count = 0;
  const auto has_rejoined = [&](const admin::ClusterStatus& status) {
    const bool is_idle =
        status.config().running_chain_changes() + status.config().queued_chain_changes() == 0 &&
        count_servers(status, nodes, [](const admin::ServerInfo& server) {
          return server.state() != "up" || server.inactive_chain_count() > 0;
        }) == 0;
    sample_count = is_idle ? sample_count + 1 : 0;
    return sample_count == 2;
  };
  CATENA_RETURN_IF_ERROR(
      monitor_->wait_for_status(has_rejoined, options_.heal_timeout, "the servers have rejoined"));
  return {};
}

Status Drill::wait_for_heal(double begin_seconds) {
  Heal& heal = record_.heals.emplace_back(Heal{.period = {begin_seconds}});
  const auto is_healed = [&](const admin::ClusterStatus& status) {
    heal.blocked_volume_count = status.recovery().volumes_blocked_on_space();
    // A blocked volume is tried again within a second of a change.
    const bool may_unblock =
        heal.blocked_volume_count > 0 && monitor_->get_seconds() < begin_seconds + 2;
    return !may_unblock && status.servers().up() == status.servers().total() &&
           !status.recovery().has_heal_deadline() &&
           status.volumes().by_copy_count(kCopyCount) + heal.blocked_volume_count >=
               status.volumes().total();
  };
  const auto status = monitor_->wait_for_status(is_healed, options_.heal_timeout, "the zone heals");
  heal.is_finished = status.has_value();
  heal.period.end_seconds = monitor_->get_seconds();
  if (!status && check_interruption()) {
    CATENA_RETURN_IF_ERROR(print_unhealthy_volumes());
  }
  CATENA_RETURN_IF_ERROR(status);
  record_event(heal.blocked_volume_count == 0
                   ? "three copies"
                   : fmt::format("{} volumes blocked on space", heal.blocked_volume_count));
  return {};
}

Status Drill::print_unhealthy_volumes() {
  constexpr int kMaxCount = 10;
  CATENA_RETURN_IF_ERROR(refresh_volumes());
  int count = 0;
  for (const admin::VolumeInfo& volume : volumes_) {
    if (volume.health() != "healthy" && ++count <= kMaxCount) {
      admin::Request request;
      request.mutable_explain_volume()->set_name(volume.name());
      CATENA_ASSIGN_OR_RETURN(const admin::Response response, client_.call(request));
      fmt::print("{}\n", response.explanation().ShortDebugString());
    }
  }
  return {};
}

Status Drill::start_counting_missed_blocks() {
  CATENA_RETURN_IF_ERROR(load_->take_written_block_counts());
  return {};
}

Status Drill::record_missed_blocks(const NodeNames& victims) {
  CATENA_ASSIGN_OR_RETURN(const auto block_counts, load_->take_written_block_counts());
  record_.missed_bytes = count_missed_blocks(volumes_, victims, block_counts) * kBlockSize;
  record_.victim_bytes = victims.size() * server_bytes_;
  return {};
}

double Drill::record_event(std::string description) {
  const double seconds = monitor_->get_seconds();
  fmt::print("{:7.1f} s  {}\n", seconds, description);
  static_cast<void>(std::fflush(stdout));
  record_.events.push_back({seconds, std::move(description)});
  return seconds;
}

}  // namespace catena::drill
