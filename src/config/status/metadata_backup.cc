#include "config/status/metadata_backup.h"

#include <absl/strings/escaping.h>

#include <map>

namespace catena::config {
namespace {

constexpr std::size_t kMaxPageSize = 1000;

}  // namespace

admin::Response get_backup_page(const MetadataState& committed,
                                const admin::BackupRequest& request) {
  std::map<std::string, std::string> records;
  const auto add_record = [&](std::string_view prefix, const auto& name, const auto& get_value) {
    std::string key = fmt::format("{}{}", prefix, name);
    if (key > request.after_key() &&
        (records.size() < kMaxPageSize || key < records.rbegin()->first)) {
      records.emplace(std::move(key), get_value());
      if (records.size() > kMaxPageSize) {
        records.erase(std::prev(records.end()));
      }
    }
  };
  for (const auto& [id, record] : committed.get_volumes()) {
    if (record.has_labels() && !record.volume().is_deleted()) {
      add_record(kBackupLabelsPrefix, id, [&] { return record.labels().SerializeAsString(); });
    }
  }
  for (const auto& [identity, record] : committed.get_revocations()) {
    add_record(kBackupRevocationPrefix, identity, [&] { return record.tenant(); });
  }
  for (const auto& setting : committed.get_cluster().settings()) {
    if (setting.first != "recovery.paused") {
      add_record(kBackupSettingPrefix, setting.first, [&] { return setting.second; });
    }
  }
  for (const auto& [name, record] : committed.get_tenants()) {
    add_record(kBackupTenantPrefix, name, [&] { return record.SerializeAsString(); });
  }
  admin::Response response;
  admin::BackupPage& page = *response.mutable_backup();
  for (const auto& [key, value] : records) {
    admin::RestoreRequest& record = *page.add_records();
    record.set_key(key);
    record.set_value(absl::Base64Escape(value));
  }
  if (records.size() == kMaxPageSize) {
    page.set_next_after_key(records.rbegin()->first);
  }
  return response;
}

}  // namespace catena::config
