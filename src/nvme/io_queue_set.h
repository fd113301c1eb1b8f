#pragma once

#include <array>
#include <deque>
#include <memory>

#include "front_end/request_memory.h"
#include "gateway/attachment.h"
#include "nvme/queue.h"

namespace catena::nvme {

class IoQueue;

// The I/O queues of one controller. They share one attachment and one account of the MemoryBudget,
// as the requests of one NBD connection do, and they end together. The writes that they have
// started then precede every later write of the export; see Attachment.
class IoQueueSet final : private MemoryBudget::GrantHandler {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;
    // Destroys the set.
    virtual void stop_io() = 0;
  };

  IoQueueSet(ServerContext& context, Handler& handler, std::unique_ptr<Attachment> attachment);
  IoQueueSet(const IoQueueSet&) = delete;
  IoQueueSet& operator=(const IoQueueSet&) = delete;
  ~IoQueueSet() override;

  // A queue id is from 1 to kMaxIoQueueCount.
  [[nodiscard]] bool has_queue(std::uint16_t id) const { return queues_.at(id - 1) != nullptr; }
  void add_queue(DetachedStream connection, const ConnectRequest& request);
  [[nodiscard]] Attachment& get_attachment() const { return *attachment_; }

  // For the queues.

  // Reserves memory for a transfer of `length` bytes, or for its first part while other volumes
  // block the memory. After nullopt, `queue` is resumed when it should repeat the same call.
  std::optional<PartMemory> reserve_memory(IoQueue& queue, Access access, std::size_t length,
                                           std::size_t extra_bytes);
  void handle_memory_released();
  // Logs the controller's first failure, and returns the status for the host.
  StatusCode record_failure(const IoResult& result, Access access, Interval range);
  // Destroys the set.
  void handle_queue_closed() { handler_.stop_io(); }

 private:
  void handle_memory_granted() override;
  bool prepare_queued_request() override;
  void check_stalled_host();

  ServerContext& context_;
  Handler& handler_;
  MemoryBudget::Account account_;
  std::deque<IoQueue*> waiting_queues_;  // Only the first one waits in `account_`.
  Access requested_access_ = Access::kRead;
  std::size_t requested_length_ = 0;
  Timer resume_timer_;
  StalledClientDetector stall_detector_;
  Timer stall_timer_;
  bool has_logged_failure_ = false;
  std::array<std::unique_ptr<IoQueue>, kMaxIoQueueCount> queues_;
  std::unique_ptr<Attachment> attachment_;  // Its completions refer to the queues.
};

}  // namespace catena::nvme
