// Builds a disk whose checksums are valid but whose map pages, checkpoint and log group are
// arbitrary, then checks, opens and uses it.

#include <algorithm>

#include "base/copy_bytes.h"
#include "store/log_format.h"
#include "store/superblock.h"
#include "store/testing/store_harness.h"

namespace catena {
namespace {

constexpr VolumeId kVolume = 0;

constexpr LogIndex kSnapshotIndex = 3;
constexpr LogIndex kCommitIndex = 6;

enum class Layers : std::uint8_t { kOne, kSnapshot, kMerging, kClone };

struct PageSizes {
  std::uint8_t entry_count;
  std::uint8_t data_count;
};

struct InputHeader {
  std::array<PageSizes, 2> pages;  // Of the base map, and of the upper map if there is one.
  std::uint8_t inline_block_count;
  std::uint8_t checkpoint_size;
  std::uint8_t layers;
  std::uint8_t mapped_blocks;  // A bitmap of the first data locations.
};

// Returns the checksum of the first block.
std::uint32_t write_padded(DiskImage& image, std::uint64_t offset, ByteSpan bytes) {
  std::vector<std::byte> blocks(count_blocks(bytes.size() + 1) * kBlockSize);
  copy_bytes(bytes, blocks.data());
  image.write(offset, blocks);
  return compute_crc32c(std::span(blocks).first(kBlockSize));
}

ByteSpan take_bytes(Buffer& input, std::size_t size) {
  return input.take_prefix(std::min(size, input.size())).get_bytes();
}

// Writes the pages, and returns the start of a checkpoint that refers to them.
std::string encode_replica(DiskImage& image, const StoreGeometry& geometry, InputHeader sizes,
                           Buffer& input) {
  const auto layers = static_cast<Layers>(sizes.layers % 4);
  EntryEncoder encoder;
  encoder.add_entry(EntryType::kMetadata, kVolume);
  if (layers != Layers::kOne) {
    LayoutCommit commit{
        kCommitIndex, "", {.index = kCommitIndex, .has_parent = layers == Layers::kClone}};
    commit.layout.snapshot_indexes.resize(layers == Layers::kMerging ? 0 : 1, kSnapshotIndex);
    encoder.add_entry(EntryType::kLayout, kVolume, to_bytes(commit.encode()));
    encoder.add_entry(EntryType::kComplete, kVolume);
    encoder.add_entry(EntryType::kMapPut, kVolume, get_object_bytes(LogIndex{kSnapshotIndex + 1}));
  }
  for (Location location = 0; location < (layers == Layers::kOne ? 1 : 2); ++location) {
    const auto [entry_count, data_count] = sizes.pages[location];
    const std::uint32_t checksum = write_padded(
        image, geometry.get_page_offset() + (location * kBlockSize),
        take_bytes(input, std::min<std::size_t>(entry_count, kMaxPageEntries) * sizeof(MapEntry)));
    const PageRecord page{
        kSnapshotIndex + location, {location, checksum}, 0, entry_count, data_count};
    encoder.add_entry(EntryType::kPages, location, get_object_bytes(page));
  }
  encoder.add_entry(EntryType::kMappedBlocks, 0,
                    get_object_bytes(std::uint64_t{sizes.mapped_blocks}));
  return std::string(to_string_view(encoder.get_bytes()));
}

void build_image(DiskImage& image, const StoreGeometry& geometry, InputHeader sizes, Buffer input) {
  std::string checkpoint = encode_replica(image, geometry, sizes, input);
  checkpoint += to_string_view(take_bytes(input, sizes.checkpoint_size));
  write_padded(image, geometry.get_checkpoint_offset(0), to_bytes(checkpoint));

  const Superblock superblock{.cluster_id = StoreHarness::kIdentity.cluster_id,
                              .node = std::to_underlying(StoreHarness::kIdentity.node),
                              .disk_id = 1,
                              .geometry = geometry,
                              .checkpoint_size = checkpoint.size(),
                              .checkpoint_checksum = compute_crc32c(to_bytes(checkpoint))};
  image.write(0, encode_superblock(superblock).get_bytes());

  const ByteSpan payload = take_bytes(input, kBlockSize);
  GroupHeader header{.disk_id = superblock.disk_id,
                     .durable_position = sizes.inline_block_count / 128U,
                     .payload_size = static_cast<std::uint32_t>(payload.size()),
                     .inline_block_count = sizes.inline_block_count % 128U,
                     .payload_checksum = compute_crc32c(payload)};
  header.header_checksum = header.compute_header_checksum();
  std::string group(to_string_view(get_object_bytes(header)));
  write_padded(image, geometry.get_log_offset(0), to_bytes(group.append(to_string_view(payload))));
}

void query_layers(StoreHarness& harness, VolumeId volume, const LayerLayout& layout) {
  constexpr Interval kAllBlocks{0, kMaxVolumeBlockCount};
  for (const LogIndex view_index : layout.list_views()) {
    std::ignore = harness.scan(volume, {.range = kAllBlocks,
                                        .versions = {{0, ~LogIndex{0}}},
                                        .layer_versions = layout.get_layer_versions(view_index),
                                        .layout_index = layout.index});
    std::ignore = harness.read(volume, {0, 4}, view_index);
    std::ignore = harness.find_allocated(volume, kAllBlocks, 4, view_index);
    std::ignore = harness.find_changes(volume, layout.get_layer_bounds(view_index), kAllBlocks, 4);
  }
}

// Deletes all snapshots of each replica, and then the replica.
void use_store(StoreHarness& harness) {
  for (const RecoveredReplica& replica : harness.store->take_recovered_replicas()) {
    query_layers(harness, replica.volume, replica.layout);
    const LayerLayout layout{.index = replica.commit_index + 1,
                             .discarded_versions = replica.layout.discarded_versions};
    if (validate_layout_change(replica.layout, replica.commit_index, layout, layout.index)) {
      harness.store->commit_layout(replica.volume, layout.index, {}, layout, "");
      query_layers(harness, replica.volume, layout);
    }
    harness.world.run_for(1s);
    harness.store->remove_replica(replica.volume);
  }
  harness.world.run_for(1s);
}

}  // namespace
}  // namespace catena

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  catena::Buffer input = catena::Buffer::copy_from(std::as_bytes(std::span(data, size)));
  if (size >= catena::kBlockSize) {
    std::ignore = catena::decode_superblock(input, catena::kGiB);
  }
  const auto sizes = input.take_value<catena::InputHeader>();
  if (!sizes) {
    return 0;
  }
  catena::StoreHarness harness(catena::StoreGeometry::for_test(40, 8), {.max_page_entries = 8});
  catena::build_image(harness.image, harness.geometry, *sizes, input);
  const bool is_readable = harness.check().has_value();
  if (harness.open()) {
    CATENA_CHECK(is_readable, "open_store accepts a disk that check_store refuses");
    catena::use_store(harness);
  }
  return 0;
}
