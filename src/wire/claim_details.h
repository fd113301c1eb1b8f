#pragma once

#include <cstdint>

namespace catena {

// The payload of a kOpenSession request, with which the head ranks a client by when it connected
// and not by when its request arrives. Version 0.2.0 neither sends nor reads it, and the defaults
// describe its requests.
struct ClaimDetails {
  static constexpr std::int64_t kUnknownAge = -1;

  std::int64_t connection_age_ns = 0;  // When the request was sent.
  // The attachments through this sequence, and the generations through this version of the session
  // table, are older than the connection.
  std::uint64_t known_attachment_sequence = 0;
  std::uint32_t known_session_version = 0;
  // For Renewal::kIfUnfenced: the client whose generation applies instead of the claim's, if the
  // table has it.
  std::uint32_t predecessor_client = 0;
  std::uint8_t is_fenced = 0;  // If the session is not in the table, it starts fenced.
  // The connection may belong to the session's earlier client, so Renewal::kAlways of a fenced
  // session means Renewal::kIfUnused. With Renewal::kIfUnfenced, a write waits for the renewal.
  std::uint8_t keeps_fence = 0;
  // The client's age is unknown, so it may be newer than the session that it would take over.
  std::uint8_t may_be_new = 0;
  std::uint8_t is_newest = 0;  // Among the volume's clients on its gateway.
  // If the gateway has lost the client's record, its session has one of this many ids after
  // SessionClaim::client.
  std::uint16_t alternative_id_count = 0;
  // Those ids follow from a start id, so they mean the same client on a gateway that had this one's
  // address.
  std::uint8_t has_start_id = 0;
  // The client's lookup was answered with sessions whose age the leader does not know.
  std::uint8_t has_undated_sessions = 0;
};
static_assert(sizeof(ClaimDetails) == 32);

// Set beside the generation in WriteReply::session_version if the closed session was fenced.
inline constexpr std::uint64_t kWasFencedFlag = std::uint64_t{1} << 32U;

}  // namespace catena
