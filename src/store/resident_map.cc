#include "store/resident_map.h"

#include <algorithm>

namespace catena {

void ResidentMap::add_page(Location location, std::span<const MapEntry> entries) {
  const auto is_plain_data = [](const MapEntry& entry) {
    return entry.is_data() && entry.get_data_reference().checksum_type == ChecksumType::kXxh3;
  };
  if (entries.empty() || get_page_bytes(entries.size()) > available_bytes_ ||
      entries.back().get_end() - entries.front().get_begin() != entries.size() ||
      !std::ranges::all_of(entries, is_plain_data)) {
    return;
  }
  available_bytes_ -= get_page_bytes(entries.size());
  Page& page = pages_[location];
  page.first_block = entries.front().get_begin();
  page.blocks.reserve(entries.size());
  for (const MapEntry& entry : entries) {
    page.blocks.push_back({entry.get_location(), entry.get_data_reference().checksum});
  }
}

void ResidentMap::remove_page(Location location) {
  if (const auto page = pages_.extract(location)) {
    available_bytes_ += get_page_bytes(page.mapped().blocks.size());
  }
}

std::optional<DataReference> ResidentMap::find_block(BlockMap& map, std::uint64_t block) const {
  if (pages_.empty() || map.pages.empty() || map.overlay.contains(block)) {
    return std::nullopt;
  }
  const PageSummary& summary = map.find_page(block)->second;
  const auto page = pages_.find(summary.stored.location);
  if (summary.is_damaged || page == pages_.end() || block < page->second.first_block ||
      block - page->second.first_block >= page->second.blocks.size()) {
    return std::nullopt;
  }
  const StoredBlock stored = page->second.blocks[block - page->second.first_block];
  return DataReference{stored.location, stored.checksum};
}

}  // namespace catena
