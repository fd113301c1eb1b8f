#pragma once

#include <algorithm>

#include "base/lifetime.h"
#include "gateway/volume_directory.h"

// A volume in memory, for the tests and the fuzzers of the protocol servers.
namespace catena {

struct FakeVolume {
  proto::VolumeSpec spec;
  std::string content = std::string(spec.size_bytes(), '\0');
  std::size_t request_count = 0;
};

// It answers from the loop, as a real one does.
class FakeAttachment final : public Attachment {
 public:
  FakeAttachment(EventLoop& loop, FakeVolume& volume) : loop_(loop), volume_(volume) {}

  [[nodiscard]] const proto::VolumeSpec& get_spec() const override { return volume_.spec; }
  void set_spec_callback(std::function<void()> /*callback*/) override {}
  void read(std::uint64_t offset, std::uint64_t length, Completion completion) override {
    complete(offset, length,
             {.data = {Buffer::copy_from(std::as_bytes(get_content(offset, length)))}},
             std::move(completion));
  }
  void write(std::uint64_t offset, Buffer data, Completion completion) override {
    const std::span<char> content = get_content(offset, data.size());
    to_string_view(data.get_bytes()).copy(content.data(), content.size());
    complete(offset, data.size(), {}, std::move(completion));
  }
  void zero(std::uint64_t offset, std::uint64_t length, Completion completion) override {
    std::ranges::fill(get_content(offset, length), '\0');
    complete(offset, length, {}, std::move(completion));
  }
  void write_zeroes(std::uint64_t offset, std::uint64_t length, Completion completion) override {
    zero(offset, length, std::move(completion));
  }
  void query_allocation(std::uint64_t offset, std::uint64_t length,
                        std::uint32_t /*max_range_count*/, Completion completion) override {
    complete(offset, length,
             {.allocated = {{offset + (length / 2), offset + length}}, .examined_length = length},
             std::move(completion));
  }
  void close(Callback callback) override { loop_.defer(lifetime_.guard(std::move(callback))); }
  void wait_until_open(Callback callback) override { callback(); }
  [[nodiscard]] bool has_delayed_volume(
      absl::FunctionRef<bool(VolumeId)> /*is_selected*/) const override {
    return true;
  }
  void mark_socket_closed() override {}
  void set_hangup_check(std::function<bool()> /*check*/) override {}
  bool prepare_transfer(Access /*access*/, std::uint64_t /*byte_count*/,
                        Callback /*callback*/) override {
    return true;
  }

 private:
  // Is empty unless the volume has the whole range.
  std::span<char> get_content(std::uint64_t offset, std::uint64_t length) {
    const std::span<char> content = volume_.content;
    return offset > content.size() || length > content.size() - offset
               ? content.first(0)
               : content.subspan(offset, length);
  }

  void complete(std::uint64_t offset, std::uint64_t length, IoResult result,
                Completion completion) {
    ++volume_.request_count;
    if (get_content(offset, length).empty()) {
      result = {.status = IoStatus::kOutOfRange};
    }
    loop_.defer(
        lifetime_.guard([result = std::move(result), completion = std::move(completion)]() mutable {
          completion(std::move(result));
        }));
  }

  EventLoop& loop_;
  FakeVolume& volume_;
  Lifetime lifetime_;
};

// Holds the one volume "a", which has one NVMe export.
class FakeDirectory final : public VolumeDirectory {
 public:
  FakeDirectory(EventLoop& loop, std::uint64_t volume_size)
      : loop_(loop), volume_{make_spec(volume_size)} {}

  FakeVolume& get_volume() { return volume_; }

  void find_volume(const std::string& name, const proto::ClientIdentity& /*client*/,
                   LookupCallback callback) override {
    loop_.defer([this, name, callback = std::move(callback)]() mutable {
      callback(name == volume_.spec.name() ? Result<proto::VolumeSpec>(volume_.spec)
                                           : make_error(ErrorCode::kNotFound, "unknown volume"));
    });
  }
  void list_earlier_snapshots(const std::string& /*name*/, const proto::ClientIdentity& /*client*/,
                              ListCallback callback) override {
    loop_.defer([callback = std::move(callback)]() mutable {
      callback(make_error(ErrorCode::kNotFound, "unknown snapshot"));
    });
  }
  [[nodiscard]] bool needs_pinned_name(const proto::VolumeSpec& /*spec*/,
                                       const proto::ClientIdentity& /*client*/) const override {
    return false;
  }
  void list_volumes(const std::string& /*tenant*/, ListCallback callback) override {
    loop_.defer(
        [this, callback = std::move(callback)]() mutable { callback(std::vector{volume_.spec}); });
  }
  std::unique_ptr<Attachment> attach_volume(VolumeId /*volume*/,
                                            const proto::ClientIdentity& /*client*/) override {
    return std::make_unique<FakeAttachment>(loop_, volume_);
  }

 private:
  static proto::VolumeSpec make_spec(std::uint64_t volume_size) {
    proto::VolumeSpec spec;
    spec.set_id(1);
    spec.set_name("a");
    spec.set_size_bytes(volume_size);
    spec.mutable_export_table()->set_last_number(1);
    proto::NvmeExport& nvme_export = *spec.mutable_export_table()->add_exports();
    nvme_export.set_number(1);
    nvme_export.set_uuid("0123456789abcdef");
    return spec;
  }

  EventLoop& loop_;
  FakeVolume volume_;
};

}  // namespace catena
