#pragma once

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "gateway/client_store.h"

namespace catena {

// A ClientStore for tests and the simulator. It outlives the gateway processes that use it, and a
// change is lost if `loop` stops before it has taken effect.
class MemoryClientStore final : public ClientStore {
 public:
  std::vector<proto::ClientRecord> load_records() override {
    const auto values = std::views::values(records);
    return {values.begin(), values.end()};
  }
  [[nodiscard]] double get_start_time() const override { return start_time; }
  void handle_first_volume_age(Duration /*age*/) override {}
  void save_record(const proto::ClientRecord& record, Callback callback) override {
    loop->start_timer(latency, [this, record, callback = std::move(callback)]() mutable {
      records[{record.volume().id(), record.id()}] = record;
      callback();
    });
  }
  void erase_record(const proto::ClientRecord& record) override {
    loop->start_timer(latency,
                      [this, record] { records.erase({record.volume().id(), record.id()}); });
  }
  bool may_have_client(VolumeId volume, std::uint64_t client_number) override {
    return std::ranges::any_of(std::views::values(records), [&](const proto::ClientRecord& record) {
      return record.volume().id() == volume && may_have_number(record, client_number);
    });
  }
  Status publish_client(const proto::ClientRecord& /*record*/,
                        std::span<const std::string> /*sockets*/) override {
    return {};
  }
  void end_client(const proto::ClientRecord& /*record*/, bool /*has_written*/) override {}
  Result<std::vector<proto::ClientRecord>> find_related_clients(
      const proto::ClientRecord& /*record*/) override {
    return {};
  }
  std::vector<VolumeId> load_used_volumes() override {
    return {used_volumes.begin(), used_volumes.end()};
  }
  std::optional<proto::Volume> load_volume(VolumeId volume) override {
    return volumes.contains(volume) ? std::optional(volumes[volume]) : std::nullopt;
  }
  void save_volume(const proto::Volume& volume) override {
    volumes[volume.spec().id()] = volume;
    used_volumes.insert(volume.spec().id());
  }
  void release_volume(VolumeId volume) override { used_volumes.erase(volume); }
  Credentials load_credentials() override { return credentials; }
  void save_credentials(const Credentials& /*update*/) override {}
  Format load_zone_format() override { return zone_format; }
  void save_zone_format(Format format) override { zone_format = format; }
  bool is_process_running(const std::string& process) override {
    ++process_check_count;
    return !exited_processes.contains(process);
  }
  void find_forks(const proto::ClientIdentity& /*client*/, ForksCallback callback) override {
    loop->start_timer(0ns, [this, callback = std::move(callback)]() mutable { callback(forks); });
  }

  EventLoop* loop = nullptr;
  Duration latency{};
  double start_time = 0;
  std::map<std::pair<std::uint64_t, std::uint32_t>, proto::ClientRecord> records;
  std::map<VolumeId, proto::Volume> volumes;
  std::set<VolumeId> used_volumes;
  Credentials credentials;
  Format zone_format = Format::k2;
  std::set<std::string> exited_processes;
  std::size_t process_check_count = 0;
  std::vector<proto::ClientIdentity> forks;
};

}  // namespace catena
