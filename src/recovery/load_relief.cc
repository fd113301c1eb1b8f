#include "recovery/load_relief.h"

#include <algorithm>
#include <tuple>

#include "base/median.h"
#include "base/probe.h"

namespace catena::recovery {
namespace {

// A server's latency is the lower quartile of this many samples, which a slow successor in some of
// its chains does not raise.
constexpr std::size_t kSampleCount = 16;
constexpr Duration kSampleLifetime = 5s;
// Among fewer servers, the slow ones are few enough to leave their chains.
constexpr std::size_t kMinServerCount = 24;
// Multiples of that median.
constexpr int kSlowFactor = 4;
constexpr int kMaxDestinationFactor = 2;
constexpr Duration kMinSlowDuration = 3s;
constexpr Duration kMaxSlowDuration = 24h;
// Of the volumes. A cut of 30% takes every copy of 2.7% of them, and each percent here adds 0.06.
constexpr std::size_t kMaxSuspendedPercent = 1;

}  // namespace

void LoadRelief::add_latency_sample(ServerIndex server, Duration latency) {
  servers_.resize(zone_.get_servers().size());
  ServerLatency& entry = servers_[server];
  if (std::exchange(entry.sample_time, zone_.now) + kSampleLifetime < zone_.now) {
    entry.samples.clear();
  }
  entry.samples.push_back(latency);
  if (entry.samples.size() > kSampleCount) {
    entry.samples.pop_front();
  }
}

void LoadRelief::update_servers(Duration interval) {
  servers_.resize(zone_.get_servers().size());
  std::vector<Duration> latencies;
  for (ServerLatency& server : servers_) {
    server.latency = 0ns;
    if (server.samples.size() == kSampleCount &&
        zone_.now <= server.sample_time + kSampleLifetime) {
      std::vector<Duration> samples(server.samples.begin(), server.samples.end());
      std::ranges::sort(samples);
      server.latency = latencies.emplace_back(samples[kSampleCount / 4]);
    }
  }
  typical_latency_ = latencies.size() >= kMinServerCount ? find_median(latencies) : 0ns;
  for (ServerLatency& server : servers_) {
    const bool is_slow = typical_latency_ > 0ns && server.latency > kSlowFactor * typical_latency_;
    server.slow_duration =
        std::clamp(server.slow_duration + (is_slow ? interval : -interval), 0ns, kMaxSlowDuration);
  }
  end_suspensions();
  if (zone_.settings.is_rebalance_enabled && !zone_.settings.is_paused) {
    start_suspensions();
  }
}

bool LoadRelief::needs_relief(const Server& server) const {
  const ServerLatency& entry = servers_[server.index];
  return get_load_ && typical_latency_ > 0ns && entry.slow_duration >= kMinSlowDuration &&
         entry.latency > kSlowFactor * typical_latency_;
}

LoadRelief::Candidates LoadRelief::list_candidates(const Server& server) const {
  VolumeLoad total;
  std::vector<std::pair<VolumeLoad, VolumeId>> loads;
  for (const VolumeId id : server.volumes) {
    const VolumeLoad load = get_load_(id);
    total.requests_per_second += load.requests_per_second;
    total.bytes_per_second += load.bytes_per_second;
    loads.emplace_back(load, id);
  }
  Candidates candidates;
  for (const auto& [load, id] : loads) {
    // A volume with most of the load may be the cause, and would slow its next server too.
    const bool is_dominant = 2 * load.requests_per_second > total.requests_per_second ||
                             2 * load.bytes_per_second > total.bytes_per_second;
    // On average, one of its requests waits for this server.
    if (!is_dominant &&
        load.requests_per_second * to_seconds(servers_[server.index].latency) >= 1) {
      candidates.emplace_back(load.requests_per_second, id);
    }
  }
  std::ranges::sort(candidates, std::greater());
  return candidates;
}

void LoadRelief::relieve_servers() {
  for (const Server& server : zone_.get_servers()) {
    if (needs_relief(server) && moves_.has_capacity(server.index)) {
      relieve_server(server);
    }
  }
}

// The slowness is expected to last as long again, so a copy that takes longer does not pay.
bool LoadRelief::is_copy_worthwhile(const Volume& volume, ServerIndex server) const {
  return static_cast<double>(volume.used_bytes) <=
         to_seconds(servers_[server].slow_duration) *
             static_cast<double>(zone_.settings.server_bandwidth);
}

void LoadRelief::relieve_server(const Server& server) {
  for (const auto& [rate, id] : list_candidates(server)) {
    Volume& volume = *zone_.find_volume(id);
    const bool is_movable = zone_.is_suspended(volume, *volume.find_replica(server.index))
                                ? !volume.has_move() && !moves_.is_rate_limited(id)
                                : moves_.is_movable(volume, server.index);
    if (is_copy_worthwhile(volume, server.index) && moves_.has_capacity(server.index) &&
        is_movable) {
      move_replica(volume, server);
    }
  }
}

void LoadRelief::start_suspensions() {
  std::vector<std::tuple<double, VolumeId, ServerIndex>> candidates;
  for (const Server& server : zone_.get_servers()) {
    if (needs_relief(server) &&
        servers_[server.index].slow_duration < zone_.settings.replace_delay) {
      for (const auto& [rate, id] : list_candidates(server)) {
        candidates.emplace_back(rate * to_seconds(servers_[server.index].latency), id,
                                server.index);
      }
    }
  }
  std::ranges::sort(candidates, std::greater());
  const std::size_t max_count = zone_.get_volume_ids().size() * kMaxSuspendedPercent / 100;
  for (const auto& [queue_length, id, server] : candidates) {
    Volume& volume = *zone_.find_volume(id);
    if (suspensions_.size() < max_count && moves_.is_movable(volume, server) &&
        !is_copy_worthwhile(volume, server) && suspensions_.try_emplace(id, server).second) {
      count_probe("recovery.suspend_replica");
      volume.find_replica(server)->suspension_end = zone_.now + zone_.settings.replace_delay;
      zone_.refresh_volume(volume);
    }
  }
}

void LoadRelief::end_suspensions() {
  absl::erase_if(suspensions_, [this](const auto& entry) {
    const auto& [id, server] = entry;
    Volume* volume = zone_.find_volume(id);
    Replica* replica = volume != nullptr ? volume->find_replica(server) : nullptr;
    if (replica == nullptr) {
      return true;
    }
    if (zone_.is_suspended(*volume, *replica) &&
        servers_[server].latency > kMaxDestinationFactor * typical_latency_ &&
        typical_latency_ > 0ns && zone_.settings.is_rebalance_enabled) {
      return false;
    }
    replica->suspension_end = TimePoint::min();
    zone_.refresh_volume(*volume);
    return true;
  });
}

void LoadRelief::move_replica(Volume& volume, const Server& source) {
  PlacementRequest request = moves_.make_request(volume, source.index);
  request.filter = [&](const Server& server) {
    const ServerLatency& entry = servers_[server.index];
    return entry.slow_duration == 0ns &&
           entry.latency <= kMaxDestinationFactor * typical_latency_ &&
           moves_.can_receive(server, volume);
  };
  const ServerIndex destination = placement_.choose_server(request);
  if (destination != kNoServer &&
      placement_.count_conflicts(zone_.get_server(destination), request.peers) <=
          placement_.count_conflicts(source, request.peers)) {
    count_probe("recovery.relieve_load");
    moves_.start_move(volume, source.index, {.destination = destination});
  }
}

}  // namespace catena::recovery
