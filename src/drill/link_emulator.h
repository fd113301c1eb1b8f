#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <limits>
#include <memory>
#include <mutex>
#include <optional>
#include <random>
#include <string>
#include <thread>
#include <vector>

#include "base/clock.h"
#include "base/error.h"
#include "io/file_descriptor.h"

namespace catena::drill {

// What happens to the packets of one direction of a link.
struct LinkCondition {
  Duration delay{};
  double loss_fraction = 0;
  std::size_t max_packet_size = std::numeric_limits<std::size_t>::max();
  // If nonzero, limits the rate to this fraction of the rate before the fault.
  double rate_fraction = 0;
};

struct LinkFault {
  LinkCondition sent;
  LinkCondition received;
};

// Carries the packets of one loopback address through a TUN device, where it can delay, drop and
// limit them. Use it only after enter_private_network, and only one at a time.
class LinkEmulator {
 public:
  // Forwards packets unchanged until `set_fault`. If `peers` is not empty, only the packets between
  // `address` and those addresses are affected.
  static Result<std::unique_ptr<LinkEmulator>> start(const std::string& address,
                                                     const std::vector<std::string>& peers);
  LinkEmulator(const LinkEmulator&) = delete;
  LinkEmulator& operator=(const LinkEmulator&) = delete;
  ~LinkEmulator();

  void set_fault(const LinkFault& fault);

 private:
  struct Packet {
    TimePoint delivery_time;
    std::vector<std::uint8_t> bytes;
  };
  struct Direction {
    LinkCondition condition;
    double byte_count = 0;
    double bytes_per_second = 0;  // 0 means unlimited.
    TimePoint idle_time;          // When the limited link has sent all queued packets.
    std::deque<Packet> packets;
  };

  LinkEmulator(FileDescriptor device, std::uint32_t address);

  void forward_packets(const std::stop_token& stop_token);
  void queue_packet(std::vector<std::uint8_t> bytes);
  // Returns the delivery time of the next packet, if there is one.
  std::optional<TimePoint> deliver_packets();

  FileDescriptor device_;
  std::uint32_t address_;  // In network byte order.
  TimePoint start_time_;
  std::mutex mutex_;                     // Guards the following two.
  std::array<Direction, 2> directions_;  // Sent and received.
  std::minstd_rand random_;
  std::jthread thread_;
};

}  // namespace catena::drill
