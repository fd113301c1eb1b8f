#include "drill/packet_capture.h"

#include <linux/filter.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <netinet/ip.h>
#include <netinet/tcp.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstring>

#include "base/background_thread.h"

namespace catena::drill {
namespace {

constexpr std::uint32_t kFrameSize = 256;
constexpr std::uint32_t kBlockBytes = 64 * 1024;
constexpr std::uint32_t kRingSize = 1024 * kBlockBytes;
constexpr std::uint32_t kCapturedSize = sizeof(iphdr) + sizeof(tcphdr);
constexpr Duration kReadInterval = 20ms;

template <typename Value>
bool set_option(const FileDescriptor& socket, int level, int name, const Value& value) {
  return setsockopt(socket.get(), level, name, &value, sizeof(value)) == 0;
}

}  // namespace

Result<std::unique_ptr<PacketCapture>> PacketCapture::start() {
  auto instructions = std::to_array<sock_filter>({
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, offsetof(iphdr, tos)),
      BPF_STMT(BPF_ALU | BPF_AND | BPF_K, IPTOS_DSCP_MASK),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, IPTOS_CLASS_CS1, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, kCapturedSize),
      BPF_STMT(BPF_RET | BPF_K, 0),
  });
  const sockaddr_ll address{.sll_family = AF_PACKET,
                            .sll_protocol = htons(ETH_P_IP),
                            .sll_ifindex = static_cast<int>(if_nametoindex("lo"))};
  FileDescriptor socket(::socket(AF_PACKET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (!socket.is_valid() ||
      !set_option(socket, SOL_SOCKET, SO_ATTACH_FILTER,
                  sock_fprog{instructions.size(), instructions.data()}) ||
      !set_option(socket, SOL_PACKET, PACKET_VERSION, int{TPACKET_V2}) ||
      !set_option(
          socket, SOL_PACKET, PACKET_RX_RING,
          tpacket_req{kBlockBytes, kRingSize / kBlockBytes, kFrameSize, kRingSize / kFrameSize}) ||
      bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
    return make_system_error("open a packet socket on the loopback interface");
  }
  void* ring = mmap(nullptr, kRingSize, PROT_READ | PROT_WRITE, MAP_SHARED, socket.get(), 0);
  if (ring == MAP_FAILED) {
    return make_system_error("map the ring of a packet socket");
  }
  return std::unique_ptr<PacketCapture>(
      new PacketCapture(std::move(socket), {static_cast<std::uint8_t*>(ring), kRingSize}));
}

PacketCapture::PacketCapture(FileDescriptor socket, std::span<std::uint8_t> ring)
    : socket_(std::move(socket)),
      ring_(ring),
      thread_(
          start_background_thread([this](const std::stop_token& token) { read_packets(token); })) {}

PacketCapture::~PacketCapture() {
  thread_ = {};
  munmap(ring_.data(), ring_.size());
}

Result<std::vector<CapturedPacket>> PacketCapture::stop() {
  thread_ = {};
  tpacket_stats statistics{};
  socklen_t size = sizeof(statistics);
  if (getsockopt(socket_.get(), SOL_PACKET, PACKET_STATISTICS, &statistics, &size) != 0 ||
      statistics.tp_drops > 0) {
    return make_error(ErrorCode::kIo, "the packet capture missed {} packets", statistics.tp_drops);
  }
  std::ranges::stable_sort(packets_, {}, &CapturedPacket::time);
  return std::move(packets_);
}

void PacketCapture::read_packets(const std::stop_token& stop_token) {
  for (std::size_t offset = 0;;) {
    auto* header = reinterpret_cast<tpacket2_hdr*>(&ring_[offset]);
    const std::atomic_ref status(header->tp_status);
    if ((status.load() & TP_STATUS_USER) != 0) {
      record_packet(&ring_[offset + header->tp_net],
                    std::chrono::seconds(header->tp_sec) + Duration(header->tp_nsec));
      status.store(TP_STATUS_KERNEL);
      offset = (offset + kFrameSize) % ring_.size();
    } else if (stop_token.stop_requested()) {
      return;
    } else {
      std::this_thread::sleep_for(kReadInterval);
    }
  }
}

void PacketCapture::record_packet(const std::uint8_t* bytes, Duration time) {
  iphdr ip{};
  tcphdr tcp{};
  std::memcpy(&ip, bytes, sizeof(ip));
  std::memcpy(&tcp, bytes + sizeof(ip), sizeof(tcp));
  const std::uint32_t size = ntohs(ip.tot_len) - sizeof(ip) - (4 * tcp.doff);
  if (size == 0) {
    return;
  }
  const std::uint32_t end = ntohl(tcp.seq) + size;
  std::uint32_t& known_end =
      end_sequence_numbers_.try_emplace({ip.saddr, ip.daddr, tcp.source, tcp.dest}, end - size)
          .first->second;
  if (const auto new_size = static_cast<std::int32_t>(end - known_end); new_size > 0) {
    packets_.push_back({time, ip.saddr, ip.daddr, std::min<std::uint32_t>(new_size, size)});
    known_end = end;
  }
}

}  // namespace catena::drill
