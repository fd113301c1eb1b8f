#include "gateway_process/access_index.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <sys/stat.h>
#include <unistd.h>

#include <optional>

#include "base/assign_or_return.h"
#include "base/file.h"
#include "gateway/client_identity.h"
#include "gateway_process/peer_process.h"
#include "io/socket_diagnostics.h"
#include "settings/runtime_directory.h"
#include "wire/nvme_export.h"

namespace catena {
namespace {

using proto::ClientRecord;

// The client has a connection, while the gateway process in Entry::detail runs. The names of its
// sockets follow that process, each after a plus sign, unless they exceed kMaxDetailSize.
constexpr std::string_view kOpen = "open";
// It has none, and may return. Entry::detail may have a time by which its process had exited.
constexpr std::string_view kLost = "lost";
// It has ended, and its process is still a client of another gateway.
constexpr std::string_view kEnded = "ended";
// It was lost, and its process has written and disconnected through another gateway.
constexpr std::string_view kSuperseded = "superseded";

// A search starts again if another gateway has renamed a file meanwhile.
constexpr int kMaxSearchCount = 8;
// Leaves room for the other fields in NAME_MAX.
constexpr std::size_t kMaxDetailSize = 232;

// The file GATEWAY/VOLUME/STATE,DETAIL,RECORD.
struct Entry {
  std::filesystem::path path;
  std::string state;
  std::string detail;
  std::uint32_t record_id = 0;
  ClientRecord record;

  [[nodiscard]] bool is_live() const { return state == kOpen || state == kLost; }
  [[nodiscard]] bool is_lost() const {
    return state == kLost ||
           (state == kOpen && !is_process_running(detail.substr(0, detail.find('+'))));
  }
  // A gateway that is paused or busy has not seen that yet.
  [[nodiscard]] bool has_only_closed_sockets() const {
    const std::vector<std::string> fields = absl::StrSplit(detail, '+');
    return state == kOpen && fields.size() > 1 &&
           std::all_of(fields.begin() + 1, fields.end(), is_peer_closed);
  }
  [[nodiscard]] bool is_in(const std::filesystem::path& directory) const {
    return path.parent_path() == directory;
  }
};

// An NVMe export belongs to one gateway.
bool is_local_process(const proto::ClientIdentity& identity) {
  return is_identified(identity) && !is_export_process(identity.process_id());
}

std::filesystem::path get_volume_directory(const std::filesystem::path& runtime_directory,
                                           const ClientRecord& record) {
  return runtime_directory / std::to_string(record.volume().id());
}

std::filesystem::path get_entry_path(const std::filesystem::path& directory, std::string_view state,
                                     std::string_view detail, std::uint32_t record_id) {
  return directory / fmt::format("{},{},{}", state, detail, record_id);
}

// Fails if another gateway has renamed the file first.
bool try_rename(const Entry& entry, std::string_view state, std::string_view detail = {}) {
  return ::rename(
             entry.path.c_str(),
             get_entry_path(entry.path.parent_path(), state, detail, entry.record_id).c_str()) == 0;
}

void erase_file(const std::filesystem::path& path) {
  ::unlink(path.c_str());
  ::rmdir(path.parent_path().c_str());
}

// A missing directory is empty.
Result<std::vector<std::filesystem::path>> list_directory(const std::filesystem::path& directory) {
  std::vector<std::filesystem::path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    paths.push_back(entry->path());
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    return make_file_error("list", directory, error.value());
  }
  return paths;
}

std::optional<Entry> parse_name(const std::filesystem::path& path) {
  const std::vector<std::string> fields = absl::StrSplit(path.filename().string(), ',');
  std::uint32_t record_id = 0;
  if (fields.size() != 3 || !absl::SimpleAtoi(fields[2], &record_id)) {
    return std::nullopt;
  }
  return Entry{.path = path, .state = fields[0], .detail = fields[1], .record_id = record_id};
}

Status load_record(Entry& entry) {
  CATENA_ASSIGN_OR_RETURN(const std::string content, read_file(entry.path));
  if (!entry.record.ParseFromString(content)) {
    entry.record.Clear();
  }
  return {};
}

// Leaves their records empty.
Result<std::vector<Entry>> list_entries(const std::filesystem::path& directory) {
  CATENA_ASSIGN_OR_RETURN(const auto paths, list_directory(directory));
  std::vector<Entry> entries;
  for (const std::filesystem::path& path : paths) {
    if (auto entry = parse_name(path)) {
      entries.push_back(*std::move(entry));
    }
  }
  return entries;
}

// Returns the entries of all gateways for the record's volume, without the superseded ones. Returns
// none if all are live clients of this gateway, whose ClientTable relates those.
Result<std::vector<Entry>> try_load_entries(const std::filesystem::path& runtime_directory,
                                            const ClientRecord& record) {
  CATENA_ASSIGN_OR_RETURN(const auto gateways, list_directory(runtime_directory.parent_path()));
  std::vector<Entry> entries;
  bool needs_records = false;
  for (const std::filesystem::path& gateway : gateways) {
    CATENA_ASSIGN_OR_RETURN(auto listed, list_entries(get_volume_directory(gateway, record)));
    for (Entry& entry : listed) {
      if (entry.state != kSuperseded) {
        needs_records |= gateway != runtime_directory || !entry.is_live();
        entries.push_back(std::move(entry));
      }
    }
  }
  entries.resize(needs_records ? entries.size() : 0);
  for (Entry& entry : entries) {
    CATENA_RETURN_IF_ERROR(load_record(entry));
  }
  return entries;
}

Result<std::vector<Entry>> load_entries(const std::filesystem::path& runtime_directory,
                                        const ClientRecord& record) {
  for (int count = 1;; ++count) {
    auto entries = try_load_entries(runtime_directory, record);
    if (entries || entries.error().code != ErrorCode::kNotFound || count == kMaxSearchCount) {
      return entries;
    }
  }
}

bool has_running_process(const proto::ClientIdentity& identity) {
  return is_process_running(identity.process()) || is_process_running(identity.program()) ||
         std::ranges::any_of(identity.sibling_processes(), is_process_running);
}

// See ClientTable::find_parent_session. A daemon that has started after the exit is no fork.
bool may_be_parent(const Entry& entry, const proto::ClientIdentity& fork) {
  const proto::ClientIdentity& parent = entry.record.identity();
  double exit_time = 0;
  return std::ranges::count(parent.presumed_forks(), fork.program()) != 0 ||
         (may_be_fork_of(fork, parent) &&
          may_have_fork(parent,
                        entry.record.state() == ClientRecord::ATTACHED && entry.is_lost()) &&
          !(entry.state == kLost && absl::SimpleAtod(entry.detail, &exit_time) &&
            fork.start_time() > exit_time) &&
          !has_running_process(parent));
}

bool is_related(const Entry& left, const Entry& right) {
  return is_same_client(left.record.identity(), right.record.identity()) ||
         (left.record.gateway() != right.record.gateway() &&
          (may_be_parent(left, right.record.identity()) ||
           may_be_parent(right, left.record.identity())));
}

// Erases the ended clients of the processes that have no other.
void erase_ended_entries(const std::vector<Entry>& entries) {
  for (const Entry& ended : entries) {
    if (ended.state == kEnded && std::ranges::none_of(entries, [&](const Entry& other) {
          return other.is_live() && is_related(ended, other);
        })) {
      erase_file(ended.path);
    }
  }
}

// The sockets are in the file's name, so a rename that rests on an outdated list fails.
std::string format_open_detail(const std::string& gateway_process,
                               std::span<const std::string> sockets) {
  const std::string detail = gateway_process + '+' + absl::StrJoin(sockets, "+");
  return detail.size() <= kMaxDetailSize ? detail : gateway_process;
}

// Leaves out what a reconnect may change, because that must succeed without free space.
std::string encode_record(ClientRecord record) {
  record.clear_volume();
  record.clear_has_lost_connection();
  record.clear_is_outdated();
  record.clear_has_expired_write();
  record.mutable_identity()->clear_description();
  record.mutable_identity()->clear_credential();
  return record.SerializeAsString();
}

}  // namespace

AccessIndex::AccessIndex(std::filesystem::path runtime_directory)
    : directory_(std::move(runtime_directory)), gateway_process_(get_own_process()) {}

Status AccessIndex::publish_client(const ClientRecord& record,
                                   std::span<const std::string> sockets) const {
  if (!is_local_process(record.identity())) {
    return {};
  }
  const std::filesystem::path directory = get_volume_directory(directory_, record);
  CATENA_ASSIGN_OR_RETURN(auto earlier_entries, list_entries(directory));
  std::erase_if(earlier_entries,
                [&](const Entry& entry) { return entry.record_id != record.id(); });
  if (earlier_entries.empty()) {
    // The new entry must not keep those that an interrupted end_client has left.
    CATENA_ASSIGN_OR_RETURN(const auto entries, load_entries(directory_, record));
    erase_ended_entries(entries);
  } else if (std::ranges::all_of(earlier_entries,
                                 [](const Entry& entry) { return entry.state == kSuperseded; }) &&
             std::ranges::all_of(sockets, is_peer_closed)) {
    return {};
  }
  const std::string_view state = sockets.empty() ? kLost : kOpen;
  const std::string detail = sockets.empty() ? "" : format_open_detail(gateway_process_, sockets);
  for (const Entry& entry : earlier_entries) {
    try_rename(entry, state, detail);
  }
  const std::filesystem::path path = get_entry_path(directory, state, detail, record.id());
  const std::string content = encode_record(record);
  if (earlier_entries.empty()) {
    CATENA_RETURN_IF_ERROR(create_runtime_directory(directory_));
    if (::mkdir(directory.c_str(), S_IRWXU) != 0 && errno != EEXIST) {
      return make_file_error("create directory", directory);
    }
  } else if (read_file(path).value_or("") == content) {
    return {};
  }
  return write_file(path, content, kSecretFileMode);
}

// An entry that a failure leaves can only refuse the requests of its own process.
void AccessIndex::end_client(const ClientRecord& record, bool has_written) const {
  if (!is_local_process(record.identity())) {
    return;
  }
  const std::filesystem::path directory = get_volume_directory(directory_, record);
  // Of two clients that end at once, one finds that the other has ended.
  bool was_live = false;
  for (const Entry& entry : list_entries(directory).value_or(std::vector<Entry>())) {
    if (entry.record_id == record.id() && entry.state != kEnded) {
      if (entry.is_live() && try_rename(entry, kEnded)) {
        was_live = true;
      } else {
        erase_file(get_entry_path(directory, kSuperseded, "", record.id()));
      }
    }
  }
  if (!was_live) {
    return;
  }
  std::vector<Entry> entries = load_entries(directory_, record).value_or(std::vector<Entry>());
  for (Entry& entry : entries) {
    if (!is_same_client(entry.record.identity(), record.identity())) {
      continue;
    }
    if (!entry.is_in(directory)) {
      // A presumed fork may be the real one, which has not written.
      if (has_written && entry.record.identity().presumed_forks().empty() &&
          (entry.is_lost() || entry.has_only_closed_sockets()) && try_rename(entry, kSuperseded)) {
        entry.state = kSuperseded;
      }
    } else if (entry.state == kEnded && entry.record_id != record.id()) {
      // One entry stands for both, because the first access has taken over the earlier one's past.
      erase_file(record.has_first_access_index()
                     ? entry.path
                     : get_entry_path(directory, kEnded, "", record.id()));
    }
  }
  erase_ended_entries(entries);
}

Result<std::vector<ClientRecord>> AccessIndex::find_related_clients(
    const ClientRecord& record) const {
  std::vector<ClientRecord> records;
  if (!is_local_process(record.identity())) {
    return records;
  }
  const std::filesystem::path directory = get_volume_directory(directory_, record);
  const Entry own{.state = std::string(kOpen), .detail = gateway_process_, .record = record};
  CATENA_ASSIGN_OR_RETURN(const auto entries, load_entries(directory_, record));
  for (const Entry& entry : entries) {
    if ((entry.is_in(directory) && entry.is_live()) || !is_related(entry, own)) {
      continue;
    }
    records.push_back(entry.record);
    // A gateway that is down does not look for the forks, so each later daemon would pass for one.
    if (entry.is_lost() && (entry.state == kOpen || entry.detail.empty()) &&
        !has_running_process(entry.record.identity())) {
      try_rename(entry, kLost, std::to_string(get_boot_time()));
    }
  }
  return records;
}

void AccessIndex::erase_unrecorded_entries(
    absl::FunctionRef<bool(VolumeId, std::uint32_t)> has_record) const {
  const std::vector<std::filesystem::path> no_paths;
  for (const std::filesystem::path& directory : list_directory(directory_).value_or(no_paths)) {
    VolumeId volume = 0;
    if (!absl::SimpleAtoi(directory.filename().string(), &volume)) {
      continue;
    }
    for (const std::filesystem::path& path : list_directory(directory).value_or(no_paths)) {
      if (std::optional<Entry> entry = parse_name(path);
          !entry || (entry->state != kEnded && !has_record(volume, entry->record_id) &&
                     load_record(*entry) && !entry->record.has_first_access_index())) {
        erase_file(path);
      }
    }
  }
}

}  // namespace catena
