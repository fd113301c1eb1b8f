#include "sim/capacity/queued_disk.h"

#include <algorithm>
#include <cstring>

#include "base/copy_bytes.h"

namespace catena::sim {
namespace {

std::string_view strip_trailing_zeroes(std::string_view block) {
  static const std::string zeroes(kBlockSize, '\0');
  for (std::size_t length = 8; length < block.size(); length *= 2) {
    if (std::memcmp(block.data() + length, zeroes.data(), block.size() - length) == 0) {
      return block.substr(0, length);
    }
  }
  return block;
}

}  // namespace

Duration QueuedDisk::queue_request(Duration latency, std::size_t byte_count) {
  loop_.consume_processor(options_.request_cost);
  const Duration access = (latency / 2) + Duration(loop_.get_random() % (latency.count() + 1));
  const Duration transfer = Duration(1s) * byte_count / options_.channel_bytes_per_second;
  Duration& end_time = *std::ranges::min_element(channel_end_times_);
  end_time = std::max(end_time, loop_.get_world_time()) +
             from_seconds(to_seconds(access + transfer) * device_.slowdown);
  return end_time;
}

void QueuedDisk::read(std::uint64_t offset, Buffer destination, Completion completion) {
  const Duration end_time = queue_request(options_.access_latency, destination.size());
  loop_.post(end_time, [this, offset, destination, completion = std::move(completion)]() mutable {
    std::ranges::fill(destination.get_bytes(), std::byte{0});
    for (std::size_t position = 0; position < destination.size(); position += kBlockSize) {
      if (const auto block = device_.blocks.find(offset + position);
          block != device_.blocks.end()) {
        copy_bytes(to_bytes(block->second), destination.data() + position);
      }
    }
    completion({});
  });
}

void QueuedDisk::write(std::uint64_t offset, Buffer source, Completion completion) {
  const Duration end_time = queue_request(options_.access_latency, source.size());
  loop_.post(end_time, [this, offset, source, completion = std::move(completion)]() mutable {
    for (std::size_t position = 0; position < source.size(); position += kBlockSize) {
      device_.blocks[offset + position] = std::string(
          strip_trailing_zeroes(to_string_view(source.get_bytes().subspan(position, kBlockSize))));
    }
    completion({});
  });
}

void QueuedDisk::flush(Completion completion) {
  loop_.post(queue_request(options_.flush_latency, 0),
             [completion = std::move(completion)]() mutable { completion({}); });
}

}  // namespace catena::sim
