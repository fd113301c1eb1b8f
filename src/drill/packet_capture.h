#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <thread>
#include <tuple>
#include <vector>

#include "base/error.h"
#include "drill/traffic.h"
#include "io/file_descriptor.h"

namespace catena::drill {

// Records the recovery traffic on the loopback interface, with the kernel's timestamps. Those are
// the TCP connections of DSCP class CS1. Use it only after enter_private_network.
class PacketCapture {
 public:
  static Result<std::unique_ptr<PacketCapture>> start();
  PacketCapture(const PacketCapture&) = delete;
  PacketCapture& operator=(const PacketCapture&) = delete;
  ~PacketCapture();

  // Returns the TCP payloads in time order, without retransmissions. Fails if a packet was missed.
  Result<std::vector<CapturedPacket>> stop();

 private:
  // The addresses and ports of one direction of a connection.
  using Flow = std::tuple<std::uint32_t, std::uint32_t, std::uint16_t, std::uint16_t>;

  PacketCapture(FileDescriptor socket, std::span<std::uint8_t> ring);

  void read_packets(const std::stop_token& stop_token);
  void record_packet(const std::uint8_t* bytes, Duration time);

  FileDescriptor socket_;
  std::span<std::uint8_t> ring_;
  std::map<Flow, std::uint32_t> end_sequence_numbers_;
  std::vector<CapturedPacket> packets_;
  std::jthread thread_;
};

}  // namespace catena::drill
