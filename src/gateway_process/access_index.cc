#include "gateway_process/access_index.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/assign_or_return.h"
#include "base/file.h"
#include "gateway/client_identity.h"
#include "wire/nvme_export.h"

namespace catena {
namespace {

// An NVMe export belongs to one gateway.
bool is_local_process(const proto::ClientIdentity& identity) {
  return is_identified(identity) && !is_export_process(identity.process_id());
}

std::filesystem::path get_volume_directory(const std::filesystem::path& runtime_directory,
                                           const proto::ClientRecord& record) {
  return runtime_directory / std::to_string(record.volume().id());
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

}  // namespace

Status AccessIndex::add_record(const proto::ClientRecord& record) const {
  const proto::ClientIdentity& identity = record.identity();
  if (record.state() == proto::ClientRecord::ENDED || !record.has_first_access_index() ||
      !is_local_process(identity)) {
    return {};
  }
  const std::filesystem::path directory = get_volume_directory(directory_, record);
  const std::filesystem::path path =
      directory / fmt::format("{},{},{},{},{}", record.id(), record.client_number(),
                              record.first_access_index(), identity.program(),
                              identity.layout_id());
  if ((::mkdir(directory.c_str(), S_IRWXU) != 0 && errno != EEXIST) ||
      (::mknod(path.c_str(), S_IFREG | kSecretFileMode, 0) != 0 && errno != EEXIST)) {
    return make_file_error("create", path);
  }
  return {};
}

void AccessIndex::erase_record(const proto::ClientRecord& record) const {
  erase_entries(record);
  ::rmdir(get_volume_directory(directory_, record).c_str());
}

// An entry that remains can only refuse a write of its own process.
void AccessIndex::erase_entries(const proto::ClientRecord& record) const {
  const std::string prefix = fmt::format("{},", record.id());
  for (const std::filesystem::path& path : list_directory(get_volume_directory(directory_, record))
                                               .value_or(std::vector<std::filesystem::path>())) {
    if (path.filename().string().starts_with(prefix)) {
      ::unlink(path.c_str());
    }
  }
}

Result<std::vector<ClientStore::Access>> AccessIndex::find_other_accesses(
    const proto::ClientRecord& record) const {
  std::vector<ClientStore::Access> accesses;
  if (!is_local_process(record.identity())) {
    return accesses;
  }
  CATENA_ASSIGN_OR_RETURN(auto gateways, list_directory(directory_.parent_path()));
  std::erase(gateways, directory_);
  for (const std::filesystem::path& gateway : gateways) {
    CATENA_ASSIGN_OR_RETURN(const auto paths,
                            list_directory(get_volume_directory(gateway, record)));
    for (const std::filesystem::path& path : paths) {
      const std::vector<std::string> fields = absl::StrSplit(path.filename().string(), ',');
      ClientStore::Access access;
      if (fields.size() != 5 || !absl::SimpleAtoi(fields[1], &access.client_number) ||
          !absl::SimpleAtoi(fields[2], &access.first_access_index)) {
        continue;
      }
      proto::ClientIdentity identity;
      identity.set_program(fields[3]);
      identity.set_process(fields[3]);
      identity.set_layout_id(fields[4]);
      if (is_same_client(identity, record.identity())) {
        accesses.push_back(access);
      }
    }
  }
  return accesses;
}

}  // namespace catena
