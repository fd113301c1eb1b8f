#include "gateway_process/client_log.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <ranges>

#include "base/checksum.h"
#include "gateway/client_identity.h"

namespace catena {
namespace {

// It is no valid Protobuf message, which tells this format from that of release 0.2.1.
constexpr std::string_view kMagic = "\x07 catena clients 3\n";

struct EntryHeader {
  std::uint32_t length = 0;
  std::uint32_t length_checksum = 0;  // Tells a damaged length from an incomplete entry.
  std::uint32_t payload_checksum = 0;
};

// `log` is an earlier state of the file, after which any running process may have used any volume.
ClientLog mark_incomplete(ClientLog log, const ClientLog::Clocks& clocks, std::string_view cause) {
  log.defect = cause;
  log.coverage = ClientLog::create(clocks).coverage;
  for (proto::ClientRecord& record : std::views::values(log.records)) {
    if (!record.has_first_access_index()) {
      record.set_first_access_index(0);
    }
    record.mutable_identity()->clear_has_handover();
  }
  return log;
}

ClientLog::Key get_key(const proto::ClientRecord& record) {
  return {record.volume().id(), record.id()};
}

// Release 0.2.1 also recorded remote clients, and hidden processes under a name without a pid.
ClientLog import_old_file(std::string_view bytes, const ClientLog::Clocks& clocks) {
  proto::ClientRecords file;
  if (!file.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return mark_incomplete({}, clocks, "is damaged");
  }
  ClientLog log = ClientLog::create(clocks);
  if (file.creation_time() != 0) {
    log.is_from_earlier_release = true;
    const double age = std::max(clocks.unix_time - file.creation_time(), 0.0);
    log.coverage.set_start_time(file.has_lost_records() ? std::max(clocks.boot_time - age, 0.0)
                                                        : 0);
  }
  for (proto::ClientRecord& record : *file.mutable_records()) {
    proto::ClientIdentity& identity = *record.mutable_identity();
    identity.set_process_id(std::strtoul(identity.program().c_str(), nullptr, 10));
    if (!is_identified(identity) || identity.process_id() == 0) {
      continue;
    }
    // A client without a generation may have read, and no session orders that.
    if (record.is_fenced() || record.generation() == 0) {
      record.set_first_access_index(0);
    }
    record.clear_is_fenced();
    record.DiscardUnknownFields();
    record.set_open_epoch(1);
    if (const auto volume = file.volumes().find(record.volume().id());
        volume != file.volumes().end()) {
      record.set_open_epoch(volume->second.epoch());
      log.volumes[volume->first] = volume->second;
    }
    log.records[get_key(record)] = record;
  }
  return log;
}

}  // namespace

ClientLog ClientLog::create(const Clocks& clocks) {
  ClientLog log;
  log.coverage.set_boot_id(clocks.boot_id);
  log.coverage.set_start_time(clocks.boot_time);
  log.coverage.set_write_time(clocks.boot_time);
  return log;
}

ClientLog ClientLog::decode(std::string_view bytes, const Clocks& clocks) {
  if (!bytes.starts_with(kMagic)) {
    ClientLog log = import_old_file(bytes, clocks);
    return clocks.write_time == 0 ? log : mark_incomplete(std::move(log), clocks, "is an old copy");
  }
  ClientLog log;
  std::size_t offset = kMagic.size();
  bool is_damaged = false;
  while (!is_damaged && bytes.size() - offset >= sizeof(EntryHeader)) {
    EntryHeader header;
    std::memcpy(static_cast<void*>(&header), &bytes[offset], sizeof(header));
    const std::string_view payload = bytes.substr(offset + sizeof(header), header.length);
    is_damaged = compute_crc32c(get_object_bytes(header.length)) != header.length_checksum;
    if (is_damaged || payload.size() < header.length) {
      break;
    }
    proto::ClientRecords entry;
    is_damaged = compute_crc32c(to_bytes(payload)) != header.payload_checksum ||
                 !entry.ParseFromArray(payload.data(), static_cast<int>(payload.size()));
    if (!is_damaged) {
      log.apply_entry(entry);
      offset += sizeof(header) + payload.size();
    }
  }
  // Only a power loss tears an entry, and it also ends every process that the entry could describe.
  const bool is_same_boot = log.coverage.boot_id() == clocks.boot_id;
  log.is_from_earlier_release = is_same_boot && log.coverage.write_time() == 0;
  if (!is_same_boot) {
    log.coverage.Clear();
    log.coverage.set_boot_id(clocks.boot_id);
    log.credentials_revision = 0;
    log.credentials.clear();
  }
  log.erase_unneeded_volumes();
  if (offset == kMagic.size() || (is_damaged && is_same_boot)) {
    return mark_incomplete(std::move(log), clocks, fmt::format("is damaged at offset={}", offset));
  }
  if (log.coverage.write_time() < clocks.write_time) {
    return mark_incomplete(std::move(log), clocks, "is an old copy");
  }
  return log;
}

std::string ClientLog::encode_entry(const proto::ClientRecords& entry) {
  const std::string payload = entry.SerializeAsString();
  EntryHeader header{.length = static_cast<std::uint32_t>(payload.size()),
                     .payload_checksum = compute_crc32c(to_bytes(payload))};
  header.length_checksum = compute_crc32c(get_object_bytes(header.length));
  return std::string(to_string_view(get_object_bytes(header))) + payload;
}

std::string ClientLog::encode() const {
  proto::ClientRecords entry;
  *entry.mutable_coverage() = coverage;
  entry.set_zone_format(zone_format);
  for (const proto::ClientRecord& record : std::views::values(records)) {
    *entry.add_records() = record;
  }
  entry.mutable_volumes()->insert(volumes.begin(), volumes.end());
  entry.mutable_released_volume_ids()->Assign(released_volumes.begin(), released_volumes.end());
  if (credentials_revision != 0) {
    *entry.mutable_credentials() = get_credentials();
  }
  return std::string(kMagic) + encode_entry(entry);
}

void ClientLog::apply_entry(const proto::ClientRecords& entry) {
  if (entry.has_coverage()) {
    coverage = entry.coverage();
  }
  zone_format = std::max(zone_format, entry.zone_format());
  for (const proto::ClientRecord& record : entry.records()) {
    records[get_key(record)] = record;
  }
  for (const auto& [id, volume] : entry.volumes()) {
    volumes[id] = volume;
    released_volumes.erase(id);
  }
  released_volumes.insert(entry.released_volume_ids().begin(), entry.released_volume_ids().end());
  for (const proto::ClientRecord& record : entry.erased_records()) {
    records.erase(get_key(record));
  }
  if (entry.has_credentials()) {
    const proto::GatewayUpdate::Credentials& update = entry.credentials();
    credentials_revision = update.revision();
    if (update.base_revision() == 0) {
      credentials.clear();
    }
    for (const std::string& tenant : update.changed_tenants()) {
      credentials.erase(tenant);
    }
    for (const proto::TenantCredential& credential : update.credentials()) {
      credentials[credential.tenant()].push_back(credential);
    }
  }
}

void ClientLog::erase_unneeded_volumes() {
  std::set<VolumeId> needed_volumes;
  const auto add_with_ancestors = [&](VolumeId id) {
    while (volumes.contains(id) && needed_volumes.insert(id).second) {
      id = volumes.at(id).spec().parent().volume_id();
    }
  };
  for (const Key& key : std::views::keys(records)) {
    add_with_ancestors(key.first);
  }
  for (const VolumeId id : std::views::keys(volumes)) {
    if (!released_volumes.contains(id)) {
      add_with_ancestors(id);
    }
  }
  std::erase_if(volumes, [&](const auto& entry) { return !needed_volumes.contains(entry.first); });
  std::erase_if(released_volumes, [&](VolumeId id) { return !needed_volumes.contains(id); });
}

// Each shard receives the same changes, in steps of its own.
bool ClientLog::needs_update(const proto::GatewayUpdate::Credentials& update) const {
  return update.revision() > credentials_revision && update.base_revision() <= credentials_revision;
}

proto::GatewayUpdate::Credentials ClientLog::get_credentials() const {
  proto::GatewayUpdate::Credentials all;
  all.set_revision(credentials_revision);
  for (const auto& tenant_credentials : std::views::values(credentials)) {
    all.mutable_credentials()->Add(tenant_credentials.begin(), tenant_credentials.end());
  }
  return all;
}

}  // namespace catena
