#include "drill/link_emulator.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <netinet/ip.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <fstream>
#include <tuple>

#include "base/background_thread.h"
#include "drill/interruption.h"
#include "drill/network_command.h"

namespace catena::drill {
namespace {

constexpr const char* kDeviceName = "drill0";
// A limited link drops the packets that would wait longer, like a switch with a deep buffer.
constexpr Duration kMaxQueueDelay = 100ms;
constexpr Duration kStopCheckInterval = 10ms;

Result<FileDescriptor> create_device() {
  FileDescriptor device(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  ifreq request{};
  std::ranges::copy(std::string_view(kDeviceName), request.ifr_name);
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  if (!device.is_valid() || ioctl(device.get(), TUNSETIFF, &request) != 0) {
    return make_system_error("create a TUN device with /dev/net/tun");
  }
  // The packets that return through the device have loopback addresses.
  for (const auto& [scope, name, value] : {std::tuple{"all", "rp_filter", 0},
                                           {kDeviceName, "rp_filter", 0},
                                           {kDeviceName, "route_localnet", 1},
                                           {kDeviceName, "accept_local", 1}}) {
    const std::string path = fmt::format("/proc/sys/net/ipv4/conf/{}/{}", scope, name);
    if (!(std::ofstream(path) << value << std::flush)) {
      return make_system_error("write " + path);
    }
  }
  CATENA_RETURN_IF_ERROR(run_network_command(
      "ip -batch -", "iproute2",
      fmt::format("link set {} mtu {} txqueuelen 10000 up\n", kDeviceName, IP_MAXPACKET)));
  return device;
}

Status redirect_packets(const std::string& address, const std::vector<std::string>& peers) {
  std::string commands = "qdisc add dev lo clsact\n";
  for (const std::string& peer : peers.empty() ? std::vector<std::string>{"0.0.0.0/0"} : peers) {
    for (const auto& [source, destination] : {std::pair{address, peer}, {peer, address}}) {
      commands += fmt::format(
          "filter add dev lo egress protocol ip prio 1 u32 match ip src {} match ip dst {} "
          "action mirred egress redirect dev {}\n",
          source, destination, kDeviceName);
    }
  }
  return run_network_command("tc -batch -", "iproute2", commands);
}

}  // namespace

Result<std::unique_ptr<LinkEmulator>> LinkEmulator::start(const std::string& address,
                                                          const std::vector<std::string>& peers) {
  Result<FileDescriptor> device = create_device();
  CATENA_RETURN_IF_ERROR(device);
  std::unique_ptr<LinkEmulator> emulator(
      new LinkEmulator(std::move(*device), inet_addr(address.c_str())));
  CATENA_RETURN_IF_ERROR(redirect_packets(address, peers));
  return emulator;
}

LinkEmulator::LinkEmulator(FileDescriptor device, std::uint32_t address)
    : device_(std::move(device)),
      address_(address),
      start_time_(get_time()),
      random_(address),
      thread_(start_background_thread(
          [this](const std::stop_token& token) { forward_packets(token); })) {}

// The thread delivers the queued packets before it ends.
LinkEmulator::~LinkEmulator() {
  std::ignore = run_network_command("tc -batch -", "iproute2", "qdisc del dev lo clsact\n");
}

void LinkEmulator::set_fault(const LinkFault& fault) {
  const std::scoped_lock lock(mutex_);
  directions_[0].condition = fault.sent;
  directions_[1].condition = fault.received;
  for (Direction& direction : directions_) {
    direction.bytes_per_second = direction.condition.rate_fraction * direction.byte_count /
                                 to_seconds(get_time() - start_time_);
  }
}

void LinkEmulator::forward_packets(const std::stop_token& stop_token) {
  std::vector<std::uint8_t> buffer(IP_MAXPACKET);
  while (true) {
    const ssize_t size = read(device_.get(), buffer.data(), buffer.size());
    if (size >= static_cast<ssize_t>(sizeof(iphdr))) {
      queue_packet({buffer.begin(), buffer.begin() + size});
    }
    const std::optional<TimePoint> next_time = deliver_packets();
    if (size > 0) {
      continue;
    }
    if (!next_time && stop_token.stop_requested()) {
      return;
    }
    const Duration timeout = next_time ? *next_time - get_time() : kStopCheckInterval;
    const timespec limit{.tv_nsec = std::clamp(timeout, 0ns, kStopCheckInterval).count()};
    pollfd request{.fd = device_.get(), .events = POLLIN};
    ppoll(&request, 1, &limit, nullptr);
  }
}

void LinkEmulator::queue_packet(std::vector<std::uint8_t> bytes) {
  iphdr header{};
  std::memcpy(&header, bytes.data(), sizeof(header));
  const std::scoped_lock lock(mutex_);
  Direction& direction = directions_[header.saddr == address_ ? 0 : 1];
  const LinkCondition& condition = direction.condition;
  const auto size = static_cast<double>(bytes.size());
  direction.byte_count += size;
  TimePoint time = get_time();
  if (bytes.size() > condition.max_packet_size || direction.idle_time > time + kMaxQueueDelay ||
      std::bernoulli_distribution(condition.loss_fraction)(random_)) {
    return;
  }
  if (direction.bytes_per_second > 0) {
    time = std::max(time, direction.idle_time) + from_seconds(size / direction.bytes_per_second);
    direction.idle_time = time;
  }
  direction.packets.push_back({time + condition.delay, std::move(bytes)});
}

std::optional<TimePoint> LinkEmulator::deliver_packets() {
  const std::scoped_lock lock(mutex_);
  std::optional<TimePoint> next_time;
  for (Direction& direction : directions_) {
    std::deque<Packet>& packets = direction.packets;
    for (; !packets.empty() && packets.front().delivery_time <= get_time(); packets.pop_front()) {
      std::ignore =
          write(device_.get(), packets.front().bytes.data(), packets.front().bytes.size());
    }
    if (!packets.empty()) {
      next_time = std::min(next_time.value_or(TimePoint::max()), packets.front().delivery_time);
    }
  }
  return next_time;
}

}  // namespace catena::drill
