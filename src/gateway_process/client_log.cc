#include "gateway_process/client_log.h"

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

std::unexpected<Error> make_damage_error(std::size_t offset) {
  return make_error(ErrorCode::kCorruption, "damaged at offset={}", offset);
}

ClientLog::Key get_key(const proto::ClientRecord& record) {
  return {record.volume().id(), record.id()};
}

// Release 0.2.1 also recorded remote clients, and hidden processes under a name without a pid.
Result<ClientLog> import_old_file(std::string_view bytes, const ClientLog::Clocks& clocks) {
  proto::ClientRecords file;
  if (!file.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return make_damage_error(0);
  }
  ClientLog log = ClientLog::create(clocks);
  if (file.creation_time() != 0) {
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
  return log;
}

Result<ClientLog> ClientLog::decode(std::string_view bytes, const Clocks& clocks) {
  if (!bytes.starts_with(kMagic)) {
    return import_old_file(bytes, clocks);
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
  if (offset == kMagic.size() || (is_damaged && is_same_boot)) {
    return make_damage_error(offset);
  }
  if (!is_same_boot) {
    log.coverage.set_boot_id(clocks.boot_id);
    log.coverage.set_start_time(0);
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
  // Only the volumes that have a client, and their ancestors, are needed.
  for (const proto::ClientRecord& record : std::views::values(records)) {
    for (auto volume = volumes.find(record.volume().id());
         volume != volumes.end() &&
         entry.mutable_volumes()->insert({volume->first, volume->second}).second;) {
      volume = volumes.find(volume->second.spec().parent().volume_id());
    }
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
  }
  for (const proto::ClientRecord& record : entry.erased_records()) {
    const Key key = get_key(record);
    records.erase(key);
    if (const auto next = records.lower_bound({key.first, 0});
        (next == records.end() || next->first.first != key.first) &&
        std::ranges::none_of(std::views::values(volumes), [&](const proto::Volume& volume) {
          return volume.spec().parent().volume_id() == key.first;
        })) {
      volumes.erase(key.first);
    }
  }
}

}  // namespace catena
