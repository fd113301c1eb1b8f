#include "config/liveness/slow_server_detector.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "base/median.h"
#include "base/probe.h"
#include "config/liveness/health_machine.h"
#include "config/liveness/penalty.h"
#include "health/report_timing.h"
#include "recovery/types.h"
#include "wire/codec.h"

namespace catena::config {
namespace {

// The tolerance stays within these fractions of the failure timeout.
constexpr int kMinToleranceDivisor = 25;
constexpr int kMaxToleranceDivisor = 2;
// In failure timeouts.
constexpr int kUnmeasuredVerdictDelay = 3;
constexpr int kMaxThreshold = 8;

// Bounds the share of the leader's time that classifying takes in a large fault.
constexpr Duration kClassificationDelayPerObserver = 50us;

// Load explains a lag if the work exceeds the usual by this factor, and amounts to a queue.
constexpr double kExcessWorkFactor = 1.5;
constexpr double kMinQueuedWork = 32;
// A lasting load becomes the usual. It still explains a lag at this multiple of the zone's median,
// and this much work in one tolerance.
constexpr double kHotServerFactor = 8;
constexpr double kMinHotServerWork = 512;
constexpr Duration kWorkRateWindow = 100ms;
constexpr Duration kUsualWorkRateWindow = 1s;
constexpr Duration kLoadExplanationWindow = 10s;
constexpr int kMaxWorkReportAge = 8;  // In tolerances, of the heartbeat that reported the work.

// See check_saturation.
constexpr Duration kMaxBriefSlowness = 4s;
constexpr Duration kVerdictWindow = 5min;
constexpr double kSaturationMedianFactor = 1.1;
constexpr double kSaturationUsualFactor = 0.9;

// A lag must last for this multiple of the zone's recent pauses.
constexpr int kPauseFactor = 2;
constexpr Duration kPauseWindow = 2min;
// Pauses of one server are a fault if they add up to most of a failure timeout in about this time.
constexpr Duration kPausedTimeWindow = 20s;

constexpr std::size_t kTesterStride = 7919;  // Spreads the tests of one rack over the zone.

void describe_server(const ServerState& server, proto::Member& member) {
  member.set_server(server.record.id());
  member.set_address(server.record.address());
}

// A longer one is left to the timeout of the heartbeats.
Duration get_max_pause(const ServerTable& table) {
  return table.options.failure_timeout / kPauseFactor;
}

// Where guests usually wait long, hosts lack processor time by turns, and dropping each costs
// copies without end. Such a host delays its heartbeats too, unlike a bad disk, and still answers
// probes.
bool is_host_starved(const ServerTable& table, const ServerState& server) {
  return table.tolerance > table.options.failure_timeout / kUnmeasuredToleranceDivisor &&
         table.has_late_heartbeats(server) && server.usual_disk_delay < table.tolerance / 2 &&
         server.lag < (kUnmeasuredVerdictDelay * table.failure_timeout) + table.overload_delay;
}

}  // namespace

void SlowServerDetector::Evidence::add_report(const LagReport& report) {
  if (get_role(report.observer) == Role::kGateway) {
    gateway_lag = std::max(gateway_lag, report.lag);
  }
  if (report.lag > first.lag) {
    if (report.domain != first.domain) {
      second = first;
    }
    first = report;
  } else if (report.lag > second.lag && report.domain != first.domain) {
    second = report;
  }
}

SlowServerDetector::SlowServerDetector(ServerTable& table)
    : table_(table), classification_time_(table.get_time()), classification_timer_(table.loop) {
  table.tolerance = table.options.failure_timeout / kUnmeasuredToleranceDivisor;
}

void SlowServerDetector::handle_report(NodeId observer, proto::HealthReport report) {
  const TimePoint now = table_.get_time();
  const bool has_lags = !report.peers().empty();
  observations_[observer] = {std::move(report), now};
  if (has_lags && !classification_timer_.is_running()) {
    classification_timer_.start(std::max<Duration>(next_classification_time_ - now, 0ns),
                                [this] { classify_servers(); });
  }
  // A gateway learns of a verdict at once, and of everything else from this answer.
  if (TimePoint& answer_time = answer_times_[observer];
      get_role(observer) == Role::kGateway && now >= answer_time) {
    answer_time = now + (kHealthPolicyLifetime / 6);
    send_policy(observer);
  }
}

void SlowServerDetector::record_work(ServerState& server, const proto::Heartbeat& heartbeat) const {
  const proto::Heartbeat& previous = server.heartbeat;
  if (heartbeat.incarnation() != previous.incarnation() ||
      heartbeat.clock_ns() <= previous.clock_ns() ||
      heartbeat.work_count() < previous.work_count()) {
    return;
  }
  const Duration elapsed = to_bounded_duration(heartbeat.clock_ns() - previous.clock_ns());
  const double rate =
      static_cast<double>(heartbeat.work_count() - previous.work_count()) / to_seconds(elapsed);
  server.work_rate = std::lerp(rate, server.work_rate, get_decay(elapsed, kWorkRateWindow));
  // Neither a load that makes the server lag nor the idleness of a hold-down becomes the usual.
  if (table_.get_time() - server.load_explanation_time > kLoadExplanationWindow &&
      !is_held_down(server)) {
    server.usual_work_rate =
        std::lerp(rate, server.usual_work_rate, get_decay(elapsed, kUsualWorkRateWindow));
  }
}

void SlowServerDetector::classify_servers() {
  const TimePoint now = table_.get_time();
  classification_timer_.cancel();
  next_classification_time_ = now + (kClassificationDelayPerObserver * observations_.size());
  const bool is_survey_due = now - survey_time_ >= kHealthReportInterval;
  if (is_survey_due) {
    update_pauses(now - std::exchange(survey_time_, now));
    update_domains();
    update_tolerance();
  }
  const EvidenceMap uncorrected_evidence = collect_evidence({});
  const EvidenceMap evidence_map = collect_evidence(uncorrected_evidence);
  const Duration elapsed = now - std::exchange(classification_time_, now);
  update_domain_lags(evidence_map, elapsed);
  update_noise(uncorrected_evidence, elapsed);
  for (auto& [id, server] : table_.servers) {
    const auto entry = evidence_map.find(id);
    const Evidence evidence = entry == evidence_map.end() ? Evidence() : entry->second;
    server.lag = evidence.second.lag;
    update_lag_episode(server);
    if (is_commandable(server)) {
      classify_reachable_server(server, evidence, elapsed);
    } else if (is_reachable(server)) {
      end_slowness(server);  // Its disk is lost.
    } else if (evidence.is_closed || evidence.first.lag >= table_.tolerance) {
      apply_event(table_, server, HealthEvent::kLag);  // The leader itself is the second observer.
    }
  }
  if (is_survey_due || table_.is_policy_outdated) {
    assign_testers();
  }
  if (std::exchange(table_.is_policy_outdated, false)) {
    for (const auto& [observer, observation] : observations_) {
      if (get_role(observer) == Role::kGateway) {
        send_policy(observer);
      }
    }
  }
}

proto::HealthPolicy SlowServerDetector::make_policy(NodeId observer) const {
  const auto order = test_orders_.find(observer);
  proto::HealthPolicy policy = order == test_orders_.end() ? proto::HealthPolicy() : order->second;
  policy.set_tolerance_ns(table_.tolerance.count());
  if (get_role(observer) == Role::kGateway) {
    for (const NodeId server : table_.suspected_servers) {
      policy.add_slow_servers(std::to_underlying(server));
    }
  }
  return policy;
}

void SlowServerDetector::send_policy(NodeId gateway) {
  send_protobuf(table_.transport, gateway, Lane::kBulk, MessageType::kHealthPolicy,
                make_policy(gateway));
}

void SlowServerDetector::update_domains() {
  std::map<std::string_view, NodeId> racks;
  std::vector<double> work_rates;
  for (auto& [id, server] : table_.servers) {
    if (server.record.disk_id() != 0 && server.record.mode() != proto::ServerRecord::REMOVED) {
      server.domain = racks.try_emplace(server.record.rack(), id).first->second;
      work_rates.push_back(server.usual_work_rate);
    }
  }
  domain_count_ = racks.size() < kCopyCount ? work_rates.size() : racks.size();
  median_work_rate_ = find_median(std::move(work_rates));
  max_slow_domain_count_ = domain_count_ < kLocalFaultDivisor
                               ? 1
                               : std::max<std::size_t>(domain_count_ / kLocalFaultDivisor, 2);
  if (racks.size() < kCopyCount) {
    for (auto& [id, server] : table_.servers) {
      server.domain = id;
    }
  }
}

NodeId SlowServerDetector::get_domain(NodeId node) const {
  const auto entry = table_.index.find(node);
  return entry == table_.index.end() ? strip_shard(node) : entry->second->domain;
}

void SlowServerDetector::update_tolerance() {
  absl::erase_if(observations_, [this](const auto& entry) {
    return table_.get_time() - entry.second.time > kHealthPolicyLifetime;
  });
  std::vector<Duration> latencies;
  for (const auto& [observer, observation] : observations_) {
    if (observation.report.usual_latency_ns() != 0) {
      latencies.push_back(to_bounded_duration(observation.report.usual_latency_ns()));
    }
  }
  const Duration timeout = table_.options.failure_timeout;
  is_tolerance_measured_ = !latencies.empty();
  // The hosts' delays outlast a gap in the guests' requests.
  const Duration measured_tolerance =
      is_tolerance_measured_ ? kUnusualLagFactor * find_median(std::move(latencies))
                             : from_seconds(to_seconds(table_.tolerance) *
                                            get_decay(kHealthReportInterval, kNoiseWindow));
  // Rare delays are many times the usual longest one, and continue while that dips.
  const Duration excess =
      std::clamp(measured_tolerance - (timeout / kMaxToleranceDivisor), 0ns, timeout);
  table_.overload_delay =
      std::max(kMaxLoadDelay * excess,
               table_.overload_delay - (timeout / (kNoiseWindow / kHealthReportInterval)));
  const Duration tolerance = std::clamp(
      measured_tolerance,
      timeout / (is_tolerance_measured_ ? kMinToleranceDivisor : kUnmeasuredToleranceDivisor),
      timeout / kMaxToleranceDivisor);
  const Duration previous = std::exchange(table_.tolerance, tolerance);
  if (tolerance > 2 * previous || previous > 2 * tolerance) {
    spdlog::info("a server is slow from lag={:.0f}ms", 1000 * to_seconds(tolerance));
    table_.noise =
        std::min(table_.noise, tolerance);  // Observers limit a lag to a multiple of the tolerance.
    table_.is_policy_outdated = true;
  }
}

// An observer's own lag, by `observer_evidence`, is subtracted from the lags that it reports.
SlowServerDetector::EvidenceMap SlowServerDetector::collect_evidence(
    const EvidenceMap& observer_evidence) const {
  EvidenceMap evidence;
  for (const auto& [observer, observation] : observations_) {
    const auto server = table_.servers.find(observer);
    if (table_.get_time() - observation.time > kEvidenceLifetime ||
        (server != table_.servers.end() &&
         (is_suspected(server->second) || !is_commandable(server->second)))) {
      continue;
    }
    const auto own = observer_evidence.find(observer);
    const Duration own_lag = own == observer_evidence.end() ? 0ns : own->second.second.lag;
    // An observer learns of a lower tolerance only later, and its lags then shrink with it.
    const Duration excess_tolerance =
        std::max(to_bounded_duration(observation.report.tolerance_ns()) - table_.tolerance, 0ns);
    for (const proto::PeerLag& peer : observation.report.peers()) {
      Duration lag = to_bounded_duration(peer.lag_ns()) - own_lag - excess_tolerance;
      // The part of a lag from before a server's return is about its outage.
      if (const auto subject = table_.index.find(NodeId{peer.server()});
          subject != table_.index.end() && is_reachable(*subject->second)) {
        if (observation.time < subject->second->liveness_time) {
          continue;
        }
        lag = std::min(lag, observation.time - subject->second->liveness_time);
      }
      Evidence& entry = evidence[NodeId{peer.server()}];
      entry.is_closed |= peer.is_closed();
      entry.add_report({observer, get_domain(observer), lag});
    }
  }
  return evidence;
}

void SlowServerDetector::update_noise(const EvidenceMap& evidence, Duration elapsed) {
  absl::btree_map<NodeId, Duration> domain_lags;
  for (const auto& [id, entry] : evidence) {
    if (const auto server = table_.servers.find(id);
        server != table_.servers.end() && is_commandable(server->second)) {
      Duration& lag = domain_lags[get_domain(id)];
      lag = std::max(lag, entry.second.lag);
    }
  }
  Duration lag{0};
  if (domain_lags.size() > max_slow_domain_count_) {
    std::vector<Duration> lags;
    for (const auto& [domain, domain_lag] : domain_lags) {
      lags.push_back(domain_lag);
    }
    std::ranges::sort(lags, std::greater());
    lag = std::min(lags[max_slow_domain_count_],
                   kMaxThreshold * table_.failure_timeout / kUnusualLagFactor);
  }
  table_.noise =
      std::max(lag, from_seconds(to_seconds(table_.noise) * get_decay(elapsed, kNoiseWindow)));
  mean_noise_ = from_seconds(
      std::lerp(to_seconds(lag), to_seconds(mean_noise_), get_decay(elapsed, kEvidenceLifetime)));
}

Duration SlowServerDetector::get_threshold() const {
  return std::max(table_.tolerance, kUnusualLagFactor * table_.noise);
}

// Busy processors make many servers lag briefly. Their peaks must not hide one that always lags.
Duration SlowServerDetector::get_lasting_threshold() const {
  return std::clamp(kUnusualLagFactor * mean_noise_, std::max(table_.tolerance, table_.noise),
                    get_threshold());
}

void SlowServerDetector::update_domain_lags(const EvidenceMap& evidence, Duration elapsed) {
  const double decay = get_decay(elapsed, kNoiseWindow);
  for (auto& [domain, lag] : domain_lags_) {
    lag = std::min(from_seconds(to_seconds(lag) * decay), table_.tolerance);
  }
  for (const auto& [id, entry] : evidence) {
    Duration& lag = domain_lags_[get_domain(id)];
    lag = std::clamp(entry.first.lag, lag, table_.tolerance);
  }
}

// Returns the lag that half of the other domains have recently had for some observer.
Duration SlowServerDetector::get_common_lag(NodeId suspect) const {
  std::vector<Duration> lags;
  for (const auto& [domain, lag] : domain_lags_) {
    lags.push_back(domain == get_domain(suspect) ? table_.tolerance : lag);
  }
  lags.resize(std::max(lags.size(), domain_count_));
  return find_median(std::move(lags));
}

// A pause cannot be told from the start of a hang, except by the pauses that the zone has had. They
// are too rare to raise the tolerance (journal/design/brief-pauses.md).
void SlowServerDetector::update_lag_episode(const ServerState& server) {
  const TimePoint now = table_.get_time();
  if (server.lag >= table_.tolerance / 2) {
    LagEpisode& episode = lag_episodes_.try_emplace(server.id, LagEpisode{now}).first->second;
    episode.peak_lag = std::max(episode.peak_lag, server.lag);
  } else if (const auto entry = lag_episodes_.find(server.id); entry != lag_episodes_.end()) {
    const LagEpisode& episode = entry->second;
    if (is_commandable(server) && server.liveness_time < episode.start_time &&
        now - episode.start_time < kMaxBriefSlowness) {
      record_pause(pauses_[server.id], episode.peak_lag);
    }
    lag_episodes_.erase(entry);
  }
}

// No wait would have outlasted a pause of over the failure timeout, so that causes none.
void SlowServerDetector::record_pause(Pauses& pauses, Duration duration) {
  if (duration < table_.options.failure_timeout) {
    pauses.peak = std::max(pauses.peak, std::min(duration, get_max_pause(table_)));
    peak_pause_ = std::max(peak_pause_, pauses.peak);
  }
  pauses.total += duration;
}

// The pauses of a faulty server must not delay the verdicts on it, or on others.
void SlowServerDetector::update_pauses(Duration elapsed) {
  std::vector<Duration> totals(table_.servers.size() - pauses_.size());
  for (auto& [id, pauses] : pauses_) {
    pauses.peak = from_seconds(to_seconds(pauses.peak) * get_decay(elapsed, kPauseWindow));
    pauses.total = from_seconds(to_seconds(pauses.total) * get_decay(elapsed, kPausedTimeWindow));
    totals.push_back(pauses.total);
  }
  max_paused_time_ = std::max(table_.options.failure_timeout * 3 / 4,
                              kUnusualLagFactor * find_median(std::move(totals)));
  peak_pause_ = 0ns;
  for (auto& [id, pauses] : pauses_) {
    pauses.peak = pauses.total > max_paused_time_ ? 0ns : pauses.peak;
    peak_pause_ = std::max(peak_pause_, pauses.peak);
  }
}

// Returns for how long a lag of `server` may be a pause.
Duration SlowServerDetector::get_pause_allowance(const ServerState& server) const {
  const auto entry = pauses_.find(server.id);
  return entry != pauses_.end() && entry->second.total + server.lag > max_paused_time_
             ? 0ns
             : kPauseFactor * peak_pause_;
}

void SlowServerDetector::classify_reachable_server(ServerState& server, const Evidence& evidence,
                                                   Duration elapsed) {
  const TimePoint now = table_.get_time();
  const Duration threshold = get_lasting_threshold();
  const bool is_starved = is_host_starved(table_, server);
  // Starvation is a fault once it has lasted as long as the slowness that leads to a drain.
  const Duration verdict_delay = is_starved ? from_seconds(kReplacementPenalty)
                                            : kUnmeasuredVerdictDelay * table_.failure_timeout;
  if (server.lag < threshold * 3 / 4 || has_replication_backlog(server, evidence)) {
    // A dip, or a gap in the reports, takes back only its own duration.
    if (server.lag_start_time != kNever) {
      server.lag_start_time = std::max(server.lag_start_time, now - verdict_delay) + (2 * elapsed);
    }
    if (server.lag_start_time >= now) {
      server.lag_start_time = kNever;
    }
  }
  if (server.lag < threshold / 2) {
    end_slowness(server);
    return;
  }
  // Observers count half of the tolerance for a pause that has ended.
  if (server.lag < threshold * 3 / 4 && may_be_paused(server)) {
    apply_event(table_, server, HealthEvent::kLagEnd);
    return;
  }
  // A tested server is probed far more than others, so a lower threshold would keep it out.
  if (is_suspected(server) || is_explained_by_load(server) || server.lag < threshold) {
    return;
  }
  // Unless the lag is clearly unusual, only time shows whether the rest of the zone lags too.
  server.lag_start_time = std::min(server.lag_start_time, now);
  const bool is_marginal =
      server.lag < std::max(get_threshold(), table_.tolerance + get_common_lag(server.id));
  const bool is_tolerance_capped =
      table_.tolerance == table_.options.failure_timeout / kMaxToleranceDivisor;
  const bool is_doubtful =
      !is_tolerance_measured_ || is_tolerance_capped || is_marginal || is_starved;
  if (now - server.lag_start_time < (is_doubtful ? verdict_delay : get_pause_allowance(server))) {
    return;
  }
  count_probe("config.slow_server_found");
  server.is_tested = true;
  server.lag_start_time = kNever;
  verdicts_[server.id] = {.time = now};
  penalize_server(table_, server, kVerdictPenalty,
                  fmt::format("its answers to {} and {} were {:.0f} ms later than those of other "
                              "servers, and {:.0f} ms are tolerated",
                              evidence.first.observer, evidence.second.observer,
                              1000 * to_seconds(server.lag), 1000 * to_seconds(threshold)));
  apply_event(table_, server, HealthEvent::kLag);
}

// Large writes can fill the links between servers with too few requests to measure a tolerance.
// The server then answers the gateways in time, and completes as much work as the others.
bool SlowServerDetector::has_replication_backlog(const ServerState& server,
                                                 const Evidence& evidence) const {
  return !is_tolerance_measured_ && evidence.gateway_lag < table_.tolerance / 2 &&
         server.work_rate >= median_work_rate_ &&
         server.work_rate * to_seconds(table_.tolerance) >= kMinQueuedWork;
}

// Returns whether `server` lags only under load, and still completes its usual work and more than
// most. Dropping it again would add a catch-up to that load, and so cause the next verdict.
bool SlowServerDetector::check_saturation(const ServerState& server) {
  const TimePoint now = table_.get_time();
  Verdict& verdict = verdicts_[server.id];
  if (is_tolerance_measured_ && verdict.was_brief && now - verdict.time < kVerdictWindow &&
      server.work_rate > std::max(kSaturationMedianFactor * median_work_rate_,
                                  kSaturationUsualFactor * server.usual_work_rate)) {
    verdict.saturation_time = server.heartbeat_time;
  }
  return now - verdict.saturation_time < kEvidenceLifetime;
}

// Taking a busy server out of its chains would only move its load to the next.
bool SlowServerDetector::is_explained_by_load(ServerState& server) {
  const TimePoint now = table_.get_time();
  if (!server.is_poll_pending && now - server.heartbeat_time > table_.tolerance / 4) {
    table_.poll_server(server);
  }
  const bool is_hot = server.work_rate > kHotServerFactor * median_work_rate_ &&
                      server.work_rate * to_seconds(table_.tolerance) >= kMinHotServerWork;
  const bool has_excess_work =
      server.work_rate > kExcessWorkFactor * std::max(server.usual_work_rate, median_work_rate_) &&
      server.work_rate * to_seconds(std::max(server.lag, table_.tolerance)) >= kMinQueuedWork;
  const bool is_explained = now - server.heartbeat_time < kMaxWorkReportAge * table_.tolerance &&
                            (check_saturation(server) || is_hot || has_excess_work);
  if (is_explained) {
    count_probe("config.lag_explained_by_load");
    server.load_explanation_time = now;
    server.explained_lag = is_hot || has_excess_work ? server.lag : 0ns;
  }
  // A lag decays for seconds after its load has ended.
  return is_explained || (now - (2 * kEvidenceLifetime) < server.load_explanation_time &&
                          server.lag <= server.explained_lag);
}

// Returns whether one pause may have caused the verdict on `server`. That lag goes on rising. A sum
// of short delays does not, and decays without probes although the fault continues.
bool SlowServerDetector::may_be_paused(const ServerState& server) const {
  if (server.state != HealthState::kSlow) {
    return false;
  }
  const auto episode = lag_episodes_.find(server.id);
  const bool has_risen =
      episode != lag_episodes_.end() && episode->second.peak_lag >= table_.tolerance * 3 / 2;
  return table_.get_time() - verdicts_.at(server.id).time <
         (has_risen ? get_max_pause(table_) : table_.tolerance);
}

void SlowServerDetector::end_slowness(ServerState& server) {
  if (server.state == HealthState::kSlow) {
    Verdict& verdict = verdicts_[server.id];
    verdict.was_brief = table_.get_time() - verdict.time < kMaxBriefSlowness;
    apply_event(table_, server, HealthEvent::kLagEnd);
  }
}

// A server that has left its chains gets no requests, so others test it until it may return. They
// count every delay in full, so they would prolong a pause by seconds.
void SlowServerDetector::assign_testers() {
  test_orders_.clear();
  std::vector<const ServerState*> candidates;
  std::vector<const ServerState*> tested_servers;
  for (const auto& [id, server] : table_.servers) {
    if (is_commandable(server) && !may_be_paused(server) &&
        (server.is_tested || !is_held_down(server))) {
      (server.is_tested ? tested_servers : candidates).push_back(&server);
    }
  }
  for (const ServerState* tested : tested_servers) {
    std::vector<const ServerState*> testers;
    ServerList domains{get_domain(tested->id)};
    for (std::size_t step = 0; step < candidates.size() && testers.size() < kCopyCount; ++step) {
      const ServerState* candidate =
          candidates[((get_number(tested->id) * kTesterStride) + step) % candidates.size()];
      if (std::ranges::count(domains, get_domain(candidate->id)) == 0) {
        domains.push_back(get_domain(candidate->id));
        testers.push_back(candidate);
      }
    }
    for (const ServerState* tester : testers) {
      proto::HealthPolicy& order = test_orders_[tester->id];
      describe_server(*tested, *order.add_tested_servers());
      for (const ServerState* reference : testers) {
        if (reference != tester) {
          describe_server(*reference, *order.add_reference_servers());
        }
      }
    }
  }
}

}  // namespace catena::config
