#include "gateway_process/client_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <fstream>
#include <ranges>
#include <set>

#include "base/assign_or_return.h"
#include "base/block.h"
#include "base/file.h"
#include "gateway_process/peer_process.h"

namespace catena {
namespace {

constexpr Duration kRetryDelay = 1s;
// The file is replaced when it exceeds twice its compacted size and this.
constexpr std::size_t kMinCompactionSize = 256 * kKiB;

// Returns nullopt if the file does not exist.
Result<std::optional<ClientLog>> read_log(const std::filesystem::path& path,
                                          const ClientLog::Clocks& clocks) {
  std::ifstream file(path, std::ios::binary);
  if (!file && errno == ENOENT) {
    return std::nullopt;
  }
  std::error_code error;
  const std::uintmax_t size = file_size(path, error);
  std::string bytes(error ? 0 : size, '\0');
  if (error || !file.read(bytes.data(), std::ssize(bytes))) {
    return make_file_error("read", path, error ? error.value() : errno);
  }
  return ClientLog::decode(bytes, clocks);
}

// A copy that lacks entries of `log` must not replace the file later. The file first receives what
// `log` has from that copy: the fact that it is incomplete.
Status remove_copy(const ClientLog& log, const std::filesystem::path& path,
                   const std::filesystem::path& copy_path) {
  if (!log.defect.empty()) {
    CATENA_RETURN_IF_ERROR(write_file_durably(path, log.encode(), kSecretFileMode));
  }
  if (::unlink(copy_path.c_str()) != 0 && errno != ENOENT) {
    return make_file_error("remove", copy_path);
  }
  return {};
}

Result<ClientLog> load_log(const std::filesystem::path& path,
                           const std::filesystem::path& copy_path) {
  ClientLog::Clocks clocks{get_boot_id(), get_boot_time(),
                           to_seconds(std::chrono::system_clock::now().time_since_epoch())};
  CATENA_ASSIGN_OR_RETURN(auto copy, read_log(copy_path, clocks));
  clocks.write_time = copy ? copy->coverage.write_time() : 0;
  CATENA_ASSIGN_OR_RETURN(auto file, read_log(path, clocks));
  const bool is_copy_intact = copy && copy->defect.empty();
  const bool uses_copy =
      is_copy_intact && (!file || (!file->defect.empty() && !file->is_from_earlier_release));
  if (uses_copy) {
    spdlog::warn("the file of clients {}: continuing from its copy {}",
                 file ? file->defect : "is missing", copy_path.string());
  } else if (file && !file->defect.empty()) {
    spdlog::warn(
        "the file of clients {}: a running client that it lacks may write only after `catena "
        "volume handover`",
        file->defect);
  }
  const bool has_file = file.has_value();
  ClientLog log =
      uses_copy ? *std::move(copy) : std::move(file).value_or(ClientLog::create(clocks));
  if (!has_file) {
    CATENA_RETURN_IF_ERROR(write_file_durably(path, log.encode(), kSecretFileMode));
  }
  // Clients rely on every loaded entry, including one that a crash has kept out of the copy.
  if (!is_copy_intact || log.coverage.write_time() != clocks.write_time) {
    if (const Status status = write_file(copy_path, log.encode(), kSecretFileMode); !status) {
      spdlog::warn("the file of clients has no copy until its next successful write: {}",
                   status.error().message);
      CATENA_RETURN_IF_ERROR(remove_copy(log, path, copy_path));
    }
  }
  return log;
}

Status append_bytes(const FileDescriptor& file, const std::filesystem::path& path,
                    std::string_view bytes) {
  // A short write sets no error number.
  errno = ENOSPC;
  if (::write(file.get(), bytes.data(), bytes.size()) != std::ssize(bytes) ||
      ::fdatasync(file.get()) != 0) {
    return make_file_error("append to", path);
  }
  return {};
}

}  // namespace

class ClientFile::Store final : public ClientStore {
 public:
  Store(ClientFile& file, UringLoop& loop, std::function<bool(const std::string&)> is_local)
      : file_(file), loop_(loop), is_local_(std::move(is_local)) {}

  std::vector<proto::ClientRecord> load_records() override {
    const std::scoped_lock lock(file_.log_mutex_);
    std::vector<proto::ClientRecord> records;
    std::ranges::copy_if(std::views::values(file_.log_.records), std::back_inserter(records),
                         [this](const auto& record) { return is_local_(record.volume().name()); });
    return records;
  }

  [[nodiscard]] double get_start_time() const override { return file_.start_time_; }

  void handle_first_volume_age(Duration age) override {
    if (get_start_time() != 0 && get_start_time() < get_boot_time() - to_seconds(age)) {
      file_.start_time_ = 0;
      proto::ClientRecords entry;
      entry.mutable_coverage()->set_boot_id(get_boot_id());
      file_.add_entry(std::move(entry));
    }
  }

  void save_record(const proto::ClientRecord& record, Callback callback) override {
    proto::ClientRecords entry;
    *entry.add_records() = record;
    file_.add_entry(std::move(entry), [&loop = loop_, callback = std::move(callback)]() mutable {
      loop.post(std::move(callback));
    });
  }

  void erase_record(const proto::ClientRecord& record) override {
    proto::ClientRecords entry;
    proto::ClientRecord& key = *entry.add_erased_records();
    key.mutable_volume()->set_id(record.volume().id());
    key.set_id(record.id());
    file_.add_entry(std::move(entry));
  }

  bool may_have_client(VolumeId volume, std::uint64_t client_number) override {
    const std::scoped_lock lock(file_.log_mutex_);
    const auto& records = file_.log_.records;
    return std::any_of(
        records.lower_bound({volume, 0}), records.upper_bound({volume, UINT32_MAX}),
        [&](const auto& entry) { return may_have_number(entry.second, client_number); });
  }

  Status publish_client(const proto::ClientRecord& record,
                        std::span<const std::string> sockets) override {
    return file_.access_index_.publish_client(record, sockets);
  }

  void end_client(const proto::ClientRecord& record, bool has_written) override {
    file_.access_index_.end_client(record, has_written);
  }

  Result<std::vector<proto::ClientRecord>> find_related_clients(
      const proto::ClientRecord& record) override {
    return file_.access_index_.find_related_clients(record);
  }

  std::vector<VolumeId> load_used_volumes() override {
    const std::scoped_lock lock(file_.log_mutex_);
    std::vector<VolumeId> ids;
    for (const auto& [id, volume] : file_.log_.volumes) {
      if (!file_.log_.released_volumes.contains(id) && is_local_(volume.spec().name())) {
        use_volume(id);
        ids.push_back(id);
      }
    }
    return ids;
  }

  std::optional<proto::Volume> load_volume(VolumeId volume) override {
    const std::scoped_lock lock(file_.log_mutex_);
    const auto& volumes = file_.log_.volumes;
    return volumes.contains(volume) ? std::optional(volumes.at(volume)) : std::nullopt;
  }

  void save_volume(const proto::Volume& volume) override {
    use_volume(volume.spec().id());
    proto::ClientRecords entry;
    (*entry.mutable_volumes())[volume.spec().id()] = volume;
    file_.add_entry(std::move(entry));
  }

  void release_volume(VolumeId volume) override {
    if (used_volumes_.erase(volume) == 0) {
      return;
    }
    file_.background_.get().post([&file = file_, volume] {
      if (--file.user_counts_.at(volume) == 0) {
        file.user_counts_.erase(volume);
        proto::ClientRecords entry;
        entry.add_released_volume_ids(volume);
        file.append_entry(std::move(entry));
      }
    });
  }

  Credentials load_credentials() override {
    const std::scoped_lock lock(file_.log_mutex_);
    return file_.log_.get_credentials();
  }

  void save_credentials(const Credentials& update) override {
    file_.background_.get().post([&file = file_, update] {
      if (file.log_.needs_update(update)) {
        proto::ClientRecords entry;
        *entry.mutable_credentials() = update;
        file.append_entry(std::move(entry));
      }
    });
  }

  Format load_zone_format() override {
    const std::scoped_lock lock(file_.log_mutex_);
    return to_format(file_.log_.zone_format);
  }

  void save_zone_format(Format format) override {
    proto::ClientRecords entry;
    entry.set_zone_format(to_number(format));
    file_.add_entry(std::move(entry));
  }

  bool is_process_running(const std::string& process) override {
    return catena::is_process_running(process);
  }

  void find_forks(const proto::ClientIdentity& client, ForksCallback callback) override {
    file_.fork_finder_.find_forks(client, [&loop = loop_, callback = std::move(callback)](
                                              std::vector<proto::ClientIdentity> forks) mutable {
      loop.post([callback = std::move(callback), forks = std::move(forks)]() mutable {
        callback(std::move(forks));
      });
    });
  }

 private:
  void use_volume(VolumeId volume) {
    if (used_volumes_.insert(volume).second) {
      file_.background_.get().post([&file = file_, volume] { ++file.user_counts_[volume]; });
    }
  }

  ClientFile& file_;
  UringLoop& loop_;
  std::function<bool(const std::string&)> is_local_;
  std::set<VolumeId> used_volumes_;
};

Result<std::unique_ptr<ClientFile>> ClientFile::open(
    const std::filesystem::path& data_directory, const std::filesystem::path& runtime_directory) {
  const std::filesystem::path path = get_client_file_path(data_directory);
  const std::filesystem::path copy_path = get_client_file_path(runtime_directory);
  // Without a free inode it serves the clients that the file lists, as without a free page.
  if (const Status status = create_runtime_directory(runtime_directory);
      !status && status.error().code != ErrorCode::kNoSpace) {
    return std::unexpected(status.error());
  }
  CATENA_ASSIGN_OR_RETURN(ClientLog log, load_log(path, copy_path));
  AccessIndex(runtime_directory).erase_unrecorded_entries([&](VolumeId volume, std::uint32_t id) {
    return log.records.contains({volume, id});
  });
  CATENA_ASSIGN_OR_RETURN(auto loop, UringLoop::create());
  CATENA_ASSIGN_OR_RETURN(auto fork_loop, UringLoop::create());
  return std::make_unique<ClientFile>(path, copy_path, std::move(log), std::move(loop),
                                      std::move(fork_loop));
}

ClientFile::ClientFile(std::filesystem::path path, std::filesystem::path copy_path, ClientLog log,
                       std::unique_ptr<UringLoop> loop, std::unique_ptr<UringLoop> fork_loop)
    : path_(std::move(path)),
      copy_path_(std::move(copy_path)),
      log_(std::move(log)),
      fork_finder_(std::move(fork_loop)),
      background_(std::move(loop)) {}

ClientFile::~ClientFile() {
  background_.get().post([this] { write_entries(); });
}

std::unique_ptr<ClientStore> ClientFile::create_store(
    UringLoop& loop, std::function<bool(const std::string&)> is_local) {
  return std::make_unique<Store>(*this, loop, std::move(is_local));
}

void ClientFile::add_entry(proto::ClientRecords entry, Callback callback) {
  background_.get().post(
      [this, entry = std::move(entry), callback = std::move(callback)]() mutable {
        append_entry(std::move(entry), std::move(callback));
      });
}

void ClientFile::append_entry(proto::ClientRecords entry, Callback callback) {
  if (unwritten_entries_.empty()) {
    background_.get().defer([this] { write_entries(); });
  }
  if (!entry.has_coverage()) {
    *entry.mutable_coverage() = log_.coverage;
  }
  entry.mutable_coverage()->set_write_time(get_boot_time());
  {
    const std::scoped_lock lock(log_mutex_);
    log_.apply_entry(entry);
  }
  if (!has_failed_) {  // Otherwise the file is replaced.
    unwritten_entries_ += ClientLog::encode_entry(entry);
  }
  if (callback) {
    callbacks_.push_back(std::move(callback));
  }
}

void ClientFile::write_entries() {
  if (unwritten_entries_.empty()) {
    return;
  }
  const bool is_compaction_due = size_ > std::max(2 * compacted_size_, kMinCompactionSize);
  const Status status = !file_.is_valid() || !copy_.is_valid() || is_compaction_due
                            ? replace_file()
                            : append_entries();
  if (!status) {
    if (!std::exchange(has_failed_, true)) {
      spdlog::error("the requests of new clients wait: {}", status.error().message);
    }
    file_ = {};
    background_.get().start_timer(kRetryDelay, [this] { write_entries(); });
    return;
  }
  has_failed_ = false;
  unwritten_entries_.clear();
  for (Callback& callback : std::exchange(callbacks_, {})) {
    callback();
  }
}

// The copy is written last, so a file that is older than its copy has been restored.
Status ClientFile::append_entries() {
  CATENA_RETURN_IF_ERROR(append_bytes(file_, path_, unwritten_entries_));
  CATENA_RETURN_IF_ERROR(append_bytes(copy_, copy_path_, unwritten_entries_));
  size_ += unwritten_entries_.size();
  return {};
}

Status ClientFile::replace_file() {
  {
    const std::scoped_lock lock(log_mutex_);
    log_.erase_unneeded_volumes();
  }
  const std::string content = log_.encode();
  CATENA_RETURN_IF_ERROR(write_file_durably(path_, content, kSecretFileMode));
  CATENA_RETURN_IF_ERROR(create_runtime_directory(copy_path_.parent_path()));
  CATENA_RETURN_IF_ERROR(write_file(copy_path_, content, kSecretFileMode));
  copy_ = FileDescriptor(::open(copy_path_.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC));
  file_ = FileDescriptor(::open(path_.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC));
  size_ = compacted_size_ = content.size();
  return {};
}

}  // namespace catena
