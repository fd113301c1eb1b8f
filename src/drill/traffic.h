#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "config/admin.pb.h"

namespace catena::drill {

// Recovery traffic by time. A peak is the most bytes in a window of 1 s, in either direction.
struct Traffic {
  static constexpr double kBinSeconds = 0.1;

  // Returns the bytes that were sent between two times.
  [[nodiscard]] double sum_bytes(double begin_seconds, double end_seconds) const;

  std::vector<double> zone_bytes;  // Sent, by bin.
  double zone_peak = 0;
  double rack_peak = 0;
  double server_peak = 0;
  // Present if the peaks come from captured packets instead of the servers' counters.
  std::optional<double> captured_bytes;
  double received_bytes = 0;  // By the counters. Less than was sent if connections broke.
};

struct CapturedPacket {
  Duration time{};
  std::uint32_t source = 0;  // IPv4 addresses, in network byte order.
  std::uint32_t destination = 0;
  std::uint32_t size = 0;
};

// Replaces the peaks by those of `packets`, which are in time order. `status` lists the servers.
void set_captured_peaks(Traffic& traffic, const std::vector<CapturedPacket>& packets,
                        const admin::ClusterStatus& status);

// Collects the byte counters of the servers, each with the time at which its server read it. The
// bytes between two readings are assumed to flow evenly.
class TrafficRecorder {
 public:
  // `seconds` is the time of the observation, since the start of the load.
  // Returns whether the server has received recovery bytes since its previous reading.
  bool add_reading(const admin::ServerInfo& server, double seconds);
  [[nodiscard]] Traffic summarize() const;

 private:
  using Bytes = std::array<std::uint64_t, 2>;  // Sent and received.
  struct Transfer {
    double begin_seconds = 0;
    double end_seconds = 0;
    Bytes bytes{};
  };
  struct Server {
    std::string rack;
    std::uint64_t clock_ns = 0;
    // The lowest difference between the observer's clock and the server's; the others add delay.
    double clock_offset_seconds = 0;
    Bytes counters{};
    std::vector<Transfer> transfers;
  };

  std::map<std::string, Server> servers_;
  double last_seconds_ = 0;
};

}  // namespace catena::drill
