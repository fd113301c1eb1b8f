#include "recovery/load_relief.h"

#include <algorithm>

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
}

void LoadRelief::relieve_servers() {
  for (const Server& server : zone_.get_servers()) {
    const ServerLatency& entry = servers_[server.index];
    if (get_load_ && typical_latency_ > 0ns && entry.slow_duration >= kMinSlowDuration &&
        entry.latency > kSlowFactor * typical_latency_ && moves_.has_capacity(server.index)) {
      relieve_server(server);
    }
  }
}

void LoadRelief::relieve_server(const Server& server) {
  const ServerLatency& entry = servers_[server.index];
  VolumeLoad total;
  std::vector<std::pair<VolumeLoad, VolumeId>> candidates;
  for (const VolumeId id : server.volumes) {
    const VolumeLoad load = get_load_(id);
    total.requests_per_second += load.requests_per_second;
    total.bytes_per_second += load.bytes_per_second;
    // On average, one of its requests waits for this server.
    if (load.requests_per_second * to_seconds(entry.latency) >= 1) {
      candidates.emplace_back(load, id);
    }
  }
  std::ranges::stable_sort(candidates, std::greater(), [](const auto& candidate) {
    return candidate.first.requests_per_second;
  });
  // The slowness is expected to last as long again, so a copy that takes longer does not pay.
  const double max_bytes =
      to_seconds(entry.slow_duration) * static_cast<double>(zone_.settings.server_bandwidth);
  for (const auto& [load, id] : candidates) {
    Volume& volume = *zone_.find_volume(id);
    // A volume with most of the load may be the cause, and would slow its next server too.
    const bool is_dominant = 2 * load.requests_per_second > total.requests_per_second ||
                             2 * load.bytes_per_second > total.bytes_per_second;
    if (!is_dominant && static_cast<double>(volume.used_bytes) <= max_bytes &&
        moves_.has_capacity(server.index) && moves_.is_movable(volume, server.index)) {
      move_replica(volume, server);
    }
  }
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
