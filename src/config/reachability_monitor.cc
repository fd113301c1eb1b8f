#include "config/reachability_monitor.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "health/probe_messages.h"
#include "wire/message_type.h"

namespace catena::config {
namespace {

constexpr Duration kMaxReportAge = 750ms;
constexpr int kMaxFailedServerCheckCount = 4;
// A leader that hears nobody may be the only process that runs, so it yields ever more rarely.
constexpr int kMaxIsolationDoublings = 10;

constexpr int kMaxUnansweredProbeCount = 2;
constexpr int kMaxFailedPayloadCheckCount = 2;
// A status must fit in one small packet, to reach a leader that loses the large ones.
constexpr int kMaxListedServerCount = 128;
constexpr Duration kMaxReconnectionDelay = 3s;
// The successor may have another partial fault, and the replicas must not take turns quickly.
constexpr Duration kPartialYieldInterval = 10s;

bool is_recent(TimePoint time, TimePoint now) { return time > now - kMaxReportAge; }

}  // namespace

ReachabilityMonitor::ReachabilityMonitor(Transport& transport, std::span<const NodeId> peers)
    : transport_(transport), payload_(Buffer::allocate(kProbeSize)) {
  std::ranges::fill(payload_.get_bytes(), std::byte{0});
  for (const NodeId peer : peers) {
    peers_.try_emplace(peer);
  }
}

void ReachabilityMonitor::record_peer_status(NodeId sender, const proto::PeerStatus& status,
                                             TimePoint now) {
  Peer& peer = peers_[sender];
  peer.status_time = now;
  peer.server_count = status.heard_server_count();
  peer.has_payload_quorum = status.has_payload_quorum();
  const auto previous_times = std::exchange(peer.first_heard_times, {});
  for (const std::uint32_t server : status.heard_servers()) {
    const auto previous = previous_times.find(NodeId{server});
    peer.first_heard_times[NodeId{server}] =
        previous == previous_times.end() ? now : previous->second;
  }
  // A later reading is from before a restart of this host.
  if (const TimePoint time{Duration(status.leader_clock_ns())};
      status.leader_clock_ns() != 0 && time <= now) {
    peer.reply_time = time;
  }
}

void ReachabilityMonitor::handle_probe_message(NodeId sender, MessageType type) {
  if (type == MessageType::kPing) {
    transport_.send(sender, Lane::kData, MessageType::kPong, {}, payload_);
  } else if (const auto peer = peers_.find(sender); peer != peers_.end()) {
    peer->second.unanswered_probe_count = 0;
  }
}

bool ReachabilityMonitor::has_followed_since(NodeId peer, TimePoint time) const {
  const auto entry = peers_.find(peer);
  return entry != peers_.end() && entry->second.reply_time >= time;
}

void ReachabilityMonitor::fill_status(NodeId leader, TimePoint now,
                                      proto::PeerStatus& status) const {
  status.set_heard_server_count(count_heard_servers(now));
  status.clear_heard_servers();
  for (const auto& [server, time] : heartbeat_times_) {
    if (is_recent(time, now) && status.heard_servers_size() < kMaxListedServerCount) {
      status.add_heard_servers(std::to_underlying(server));
    }
  }
  status.set_has_payload_quorum(has_payload_quorum(leader));
}

void ReachabilityMonitor::start_leadership() {
  failed_server_check_count_ = 0;
  failed_payload_check_count_ = 0;
}

std::optional<ReachabilityMonitor::Handover> ReachabilityMonitor::check_leadership(
    bool has_servers, const ServerPredicate& is_awaited, TimePoint now) {
  std::optional<Handover> handover = check_server_count(has_servers, now);
  if (handover || now < next_partial_yield_time_) {
    return handover;
  }
  handover = check_payloads(now).or_else([&] { return check_awaited_servers(is_awaited, now); });
  if (handover) {
    next_partial_yield_time_ = now + kPartialYieldInterval;
  }
  return handover;
}

void ReachabilityMonitor::send_probes() {
  for (auto& [id, peer] : peers_) {
    peer.unanswered_probe_count =
        std::min(peer.unanswered_probe_count + 1, kMaxUnansweredProbeCount);
    if (transport_.get_queued_bytes(id, Lane::kData) <= 2 * kProbeSize) {
      transport_.send(id, Lane::kData, MessageType::kPing, {}, payload_);
    }
  }
}

std::size_t ReachabilityMonitor::count_heard_servers(TimePoint now) const {
  return std::ranges::count_if(heartbeat_times_,
                               [now](const auto& entry) { return is_recent(entry.second, now); });
}

bool ReachabilityMonitor::has_payload_quorum(NodeId excluded_peer) const {
  const std::size_t answering_count = std::ranges::count_if(peers_, [&](const auto& entry) {
    return entry.first != excluded_peer &&
           entry.second.unanswered_probe_count < kMaxUnansweredProbeCount;
  });
  return 2 * (answering_count + 1) > peers_.size() + 1;
}

std::optional<ReachabilityMonitor::Handover> ReachabilityMonitor::check_server_count(
    bool has_servers, TimePoint now) {
  NodeId successor = NodeId::kNone;
  std::size_t peer_count = 0;
  for (const auto& [id, peer] : peers_) {
    if (is_recent(peer.status_time, now) && peer.server_count >= peer_count) {
      successor = id;
      peer_count = peer.server_count;
    }
  }
  const std::size_t own_count = count_heard_servers(now);
  const bool is_isolated =
      has_servers && !peers_.empty() && successor == NodeId::kNone && own_count == 0;
  if (!is_isolated) {
    isolated_yield_count_ = 0;
  }
  // The factor keeps a leader that merely misses some heartbeats under load.
  failed_server_check_count_ =
      is_isolated || peer_count > 2 * own_count ? failed_server_check_count_ + 1 : 0;
  if (failed_server_check_count_ < kMaxFailedServerCheckCount << isolated_yield_count_) {
    return std::nullopt;
  }
  if (is_isolated) {
    isolated_yield_count_ = std::min(isolated_yield_count_ + 1, kMaxIsolationDoublings);
  }
  return Handover{successor, fmt::format("it hears only server_count={}", own_count)};
}

// Only a status that has overtaken the probes counts, so a backlog of this process is no evidence.
std::optional<ReachabilityMonitor::Handover> ReachabilityMonitor::check_payloads(TimePoint now) {
  const auto successor = std::ranges::find_if(peers_, [now](const auto& entry) {
    return entry.second.has_payload_quorum &&
           entry.second.status_time > now - (kCheckInterval * 3 / 2);
  });
  const bool has_failed = successor != peers_.end() && !has_payload_quorum(NodeId::kNone);
  failed_payload_check_count_ = has_failed ? failed_payload_check_count_ + 1 : 0;
  if (failed_payload_check_count_ < kMaxFailedPayloadCheckCount) {
    return std::nullopt;
  }
  return Handover{
      successor->first,
      fmt::format("its probes of {} bytes reach no majority of the replicas", kProbeSize)};
}

std::optional<ReachabilityMonitor::Handover> ReachabilityMonitor::check_awaited_servers(
    const ServerPredicate& is_awaited, TimePoint now) const {
  for (const auto& [id, peer] : peers_) {
    if (!is_recent(peer.status_time, now)) {
      continue;
    }
    for (const auto& [server, first_heard_time] : peer.first_heard_times) {
      // A server that returns from an outage may reach a follower first. TCP's backoff delays it
      // in proportion to the outage.
      Duration delay = kMaxReconnectionDelay;
      if (const auto own = heartbeat_times_.find(server); own != heartbeat_times_.end()) {
        if (is_recent(own->second, now)) {
          continue;
        }
        delay = std::clamp((first_heard_time - own->second) / 2, kCheckInterval, delay);
      }
      if (now - first_heard_time >= delay && is_awaited(server)) {
        return Handover{id, fmt::format("I/O waits for {}, which only {} hears", server, id)};
      }
    }
  }
  return std::nullopt;
}

}  // namespace catena::config
