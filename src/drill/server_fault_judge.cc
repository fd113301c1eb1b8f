#include "drill/server_fault_judge.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "drill/latency_summary.h"
#include "drill/server_fault_types.h"
#include "recovery/types.h"

namespace catena::drill {
namespace {

constexpr double kMaxCrashSeconds = 0.05;
constexpr double kMaxSilenceSeconds = 0.1;
constexpr double kMaxRemoteStallRatio = 8;
constexpr double kMaxPartialRatio = 1.5;
constexpr double kMaxPartialStallSeconds = 0.5;
constexpr double kOnsetSeconds = 2;
constexpr double kMaxConfigStallSeconds = 3;

// One fault, with the periods around it in whole seconds.
struct Phases {
  const DrillRecord& record;
  const ServerFault& fault;
  ServerFaultType type;
  Period fault_free;
  Period outage;
  Period heal;  // Until every volume has three copies again.
  double normal_p99 = 0;

  [[nodiscard]] double get_latency(const Period& period, double quantile) const {
    return get_latency_seconds(record, period, std::nullopt, quantile);
  }
  [[nodiscard]] double get_worst_ratio(const Period& period) const {
    return divide(find_worst_p99_seconds(record, period, std::nullopt), normal_p99);
  }
};

Period get_fault_free_period(const ServerFault& fault) {
  const double end_seconds = std::floor(fault.period.begin_seconds);
  return {end_seconds - kFaultFreeSeconds, end_seconds};
}

// The backlog of an earlier fault can last into a fault-free period, so the median of all of them
// limits the result.
double get_normal_p99(const DrillRecord& record, const ServerFault& fault) {
  const auto get_p99 = [&](const ServerFault& other) {
    return get_latency_seconds(record, get_fault_free_period(other), std::nullopt, 0.99);
  };
  std::vector<double> values;
  std::ranges::transform(record.server_faults, std::back_inserter(values), get_p99);
  std::ranges::sort(values);
  return std::min(get_p99(fault), values[(values.size() - 1) / 2]);
}

// `limit_seconds` is the start of the next fault's fault-free period, or the end of the load.
Phases find_phases(const DrillRecord& record, const ServerFault& fault, double limit_seconds) {
  const Period fault_free = get_fault_free_period(fault);
  const double end_seconds = std::round(fault.period.end_seconds);
  double healed_seconds = end_seconds;
  for (const StatusSample& sample : record.observations.statuses) {
    if (sample.seconds < limit_seconds && !(sample.is_healed() && sample.is_idle())) {
      healed_seconds = std::max(healed_seconds, sample.seconds);
    }
  }
  return {record,
          fault,
          find_server_fault_type(fault.name).value(),
          fault_free,
          {fault_free.end_seconds, end_seconds},
          {end_seconds, std::floor(healed_seconds) + 1},
          get_normal_p99(record, fault)};
}

// A request that is held until the fault ends may have arrived in its last, incomplete second.
double get_longest_request(const Phases& phases) {
  return phases.get_latency(
      {phases.outage.begin_seconds, std::ceil(phases.fault.period.end_seconds)}, 1);
}

Check check_stall(const Phases& phases) {
  const double normal = phases.normal_p99;
  const double longest = get_longest_request(phases);
  const bool is_config = phases.type.fault_class == ServerFaultClass::kConfig;
  const bool is_relative = phases.record.has_separate_machines && !is_config;
  double limit =
      phases.type.fault_class == ServerFaultClass::kCrash ? kMaxCrashSeconds : kMaxSilenceSeconds;
  limit = is_config ? kMaxConfigStallSeconds : limit;
  limit = is_relative ? kMaxRemoteStallRatio * normal : limit;
  return {phases.fault.name,
          fmt::format("{}: no request over {}", phases.type.description,
                      is_relative ? "8x the fault-free p99" : fmt::format("{} ms", 1000 * limit)),
          fmt::format("{:.0f} ms, {:.1f}x the fault-free p99 of {:.2f} ms", 1000 * longest,
                      divide(longest, normal), 1000 * normal),
          normal > 0 && longest > 0 && longest <= limit};
}

Check check_partial_fault(const Phases& phases) {
  const Period period{std::ceil(phases.fault.period.begin_seconds + kOnsetSeconds),
                      phases.outage.end_seconds};
  const double normal = phases.normal_p99;
  const double p99 = phases.get_latency(period, 0.99);
  const double longest = get_longest_request(phases);
  return {phases.fault.name,
          fmt::format("{}: p99 at most 1.5x from 2 s after the onset, no request over 0.5 s",
                      phases.type.description),
          fmt::format("{:.2f}x of {:.2f} ms, worst second {:.2f}x, longest {:.0f} ms",
                      divide(p99, normal), 1000 * normal, phases.get_worst_ratio(period),
                      1000 * longest),
          p99 > 0 && p99 <= kMaxPartialRatio * normal && longest <= kMaxPartialStallSeconds};
}

// Returns the sum, over the fault and its heal, of the volumes with fewer than three copies.
double count_degraded_volume_seconds(const Phases& phases) {
  const std::vector<StatusSample>& samples = phases.record.observations.statuses;
  double sum = 0;
  for (std::size_t index = 1; index < samples.size(); ++index) {
    const StatusSample& sample = samples[index];
    if (sample.seconds >= phases.outage.begin_seconds && sample.seconds < phases.heal.end_seconds) {
      const admin::ClusterStatus::Volumes& volumes = sample.status.volumes();
      sum += static_cast<double>(volumes.total() - volumes.by_copy_count(kCopyCount)) *
             (sample.seconds - samples[index - 1].seconds);
    }
  }
  return sum;
}

Check check_removed_servers(const Phases& phases) {
  std::set<std::string> healthy_servers;
  std::size_t rejoin_count = 0;
  for (const Rejoin& rejoin : phases.record.rejoins) {
    if (rejoin.seconds >= phases.outage.begin_seconds && rejoin.seconds < phases.heal.end_seconds &&
        std::ranges::count(phases.fault.servers, rejoin.server) == 0) {
      healthy_servers.insert(rejoin.server);
      ++rejoin_count;
    }
  }
  return {phases.fault.name + "_members", "  Only the faulty server leaves its chains",
          fmt::format("{} replicas on {} healthy servers left; {:.0f} volume-seconds below three "
                      "copies",
                      rejoin_count, healthy_servers.size(), count_degraded_volume_seconds(phases)),
          rejoin_count == 0};
}

Check check_return(const Phases& phases) {
  const double ratio = phases.get_worst_ratio(phases.heal);
  return {phases.fault.name + "_return", "  When the server returns, no second's p99 is over 1.5x",
          fmt::format("{:.2f}x in {:.0f} s, against {:.2f}x in the {} s without a fault", ratio,
                      phases.heal.get_seconds(), phases.get_worst_ratio(phases.fault_free),
                      kFaultFreeSeconds),
          ratio > 0 && ratio <= kMaxPartialRatio};
}

}  // namespace

void check_server_faults(const DrillRecord& record, std::vector<Check>& checks) {
  const std::vector<ServerFault>& faults = record.server_faults;
  for (std::size_t index = 0; index < faults.size(); ++index) {
    const Phases phases = find_phases(record, faults[index],
                                      index + 1 < faults.size()
                                          ? get_fault_free_period(faults[index + 1]).begin_seconds
                                          : to_seconds(record.load.duration));
    const bool is_partial = phases.type.fault_class == ServerFaultClass::kPartial;
    checks.push_back(is_partial ? check_partial_fault(phases) : check_stall(phases));
    // A leader that cannot reach a healthy server may have to drop it.
    if (phases.type.fault_class != ServerFaultClass::kConfig) {
      checks.push_back(check_removed_servers(phases));
    }
    checks.push_back(check_return(phases));
  }
  for (const ServerFaultType& type : list_server_fault_types()) {
    if (!faults.empty() && std::ranges::count(faults, type.name, &ServerFault::name) == 0) {
      checks.push_back(make_inapplicable_check(std::string(type.name),
                                               std::string(type.description), "not injected"));
    }
  }
}

}  // namespace catena::drill
