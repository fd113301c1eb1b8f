#pragma once

#include <string_view>

#include "gateway/attachment.h"
#include "io/stream.h"
#include "nbd/meta_contexts.h"
#include "nbd/protocol.h"

namespace catena::nbd {

// Encodes the replies of the transmission phase.
class ReplyWriter {
 public:
  ReplyWriter(Stream& stream, bool has_structured_replies, const MetaContexts& contexts)
      : stream_(stream), has_structured_replies_(has_structured_replies), contexts_(contexts) {}

  // A read may be answered in parts, in order. `sent_bytes` counts the data of the earlier ones.
  void send_success(const Request& request, const IoResult& result, std::size_t sent_bytes = 0);
  // Returns whether each part is a message, so that an error may follow it.
  [[nodiscard]] bool can_fragment(const Request& request) const {
    return has_structured_replies_ && (request.flags.get() & kCommandDontFragment) == 0;
  }
  void send_error(const Request& request, ErrorNumber error, std::string_view message);

 private:
  void send_chunk_header(const Request& request, ChunkType type, std::size_t length,
                         bool is_last = true);
  void send_block_status(const Request& request, const IoResult& result);

  Stream& stream_;
  bool has_structured_replies_;
  const MetaContexts& contexts_;
};

}  // namespace catena::nbd
