#include "config/cut_detector.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "wire/heartbeat.h"
#include "wire/message_type.h"

namespace catena::config {
namespace {

// The lag judge finds smaller faults.
constexpr std::size_t kMinCutSize = 8;
constexpr std::size_t kMinCutDivisor = 16;
// If a smaller fraction answers, the fault is more likely the leader's own.
constexpr std::size_t kMinAnswerDivisor = 4;
// Fractions of the failure timeout.
constexpr int kOverdueDivisor = 32;
constexpr int kMinSilenceDivisor = 8;
constexpr int kMaxSilenceDivisor = 4;

}  // namespace

CutDetector::CutDetector(Zone& zone) : zone_(zone) {
  // A server that has no connection to this replica yet answers with its next periodic heartbeat.
  start_poll(get_heartbeat_interval(zone.options.failure_timeout));
}

void CutDetector::handle_heartbeat(NodeId server) {
  if (silent_servers_.erase(server) != 0) {
    last_answer_time_ = zone_.get_time();
  }
}

std::vector<NodeId> CutDetector::find_cut_off_servers(Duration delay) {
  const TimePoint now = zone_.get_time();
  const Duration timeout = zone_.options.failure_timeout;
  if (silent_servers_.size() < get_min_cut_size() || now - poll_time_ > 2 * timeout) {
    silent_servers_.clear();
    if (count_overdue_servers() >= get_min_cut_size()) {
      count_probe("config.servers_polled");
      start_poll(zone_.failure_timeout - timeout);
    }
    return {};
  }
  const Duration silence = std::clamp(last_answer_time_ - poll_time_, timeout / kMinSilenceDivisor,
                                      timeout / kMaxSilenceDivisor);
  if (now - delay < std::max(last_answer_time_ + silence, earliest_verdict_time_) ||
      polled_count_ - silent_servers_.size() < polled_count_ / kMinAnswerDivisor) {
    return {};
  }
  count_probe("config.cut_detected");
  const auto servers = std::exchange(silent_servers_, {});
  return {servers.begin(), servers.end()};
}

std::size_t CutDetector::get_min_cut_size() const {
  return std::max(kMinCutSize, zone_.servers.size() / kMinCutDivisor);
}

std::size_t CutDetector::count_overdue_servers() const {
  const Duration timeout = zone_.options.failure_timeout;
  const TimePoint limit = zone_.get_time() - get_heartbeat_interval(timeout) -
                          std::max(timeout / kOverdueDivisor, zone_.failure_timeout - timeout);
  return std::ranges::count_if(zone_.servers, [limit](const auto& entry) {
    return entry.second.liveness == Liveness::kReachable && entry.second.heartbeat_time < limit;
  });
}

void CutDetector::start_poll(Duration min_duration) {
  for (const auto& [id, server] : zone_.servers) {
    if (server.liveness != Liveness::kUnreachable) {
      silent_servers_.insert(id);
      zone_.transport.send(id, Lane::kControl, MessageType::kHealthPolicy, {});
    }
  }
  polled_count_ = silent_servers_.size();
  poll_time_ = last_answer_time_ = zone_.get_time();
  earliest_verdict_time_ = poll_time_ + min_duration;
}

}  // namespace catena::config
