#include "drill/traffic.h"

#include <arpa/inet.h>

#include <algorithm>
#include <numeric>

namespace catena::drill {
namespace {

constexpr auto kBinsPerWindow = static_cast<std::size_t>(1 / Traffic::kBinSeconds);

std::size_t get_bin(double seconds) {
  return static_cast<std::size_t>(std::max(seconds, 0.0) / Traffic::kBinSeconds);
}

double find_peak(const std::vector<double>& bins) {
  double peak = 0;
  double sum = 0;
  for (std::size_t index = 0; index < bins.size(); ++index) {
    sum += bins[index] - (index >= kBinsPerWindow ? bins[index - kBinsPerWindow] : 0);
    peak = std::max(peak, sum);
  }
  return peak;
}

void add_bins(std::vector<double>& sum, const std::vector<double>& bins) {
  sum.resize(bins.size());
  std::ranges::transform(sum, bins, sum.begin(), std::plus());
}

void spread_bytes(std::vector<double>& bins, double begin_seconds, double end_seconds,
                  double bytes) {
  for (std::size_t bin = get_bin(begin_seconds); bin <= get_bin(end_seconds) && bin < bins.size();
       ++bin) {
    const double bin_seconds = static_cast<double>(bin) * Traffic::kBinSeconds;
    const double overlap = std::min(end_seconds, bin_seconds + Traffic::kBinSeconds) -
                           std::max(begin_seconds, bin_seconds);
    bins[bin] += bytes * std::max(overlap, 0.0) / (end_seconds - begin_seconds);
  }
}

// Returns the most bytes that the packets with one key have in any window of 1 s.
double find_captured_peak(const std::vector<CapturedPacket>& packets, const auto& get_key) {
  std::map<decltype(get_key(packets.front())), double> sums;
  double peak = 0;
  auto oldest = packets.begin();
  for (const CapturedPacket& packet : packets) {
    for (; oldest->time <= packet.time - 1s; ++oldest) {
      sums[get_key(*oldest)] -= oldest->size;
    }
    peak = std::max(peak, sums[get_key(packet)] += packet.size);
  }
  return peak;
}

}  // namespace

void set_captured_peaks(Traffic& traffic, const std::vector<CapturedPacket>& packets,
                        const admin::ClusterStatus& status) {
  std::map<std::uint32_t, std::string> racks;
  for (const admin::ServerInfo& server : status.server_list()) {
    racks[inet_addr(server.address().substr(0, server.address().rfind(':')).c_str())] =
        server.rack();
  }
  traffic.zone_peak = find_captured_peak(packets, [](const CapturedPacket&) { return 0; });
  traffic.rack_peak = 0;
  traffic.server_peak = 0;
  for (const auto address : {&CapturedPacket::source, &CapturedPacket::destination}) {
    const auto get_server = [&](const CapturedPacket& packet) { return packet.*address; };
    const auto get_rack = [&](const CapturedPacket& packet) {
      return std::string_view(racks[packet.*address]);
    };
    traffic.server_peak = std::max(traffic.server_peak, find_captured_peak(packets, get_server));
    traffic.rack_peak = std::max(traffic.rack_peak, find_captured_peak(packets, get_rack));
  }
  traffic.captured_bytes =
      std::accumulate(packets.begin(), packets.end(), 0.0,
                      [](double sum, const CapturedPacket& packet) { return sum + packet.size; });
}

double Traffic::sum_bytes(double begin_seconds, double end_seconds) const {
  const auto find_bin = [&](double seconds) {
    return zone_bytes.begin() +
           static_cast<std::ptrdiff_t>(std::min(get_bin(seconds), zone_bytes.size()));
  };
  return std::accumulate(find_bin(begin_seconds), find_bin(end_seconds), 0.0);
}

bool TrafficRecorder::add_reading(const admin::ServerInfo& server, double seconds) {
  Server& known = servers_[server.id()];
  if (server.clock_ns() == 0 || server.clock_ns() == known.clock_ns) {
    return false;
  }
  last_seconds_ = seconds;
  const double clock_seconds = to_seconds(Duration(server.clock_ns()));
  const double previous_clock_seconds = to_seconds(Duration(known.clock_ns));
  const bool is_clock_continuous = known.clock_ns != 0 && server.clock_ns() > known.clock_ns;
  known.clock_offset_seconds = is_clock_continuous
                                   ? std::min(known.clock_offset_seconds, seconds - clock_seconds)
                                   : seconds - clock_seconds;
  const Bytes counters{server.sent_recovery_bytes(), server.received_recovery_bytes()};
  const bool is_restarted = counters[0] < known.counters[0] || counters[1] < known.counters[1];
  const Bytes bytes = is_restarted
                          ? counters
                          : Bytes{counters[0] - known.counters[0], counters[1] - known.counters[1]};
  if (is_clock_continuous && bytes != Bytes{}) {
    known.transfers.push_back({previous_clock_seconds + known.clock_offset_seconds,
                               clock_seconds + known.clock_offset_seconds, bytes});
  }
  known.rack = server.rack();
  known.clock_ns = server.clock_ns();
  known.counters = counters;
  return is_clock_continuous && bytes[1] > 0;
}

Traffic TrafficRecorder::summarize() const {
  Traffic traffic;
  for (const std::size_t direction : {0, 1}) {
    std::map<std::string, std::vector<double>> rack_bins;
    for (const auto& [id, server] : servers_) {
      std::vector<double> bins(get_bin(last_seconds_) + 1);
      for (const Transfer& transfer : server.transfers) {
        spread_bytes(bins, transfer.begin_seconds, transfer.end_seconds,
                     static_cast<double>(transfer.bytes[direction]));
      }
      traffic.server_peak = std::max(traffic.server_peak, find_peak(bins));
      add_bins(rack_bins[server.rack], bins);
    }
    for (const auto& [rack, bins] : rack_bins) {
      traffic.rack_peak = std::max(traffic.rack_peak, find_peak(bins));
      if (direction == 0) {
        add_bins(traffic.zone_bytes, bins);
      } else {
        traffic.received_bytes = std::accumulate(bins.begin(), bins.end(), traffic.received_bytes);
      }
    }
  }
  traffic.zone_peak = find_peak(traffic.zone_bytes);
  return traffic;
}

}  // namespace catena::drill
