#include "chain/record.h"

namespace catena {

RecordTag make_tag(const WriteRequest& request) {
  const bool is_zero = request.operation == Operation::kZero;
  if (request.operation == Operation::kFill) {
    return {.session_token = request.session_token,
            .request_number = request.request_number,
            .gateway = request.gateway,
            .kind = RecordKind::kFill};
  }
  const RecordKind session_kind = is_zero ? RecordKind::kSessionZero : RecordKind::kSessionWrite;
  const RecordKind owner_kind = is_zero ? RecordKind::kZero : RecordKind::kWrite;
  return {.session_token = request.session_token,
          .request_number = request.request_number,
          .watermark = request.watermark,
          .gateway = request.gateway,
          .reply_server = request.reply_server,
          .kind = request.is_version_2 != 0 ? session_kind : owner_kind};
}

RecordHeader make_record_header(const Record& record) {
  return {.index = record.index,
          .first_block = record.first_block,
          .block_count = record.block_count,
          .has_data = record.blocks.data.empty() ? 0U : 1U,
          .tag = record.tag};
}

std::optional<Record> take_record(Buffer& body) {
  const auto header = body.take_value<RecordHeader>();
  if (!header || !is_valid_block_range(header->first_block, header->block_count)) {
    return std::nullopt;
  }
  Record record{header->index, header->first_block, header->block_count, header->tag};
  if (header->has_data == 0) {
    return record;
  }
  if (header->block_count > kMaxTransferBlockCount) {
    return std::nullopt;
  }
  // A record without a range may carry one block.
  auto blocks =
      BlockData::take_verified(body, std::max<std::uint64_t>(header->block_count, 1) * kBlockSize);
  if (!blocks) {
    return std::nullopt;
  }
  record.blocks = std::move(*blocks);
  return record;
}

}  // namespace catena
