#include "chain/record.h"

namespace catena {

RecordTag make_tag(const WriteRequest& request) {
  return {.session_token = request.session_token,
          .request_number = request.request_number,
          .watermark = request.watermark,
          .gateway = request.gateway,
          .reply_server = request.reply_server,
          .operation = request.operation};
}

WriteReply make_write_reply(VolumeId volume, Epoch epoch, const RecordTag& tag,
                            ReplyStatus status) {
  return {.volume = volume,
          .epoch = epoch,
          .session_token = tag.session_token,
          .request_number = tag.request_number,
          .gateway = tag.gateway,
          .operation = tag.operation,
          .status = status,
          .session_version = tag.is_write() ? 0 : tag.watermark};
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
  auto blocks = BlockData::take_verified(body, header->block_count * kBlockSize);
  if (!blocks) {
    return std::nullopt;
  }
  record.blocks = std::move(*blocks);
  return record;
}

}  // namespace catena
