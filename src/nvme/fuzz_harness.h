#pragma once

#include <sys/socket.h>

#include <array>
#include <vector>

#include "front_end/fake_directory.h"
#include "io/test_loop.h"
#include "nvme/server.h"
#include "wire/nvme_export.h"

// Sends arbitrary bytes to a Server over socket pairs. For the fuzzer and for the unit tests.
namespace catena::nvme {

template <typename Header>
std::string encode_pdu(PduType type, const Header& header, std::string_view data = {}) {
  constexpr std::uint8_t kHeaderLength = sizeof(CommonHeader) + sizeof(Header);
  const CommonHeader common{type, 0, kHeaderLength, data.empty() ? std::uint8_t{0} : kHeaderLength,
                            static_cast<std::uint32_t>(kHeaderLength + data.size())};
  return std::string(to_string_view(get_object_bytes(common)))
      .append(to_string_view(get_object_bytes(header)))
      .append(data);
}

class FuzzHarness {
 public:
  static constexpr std::size_t kMaxInputSize = 32 * kKiB;  // Fits into the socket's buffer.
  static constexpr std::uint64_t kVolumeSize = 64 * kKiB;
  // The state of the connection that receives the bytes.
  enum class Stage : std::uint8_t { kNew, kInitialized, kAdminQueue, kIoQueue, kCount };

  // Returns the server's answer. Requires that it releases everything when the host leaves.
  std::string send_input(Stage stage, std::string_view input) {
    Server server(*loop_, directory_, memory_budget_, statistics_,
                  [&server](const std::string&) -> Server& { return server; });
    std::vector<FileDescriptor> sockets;
    sockets.push_back(connect(server));
    if (stage >= Stage::kInitialized) {
      exchange(sockets.back(), encode_pdu(PduType::kConnectionRequest, ConnectionParameters()));
    }
    if (stage >= Stage::kAdminQueue) {
      exchange(sockets.back(), encode_connect(0) + encode_enable());
    }
    if (stage == Stage::kIoQueue) {
      sockets.push_back(connect(server));
      exchange(sockets.back(),
               encode_pdu(PduType::kConnectionRequest, ConnectionParameters()) + encode_connect(1));
    }
    // Two pieces leave the parser inside a PDU.
    std::string answer = exchange(sockets.back(), input.substr(0, input.size() / 3));
    answer += exchange(sockets.back(), input.substr(input.size() / 3));
    sockets.clear();
    run_iterations();
    CATENA_CHECK(run_until(*loop_,
                           [this] {
                             return statistics_.connection_count == 0 &&
                                    memory_budget_.get_reserved_bytes() == 0;
                           }),
                 "the server kept connection_count={} reserved_bytes={}",
                 statistics_.connection_count, memory_budget_.get_reserved_bytes());
    return answer;
  }

  std::string encode_connect(std::uint32_t queue_id) {
    const proto::VolumeSpec& spec = directory_.get_volume().spec;
    ConnectData data{.controller_id = queue_id == 0 ? kAnyControllerId : std::uint16_t{1}};
    format_subsystem_nqn(spec, spec.export_table().exports(0))
        .copy(data.subsystem_nqn.data(), kMaxNqnLength);
    return encode_pdu(PduType::kCommand,
                      Command{.opcode = std::to_underlying(AdminOpcode::kFabrics),
                              .namespace_id = std::to_underlying(FabricsType::kConnect),
                              .data = {.length = sizeof(data), .type = SglType::kInCapsule},
                              .dword10 = queue_id << 16U,
                              .dword11 = 7},
                      to_string_view(get_object_bytes(data)));
  }

  FakeVolume& get_volume() { return directory_.get_volume(); }

 private:
  static constexpr int kIterationCount = 8;

  static std::string encode_enable() {
    return encode_pdu(PduType::kCommand,
                      Command{.opcode = std::to_underlying(AdminOpcode::kFabrics),
                              .dword11 = std::to_underlying(Property::kConfiguration),
                              .dword12 = kConfigurationEnable});
  }

  static FileDescriptor connect(Server& server) {
    std::array<int, 2> sockets{};
    CATENA_CHECK(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()) == 0,
                 "socketpair failed with errno={}", errno);
    server.add_connection(FileDescriptor(sockets[0]));
    return FileDescriptor(sockets[1]);
  }

  void run_iterations() {
    for (int count = 0; count < kIterationCount; ++count) {
      run_for(*loop_, 0ns);
    }
  }

  // The server may have closed the socket.
  std::string exchange(const FileDescriptor& socket, std::string_view input) {
    ::send(socket.get(), input.data(), input.size(), MSG_NOSIGNAL);
    run_iterations();
    std::string answer(kMaxInputSize, '\0');
    answer.resize(std::max<ssize_t>(::recv(socket.get(), answer.data(), answer.size(), 0), 0));
    return answer;
  }

  std::unique_ptr<UringLoop> loop_ = create_test_loop();
  FakeDirectory directory_{*loop_, kVolumeSize};
  MemoryBudget memory_budget_{*loop_};
  FrontEndStatistics statistics_;
};

}  // namespace catena::nvme
