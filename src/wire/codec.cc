#include "wire/codec.h"

namespace catena {

void send_protobuf(Transport& transport, NodeId peer, Lane lane, MessageType type,
                   const google::protobuf::MessageLite& message) {
  const Buffer body = Buffer::allocate(message.ByteSizeLong());
  message.SerializeWithCachedSizesToArray(reinterpret_cast<std::uint8_t*>(body.data()));
  transport.send(peer, lane, type, {}, body);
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
