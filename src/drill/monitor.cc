#include "drill/monitor.h"

#include <algorithm>

#include "base/assign_or_return.h"
#include "base/background_thread.h"
#include "drill/interruption.h"
#include "recovery/types.h"

namespace catena::drill {
namespace {

constexpr Duration kStatusInterval = 200ms;
constexpr Duration kStatusTimeout = 1s;
constexpr Duration kProbeInterval = 50ms;
constexpr Duration kProbeTimeout = 2s;
// No probe waits for an earlier one that is answered in time.
constexpr int kProbeThreadCount = kProbeTimeout / kProbeInterval;

}  // namespace

bool has_pending_recovery(const admin::ClusterStatus& status) {
  return status.recovery().has_heal_deadline() || status.recovery().has_withdrawn_heal_deadline();
}

std::optional<double> StatusSample::get_deadline_seconds() const {
  if (!status.recovery().has_heal_deadline()) {
    return std::nullopt;
  }
  return seconds + status.recovery().heal_deadline() - status.time();
}

bool StatusSample::is_idle() const {
  return down_count + inactive_count + status.config().running_chain_changes() +
             status.config().queued_chain_changes() ==
         0;
}

bool StatusSample::is_healed() const {
  return !has_pending_recovery(status) && status.volumes().by_copy_count(kCopyCount) +
                                                  status.recovery().volumes_blocked_on_space() >=
                                              status.volumes().total();
}

bool StatusSample::is_settled() const {
  return status.volumes().healthy() == status.volumes().total() &&
         status.space().reserved_bytes() + status.volumes().pending_deletions() == 0;
}

Result<std::unique_ptr<Monitor>> Monitor::start(const ClusterConfig& cluster, TimePoint start_time,
                                                const std::string& probed_volume) {
  CATENA_ASSIGN_OR_RETURN(AdminClient status_client, AdminClient::create(cluster));
  std::unique_ptr<Monitor> monitor(new Monitor(start_time));
  monitor->status_thread_ = start_background_thread(
      [&self = *monitor, client = std::move(status_client)](const std::stop_token& token) mutable {
        self.poll_statuses(token, std::move(client));
      });
  for (int index = 0; index < kProbeThreadCount; ++index) {
    CATENA_ASSIGN_OR_RETURN(AdminClient probe_client, AdminClient::create(cluster));
    monitor->probe_threads_.push_back(start_background_thread(
        [&self = *monitor, client = std::move(probe_client), probed_volume,
         time = get_time() + (index * kProbeInterval)](const std::stop_token& token) mutable {
          self.probe_config(token, std::move(client), probed_volume, time);
        }));
  }
  return monitor;
}

void Monitor::set_targets(const NodeNames& servers) {
  const std::scoped_lock lock(mutex_);
  targets_ = {servers.begin(), servers.end()};
}

double Monitor::get_seconds() const { return to_seconds(get_time() - start_time_); }

void Monitor::poll_statuses(const std::stop_token& stop_token, AdminClient client) {
  admin::Request request;
  request.mutable_get_status()->set_include_servers(true);
  while (!stop_token.stop_requested()) {
    const TimePoint request_time = get_time();
    if (Result<admin::Response> response = client.call(request, kStatusTimeout)) {
      record_status(std::move(*response->mutable_status()), request_time);
    }
    std::this_thread::sleep_until(request_time + kStatusInterval);
  }
}

StatusSample Monitor::make_sample(const admin::ClusterStatus& status) const {
  StatusSample sample{.seconds = get_seconds()};
  sample.status.set_time(status.time());
  *sample.status.mutable_volumes() = status.volumes();
  *sample.status.mutable_servers() = status.servers();
  *sample.status.mutable_space() = status.space();
  *sample.status.mutable_recovery() = status.recovery();
  *sample.status.mutable_config() = status.config();
  sample.lowest_free_fraction = status.servers().up() > 0 ? status.space().lowest_free_fraction()
                                                          : observations_.lowest_free_fraction;
  for (const admin::ServerInfo& server : status.server_list()) {
    if (server.mode() == "removed") {
      continue;
    }
    sample.down_count += server.state() == "up" ? 0 : 1;
    sample.inactive_count += server.state() == "up" && server.inactive_chain_count() > 0 ? 1 : 0;
    if (server.state() == "unreachable" && targets_.contains(server.id())) {
      ++sample.unreachable_target_count;
    }
  }
  return sample;
}

void Monitor::record_status(admin::ClusterStatus status, TimePoint request_time) {
  const std::scoped_lock lock(mutex_);
  Observations& observed = observations_;
  const StatusSample& sample = observed.statuses.emplace_back(make_sample(status));
  observed.lowest_free_fraction =
      std::min(observed.lowest_free_fraction, sample.lowest_free_fraction);
  for (const admin::ServerInfo& server : status.server_list()) {
    if (traffic_.add_reading(server, sample.seconds)) {
      observed.lowest_free_fraction_after_copy =
          std::min(observed.lowest_free_fraction_after_copy,
                   1 - (static_cast<double>(server.used_bytes()) /
                        static_cast<double>(server.capacity_bytes())));
    }
  }
  const auto get_increase = [](std::uint64_t previous, std::uint64_t current) {
    return current - std::min(previous, current);
  };
  const admin::ClusterStatus::Config& previous = status_.config();
  const admin::ClusterStatus::Config& current = status.config();
  if (status_.has_config()) {
    observed.new_copy_count += get_increase(status_.recovery().new_copies_started(),
                                            status.recovery().new_copies_started());
  }
  if (previous.term() == current.term()) {
    observed.chain_change_count +=
        get_increase(previous.completed_chain_changes(), current.completed_chain_changes());
    observed.request_count += get_increase(previous.requests(), current.requests());
    observed.shed_request_count += get_increase(previous.shed_requests(), current.shed_requests());
  }
  status_ = std::move(status);
  status_request_time_ = request_time;
}

// A request that is sent late, because the previous one was slow, counts the wait as latency.
void Monitor::probe_config(const std::stop_token& stop_token, AdminClient client,
                           const std::string& volume, TimePoint time) {
  admin::Request request;
  request.mutable_show_volume()->set_name(volume);
  for (; !stop_token.stop_requested(); time += kProbeInterval * kProbeThreadCount) {
    std::this_thread::sleep_until(time);
    if (stop_token.stop_requested()) {
      break;
    }
    const std::size_t retry_after_count = client.get_retry_after_count();
    const bool is_answered = client.read(request, kProbeTimeout).has_value();
    const std::scoped_lock lock(mutex_);
    observations_.probes.push_back({to_seconds(time - start_time_), to_seconds(get_time() - time),
                                    is_answered, client.get_retry_after_count() > retry_after_count,
                                    is_answered && client.get_staleness().has_value()});
  }
}

Result<admin::ClusterStatus> Monitor::wait_for_status(const Condition& condition, Duration timeout,
                                                      std::string_view description) {
  TimePoint checked_time = get_time();
  admin::ClusterStatus status;
  const auto is_satisfied = [&] {
    {
      const std::scoped_lock lock(mutex_);
      if (status_request_time_ <= checked_time) {
        return false;
      }
      checked_time = status_request_time_;
      status = status_;
    }
    return condition(status);
  };
  CATENA_RETURN_IF_ERROR(wait_for_condition(is_satisfied, timeout, description));
  return status;
}

Status Monitor::wait_for_sample(const SampleCondition& condition, Duration timeout,
                                std::string_view description) {
  const auto is_satisfied = [&](const admin::ClusterStatus& status) {
    std::unique_lock lock(mutex_);
    const StatusSample sample = make_sample(status);
    lock.unlock();
    return condition(sample);
  };
  CATENA_RETURN_IF_ERROR(wait_for_status(is_satisfied, timeout, description));
  return {};
}

Observations Monitor::stop() {
  std::ranges::for_each(probe_threads_, &std::jthread::request_stop);
  probe_threads_.clear();
  status_thread_ = {};
  observations_.traffic = traffic_.summarize();
  return std::move(observations_);
}

}  // namespace catena::drill
