#pragma once

#include <cstdint>

#include "io/transport.h"

namespace catena {

// Each comment names the body: a structure of wire/client_messages.h or wire/chain_messages.h, or
// a Protobuf message.
enum class MessageType : std::uint16_t {
  // Gateway and storage server.
  kVersion2Request = 1,     // WriteRequest or SessionRequest; see wire/write_codec.h
  kVersion2Reply = 2,       // WriteReply or SessionReply
  kReadRequest = 3,         // ReadRequest
  kReadReply = 4,           // ReadReply
  kChainUpdate = 5,         // proto::Volume; precedes kStaleEpoch, or ends a delegated change
  kRevocationExchange = 6,  // proto::RevocationExchange
  kWriteRequest = 7,        // WriteRequest
  kWriteReply = 8,          // WriteReply
  kOwnershipRequest = 9,    // proto::OwnershipRequest
  kOwnershipReply = 10,     // proto::OwnershipReply
  kOwnerQuery = 11,         // proto::OwnerQuery
  kOwnerQueryReply = 12,    // proto::OwnerQuery
  kChainRead = 13,          // ChainRead; also from a member to its successor

  // Between storage servers.
  kAppend = 16,              // Progress, then a record
  kProgress = 17,            // Progress
  kCommit = 18,              // Commit
  kLeaseRequest = 19,        // Lease
  kLeaseGrant = 20,          // Lease
  kPing = 21,                // See health/probe_messages.h; also from a gateway
  kPong = 22,                // The same
  kLogRequest = 23,          // LogRequest
  kLogReply = 24,            // LogReply
  kBlockRequest = 25,        // proto::BlockRequest
  kBlockReply = 26,          // proto::BlockReply
  kChangeRequest = 27,       // proto::ChangeRequest
  kChangeReply = 28,         // proto::ChangeReply
  kBackfillProbe = 30,       // proto::BackfillProbe
  kBackfillProbeReply = 31,  // proto::BackfillProbe

  // Storage server and config service.
  kHeartbeat = 32,          // proto::Heartbeat
  kHeartbeatReply = 33,     // proto::HeartbeatReply
  kRegistration = 34,       // proto::Registration
  kRegistrationReply = 35,  // proto::RegistrationReply
  kServerCommands = 36,     // proto::ServerCommands
  kServerReports = 37,      // proto::ServerReports
  kSnapshotRequest = 46,    // proto::SnapshotRequest
  kSnapshotReport = 47,     // proto::SnapshotReport

  // Gateway or operator, and config service.
  kGatewayRequest = 48,        // proto::GatewayRequest
  kGatewayUpdate = 49,         // proto::GatewayUpdate
  kLeaseRevocation = 50,       // LeaseRevocation
  kLeaseRevocationReply = 51,  // LeaseRevocation
  kCommitQuery = 52,           // CommitQuery
  kCommitQueryReply = 53,      // CommitQuery
  kHandover = 54,              // proto::Handover
  kHandoverReply = 55,         // proto::Handover
  kFlattenStep = 100,          // proto::FlattenStep
  kFlattenStepReply = 101,     // proto::FlattenStep

  // Failure detection.
  kProbeRequest = 56,  // ProbeRequest
  kHealthReport = 57,  // proto::HealthReport
  kHealthPolicy = 58,  // proto::HealthPolicy

  // Exclusions.
  kExclusionNotice = 120,   // proto::ExclusionNotice, from the leader to a gateway
  kExclusionRequest = 121,  // ExclusionRequest, from a gateway to a survivor
  kExclusionRefusal = 122,  // The same, returned

  // Between config replicas.
  kConfigPeer = 64,  // Defined by the config service.
};

}  // namespace catena
