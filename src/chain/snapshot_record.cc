#include "chain/snapshot_record.h"

#include <algorithm>

#include "base/check.h"
#include "base/copy_bytes.h"

namespace catena {
namespace {

// It can be read as a RecordTag to find its kind.
struct SnapshotTag {
  std::array<std::byte, 28> change{};  // Serialized, unless the record has a payload.
  NodeId reply_server = NodeId::kNone;
  RecordKind kind = RecordKind::kSnapshotChange;
  std::uint32_t change_size = 0;
};
static_assert(offsetof(SnapshotTag, kind) == offsetof(RecordTag, kind));
static_assert(offsetof(SnapshotTag, reply_server) == offsetof(RecordTag, reply_server));

}  // namespace

Record make_snapshot_record(const proto::SnapshotChange& change) {
  proto::SnapshotChange stored = change;
  stored.DiscardUnknownFields();
  const std::string bytes = stored.SerializeAsString();
  SnapshotTag tag{.change_size = static_cast<std::uint32_t>(bytes.size())};
  CATENA_CHECK(bytes.size() <= (change.has_create() ? kBlockSize : tag.change.size()),
               "snapshot change has size={}", bytes.size());
  Record record;
  if (change.has_create()) {
    Buffer block = Buffer::allocate(kBlockSize);
    std::ranges::fill(block.get_bytes(), std::byte{0});
    copy_bytes(to_bytes(bytes), block.data());
    record.blocks = BlockData::compute_checksums(std::move(block));
  } else {
    copy_bytes(to_bytes(bytes), tag.change.data());
  }
  set_tag(record, tag);
  return record;
}

proto::SnapshotChange parse_snapshot_record(const Record& record) {
  const auto tag = get_tag<SnapshotTag>(record);
  const ByteSpan bytes =
      record.blocks.data.empty() ? ByteSpan(tag.change) : record.blocks.get_block(0);
  proto::SnapshotChange change;
  if (tag.change_size > bytes.size() ||
      !change.ParseFromArray(bytes.data(), static_cast<int>(tag.change_size))) {
    change.Clear();
  }
  return change;
}

}  // namespace catena
