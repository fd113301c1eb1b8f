#pragma once

#include <string_view>

#include "gateway/attachment.h"
#include "io/stream.h"
#include "nbd/protocol.h"

namespace catena::nbd {

// Encodes the replies of the transmission phase. Every reply is a single message.
class ReplyWriter {
 public:
  ReplyWriter(Stream& stream, bool has_structured_replies)
      : stream_(stream), has_structured_replies_(has_structured_replies) {}

  void send_success(const Request& request, const IoResult& result);
  void send_error(const Request& request, ErrorNumber error, std::string_view message);

 private:
  void send_chunk_header(const Request& request, ChunkType type, std::size_t length);
  void send_block_status(const Request& request, const IoResult& result);

  Stream& stream_;
  bool has_structured_replies_;
};

}  // namespace catena::nbd
