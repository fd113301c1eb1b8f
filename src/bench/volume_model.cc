#include "bench/volume_model.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <limits>
#include <ranges>

namespace catena::bench {
namespace {

// Version 0 is the content before the run. Writes have even versions and trims odd ones.
constexpr Version kInitialVersion = 0;
constexpr std::uint64_t kPendingTick = std::numeric_limits<std::uint64_t>::max();
constexpr std::uint8_t kAllSectors = 0xff;

bool is_trim(Version version) { return version % 2 == 1; }

bool can_produce(Version version, SectorContent content) {
  switch (content.kind) {
    case SectorContent::Kind::kZero:
      return version == kInitialVersion || is_trim(version);
    case SectorContent::Kind::kWrite:
      return version == content.version;
    case SectorContent::Kind::kEarlierRun:
      return version == kInitialVersion;
    case SectorContent::Kind::kInvalid:
      break;
  }
  return false;
}

std::string describe_version(Version version) {
  if (version == kInitialVersion) {
    return "zeros or data of an earlier run (prefill a volume that holds other data)";
  }
  return fmt::format("version {}{}", version, is_trim(version) ? " (a trim)" : "");
}

auto get_blocks(const Access& access) {
  return std::views::iota(access.offset / kBlockSize, count_blocks(access.offset + access.length));
}

// Returns the sectors of `block` that `access` covers.
std::uint8_t get_sector_mask(const Access& access, std::uint64_t block) {
  const std::uint64_t start = block * kBlockSize;
  const std::uint64_t begin = std::max(access.offset, start) - start;
  const std::uint64_t end = std::min(access.offset + access.length - start, kBlockSize);
  return (1U << (end / kSectorSize)) - (1U << (begin / kSectorSize));
}

bool has_sector(std::uint8_t sector_mask, std::size_t sector) {
  return ((sector_mask >> sector) & 1U) != 0;
}

}  // namespace

VolumeModel::VolumeModel(const DataPattern& pattern, const VolumeState& state)
    : pattern_(pattern), newest_version_(state.newest_version) {
  for (const auto& [index, page] : state.pages) {
    pages_[index] = std::make_unique<Page>(page);
  }
  for (const VolumeState::Candidate& candidate : state.candidates) {
    active_blocks_[candidate.block].candidates.push_back(
        {candidate.is_pending ? kPendingTick : 0, candidate.version, candidate.sector_mask});
  }
}

VolumeState VolumeModel::get_state() const {
  VolumeState state{.run_id = pattern_.get_run_id(), .newest_version = newest_version_};
  for (const auto& [index, page] : pages_) {
    state.pages.emplace_back(index, *page);
  }
  for (const auto& [block, active] : active_blocks_) {
    for (const Candidate& candidate : active.candidates) {
      state.candidates.push_back({block, candidate.version, candidate.sector_mask,
                                  candidate.completion_tick == kPendingTick});
    }
  }
  return state;
}

void VolumeModel::begin_access(Access& access) {
  const bool is_resend = std::exchange(access.begin_tick, ++tick_) != 0;
  if (access.kind == AccessKind::kRead) {
    access.version = newest_version_;
    access.allowed_versions.clear();
  } else if (!is_resend) {
    newest_version_ += 2;
    access.version = newest_version_ - (access.kind == AccessKind::kTrim ? 1 : 0);
  }
  for (const std::uint64_t block : get_blocks(access)) {
    ActiveBlock& active = get_active_block(block);
    active.request_count += is_resend ? 0 : 1;
    if (access.kind == AccessKind::kRead) {
      for (const Candidate& candidate : active.candidates) {
        access.allowed_versions.push_back({block, candidate.version, candidate.sector_mask});
      }
      continue;
    }
    const std::uint8_t sector_mask = get_sector_mask(access, block);
    active.candidates.push_back({kPendingTick, access.version, sector_mask});
    for (std::size_t sector = 0; sector < kSectorsPerBlock; ++sector) {
      if (access.kind == AccessKind::kTrim && has_sector(sector_mask, sector)) {
        active.trim_ticks[sector] = tick_;
      }
    }
  }
}

void VolumeModel::finish_write(const Access& access) {
  for (const std::uint64_t block : get_blocks(access)) {
    for (Candidate& candidate : get_active_block(block).candidates) {
      if (candidate.completion_tick < access.begin_tick && candidate.version != access.version) {
        candidate.sector_mask &= ~get_sector_mask(access, block);
      }
    }
  }
  finish_access(access);
}

void VolumeModel::finish_access(const Access& access) {
  ++tick_;
  for (const std::uint64_t block : get_blocks(access)) {
    ActiveBlock& active = get_active_block(block);
    if (access.kind != AccessKind::kRead) {
      active.complete_version(access.version, kAllSectors, tick_);
      set_version(block, access.version);
    }
    release_block(block, active);
  }
}

Status VolumeModel::finish_read(const Access& access, ByteSpan data) {
  ++tick_;
  Status result;
  for (const std::uint64_t block : get_blocks(access)) {
    ActiveBlock& active = get_active_block(block);
    if (result) {
      result = check_block(access, data, block, active);
    }
    release_block(block, active);
  }
  return result;
}

std::optional<Interval> VolumeModel::find_modified_blocks(std::uint64_t block) const {
  for (auto entry = pages_.lower_bound(block / kBlocksPerPage); entry != pages_.end(); ++entry) {
    const Page& page = *entry->second;
    const std::uint64_t page_start = entry->first * kBlocksPerPage;
    const auto* begin = std::find_if(page.begin() + (std::max(block, page_start) - page_start),
                                     page.end(), [](Version version) { return version != 0; });
    const auto* end = std::find(begin, page.end(), kInitialVersion);
    if (begin != end) {
      return Interval{page_start + (begin - page.begin()), page_start + (end - page.begin())};
    }
  }
  return std::nullopt;
}

VolumeModel::ActiveBlock& VolumeModel::get_active_block(std::uint64_t block) {
  const auto [entry, is_new] = active_blocks_.try_emplace(block);
  if (is_new) {
    const auto page = pages_.find(block / kBlocksPerPage);
    const Version version =
        page == pages_.end() ? kInitialVersion : (*page->second)[block % kBlocksPerPage];
    entry->second.candidates.push_back({0, version, kAllSectors});
  }
  return entry->second;
}

void VolumeModel::release_block(std::uint64_t block, ActiveBlock& active) {
  active.remove_empty_candidates();
  if (--active.request_count > 0 || active.candidates.empty()) {
    return;
  }
  const Version version = active.candidates.front().version;
  if (std::ranges::all_of(active.candidates,
                          [&](const Candidate& other) { return other.version == version; })) {
    set_version(block, version);
    active_blocks_.erase(block);
  }
}

void VolumeModel::set_version(std::uint64_t block, Version version) {
  if (version == kInitialVersion && !pages_.contains(block / kBlocksPerPage)) {
    return;
  }
  std::unique_ptr<Page>& page = pages_[block / kBlocksPerPage];
  if (!page) {
    page = std::make_unique<Page>();
  }
  (*page)[block % kBlocksPerPage] = version;
}

// Checks each run of sectors that have the same content.
Status VolumeModel::check_block(const Access& access, ByteSpan data, std::uint64_t block,
                                ActiveBlock& active) {
  const std::uint8_t sector_mask = get_sector_mask(access, block);
  SectorContent run_content;
  std::uint8_t run_mask = 0;
  for (std::size_t sector = 0; sector < kSectorsPerBlock; ++sector) {
    if (!has_sector(sector_mask, sector)) {
      continue;
    }
    const std::uint64_t offset = (block * kBlockSize) + (sector * kSectorSize);
    const SectorContent content =
        pattern_.identify_sector(data.subspan(offset - access.offset, kSectorSize), offset);
    if (run_mask != 0 && content != run_content) {
      CATENA_RETURN_IF_ERROR(
          check_sectors(access, block, active, run_content, std::exchange(run_mask, 0)));
    }
    run_content = content;
    run_mask |= 1U << sector;
  }
  return check_sectors(access, block, active, run_content, run_mask);
}

Status VolumeModel::check_sectors(const Access& access, std::uint64_t block, ActiveBlock& active,
                                  SectorContent content, std::uint8_t sector_mask) {
  const bool is_write = content.kind == SectorContent::Kind::kWrite;
  const auto allowed_versions =
      std::ranges::equal_range(access.allowed_versions, block, {}, &Access::AllowedVersion::block);
  // A write or trim that began after the read did may also have preceded it.
  std::uint8_t allowed_mask = is_write && content.version > access.version ? kAllSectors : 0;
  for (std::size_t sector = 0; sector < kSectorsPerBlock; ++sector) {
    if (content.kind == SectorContent::Kind::kZero &&
        active.trim_ticks[sector] > access.begin_tick) {
      allowed_mask |= 1U << sector;
    }
  }
  for (const Access::AllowedVersion& allowed : allowed_versions) {
    allowed_mask |= can_produce(allowed.version, content) ? allowed.sector_mask : 0;
  }

  if (const std::uint8_t wrong_mask = sector_mask & ~allowed_mask; wrong_mask != 0) {
    const std::size_t sector = std::countr_zero(wrong_mask);
    std::vector<std::string> expected;
    for (const Access::AllowedVersion& allowed : allowed_versions) {
      if (has_sector(allowed.sector_mask, sector)) {
        expected.push_back(describe_version(allowed.version));
      }
    }
    return make_error(ErrorCode::kCorruption, "the sector at offset {} holds {}, expected {}",
                      (block * kBlockSize) + (sector * kSectorSize), content.to_string(),
                      fmt::join(expected, " or "));
  }

  for (Candidate& candidate : active.candidates) {
    if (candidate.completion_tick < access.begin_tick && !can_produce(candidate.version, content)) {
      candidate.sector_mask &= ~sector_mask;
    }
  }
  if (is_write) {
    active.complete_version(content.version, sector_mask, tick_);
  }
  return {};
}

void VolumeModel::ActiveBlock::complete_version(Version version, std::uint8_t sector_mask,
                                                std::uint64_t tick) {
  std::uint8_t completed_mask = 0;
  for (Candidate& candidate : candidates) {
    if (candidate.version == version && candidate.completion_tick == kPendingTick) {
      completed_mask |= candidate.sector_mask & sector_mask;
      candidate.sector_mask &= ~sector_mask;
    }
  }
  if (completed_mask != 0) {
    candidates.push_back({tick, version, completed_mask});
  }
}

void VolumeModel::ActiveBlock::remove_empty_candidates() {
  const auto removed = std::ranges::remove(candidates, 0, &Candidate::sector_mask);
  candidates.erase(removed.begin(), removed.end());
}

}  // namespace catena::bench
