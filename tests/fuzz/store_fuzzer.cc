// Builds a disk whose checksums are valid but whose map page, checkpoint and log group are
// arbitrary, then checks, opens and uses it.

#include <algorithm>

#include "base/copy_bytes.h"
#include "store/log_format.h"
#include "store/superblock.h"
#include "store/testing/store_harness.h"

namespace catena {
namespace {

constexpr VolumeId kVolume = 0;

struct InputHeader {
  std::uint8_t page_entry_count;
  std::uint8_t page_data_count;
  std::uint8_t inline_block_count;
  std::uint8_t checkpoint_size;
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

void build_image(DiskImage& image, const StoreGeometry& geometry, InputHeader sizes, Buffer input) {
  const std::uint32_t page_checksum =
      write_padded(image, geometry.get_page_offset(),
                   take_bytes(input, sizes.page_entry_count * sizeof(MapEntry)));
  const PageRecord page{1, {0, page_checksum}, 0, sizes.page_entry_count, sizes.page_data_count};
  EntryEncoder encoder;
  encoder.add_entry(EntryType::kMetadata, kVolume);
  encoder.add_entry(EntryType::kPages, 0, get_object_bytes(page));
  std::string checkpoint(to_string_view(encoder.get_bytes()));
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

void use_store(StoreHarness& harness) {
  for (const RecoveredReplica& replica : harness.store->take_recovered_replicas()) {
    std::ignore = harness.scan(replica.volume, {{0, kMaxVolumeBlockCount}, {{0, ~LogIndex{0}}}});
    std::ignore = harness.read(replica.volume, {0, 4});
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
