#include "drill/drill.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <cmath>

#include "base/assign_or_return.h"
#include "drill/interruption.h"
#include "drill/progress.h"
#include "recovery/types.h"

namespace catena::drill {
namespace {

constexpr const char* kExtraPrefix = "drill-extra-";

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

Drill::Drill(const DrillOptions& options, ClusterConfig cluster, AdminClient client,
             FaultInjector& injector)
    : record_{.scenario = options.scenario},
      options_(options),
      cluster_(std::move(cluster)),
      client_(std::move(client)),
      injector_(injector),
      random_(options_.seed),
      nbd_uris_(list_nbd_uris(cluster_)) {}

Status Drill::start_load(ExtraVolumes extra_volumes) {
  CATENA_ASSIGN_OR_RETURN(const admin::ClusterStatus status, get_status());
  server_count_ = status.servers().up();
  const std::uint64_t count = get_volume_count(options_, server_count_);
  extra_volume_count_ = extra_volumes == ExtraVolumes::kNone ? 0 : 1 + (count / 50);
  const std::uint64_t prefilled_count =
      count + (extra_volumes == ExtraVolumes::kIdle ? extra_volume_count_ : 0);
  working_set_size_ = compute_working_set_size(status, options_.usage, prefilled_count);
  server_bytes_ = working_set_size_ * prefilled_count * kCopyCount / server_count_;
  record_.description =
      describe_zone(status, nbd_uris_.size(), count, working_set_size_, options_.workload);
  for (const std::string& setting : options_.settings) {
    record_.description += ", " + setting;
  }
  fmt::print("{}\n", record_.description);

  labels_.resize(count);
  bench::Workload workload = options_.workload;
  workload.block_window = std::max<Duration>(options_.fault_duration / 100, 100ms);
  CATENA_ASSIGN_OR_RETURN(load_, create_volumes(kLoadPrefix, count, workload, true));
  CATENA_RETURN_IF_ERROR(start_extra_volumes(extra_volumes));
  const TimePoint start_time = get_time();
  CATENA_RETURN_IF_ERROR(load_->start_load(start_time));
  CATENA_ASSIGN_OR_RETURN(monitor_,
                          Monitor::start(cluster_, start_time, std::string(kLoadPrefix) + "0"));
  return {};
}

Status Drill::start_extra_volumes(ExtraVolumes extra_volumes) {
  if (extra_volumes == ExtraVolumes::kIdle) {
    CATENA_RETURN_IF_ERROR(
        create_volumes(kExtraPrefix, extra_volume_count_, options_.workload, true));
  } else if (extra_volumes == ExtraVolumes::kFilling) {
    // They fill over about twenty fault durations.
    const double rate = static_cast<double>(extra_volume_count_ * count_blocks(working_set_size_)) /
                        (20 * to_seconds(options_.fault_duration));
    CATENA_ASSIGN_OR_RETURN(
        filling_load_, create_volumes(kExtraPrefix, extra_volume_count_, {.rate = rate}, false));
    CATENA_RETURN_IF_ERROR(filling_load_->start_load(get_time()));
    record_.is_filling = true;
  }
  return {};
}

Result<std::unique_ptr<LoadPool>> Drill::create_volumes(const std::string& prefix,
                                                        std::uint64_t count,
                                                        const bench::Workload& workload,
                                                        bool is_prefilled) {
  const TimePoint start_time = get_time();
  const VolumeSet volumes{prefix, count, working_set_size_, nbd_uris_};
  CATENA_RETURN_IF_ERROR(drill::create_volumes(client_, volumes));
  const TimePoint creation_time = get_time();
  CATENA_ASSIGN_OR_RETURN(std::unique_ptr<LoadPool> pool,
                          LoadPool::create(volumes.list_targets(), working_set_size_, workload));
  if (is_prefilled) {
    CATENA_ASSIGN_OR_RETURN(const bench::Report report, pool->prefill());
    CATENA_RETURN_IF_ERROR(check_prefill(report.failures));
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
  CATENA_ASSIGN_OR_RETURN(const admin::ClusterStatus status, get_status());
  SettingMap settings =
      compute_budgets(status, server_count * server_bytes_, options_.fault_duration);
  settings.insert(scenario_settings.begin(), scenario_settings.end());
  for (const std::string& setting : options_.settings) {
    const std::pair<std::string, std::string> parts =
        absl::StrSplit(setting, absl::MaxSplits('=', 1));
    if (parts.first.starts_with("recovery.")) {
      settings[parts.first] = parts.second;
    }
  }
  return set_settings(client_, settings);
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
    CATENA_RETURN_IF_ERROR(end_partition());
  }
  // Rebalancing would otherwise continue while the stores are audited.
  const Status settings_status = set_settings(client_, {{"recovery.rebalance", "false"}});
  CATENA_RETURN_IF_ERROR(wait_for_duration(options_.tail_duration));
  record_event("end of load");
  Result<bench::Report> report = load_->stop_load();
  CATENA_RETURN_IF_ERROR(collect_failures(report));
  record_.load = std::move(*report);
  record_.storm = Period{record_.baseline.end_seconds, to_seconds(record_.load.duration)};
  if (rejoin_seconds_) {
    record_.missed_bytes = kBlockSize * record_.load.written_blocks.count_distinct(
                                            from_seconds(record_.baseline.end_seconds),
                                            from_seconds(*rejoin_seconds_));
  }
  if (filling_load_ != nullptr) {
    CATENA_RETURN_IF_ERROR(collect_failures(filling_load_->stop_load()));
    CATENA_RETURN_IF_ERROR(collect_failures(filling_load_->read_back()));
  }
  const Status status = monitor_->wait_for_sample(
      [&](const StatusSample& sample) { return record_.error || sample.is_settled(); },
      options_.heal_timeout, "every volume is healthy");
  record_.observations = monitor_->stop();
  CATENA_RETURN_IF_ERROR(collect_failures(load_->read_back()));
  record_event("read back");
  CATENA_RETURN_IF_ERROR(status);
  return settings_status;
}

Status Drill::delete_idle_volumes() {
  record_event(fmt::format("delete {} volumes", extra_volume_count_));
  return delete_volumes(client_, kExtraPrefix, extra_volume_count_);
}

Result<admin::ClusterStatus> Drill::get_status() { return drill::get_status(client_); }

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
  CATENA_ASSIGN_OR_RETURN(const auto volumes, list_volumes(client_));
  CATENA_ASSIGN_OR_RETURN(NodeNames victims,
                          select_victims(shuffle_servers(status, options_.victims, choice, random_),
                                         volumes, count, choice));
  CATENA_RETURN_IF_ERROR(mark_victims(victims));
  return victims;
}

Status Drill::mark_victims(const NodeNames& servers) {
  CATENA_ASSIGN_OR_RETURN(const auto volumes, list_volumes(client_));
  update_labels(volumes, kLoadPrefix, servers, labels_);
  return load_->set_labels(labels_);
}

Result<NodeNames> Drill::choose_gateways() {
  NodeNames gateways;
  for (std::size_t index = 1; index < nbd_uris_.size(); index += 3) {
    gateways.push_back(format_node_id(cluster_.gateways[index].id));
    for (std::size_t volume = index; volume < labels_.size(); volume += nbd_uris_.size()) {
      labels_[volume].group = kIsolated;
    }
  }
  CATENA_RETURN_IF_ERROR(load_->set_labels(labels_));
  return gateways;
}

Status Drill::start_partition(const NodeNames& nodes) {
  CATENA_RETURN_IF_ERROR(injector_.start_partition(nodes));
  is_partitioned_ = true;
  record_event(fmt::format("cut off {} nodes", nodes.size()));
  return {};
}

Status Drill::end_partition() {
  CATENA_RETURN_IF_ERROR(injector_.end_partition());
  is_partitioned_ = false;
  record_event("heal");
  return {};
}

Status Drill::kill_nodes(const NodeNames& nodes) {
  CATENA_RETURN_IF_ERROR(injector_.kill_nodes(nodes));
  record_event(fmt::format("kill {} servers", nodes.size()));
  return {};
}

Status Drill::restart_nodes(const NodeNames& nodes) {
  CATENA_RETURN_IF_ERROR(injector_.restart_nodes(nodes));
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
      options_.heal_timeout, "the added servers are up"));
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
      options_.heal_timeout, "the config service has a new leader"));
  record_.elections.push_back({begin_seconds, record_event("new leader")});
  return {};
}

Status Drill::wait_for_registration(const NodeNames& servers) {
  const auto has_registered = [&](const admin::ClusterStatus& status) {
    return std::ranges::none_of(status.server_list(), [&](const admin::ServerInfo& server) {
      return server.state() == "unreachable" && std::ranges::count(servers, server.id()) > 0;
    });
  };
  CATENA_RETURN_IF_ERROR(monitor_->wait_for_status(has_registered, options_.heal_timeout,
                                                   "the servers have registered"));
  return {};
}

Status Drill::wait_for_rejoin() {
  // The leader requests the rejoins shortly after the servers are up, so the condition must last.
  std::size_t sample_count = 0;
  const auto has_rejoined = [&](const StatusSample& sample) {
    sample_count = sample.is_idle() ? sample_count + 1 : 0;
    return sample_count == 2;
  };
  return monitor_->wait_for_sample(has_rejoined, options_.heal_timeout,
                                   "the servers have rejoined");
}

Status Drill::wait_for_heal(double begin_seconds) {
  Heal& heal = record_.heals.emplace_back(Heal{.period = {begin_seconds}});
  const auto is_healed = [&](const StatusSample& sample) {
    heal.blocked_volume_count = sample.status.recovery().volumes_blocked_on_space();
    // A blocked volume is tried again within a second of a change.
    const bool may_unblock = heal.blocked_volume_count > 0 && sample.seconds < begin_seconds + 2;
    return !may_unblock && sample.status.servers().up() == sample.status.servers().total() &&
           sample.is_healed();
  };
  const Status status =
      monitor_->wait_for_sample(is_healed, options_.heal_timeout, "the zone heals");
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
  CATENA_ASSIGN_OR_RETURN(const auto volumes, list_volumes(client_));
  int count = 0;
  for (const admin::VolumeInfo& volume : volumes) {
    if (volume.health() != "healthy" && ++count <= kMaxCount) {
      admin::Request request;
      request.mutable_explain_volume()->set_name(volume.name());
      CATENA_ASSIGN_OR_RETURN(const admin::Response response, client_.call(request));
      fmt::print("{}\n", response.explanation().ShortDebugString());
    }
  }
  return {};
}

void Drill::end_outage(const NodeNames& victims) {
  rejoin_seconds_ = monitor_->get_seconds();
  record_.victim_bytes = victims.size() * server_bytes_;
}

double Drill::record_event(std::string description) {
  const double seconds = monitor_->get_seconds();
  record_.events.push_back({seconds, std::move(description)});
  print_progress(record_.events.back().to_string());
  return seconds;
}

}  // namespace catena::drill
