// Feeds arbitrary bytes, in arbitrary pieces, to both sides of the handshake and to the frame
// reader.

#include <algorithm>

#include "io/frame.h"
#include "io/handshake.h"

namespace catena {
namespace {

struct InputSource {
  std::optional<Buffer> read(std::size_t length) {
    CATENA_CHECK(length <= kMaxMessageSize, "length={}", length);
    return length <= queue.size() ? std::optional(queue.take(length)) : std::nullopt;
  }

  ByteQueue queue;
};

void fuzz_handshake(Handshake handshake, ByteSpan bytes) {
  InputSource source;
  source.queue.append_copy(bytes);
  ByteQueue output;
  while (std::optional<Buffer> input = source.read(handshake.get_expected_size())) {
    if (!handshake.handle_input(std::move(*input), output)) {
      return;
    }
    CATENA_CHECK(handshake.get_expected_size() > 0, "a peer without the secret was authenticated");
  }
}

void fuzz_frames(ByteSpan bytes, std::size_t piece_size) {
  InputSource source;
  FrameReader reader;
  for (std::size_t received = 0, frame_end = 0; received < bytes.size(); received += piece_size) {
    source.queue.append_copy(
        bytes.subspan(received, std::min(piece_size, bytes.size() - received)));
    auto frame = reader.read_frame(source);
    for (; frame && *frame; frame = reader.read_frame(source)) {
      const ByteSpan body = (*frame)->body.get_bytes();
      frame_end += sizeof(FrameHeader) + body.size();
      CATENA_CHECK(std::ranges::equal(body, bytes.first(frame_end).last(body.size())),
                   "the frame that ends at {} differs from the input", frame_end);
    }
    if (!frame) {
      return;
    }
  }
}

}  // namespace
}  // namespace catena

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using catena::Handshake;
  if (size == 0) {
    return 0;
  }
  const catena::ByteSpan bytes = std::as_bytes(std::span(data, size)).subspan(1);
  const catena::NodeIdentity identity{.node = catena::make_node_id(catena::Role::kStorage, 1)};
  catena::ByteQueue output;
  catena::fuzz_handshake(Handshake::start_server(identity, false), bytes);
  catena::fuzz_handshake(
      Handshake::start_client(identity, identity.node, catena::Lane::kData, false, output), bytes);
  catena::fuzz_frames(bytes, 1 + (data[0] * 8));
  return 0;
}
