#include "drill/drill.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <cmath>

#include "base/assign_or_return.h"
#include "drill/interruption.h"
#include "drill/progress.h"
#include "drill/record_files.h"
#include "drill/timeline.h"

namespace catena::drill {

Drill::Drill(const DrillOptions& options, ClusterConfig cluster, AdminClient client,
             FaultInjector& injector)
    : record_{.scenario = options.scenario},
      options_(options),
      cluster_(std::move(cluster)),
      client_(std::move(client)),
      injector_(injector),
      random_(options_.seed),
      load_(options_, cluster_, client_) {}

Status Drill::start_load(ExtraVolumes extra_volumes) {
  CATENA_ASSIGN_OR_RETURN(const admin::ClusterStatus status, get_status());
  server_count_ = status.servers().up();
  CATENA_RETURN_IF_ERROR(load_.prepare(extra_volumes, record_));
  CATENA_ASSIGN_OR_RETURN(capture_, PacketCapture::start());
  const Origin origin = get_origin();
  origin_unix_seconds_ = origin.unix_seconds;
  CATENA_RETURN_IF_ERROR(load_.start(origin.time));
  CATENA_ASSIGN_OR_RETURN(monitor_,
                          Monitor::start(cluster_, origin.time, std::string(kLoadPrefix) + "0"));
  return {};
}

Status Drill::apply_settings(std::size_t server_count, const SettingMap& scenario_settings) {
  CATENA_ASSIGN_OR_RETURN(const admin::ClusterStatus status, get_status());
  SettingMap settings =
      compute_budgets(status, server_count * load_.get_server_bytes(), options_.fault_duration);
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
  CATENA_RETURN_IF_ERROR(wait_for_duration(
      options_.warmup_duration > 0s ? options_.warmup_duration : options_.baseline_duration / 4));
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
  CATENA_RETURN_IF_ERROR(load_.stop(record_));
  const Status status = monitor_->wait_for_sample(
      [&](const StatusSample& sample) { return record_.error || sample.is_settled(); },
      options_.heal_timeout, "every volume is healthy");
  record_.observations = monitor_->stop();
  record_.storm = Period{record_.baseline.end_seconds, to_seconds(record_.load.duration)};
  add_rejoin(record_);
  CATENA_RETURN_IF_ERROR(load_.read_back(record_));
  record_event("read back");
  CATENA_RETURN_IF_ERROR(count_missed_bytes());
  CATENA_RETURN_IF_ERROR(record_captured_traffic());
  std::ranges::stable_sort(record_.events, {}, &Event::seconds);
  CATENA_RETURN_IF_ERROR(status);
  return settings_status;
}

Status Drill::count_missed_bytes() {
  if (record_.outage) {
    CATENA_ASSIGN_OR_RETURN(const auto volumes, list_volumes(client_));
    add_missed_bytes(
        record_,
        take_missed_blocks(record_.load, origin_unix_seconds_, volumes, record_.outage->targets),
        0s);
  }
  return {};
}

Status Drill::record_captured_traffic() {
  CATENA_ASSIGN_OR_RETURN(const std::vector<CapturedPacket> packets, capture_->stop());
  CATENA_ASSIGN_OR_RETURN(const admin::ClusterStatus status, get_status());
  set_captured_peaks(record_.observations.traffic, packets, status);
  return {};
}

Result<admin::ClusterStatus> Drill::get_status() { return drill::get_status(client_); }

std::size_t Drill::count_servers(double fraction) const {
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

Result<NodeNames> Drill::shuffle_servers(TargetChoice choice) {
  CATENA_ASSIGN_OR_RETURN(const admin::ClusterStatus status, get_status());
  return drill::shuffle_servers(status, options_.targets, choice, random_);
}

Result<NodeNames> Drill::choose_targets(std::size_t count, TargetChoice choice) {
  CATENA_ASSIGN_OR_RETURN(const NodeNames candidates, shuffle_servers(choice));
  CATENA_ASSIGN_OR_RETURN(const auto volumes, list_volumes(client_));
  CATENA_ASSIGN_OR_RETURN(NodeNames targets, select_targets(candidates, volumes, count, choice));
  CATENA_RETURN_IF_ERROR(load_.mark_targets(targets));
  monitor_->set_targets(targets);
  return targets;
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

Status Drill::skip_servers(const NodeNames& servers) {
  admin::Request request;
  request.mutable_skip_servers()->mutable_servers()->Assign(servers.begin(), servers.end());
  record_.skip_seconds = record_event(fmt::format("skip {} servers", servers.size()));
  CATENA_RETURN_IF_ERROR(client_.call(request));
  return {};
}

Status Drill::wait_for_new_leader(std::uint64_t term) {
  CATENA_RETURN_IF_ERROR(monitor_->wait_for_status(
      [&](const admin::ClusterStatus& status) { return status.config().term() > term; },
      options_.heal_timeout, "the config service has a new leader"));
  record_event("new leader");
  return {};
}

Status Drill::wait_for_rejoin() {
  std::size_t sample_count = 0;
  const auto has_rejoined = [&](const StatusSample& sample) {
    sample_count = sample.is_idle() ? sample_count + 1 : 0;
    return sample_count == kIdleSampleCount;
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

double Drill::record_event(std::string description) {
  const double seconds = monitor_->get_seconds();
  record_.events.push_back({seconds, std::move(description)});
  print_progress(record_.events.back().to_string());
  return seconds;
}

}  // namespace catena::drill
