#pragma once

#include "sim/runtime/network.h"
#include "wire/codec.h"

namespace catena::sim {

// Returns the structure at the start of a message that the production code has sent.
template <typename Header>
Header get_header(const Message& message) {
  return Buffer(message.body).take_value<Header>().value();
}

template <typename Body>
Body parse_body(const Message& message) {
  return parse_protobuf<Body>(message.body).value();
}

}  // namespace catena::sim
