#include "sim/capacity/storm.h"

#include <absl/container/flat_hash_map.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdio>
#include <set>

#include "recovery/types.h"
#include "sim/capacity/redundancy_monitor.h"
#include "sim/checks/violation.h"
#include "sim/cluster/admin_client.h"
#include "sim/cluster/trace.h"

namespace catena::sim {
namespace {

constexpr Duration kStartDuration = 3s;
constexpr std::size_t kBaselineSeconds = 3;  // The first one is not measured.
constexpr Duration kOnsetDuration = 5s;
constexpr Duration kLateLatency = 20ms;
constexpr std::size_t kSnapshotBatchSize = 500;
constexpr Duration kSnapshotBatchTimeout = 60s;
constexpr Duration kPollInterval = 250ms;
// Latency is normal once this many seconds in a row have a p99 within this factor of the baseline.
constexpr std::size_t kNormalSeconds = 3;
constexpr double kNormalRatio = 1.5;

Duration get_p99(std::vector<Duration>& values) {
  std::ranges::sort(values);
  return values.empty() ? 0ns : values[values.size() * 99 / 100];
}

class Storm {
 public:
  explicit Storm(const StormOptions& options)
      : options_(options),
        world_(options.seed),
        trace_log_(world_, options.prints_log),
        zone_(world_, options.zone),
        redundancy_(zone_) {
    world_.run_for(kStartDuration);
    load_.emplace(zone_, options.load);
    create_snapshots();
    choose_victims();
    start_time_ = world_.get_time();
    onset_time_ = start_time_ + std::chrono::seconds(kBaselineSeconds);
    end_time_ = onset_time_ + options.fault_duration;
  }

  StormResult run() {
    load_->set_observer(std::bind_front(&Storm::record_request, this));
    load_->start_arrivals();
    run_until(onset_time_);
    redundancy_.reset_report();
    set_fault(true);
    world_.get_loop().post(end_time_, [this] { set_fault(false); });
    if (options_.has_slow_server) {
      pause_survivor();
    }
    run_until(end_time_);
    result_.baseline_p99 = load_->summarize_seconds(1, kBaselineSeconds).p99;
    while ((!result_.heal_time || !result_.latency_time) &&
           world_.get_time() < end_time_ + options_.heal_timeout) {
      run_until(world_.get_time() + kPollInterval);
      check_recovery();
    }
    summarize();
    return result_;
  }

 private:
  enum Period : std::uint8_t { kBaseline, kOnset, kOutage, kHeal, kPeriodCount };

  void create_snapshots() {
    std::vector<std::string> requests;
    for (std::uint32_t number = 1; number <= options_.snapshots_per_volume; ++number) {
      for (const auto& [name, id] : redundancy_.get_metadata().get_volume_names()) {
        requests.push_back(fmt::format(
            "create_snapshot {{ name: '{0}' snapshot: 's{1}' request_id: {1} }}", name, number));
        if (requests.size() == kSnapshotBatchSize) {
          execute_requests(std::exchange(requests, {}));
        }
      }
    }
    execute_requests(requests);
  }

  // Sends them all at once, and then repeats each one that has failed.
  void execute_requests(const std::vector<std::string>& requests) {
    const NodeId leader = zone_.get_metadata_cluster().get_leader();
    std::size_t pending_count = requests.size();
    std::vector<std::string> failed_requests;
    for (const std::string& text : requests) {
      zone_.get_loop(leader).defer([&] {
        zone_.get_node(leader).config->handle_admin_request(
            parse_admin_request(text), [&](const Result<admin::Response>& response) {
              --pending_count;
              if (!response) {
                failed_requests.push_back(text);
              }
            });
      });
    }
    require(world_.run_until([&] { return pending_count == 0; }, kSnapshotBatchTimeout),
            "liveness: request_count={} have no answer", pending_count);
    for (const std::string& text : failed_requests) {
      zone_.execute_request(text);
    }
  }

  void choose_victims() {
    const ZoneOptions& zone = options_.zone;
    const std::uint32_t host_count = zone.server_count / zone.servers_per_host;
    const auto victim_count = static_cast<std::uint32_t>(std::lround(options_.share * host_count));
    for (const NodeId server : zone_.list_nodes(Role::kStorage)) {
      if (zone_.get_node(server).host_index < victim_count) {
        victims_.insert(server);
      }
    }
    for (const auto& [id, record] : redundancy_.get_metadata().get_volumes()) {
      lost_counts_[id] = std::ranges::count_if(
          redundancy_.list_members(id), [&](NodeId server) { return victims_.contains(server); });
    }
    if (options_.includes_leader) {
      victims_.insert(zone_.get_metadata_cluster().get_leader());
    }
  }

  void set_fault(bool is_active) {
    spdlog::info("the fault {}", is_active ? "starts" : "ends");
    for (const NodeId node : victims_) {
      if (options_.is_restart && get_role(node) == Role::kStorage) {
        is_active ? zone_.stop_node(node) : zone_.start_node(node);
      } else {
        LinkOptions& link = zone_.get_link(node).options;
        link.drops_sent_packets = link.drops_received_packets = is_active;
      }
    }
    if (options_.flap_interval > 0ns && world_.get_time() + options_.flap_interval < end_time_) {
      world_.get_loop().start_timer(options_.flap_interval,
                                    [this, is_active] { set_fault(!is_active); });
    }
  }

  void pause_survivor() {
    if (world_.get_time() < end_time_) {
      zone_.get_loop(zone_.list_nodes(Role::kStorage).back()).pause(20ms);
      world_.get_loop().start_timer(50ms, [this] { pause_survivor(); });
    }
  }

  void record_request(VolumeId volume, Duration arrival_time, Duration latency) {
    const std::size_t lost_count = lost_counts_.at(volume);
    if (lost_count < kCopyCount && arrival_time < onset_time_ + kOnsetDuration &&
        arrival_time < end_time_ && latency >= kLateLatency) {
      ++result_.late_request_count;
      result_.drain_time = std::max(result_.drain_time, arrival_time + latency - onset_time_);
    }
    if (lost_count < kCopyCount && arrival_time + latency >= end_time_) {
      heal_latencies_.push_back(latency);
    }
    if (lost_count == 0 && arrival_time >= start_time_ + 1s &&
        (!result_.heal_time || arrival_time < end_time_ + *result_.heal_time)) {
      const Period fault_period = arrival_time < onset_time_ + kOnsetDuration ? kOnset : kOutage;
      const Period period = arrival_time < onset_time_ ? kBaseline : fault_period;
      untouched_latencies_[arrival_time < end_time_ ? period : kHeal].push_back(latency);
    } else if (lost_count > 0 && lost_count < kCopyCount && arrival_time < end_time_ &&
               arrival_time + latency >= onset_time_) {
      Duration& longest = longest_requests_[volume];
      longest = std::max(longest, latency);
    }
  }

  // Prints each second once the following one has ended.
  void run_until(Duration time) {
    while (world_.get_time() < time) {
      world_.run_for(std::min(time - world_.get_time(), kPollInterval));
      for (; options_.prints_seconds && printed_count_ + 1 < get_second(); ++printed_count_) {
        const LatencySummary summary = load_->summarize_seconds(printed_count_, printed_count_ + 1);
        fmt::print(stderr, "second={} p50={:.4f} p99={:.4f} pending={} degraded={} changes={}\n",
                   printed_count_, to_seconds(summary.p50), to_seconds(summary.p99),
                   load_->get_pending_count(), redundancy_.get_degraded_count(),
                   redundancy_.get_report().change_count);
      }
    }
  }

  [[nodiscard]] std::size_t get_second() const { return (world_.get_time() - start_time_) / 1s; }

  void check_recovery() {
    const admin::ClusterStatus status = zone_.execute_request("get_status {}").status();
    result_.new_copy_count = status.recovery().new_copies_started();
    if (status.volumes().healthy() != status.volumes().total()) {
      result_.heal_time.reset();
    } else if (!result_.heal_time) {
      result_.heal_time = world_.get_time() - end_time_;
    }
    // A request that is unfinished a second after its own counts with at least that second.
    for (; checked_count_ + 1 < get_second(); ++checked_count_) {
      const Duration time = start_time_ + std::chrono::seconds(checked_count_ + 1);
      const Duration p99 = load_->summarize_seconds(checked_count_, checked_count_ + 1).p99;
      if (p99 > kNormalRatio * result_.baseline_p99) {
        abnormal_end_time_ = time;
      }
      const Duration normal_time = std::max(abnormal_end_time_, end_time_);
      result_.latency_time = time - normal_time >= std::chrono::seconds(kNormalSeconds)
                                 ? std::optional(normal_time - end_time_)
                                 : std::nullopt;
    }
  }

  void summarize() {
    std::vector<Duration> resumes;
    resumes.reserve(longest_requests_.size());
    for (const auto& [volume, latency] : longest_requests_) {
      resumes.push_back(latency);
    }
    result_.resumed_volume_count = resumes.size();
    result_.resume_p99 = get_p99(resumes);
    result_.longest_resume = resumes.empty() ? 0ns : resumes.back();
    result_.heal_p99 = get_p99(heal_latencies_);
    result_.longest_heal_request = heal_latencies_.empty() ? 0ns : heal_latencies_.back();
    const double baseline = to_seconds(std::max(get_p99(untouched_latencies_[kBaseline]), 1ns));
    result_.onset_ratio = to_seconds(get_p99(untouched_latencies_[kOnset])) / baseline;
    result_.outage_ratio = to_seconds(get_p99(untouched_latencies_[kOutage])) / baseline;
    result_.heal_ratio = to_seconds(get_p99(untouched_latencies_[kHeal])) / baseline;
    result_.change_count = redundancy_.get_report().change_count;
  }

  const StormOptions& options_;
  World world_;
  TraceLog trace_log_;
  CapacityZone zone_;
  RedundancyMonitor redundancy_;
  std::optional<OpenLoop> load_;
  std::set<NodeId> victims_;
  absl::flat_hash_map<VolumeId, std::size_t> lost_counts_;  // Members among the victims.
  Duration start_time_{0};
  Duration onset_time_{0};
  Duration end_time_{0};
  Duration abnormal_end_time_{0};  // Of the last second with a high p99.
  std::size_t checked_count_ = kBaselineSeconds;
  std::size_t printed_count_ = 0;
  std::array<std::vector<Duration>, kPeriodCount> untouched_latencies_;
  absl::flat_hash_map<VolumeId, Duration> longest_requests_;
  std::vector<Duration> heal_latencies_;
  StormResult result_;
};

}  // namespace

StormResult run_storm(const StormOptions& options) { return Storm(options).run(); }

}  // namespace catena::sim
