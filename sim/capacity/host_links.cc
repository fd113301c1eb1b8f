#include "sim/capacity/host_links.h"

#include <algorithm>
#include <cmath>

namespace catena::sim {
namespace {

constexpr std::size_t kPacketPayloadSize = 1448;
constexpr std::size_t kPacketHeaderSize = 90;
constexpr double kTailExponent = 1.5;
constexpr double kMaxTailFactor = 300;

}  // namespace

Duration draw_heavy_tailed_delay(Random& random, Duration minimum) {
  const double factor = std::pow(1 - random.draw_fraction(), -1 / kTailExponent);
  return from_seconds(to_seconds(minimum) * std::min(factor, kMaxTailFactor));
}

Duration HostLinks::draw_path_delay(const HostLink& source, const HostLink& destination) {
  const Duration minimum = std::max(source.min_path_delay, destination.min_path_delay);
  if (minimum == 0ns) {
    return 0ns;
  }
  Duration& burst_time = burst_times_[{&source, &destination}];
  if (burst_time <= world_.get_time()) {
    burst_time = world_.get_time() + draw_heavy_tailed_delay(world_.get_random(), minimum);
  }
  return burst_time - world_.get_time();
}

std::optional<Duration> HostLinks::transmit_message(NodeId sender, NodeId receiver,
                                                    std::size_t byte_count) {
  HostLink& source = get_link(sender);
  HostLink& destination = get_link(receiver);
  if (&source == &destination) {
    return 0ns;
  }
  const Duration now = world_.get_time();
  const std::size_t packet_count = (byte_count / kPacketPayloadSize) + 1;
  const double loss = source.options.loss_probability;
  if (byte_count >
          std::min(source.options.max_message_size, destination.options.max_message_size) ||
      source.send_end_time > now + source.options.max_queue_delay ||
      destination.receive_end_time > now + destination.options.max_queue_delay ||
      (loss > 0 && !world_.get_random().draw_chance(std::pow(1 - loss, packet_count)))) {
    return std::nullopt;
  }
  const std::size_t wire_bytes = byte_count + (packet_count * kPacketHeaderSize);
  const auto occupy_link = [&](Duration& end_time, const LinkOptions& options) {
    end_time = std::max(end_time, now) +
               from_seconds(static_cast<double>(wire_bytes) / options.bytes_per_second);
    return end_time - now;
  };
  destination.received_bytes += wire_bytes;
  return source.options.delay + draw_path_delay(source, destination) +
         std::max(occupy_link(source.send_end_time, source.options),
                  occupy_link(destination.receive_end_time, destination.options));
}

bool HostLinks::is_blocked(NodeId sender, NodeId receiver) const {
  const HostLink& source = get_link(sender);
  const HostLink& destination = get_link(receiver);
  return &source != &destination &&
         (source.options.drops_sent_packets || destination.options.drops_received_packets);
}

}  // namespace catena::sim
