#include "wire/server_set.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>

#include "base/ids.h"

namespace catena {
namespace {

// Each interval is two varints: its distance from the previous one, and its length.
std::string encode_intervals(const IntervalSet& numbers) {
  std::string bytes;
  {
    google::protobuf::io::StringOutputStream stream(&bytes);
    google::protobuf::io::CodedOutputStream output(&stream);
    std::uint64_t previous_end = 0;
    for (const Interval interval : numbers.get_intervals()) {
      output.WriteVarint64(interval.begin - previous_end);
      output.WriteVarint64(interval.end - interval.begin);
      previous_end = interval.end;
    }
  }
  return bytes;
}

}  // namespace

std::string encode_server_set(const IntervalSet& numbers) {
  const std::vector<Interval>& intervals = numbers.get_intervals();
  std::string bytes = encode_intervals(numbers);
  for (std::uint64_t max_distance = 1; bytes.size() > kMaxServerSetSize; max_distance *= 2) {
    IntervalSet joined = numbers;
    for (std::size_t index = 1; index < intervals.size(); ++index) {
      if (intervals[index].begin - intervals[index - 1].end <= max_distance) {
        joined.add({intervals[index - 1].end, intervals[index].begin});
      }
    }
    bytes = encode_intervals(joined);
  }
  return bytes;
}

IntervalSet decode_server_set(const std::string& bytes) {
  google::protobuf::io::ArrayInputStream stream(bytes.data(), static_cast<int>(bytes.size()));
  google::protobuf::io::CodedInputStream input(&stream);
  IntervalSet numbers;
  std::uint64_t end = 0;
  std::uint32_t distance = 0;
  std::uint32_t length = 0;
  while (input.ReadVarint32(&distance) && input.ReadVarint32(&length)) {
    end += std::uint64_t{distance} + length;
    numbers.add({end - length, end});
  }
  return numbers.intersect({{0, kMaxNodeNumber + 1}});
}

}  // namespace catena
