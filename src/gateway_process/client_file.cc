#include "gateway_process/client_file.h"

#include <spdlog/spdlog.h>

#include <fstream>

#include "base/assign_or_return.h"
#include "base/file.h"
#include "gateway_process/peer_process.h"

namespace catena {
namespace {

constexpr Duration kRetryDelay = 1s;

std::pair<std::uint64_t, std::uint32_t> get_key(const proto::ClientRecord& record) {
  return {record.volume().id(), record.id()};
}

std::string encode_record(const proto::ClientRecord& record) {
  proto::ClientRecords records;
  *records.add_records() = record;
  return records.SerializeAsString();
}

std::string encode_volume(const proto::Volume& volume) {
  proto::ClientRecords records;
  (*records.mutable_volumes())[volume.spec().id()] = volume;
  return records.SerializeAsString();
}

}  // namespace

class ClientFile::Store final : public ClientStore {
 public:
  Store(ClientFile& file, UringLoop& loop, std::function<bool(const std::string&)> is_local)
      : file_(file), loop_(loop), is_local_(std::move(is_local)) {}

  std::vector<proto::ClientRecord> load_records() override {
    std::vector<proto::ClientRecord> records;
    std::ranges::copy_if(file_.initial_records_.records(), std::back_inserter(records),
                         [this](const auto& record) { return is_local_(record.volume().name()); });
    return records;
  }

  [[nodiscard]] double get_start_time() const override {
    return file_.initial_records_.start_time();
  }

  [[nodiscard]] bool has_lost_records() const override {
    return file_.initial_records_.has_lost_records();
  }

  void save_record(const proto::ClientRecord& record, Callback callback) override {
    Callback completion = [&loop = loop_, callback = std::move(callback)]() mutable {
      loop.post(std::move(callback));
    };
    file_.background_.get().post([&file = file_, key = get_key(record),
                                  bytes = encode_record(record),
                                  completion = std::move(completion)]() mutable {
      file.encoded_records_[key] = std::move(bytes);
      file.callbacks_.push_back(std::move(completion));
      file.schedule_write();
    });
  }

  void erase_record(const proto::ClientRecord& record) override {
    file_.background_.get().post([&file = file_, key = get_key(record)] {
      file.encoded_records_.erase(key);
      if (const auto next = file.encoded_records_.lower_bound({key.first, 0});
          next == file.encoded_records_.end() || next->first.first != key.first) {
        file.encoded_volumes_.erase(key.first);
      }
      file.schedule_write();
    });
  }

  std::optional<proto::Volume> load_volume(VolumeId volume) override {
    const auto& volumes = file_.initial_records_.volumes();
    return volumes.contains(volume) ? std::optional(volumes.at(volume)) : std::nullopt;
  }

  void save_volume(const proto::Volume& volume) override {
    file_.background_.get().post(
        [&file = file_, id = volume.spec().id(), bytes = encode_volume(volume)] {
          if (std::exchange(file.encoded_volumes_[id], bytes) != bytes) {
            file.schedule_write();
          }
        });
  }

  Format load_zone_format() override { return to_format(file_.initial_records_.zone_format()); }

  void save_zone_format(Format format) override {
    file_.background_.get().post([&file = file_, format] {
      if (format > file.zone_format_) {
        file.zone_format_ = format;
        file.schedule_write();
      }
    });
  }

  bool is_process_running(const std::string& process) override {
    return catena::is_process_running(process);
  }

 private:
  ClientFile& file_;
  UringLoop& loop_;
  std::function<bool(const std::string&)> is_local_;
};

Result<std::unique_ptr<ClientFile>> ClientFile::open(const std::filesystem::path& path) {
  proto::ClientRecords records;
  std::ifstream file(path, std::ios::binary);
  if (!file && errno != ENOENT) {
    return make_file_error("read", path);
  }
  if (file && !records.ParseFromIstream(&file)) {
    return make_error(ErrorCode::kCorruption,
                      "'{}' is damaged: delete it to start without the gateway's record of clients",
                      path.string());
  }
  // It tells a deleted file from that of a new gateway.
  const std::filesystem::path marker_path = path.string() + ".created";
  std::error_code error;
  const bool has_marker = exists(marker_path, error);
  if (records.start_time() == 0) {
    records.set_has_lost_records(has_marker);
    records.set_start_time(to_seconds(std::chrono::system_clock::now().time_since_epoch()));
    CATENA_RETURN_IF_ERROR(write_file_durably(path, records.SerializeAsString(), kSecretFileMode));
  }
  // A gateway whose disk is full must still start.
  if (const Status status =
          has_marker ? Status() : write_file_durably(marker_path, "", kSecretFileMode);
      !status) {
    spdlog::warn("a loss of the record of clients would go unnoticed: {}", status.error().message);
  }
  CATENA_ASSIGN_OR_RETURN(auto loop, UringLoop::create());
  return std::make_unique<ClientFile>(path, std::move(records), std::move(loop));
}

ClientFile::ClientFile(std::filesystem::path path, proto::ClientRecords records,
                       std::unique_ptr<UringLoop> loop)
    : path_(std::move(path)), initial_records_(std::move(records)), background_(std::move(loop)) {
  for (const proto::ClientRecord& record : initial_records_.records()) {
    encoded_records_[get_key(record)] = encode_record(record);
  }
  for (const auto& entry : initial_records_.volumes()) {
    encoded_volumes_[entry.first] = encode_volume(entry.second);
  }
}

ClientFile::~ClientFile() {
  background_.get().post([this] { write_records(); });
}

std::unique_ptr<ClientStore> ClientFile::create_store(
    UringLoop& loop, std::function<bool(const std::string&)> is_local) {
  return std::make_unique<Store>(*this, loop, std::move(is_local));
}

void ClientFile::schedule_write() {
  if (!std::exchange(is_write_scheduled_, true)) {
    background_.get().defer([this] { write_records(); });
  }
}

void ClientFile::write_records() {
  if (!is_write_scheduled_) {
    return;
  }
  proto::ClientRecords header;
  header.set_start_time(initial_records_.start_time());
  header.set_has_lost_records(initial_records_.has_lost_records());
  header.set_zone_format(to_number(zone_format_));
  std::string content = header.SerializeAsString();
  for (const auto& [key, bytes] : encoded_records_) {
    content += bytes;
  }
  for (const auto& [volume, bytes] : encoded_volumes_) {
    content += bytes;
  }
  if (const Status status = write_file_durably(path_, content, kSecretFileMode); !status) {
    if (!std::exchange(has_failed_, true)) {
      spdlog::error("the requests of new clients wait: {}", status.error().message);
    }
    background_.get().start_timer(kRetryDelay, [this] { write_records(); });
    return;
  }
  has_failed_ = false;
  is_write_scheduled_ = false;
  for (Callback& callback : std::exchange(callbacks_, {})) {
    callback();
  }
}

}  // namespace catena
