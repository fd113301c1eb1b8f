#pragma once

#include "gateway/view_reader.h"

namespace catena {

// A snapshot as a client sees it.
struct SnapshotExport {
  proto::VolumeSpec spec;  // The volume's, but read-only and with the snapshot's id, name and size.
  VolumeId volume_id = 0;
  View view;
};

// A read-only connection to a snapshot. It shares the rate limits of the volume, but is no client
// of it: it needs no record, and prevents neither a revert nor a deletion.
class SnapshotAttachment final : public Attachment {
 public:
  SnapshotAttachment(ParentReaders& parents, VolumeClient& volume, const SnapshotExport& snapshot);

  // Returns a reference to `identity` that expires with this connection.
  std::weak_ptr<const std::string> track_credential(const std::string& identity) {
    return credential_ = std::make_shared<const std::string>(identity);
  }

  [[nodiscard]] const proto::VolumeSpec& get_spec() const override { return spec_; }
  void set_spec_callback(std::function<void()> callback) override {
    spec_callback_ = std::move(callback);
  }
  void wait_until_open(Callback callback) override { callback(); }
  bool prepare_transfer(Access access, std::uint64_t byte_count, Callback callback) override;
  [[nodiscard]] bool has_delayed_volume(
      absl::FunctionRef<bool(VolumeId)> is_selected) const override;
  void read(std::uint64_t offset, std::uint64_t length, Completion completion) override;
  void write(std::uint64_t offset, Buffer data, Completion completion) override;
  void zero(std::uint64_t offset, std::uint64_t length, Completion completion) override;
  void write_zeroes(std::uint64_t offset, std::uint64_t length, Completion completion) override;
  void query_allocation(std::uint64_t offset, std::uint64_t length, std::uint32_t max_range_count,
                        Completion completion) override;
  void query_changes(std::uint64_t since_snapshot_id, std::uint64_t offset, std::uint64_t length,
                     std::uint32_t max_range_count, Completion completion) override;
  void close(Callback callback) override;
  void mark_socket_closed() override {}
  void set_hangup_check(std::function<bool()> /*check*/) override {}

 private:
  using Starter = absl::FunctionRef<void(Interval, Completion)>;

  // Calls `start` if the range is valid.
  void start_request(std::uint64_t offset, std::uint64_t length, Completion completion,
                     Starter start);
  void update_spec();
  void fail_request(IoStatus status, Completion completion);
  Completion track_request(Completion completion);
  void finish_close_if_drained();

  ParentReaders& parents_;
  proto::VolumeSpec spec_;
  ViewReader reader_;
  std::size_t request_count_ = 0;
  std::uint64_t prepaid_bytes_ = 0;
  Callback close_callback_;
  std::function<void()> spec_callback_;
  std::shared_ptr<Callback> volume_spec_callback_;
  std::shared_ptr<const std::string> credential_;
  Lifetime lifetime_;
};

}  // namespace catena
