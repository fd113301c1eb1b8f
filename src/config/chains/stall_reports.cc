#include "config/chains/stall_reports.h"

#include <algorithm>

#include "base/probe.h"
#include "config/chains/dropped_replicas.h"
#include "config/chains/volume_prefetch.h"

namespace catena::config {
namespace {

constexpr Duration kMaxLinkDelay = 1min;
constexpr Duration kAvoidanceDuration = 3s;
constexpr Duration kMaxAvoidanceDuration = 24s;
constexpr Duration kStallEvaluationInterval = 200ms;
constexpr double kRepeatedEvaluationsPerSecond = 5000;
// A gateway repeats a report of a shorter stall, even while the leader has a backlog.
constexpr Duration kEarlyStallAge = 400ms;
constexpr double kEarlyReportsPerSecond = 5000;
constexpr double kEarlyReportBurst = 2048;

Duration get_stall_duration(const proto::StalledVolume& report) {
  return Duration(std::min<std::uint64_t>(report.stalled_ns(), Duration(24h).count()));
}

void set_avoidance(const ChainTable& chains, VolumeState& volume, NodeId server,
                   Duration duration) {
  std::erase_if(volume.avoided_servers,
                [&](const AvoidedServer& avoided) { return avoided.server == server; });
  volume.avoided_servers.push_back({server, chains.get_time() + duration, duration});
}

// A heartbeat can show space that other chains take before the write gets it, so the volume would
// alternate among such servers. The duration doubles each time that one fails it again.
Duration get_space_avoidance(const VolumeState& volume, NodeId server, TimePoint now) {
  const auto last = std::ranges::find(volume.avoided_servers, server, &AvoidedServer::server);
  if (last == volume.avoided_servers.end() || now > last->end_time + kMaxAvoidanceDuration) {
    return kAvoidanceDuration;
  }
  return now < last->end_time ? last->duration
                              : std::min(2 * last->duration, kMaxAvoidanceDuration);
}

}  // namespace

StallReports::StallReports(ChainTable& chains)
    : chains_(chains),
      evaluation_tokens_(kRepeatedEvaluationsPerSecond, kRepeatedEvaluationsPerSecond / 4,
                         chains.get_time()),
      early_report_tokens_(kEarlyReportsPerSecond, kEarlyReportBurst, chains.get_time()) {
  early_report_tokens_.fill();
}

void StallReports::handle_reports(NodeId reporter, const StalledVolumes& reports) {
  std::vector<const proto::StalledVolume*> admitted;
  for (const proto::StalledVolume& report : reports) {
    if (admit_report(report)) {
      admitted.push_back(&report);
    }
  }
  for_each_prefetched(admitted, &proto::StalledVolume::volume_id,
                      make_prefetcher(chains_, PrefetchPurpose::kStallReport),
                      [&](const proto::StalledVolume* report) {
                        if (VolumeState* volume = chains_.find_volume(report->volume_id())) {
                          handle_report(reporter, *volume, *report);
                        }
                      });
}

// The first reports of a mass outage would delay its verdict, which makes them obsolete.
bool StallReports::admit_report(const proto::StalledVolume& report) {
  return Duration(report.stalled_ns()) >= kEarlyStallAge || !report.unreachable_servers().empty() ||
         early_report_tokens_.try_consume(1, chains_.get_time());
}

void StallReports::handle_report(NodeId reporter, VolumeState& volume,
                                 const proto::StalledVolume& report) {
  const TimePoint now = chains_.get_time();
  if (volume.record.volume().is_deleted()) {
    return;
  }
  const proto::Volume& record = volume.record.volume();
  const bool is_from_member = find_member(record, reporter) != nullptr;
  // A higher epoch is that of a delegated change, whose decision may never be reported.
  if (report.epoch() < record.epoch()) {
    if (get_role(reporter) == Role::kStorage) {
      seal_if_dropped(chains_, volume, chains_.get_server(reporter), report.epoch());
    }
    return;
  }
  Stall& stall = volume.stall;
  if (!is_stalled(volume, now)) {
    stall = {};
  }
  stall.start_time = std::max(now - get_stall_duration(report), volume.activation_time);
  stall.report_time = now;
  stall.waiting_request_count =
      std::max(stall.waiting_request_count, report.waiting_request_count());
  stall.link_delay =
      std::max(stall.link_delay,
               Duration(std::min<std::uint64_t>(report.link_delay_ns(), kMaxLinkDelay.count())));
  stall.is_reported_by_member |= is_from_member;
  for (const std::uint32_t number : report.unreachable_servers()) {
    const NodeId suspect{number};
    if (find_member(record, suspect) == nullptr) {
      continue;
    }
    if (std::ranges::count(stall.suspects, suspect) == 0) {
      stall.suspects.push_back(suspect);
      stall.evaluation_time = now;
    }
    if (reporter == NodeId::kNone && std::ranges::count(stall.gateway_suspects, suspect) == 0) {
      stall.gateway_suspects.push_back(suspect);
    }
  }
  if (is_from_member) {
    report_links(reporter, volume, report);
    if (find_member(record, reporter)->is_full()) {
      stall.demand.uncommitted_bytes = report.uncommitted_bytes();
    }
  }
  if (report.is_out_of_space() && is_from_member) {
    count_probe("config.member_out_of_space");
    stall.demand.write_bytes = report.write_bytes();
    set_avoidance(chains_, volume, reporter, get_space_avoidance(volume, reporter, now));
  }
  if ((!volume.change || volume.change->is_delegated) && now >= stall.evaluation_time &&
      admit_evaluation(volume, now)) {
    stall.evaluation_time = now + kStallEvaluationInterval;
    chains_.queue.push(volume);
  }
}

// While a large fault is being detected, its stalls have nothing to decide. Evaluating each of them
// repeatedly would delay the leader, and with it the verdict.
bool StallReports::admit_evaluation(const VolumeState& volume, TimePoint now) {
  return volume.stall.evaluation_time == kDistantPast ||
         std::ranges::any_of(volume.record.volume().members(),
                             [&](const proto::Member& member) {
                               const ServerState& server =
                                   chains_.get_server(NodeId{member.server()});
                               return !is_commandable(server) || is_suspected(server);
                             }) ||
         evaluation_tokens_.try_consume(1, now);
}

// The members of a sealed chain do not monitor each other.
void StallReports::report_links(NodeId reporter, const VolumeState& volume,
                                const proto::StalledVolume& report) {
  for (const proto::Member& member : volume.record.volume().members()) {
    if (std::ranges::count(report.unreachable_servers(), member.server()) != 0) {
      chains_.get_actions().report_stalled_link(reporter, NodeId{member.server()},
                                                chains_.get_time() - get_stall_duration(report));
    } else if (!volume.is_sealed) {
      chains_.get_actions().report_working_link(reporter, NodeId{member.server()});
    }
  }
}

void avoid_server(const ChainTable& chains, VolumeState& volume, NodeId server) {
  set_avoidance(chains, volume, server, kAvoidanceDuration);
}

}  // namespace catena::config
