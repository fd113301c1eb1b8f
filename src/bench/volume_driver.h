#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/backoff.h"
#include "bench/block_client.h"
#include "bench/report.h"
#include "bench/volume_model.h"
#include "bench/workload.h"

namespace catena::bench {

class VolumeDriver;

class VolumeDriverHandler {
 public:
  virtual ~VolumeDriverHandler() = default;

  // Reports that VolumeDriver::open or VolumeDriver::close has finished.
  virtual void handle_open_or_close(VolumeDriver& driver, const Status& status) = 0;
  virtual void handle_completion(VolumeDriver& driver, const Access& access,
                                 TimePoint arrival_time) = 0;
};

// Sends and verifies the requests of one volume, and resends them after a reconnect. Failures and
// reconnects are counted in `report`.
class VolumeDriver final : private BlockClientHandler {
 public:
  VolumeDriver(UringLoop& loop, const ServerAddress& address, const VolumeTarget& target,
               VolumeDriverHandler& handler, Report& report);

  // The first connection is not retried.
  void open();
  void close();
  void submit(Access access, TimePoint arrival_time);

  [[nodiscard]] const std::string& get_name() const { return name_; }
  [[nodiscard]] std::uint64_t get_size() const { return size_; }
  [[nodiscard]] const VolumeModel& get_model() const { return model_; }
  [[nodiscard]] std::size_t get_in_flight_count() const {
    return requests_.size() - free_indexes_.size();
  }
  // Reports every request in flight to the handler as complete. They stay in flight for the model,
  // and their replies are still checked but not reported again.
  void abandon_requests();

 private:
  enum class State : std::uint8_t { kOpening, kOpen, kClosed };

  struct Request {
    Access access;
    TimePoint arrival_time;
    std::uint64_t cookie = 0;  // A sequence number in the high half and the index in the low half.
    bool is_abandoned = false;
  };

  void handle_connected(std::uint64_t export_size) override;
  [[nodiscard]] std::optional<std::size_t> get_reply_size(std::uint64_t cookie) const override;
  void handle_reply(std::uint64_t cookie, const Status& status, const Buffer& data) override;
  void handle_disconnected(const Error& reason) override;
  void schedule_connect(Duration delay);
  void send_request(Request& request);
  void check_reply(const Access& access, const Status& status, const Buffer& data);
  void record_failure(std::uint64_t& count, std::string_view message);

  UringLoop& loop_;
  std::string name_;
  VolumeDriverHandler& handler_;
  Report& report_;
  std::unique_ptr<BlockClient> client_;
  DataPattern pattern_;
  VolumeModel model_;
  State state_ = State::kOpening;
  std::uint64_t size_ = 0;
  std::vector<std::optional<Request>> requests_;
  std::vector<std::uint32_t> free_indexes_;
  std::uint32_t sequence_number_ = 0;
  Backoff backoff_{20ms, 1s};
  Timer timer_;
};

}  // namespace catena::bench
