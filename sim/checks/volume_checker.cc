#include "sim/checks/volume_checker.h"

#include <algorithm>
#include <cstring>

#include "base/block.h"
#include "base/checksum.h"
#include "base/probe.h"
#include "sim/checks/violation.h"

namespace catena::sim {
namespace {

Interval get_sectors(std::uint64_t block) {
  return {block * kBlockSize / kSectorSize, (block + 1) * kBlockSize / kSectorSize};
}

bool covers_block(Interval sectors, std::uint64_t block) {
  return sectors.begin <= get_sectors(block).begin && get_sectors(block).end <= sectors.end;
}

}  // namespace

Tick VolumeChecker::start_write(ClientNumber client, Interval sectors, bool is_zeroing) {
  const Tick write = history_.start_write(sectors, is_zeroing);
  ownership_.start_request(client, write, true);
  const bool is_outdated = ownership_.is_outdated(client);
  unacknowledged_writes_[write] = {client, is_outdated};
  if (is_outdated) {
    history_.fence_writes(sectors, [write](Tick other_write) { return other_write == write; });
  }
  return write;
}

std::uint64_t VolumeChecker::make_word(Tick write, std::uint64_t sector) const {
  const std::uint32_t location = compute_crc32c(to_bytes(content_name_)) + sector;
  return write == History::kZeroValue ? 0 : (std::uint64_t{location} << 32U) | write;
}

Buffer VolumeChecker::make_content(Tick write, Interval sectors) const {
  Buffer content = Buffer::allocate((sectors.end - sectors.begin) * kSectorSize);
  auto* position = reinterpret_cast<std::uint64_t*>(content.data());
  for (std::uint64_t sector = sectors.begin; sector < sectors.end; ++sector) {
    position = std::fill_n(position, kSectorSize / sizeof(*position), make_word(write, sector));
  }
  return content;
}

void VolumeChecker::finish_write(Tick write, Interval sectors, IoStatus status) {
  if (status != IoStatus::kOk) {
    PendingWrite& failed = unacknowledged_writes_.at(write);
    failed.abandon_tick = history_.take_tick();
    failed.is_final = status == IoStatus::kNotOwner;
    return;
  }
  const PendingWrite finished = unacknowledged_writes_.extract(write).mapped();
  require(!finished.must_fail, "ownership: write={} of {} succeeded although client={} is outdated",
          write, name_, finished.client);
  ownership_.finish_request(finished.client, write, history_.take_tick(), true);
  for (auto& [block, overwrite_end] : lost_blocks_) {
    if (!overwrite_end && covers_block(sectors, block)) {
      overwrite_end = history_.take_tick();
    }
  }
  history_.finish_write(write, sectors, [&](Tick other_write) {
    const auto entry = unacknowledged_writes_.find(other_write);
    // A client applies a failed or abandoned write before its later ones, or never.
    return entry != unacknowledged_writes_.end() &&
           (entry->second.client == finished.client || entry->second.is_final) &&
           entry->second.abandon_tick != 0 && entry->second.abandon_tick < write;
  });
  // The pending writes of an outdated client took effect before this one, or never.
  history_.fence_writes(sectors, [&](Tick other_write) {
    const auto entry = unacknowledged_writes_.find(other_write);
    return entry != unacknowledged_writes_.end() &&
           ownership_.is_outdated_by(entry->second.client, finished.client, write);
  });
}

Tick VolumeChecker::start_read(ClientNumber client) {
  const Tick read = history_.start_read();
  ownership_.start_request(client, read, false);
  pending_reads_.emplace(read, client);
  return read;
}

void VolumeChecker::finish_read(Tick read, Interval sectors, const IoResult& result) {
  if (result.status == IoStatus::kOk) {
    if (sectors.end > 1) {  // QEMU's geometry probe is no access.
      ownership_.finish_request(pending_reads_.at(read), read, history_.take_tick(), false);
    }
    std::uint64_t sector = sectors.begin;
    for (const Buffer& buffer : result.data) {
      for (std::size_t offset = 0; offset < buffer.size(); offset += kSectorSize) {
        check_sector(read, sector++, buffer.slice(offset, kSectorSize).get_bytes());
      }
    }
    require(sector == sectors.end || result.examined_length > 0,
            "I2: read={} of {} ended at sector={}, expected {}", read, name_, sector, sectors.end);
    for (; sector < sectors.begin + (result.examined_length / kSectorSize); ++sector) {
      const Interval bytes{sector * kSectorSize, (sector + 1) * kSectorSize};
      if (std::ranges::none_of(result.allocated,
                               [&](Interval range) { return range.overlaps(bytes); })) {
        check_value(read, sector, History::kZeroValue);
      }
    }
  }
  history_.finish_read(read);
  pending_reads_.erase(read);
}

void VolumeChecker::set_lost_blocks(const IntervalSet& blocks) {
  lost_blocks_.clear();
  for (const Interval interval : blocks.get_intervals()) {
    for (std::uint64_t block = interval.begin; block < interval.end; ++block) {
      lost_blocks_[block] = std::nullopt;
    }
  }
}

IntervalSet VolumeChecker::get_lost_blocks() const {
  IntervalSet blocks;
  for (const auto& [block, overwrite_end] : lost_blocks_) {
    if (!overwrite_end && !recoverable_blocks_.contains(block)) {
      blocks.add({block, block + 1});
    }
  }
  return blocks;
}

bool VolumeChecker::may_meet_lost_block(Tick operation, Interval sectors) const {
  // A write reads only the blocks that it covers in part.
  const bool is_write = unacknowledged_writes_.contains(operation);
  return std::ranges::any_of(lost_blocks_, [&](const auto& entry) {
    const auto& [block, overwrite_end] = entry;
    return get_sectors(block).overlaps(sectors) && !(is_write && covers_block(sectors, block)) &&
           (!overwrite_end || operation < *overwrite_end) && !recoverable_blocks_.contains(block);
  });
}

void VolumeChecker::check_sector(Tick read, std::uint64_t sector, ByteSpan content) {
  std::uint64_t word = 0;
  std::memcpy(&word, content.data(), sizeof(word));
  const auto value = static_cast<Tick>(word);
  const bool is_uniform =
      std::memcmp(content.data(), content.data() + sizeof(word), kSectorSize - sizeof(word)) == 0;
  require(is_uniform && word == make_word(value, sector),
          "I2: read={} of {} sector={} returned bytes that no write stored there", read, name_,
          sector);
  check_value(read, sector, value);
}

void VolumeChecker::check_value(Tick read, std::uint64_t sector, Tick value) {
  if (const Status status = history_.check_value(read, sector, value); !status) {
    require(false, "I2: {} is not linearizable: {}", name_, status.error().message);
  }
}

void VolumeChecker::abandon_operations(ClientNumber client) {
  for (auto& [tick, write] : unacknowledged_writes_) {
    if (write.client == client && write.abandon_tick == 0) {
      count_probe("sim.write_abandoned");
      write.abandon_tick = history_.take_tick();
    }
  }
  std::erase_if(pending_reads_, [&](const auto& entry) {
    if (entry.second == client) {
      history_.finish_read(entry.first);
    }
    return entry.second == client;
  });
}

void VolumeChecker::unfence_writes(ClientNumber client) {
  for (auto& [tick, write] : unacknowledged_writes_) {
    write.must_fail &= write.client != client;
  }
  history_.unfence_writes([&](Tick write) {
    const auto entry = unacknowledged_writes_.find(write);
    return entry != unacknowledged_writes_.end() && entry->second.client == client;
  });
}

}  // namespace catena::sim
