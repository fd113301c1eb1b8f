#pragma once

#include <google/protobuf/message_lite.h>

#include <optional>
#include <string>

#include "base/buffer.h"
#include "base/ids.h"
#include "base/interval_set.h"
#include "io/transport.h"
#include "wire/message_type.h"
#include "wire/server.pb.h"

namespace catena {

using IndexIntervals = google::protobuf::RepeatedPtrField<proto::IndexInterval>;

inline constexpr int kMaxChainLength = 8;

void send_protobuf(Transport& transport, NodeId peer, Lane lane, MessageType type,
                   const google::protobuf::MessageLite& message);

// Adds `element` to the field with `field_number` of the serialized message `bytes`.
void append_message_field(std::string& bytes, int field_number,
                          const google::protobuf::MessageLite& element);

template <typename Message>
std::optional<Message> parse_protobuf(const Buffer& body) {
  Message message;
  if (!message.ParseFromArray(body.data(), static_cast<int>(body.size()))) {
    return std::nullopt;
  }
  return message;
}

IntervalSet decode_intervals(const IndexIntervals& intervals);
IndexIntervals encode_intervals(const IntervalSet& set);

// Returns the term of `volume` in Heartbeat.inventory_digest.
std::uint64_t hash_volume_id(VolumeId volume);

}  // namespace catena
