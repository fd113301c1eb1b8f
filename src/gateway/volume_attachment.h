#pragma once

#include "gateway/attachment.h"
#include "gateway/client_table.h"
#include "gateway/guest_request.h"

namespace catena {

class VolumeClient;

// The Attachment that a VolumeClient serves.
class VolumeAttachment final : public Attachment {
 public:
  // `deleted_cookie_bases` are those of the clients that expect a deleted volume of this name.
  VolumeAttachment(EventLoop& loop, VolumeClient& volume, ClientSession& session,
                   std::set<std::uint64_t> deleted_cookie_bases);
  VolumeAttachment(const VolumeAttachment&) = delete;
  VolumeAttachment& operator=(const VolumeAttachment&) = delete;
  ~VolumeAttachment() override;

  [[nodiscard]] const proto::VolumeSpec& get_spec() const override;
  void set_spec_callback(std::function<void()> callback) override;
  void wait_until_recorded(Callback callback) override;
  bool set_cookie_base(std::uint64_t cookie_base) override;
  bool prepare_transfer(std::uint64_t byte_count, Callback callback) override;
  [[nodiscard]] bool has_delayed_volume(
      absl::FunctionRef<bool(VolumeId)> is_selected) const override;
  void read(std::uint64_t offset, std::uint64_t length, Completion completion) override;
  void write(std::uint64_t offset, Buffer data, Completion completion) override;
  void zero(std::uint64_t offset, std::uint64_t length, Completion completion) override;
  void write_zeroes(std::uint64_t offset, std::uint64_t length, Completion completion) override;
  void query_allocation(std::uint64_t offset, std::uint64_t length, std::uint32_t max_range_count,
                        Completion completion) override;
  void close(Callback callback) override;
  void mark_socket_closed() override { departure_ = Departure::kSocketClosed; }

  // For the VolumeClient. It calls handle_request_finished before the request's completion.
  void handle_request_finished();
  void handle_spec_changed();
  // For a valid write. Returns whether it is the first.
  bool count_write() { return !std::exchange(has_written_, true); }
  [[nodiscard]] ClientSession& get_session() const { return *session_; }
  [[nodiscard]] bool expects_deleted_volume() const { return expects_deleted_volume_; }

 private:
  void submit_request(RequestKind kind, std::uint64_t offset, std::uint64_t length, Buffer data,
                      Completion completion, std::uint32_t max_range_count = 0);
  void finish_close_if_drained();

  VolumeClient& volume_;
  ClientSession* session_;
  std::set<std::uint64_t> deleted_cookie_bases_;
  bool expects_deleted_volume_ = false;
  Departure departure_ = Departure::kInterrupted;
  std::size_t request_count_ = 0;
  bool has_written_ = false;
  std::function<void()> spec_callback_;
  Timer spec_timer_;
  Callback close_callback_;
  Timer close_timer_;
  std::uint64_t prepaid_bytes_ = 0;
  Timer preparation_timer_;
  Lifetime lifetime_;
};

}  // namespace catena
