#pragma once

// NVMe over Fabrics on TCP, without digests. The structures are sent as they are laid out in
// memory: little-endian and without padding. Comments give the specification's abbreviations.

#include <array>
#include <bit>
#include <cstdint>
#include <utility>

#include "base/block.h"

namespace catena::nvme {

static_assert(std::endian::native == std::endian::little);

// The limits of this target.

inline constexpr std::uint32_t kMaxTransferSize = kMiB;  // Also of in-capsule data.
inline constexpr std::uint16_t kMaxQueueSize = 128;
inline constexpr std::uint16_t kMaxIoQueueCount = 4;
inline constexpr std::uint32_t kNamespaceId = 1;

// The transport.

enum class PduType : std::uint8_t {
  kConnectionRequest = 0,      // ICReq
  kConnectionResponse = 1,     // ICResp
  kHostTermination = 2,        // H2CTermReq
  kControllerTermination = 3,  // C2HTermReq
  kCommand = 4,                // CapsuleCmd
  kResponse = 5,               // CapsuleResp
  kHostData = 6,               // H2CData
  kControllerData = 7,         // C2HData
  kTransferRequest = 9,        // R2T
};

inline constexpr std::uint8_t kPduHasDigests = 0b11;
inline constexpr std::uint8_t kPduIsLast = 1U << 2U;

struct CommonHeader {
  PduType type{};
  std::uint8_t flags = 0;
  std::uint8_t header_length = 0;
  std::uint8_t data_offset = 0;
  std::uint32_t pdu_length = 0;
};

// Of a connection request and its response.
struct ConnectionParameters {
  std::uint16_t format_version = 0;
  std::uint8_t data_alignment = 0;
  std::uint8_t digests = 0;
  std::uint32_t transfer_limit = 0;  // MAXR2T in the request, MAXH2CDATA in the response.
  std::array<std::byte, 112> reserved{};
};

enum class FatalError : std::uint16_t {
  kInvalidHeaderField = 1,
  kSequenceError = 2,
  kDataOutOfRange = 4,
  kDataLimitExceeded = 5,
  kUnsupportedParameter = 6,
};

struct Termination {
  FatalError error = FatalError::kInvalidHeaderField;
  std::array<std::byte, 14> reserved{};
};

// Of both kinds of data PDU, and of a transfer request.
struct DataHeader {
  std::uint16_t command_id = 0;
  std::uint16_t transfer_tag = 0;
  std::uint32_t offset = 0;
  std::uint32_t length = 0;
  std::uint32_t reserved = 0;
};

// Commands.

enum class AdminOpcode : std::uint8_t {
  kGetLogPage = 0x02,
  kIdentify = 0x06,
  kAbort = 0x08,
  kSetFeatures = 0x09,
  kGetFeatures = 0x0a,
  kRequestEvent = 0x0c,
  kKeepAlive = 0x18,
  kFabrics = 0x7f,
};

enum class IoOpcode : std::uint8_t {
  kFlush = 0x00,
  kWrite = 0x01,
  kRead = 0x02,
  kWriteZeroes = 0x08,
  kManageDataset = 0x09,
};

enum class FabricsType : std::uint8_t { kSetProperty = 0, kConnect = 1, kGetProperty = 4 };

enum class Property : std::uint32_t {
  kCapabilities = 0x00,   // CAP
  kVersion = 0x08,        // VS
  kConfiguration = 0x14,  // CC
  kStatus = 0x1c,         // CSTS
};

enum class IdentifyKind : std::uint8_t {  // CNS
  kNamespace = 0,
  kController = 1,
  kActiveNamespaces = 2,
  kNamespaceDescriptors = 3,
  kCommandSetNamespace = 5,
  kCommandSetController = 6,
};

enum class Feature : std::uint8_t {
  kQueueCount = 0x07,
  kEventConfiguration = 0x0b,
  kKeepAliveTimeout = 0x0f,
};

enum class LogPage : std::uint8_t {
  kErrors = 1,
  kHealth = 2,
  kFirmwareSlots = 3,
  kChangedNamespaces = 4,
};

inline constexpr std::uint32_t kVersion = 0x0001'0400;
inline constexpr std::uint32_t kConfigurationEnable = 1;
inline constexpr std::uint32_t kConfigurationShutdown = 0b11U << 14U;
inline constexpr std::uint32_t kNamespaceChangeEvents = 1U << 8U;
inline constexpr std::uint32_t kDeallocateAttribute = 1U << 2U;
inline constexpr std::uint16_t kAnyControllerId = 0xffff;
inline constexpr std::size_t kIdentifySize = 4096;

enum class SglType : std::uint8_t { kInCapsule = 0x01, kTransport = 0x5a };

struct SglDescriptor {
  std::uint64_t address = 0;
  std::uint32_t length = 0;
  std::array<std::byte, 3> reserved{};
  SglType type = SglType::kTransport;
};

inline constexpr std::uint8_t kCommandFused = 0b11;
inline constexpr std::uint8_t kCommandUsesSgl = 1U << 6U;

struct Command {
  std::uint8_t opcode = 0;
  std::uint8_t flags = kCommandUsesSgl;
  std::uint16_t id = 0;
  std::uint32_t namespace_id = 0;  // The low byte is the FabricsType of a fabrics command.
  std::array<std::byte, 16> reserved{};
  SglDescriptor data;
  std::uint32_t dword10 = 0;
  std::uint32_t dword11 = 0;
  std::uint32_t dword12 = 0;
  std::uint32_t dword13 = 0;
  std::uint32_t dword14 = 0;
  std::uint32_t dword15 = 0;

  [[nodiscard]] bool is_fabrics(FabricsType type) const {
    return AdminOpcode{opcode} == AdminOpcode::kFabrics &&
           static_cast<FabricsType>(namespace_id) == type;
  }
};

struct ConnectData {
  std::array<std::byte, 16> host_id{};
  std::uint16_t controller_id = kAnyControllerId;
  std::array<std::byte, 238> reserved{};
  std::array<char, 256> subsystem_nqn{};
  std::array<char, 256> host_nqn{};
  std::array<std::byte, 256> reserved_end{};
};

struct DatasetRange {
  std::uint32_t attributes = 0;
  std::uint32_t sector_count = 0;
  std::uint64_t first_sector = 0;
};
inline constexpr std::size_t kMaxDatasetSize = 256 * sizeof(DatasetRange);

// The high byte is the status code type.
enum class StatusCode : std::uint16_t {
  kSuccess = 0x000,
  kInvalidOpcode = 0x001,
  kInvalidField = 0x002,
  kInvalidNamespace = 0x00b,
  kSequenceError = 0x00c,
  kInvalidSglLength = 0x00f,
  kInvalidSglType = 0x011,
  kInvalidSglOffset = 0x016,
  kWriteProtected = 0x020,
  kOutOfRange = 0x080,
  kCapacityExceeded = 0x081,
  kReservationConflict = 0x083,
  kEventLimitExceeded = 0x105,
  kInvalidLogPage = 0x109,
  kIncompatibleFormat = 0x180,
  kControllerBusy = 0x181,
  kInvalidConnectParameter = 0x182,
  kInvalidHost = 0x184,
  kUnrecoveredReadError = 0x281,
  kAccessDenied = 0x286,
};

inline constexpr std::uint16_t kStatusDoNotRetry = 1U << 15U;

struct Completion {
  std::uint64_t result = 0;
  std::uint16_t queue_head = 0;
  std::uint16_t queue_id = 0;
  std::uint16_t command_id = 0;
  std::uint16_t status = 0;

  [[nodiscard]] StatusCode get_code() const {
    return static_cast<StatusCode>(static_cast<unsigned>(status) >> 1U & 0x7ffU);
  }
};

static_assert(sizeof(CommonHeader) == 8 && sizeof(ConnectionParameters) == 120 &&
              sizeof(Termination) == 16 && sizeof(DataHeader) == 16 && sizeof(Command) == 64 &&
              sizeof(ConnectData) == 1024 && sizeof(DatasetRange) == 16 &&
              sizeof(Completion) == 16);

}  // namespace catena::nvme
