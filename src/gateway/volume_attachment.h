#pragma once

#include <list>

#include "gateway/attachment.h"
#include "gateway/client_table.h"
#include "gateway/guest_request.h"

namespace catena {

class VolumeClient;

// The Attachment that a VolumeClient serves.
class VolumeAttachment : public Attachment {
 public:
  VolumeAttachment(EventLoop& loop, VolumeClient& volume, ClientSession& session,
                   std::string socket);
  VolumeAttachment(const VolumeAttachment&) = delete;
  VolumeAttachment& operator=(const VolumeAttachment&) = delete;
  ~VolumeAttachment() override;

  [[nodiscard]] const proto::VolumeSpec& get_spec() const override;
  void set_spec_callback(std::function<void()> callback) override;
  void wait_until_open(Callback callback) override;
  bool prepare_transfer(Access access, std::uint64_t byte_count, Callback callback) override;
  [[nodiscard]] bool has_delayed_volume(
      absl::FunctionRef<bool(VolumeId)> is_selected) const override;
  [[nodiscard]] IoStatus get_flush_status() const override;
  [[nodiscard]] bool needs_flush_confirmation() const override;
  void confirm_flush(Completion completion) override;
  void read(std::uint64_t offset, std::uint64_t length, Completion completion) override;
  void write(std::uint64_t offset, Buffer data, Completion completion) override;
  void zero(std::uint64_t offset, std::uint64_t length, Completion completion) override;
  void zero_further_range(std::uint64_t offset, std::uint64_t length,
                          Completion completion) override;
  void write_zeroes(std::uint64_t offset, std::uint64_t length, Completion completion) override;
  void query_allocation(std::uint64_t offset, std::uint64_t length, std::uint32_t max_range_count,
                        Completion completion) override;
  void close(Callback callback) override;
  void mark_socket_closed() override { disconnect_reason_ = DisconnectReason::kSocketClosed; }
  void set_hangup_check(std::function<bool()> check) override { hangup_check_ = std::move(check); }

  // For the VolumeClient. It calls handle_request_finished before the request's completion.
  void handle_request_finished();
  void handle_spec_changed();
  // For a valid write. Returns whether it is the first.
  bool count_write() { return !std::exchange(has_written_, true); }
  [[nodiscard]] ClientSession& get_session() const { return session_; }
  // Returns the ClientIdentity::socket of its connection.
  [[nodiscard]] const std::string& get_socket() const { return socket_; }
  // Returns false once the client has begun to disconnect.
  [[nodiscard]] bool is_active() const;

 protected:
  virtual void submit_write(RequestKind kind, Interval range, Buffer data, Completion completion);
  void submit_request(GuestRequest request);
  void handle_request_started() { ++request_count_; }

 private:
  bool prepare_acquisition(Callback& callback);
  void finish_flush(std::list<Completion>::iterator flush, const IoResult& result);
  void finish_close_if_drained();

  EventLoop& loop_;
  VolumeClient& volume_;
  ClientSession& session_;
  std::string socket_;
  DisconnectReason disconnect_reason_ = DisconnectReason::kInterrupted;
  std::function<bool()> hangup_check_;
  std::size_t request_count_ = 0;
  std::list<Completion> flushes_;
  bool has_written_ = false;
  std::function<void()> spec_callback_;
  Timer spec_timer_;
  Callback close_callback_;
  Timer close_timer_;
  std::uint64_t prepaid_bytes_ = 0;
  std::size_t prepaid_zero_count_ = 0;  // A clone may submit a request after it has queued it.
  IoStatus acquisition_status_ = IoStatus::kOk;  // From prepare_transfer, for the next write.
  bool is_acquisition_awaited_ = false;          // That write has not started by other means.
  Timer preparation_timer_;
  Lifetime lifetime_;
};

}  // namespace catena
