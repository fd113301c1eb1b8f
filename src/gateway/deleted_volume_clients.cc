#include "gateway/deleted_volume_clients.h"

#include "base/check.h"

namespace catena {

void DeletedVolumeClients::add_record(const proto::ClientRecord& record) {
  const auto entry = entries_.emplace(record.volume().name(), Entry{record.SerializeAsString()});
  entry->second.exit_callback =
      std::make_shared<Callback>([this, entry] { restore_record(entry); });
  processes_.watch_client(record.identity(), entry->second.exit_callback);
}

void DeletedVolumeClients::restore_records(const std::string& volume_name) {
  for (auto [entry, end] = entries_.equal_range(volume_name); entry != end;) {
    restore_record(entry++);
  }
}

void DeletedVolumeClients::restore_record(Entries::iterator entry) {
  proto::ClientRecord record;
  CATENA_CHECK(record.ParseFromString(entry->second.encoded_record),
               "a record of volume_name={} is malformed", entry->first);
  entries_.erase(entry);
  restore_session_(record);
}

}  // namespace catena
