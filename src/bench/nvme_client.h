#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "bench/block_client.h"
#include "bench/nvme_queue.h"

namespace catena::bench {

// One controller of a Catena NVMe export. Requests are at most nvme::kMaxTransferSize long. They
// fill one I/O queue before they use the next, and wait here when all are full.
class NvmeClient final : public BlockClient, private NvmeQueue::Handler {
 public:
  NvmeClient(UringLoop& loop, const SocketAddress& address, std::string subsystem_nqn,
             BlockClientHandler& handler);

  Status connect() override;
  [[nodiscard]] bool is_connected() const override { return is_connected_; }
  void send_request(std::uint64_t cookie, const Access& access, const Buffer& payload) override;
  void disconnect() override;

 private:
  // Each step of the connection runs when the command of the previous one has succeeded.
  using Step = std::function<void(const nvme::Completion&, const Buffer& data)>;

  void handle_failure(const Error& reason) override;
  NvmeQueue::Callback on_success(std::string_view command_name, Step step);
  Status add_queue(Step step);
  void enable_controller();
  void identify_namespace();
  void connect_io_queues();
  void send_waiting_requests();

  UringLoop& loop_;
  SocketAddress address_;
  std::string subsystem_nqn_;
  BlockClientHandler& handler_;
  std::vector<std::unique_ptr<NvmeQueue>> queues_;  // By id.
  std::deque<NvmeQueue::Request> waiting_requests_;
  std::uint16_t controller_id_ = nvme::kAnyControllerId;
  std::uint64_t size_ = 0;
  bool is_connected_ = false;
  Timer failure_timer_;
};

}  // namespace catena::bench
