#include "wire/codec.h"

#include <google/protobuf/io/coded_stream.h>

namespace catena {

void send_protobuf(Transport& transport, NodeId peer, Lane lane, MessageType type,
                   const google::protobuf::MessageLite& message) {
  const Buffer body = Buffer::allocate(message.ByteSizeLong());
  message.SerializeWithCachedSizesToArray(reinterpret_cast<std::uint8_t*>(body.data()));
  transport.send(peer, lane, type, {}, body);
}

void append_message_field(std::string& bytes, int field_number,
                          const google::protobuf::MessageLite& element) {
  using google::protobuf::io::CodedOutputStream;
  constexpr std::uint32_t kLengthDelimited = 2;
  const std::uint32_t tag = (static_cast<std::uint32_t>(field_number) << 3U) | kLengthDelimited;
  const std::uint32_t size = element.ByteSizeLong();
  const std::size_t offset = bytes.size();
  bytes.resize(offset + CodedOutputStream::VarintSize32(tag) +
               CodedOutputStream::VarintSize32(size) + size);
  auto* output = reinterpret_cast<std::uint8_t*>(&bytes[offset]);
  output = CodedOutputStream::WriteTagToArray(tag, output);
  element.SerializeWithCachedSizesToArray(CodedOutputStream::WriteVarint32ToArray(size, output));
}

IntervalSet decode_intervals(const IndexIntervals& intervals) {
  IntervalSet set;
  for (const proto::IndexInterval& interval : intervals) {
    set.add({interval.begin(), interval.end()});
  }
  return set;
}

IndexIntervals encode_intervals(const IntervalSet& set) {
  IndexIntervals intervals;
  for (const Interval interval : set.get_intervals()) {
    proto::IndexInterval* encoded = intervals.Add();
    encoded->set_begin(interval.begin);
    encoded->set_end(interval.end);
  }
  return intervals;
}

std::uint64_t hash_volume_id(VolumeId volume) {
  // Multiplicative hashing with a shift between the rounds, so that the result is not linear.
  constexpr std::uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  const std::uint64_t product = volume * kMultiplier;
  return (product ^ (product >> 32U)) * kMultiplier;
}

}  // namespace catena
