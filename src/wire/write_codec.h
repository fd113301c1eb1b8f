#pragma once

// Sends and parses writes and session requests on Lane::kData. Version 2 has one layout for both,
// which only this module knows.

#include <optional>

#include "base/buffer.h"
#include "io/transport.h"
#include "wire/client_messages.h"
#include "wire/message_type.h"
#include "wire/session_messages.h"

namespace catena {

void send_write_request(Transport& transport, NodeId receiver, const WriteRequest& request,
                        const Buffer& first = {}, const Buffer& second = {});
void send_write_reply(Transport& transport, NodeId receiver, const WriteReply& reply);
void send_session_request(Transport& transport, NodeId receiver, const SessionRequest& request);
void send_session_reply(Transport& transport, NodeId receiver, const SessionReply& reply);

// Each returns nullopt for any other message. The first removes the request from `body` if it
// succeeds, which leaves the payload.
std::optional<WriteRequest> take_write_request(MessageType type, Buffer& body);
std::optional<WriteReply> parse_write_reply(MessageType type, const Buffer& body);
std::optional<SessionRequest> parse_session_request(MessageType type, const Buffer& body);
std::optional<SessionReply> parse_session_reply(MessageType type, const Buffer& body);

}  // namespace catena
