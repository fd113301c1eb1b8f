#pragma once

// The NBD protocol with fixed newstyle negotiation. The structures are sent as they are laid out in
// memory: big-endian and without padding.

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <string_view>
#include <type_traits>
#include <utility>

#include "base/block.h"

namespace catena::nbd {

// An integer or enumeration in network byte order, with an alignment of 1.
template <typename Value>
class BigEndian {
 public:
  constexpr BigEndian() = default;
  // NOLINTNEXTLINE(google-explicit-constructor)
  constexpr BigEndian(Value value) : bytes_(std::bit_cast<Bytes>(swap_bytes(value))) {}

  [[nodiscard]] constexpr Value get() const { return swap_bytes(std::bit_cast<Value>(bytes_)); }

 private:
  using Bytes = std::array<std::byte, sizeof(Value)>;
  static_assert(std::endian::native == std::endian::little);

  static constexpr Value swap_bytes(Value value) {
    if constexpr (std::is_enum_v<Value>) {
      return Value{std::byteswap(std::to_underlying(value))};
    } else {
      return std::byteswap(value);
    }
  }

  Bytes bytes_{};
};

inline constexpr std::uint16_t kDefaultPort = 10809;
inline constexpr std::size_t kMaxStringSize = 4096;
inline constexpr std::size_t kMaxPayloadSize = 32 * kMiB;

// Negotiation.

inline constexpr std::uint64_t kGreetingMagic = 0x4e42444d41474943;  // "NBDMAGIC"
inline constexpr std::uint64_t kOptionMagic = 0x49484156454f5054;    // "IHAVEOPT"
inline constexpr std::uint64_t kOptionReplyMagic = 0x3e889045565a9;

// Bits of Greeting::flags, and of the 32-bit client flags that answer it.
inline constexpr std::uint16_t kHandshakeFixedNewstyle = 1U << 0U;
inline constexpr std::uint16_t kHandshakeNoZeroes = 1U << 1U;

// Bits of ExportDescription::flags.
inline constexpr std::uint16_t kExportHasFlags = 1U << 0U;
inline constexpr std::uint16_t kExportReadOnly = 1U << 1U;
inline constexpr std::uint16_t kExportSendFlush = 1U << 2U;
inline constexpr std::uint16_t kExportSendFua = 1U << 3U;
inline constexpr std::uint16_t kExportSendTrim = 1U << 5U;
inline constexpr std::uint16_t kExportSendWriteZeroes = 1U << 6U;
inline constexpr std::uint16_t kExportSendDontFragment = 1U << 7U;
inline constexpr std::uint16_t kExportCanMultiConnection = 1U << 8U;
inline constexpr std::uint16_t kExportSendCache = 1U << 10U;
inline constexpr std::uint16_t kExportSendFastZero = 1U << 11U;

// Zero bytes after the reply to Option::kExportName, unless the client set kHandshakeNoZeroes.
inline constexpr std::size_t kExportNamePaddingSize = 124;
inline constexpr std::string_view kAllocationContext = "base:allocation";
inline constexpr std::string_view kDirtyBitmapPrefix = "qemu:dirty-bitmap:";

enum class Option : std::uint32_t {
  kExportName = 1,
  kAbort = 2,
  kList = 3,
  kStartTls = 5,
  kInfo = 6,
  kGo = 7,
  kStructuredReply = 8,
  kListMetaContext = 9,
  kSetMetaContext = 10,
};

inline constexpr std::uint32_t kOptionErrorBit = 1U << 31U;

enum class OptionReplyType : std::uint32_t {
  kAck = 1,
  kServer = 2,
  kInfo = 3,
  kMetaContext = 4,
  kUnsupported = kOptionErrorBit | 1U,
  kPolicy = kOptionErrorBit | 2U,
  kInvalid = kOptionErrorBit | 3U,
  kTlsRequired = kOptionErrorBit | 5U,
  kUnknownExport = kOptionErrorBit | 6U,
  kTooBig = kOptionErrorBit | 9U,
};

enum class InfoType : std::uint16_t { kExport = 0, kBlockSize = 3 };

struct Greeting {
  BigEndian<std::uint64_t> magic = kGreetingMagic;
  BigEndian<std::uint64_t> option_magic = kOptionMagic;
  BigEndian<std::uint16_t> flags;
};

struct OptionHeader {
  BigEndian<std::uint64_t> magic = kOptionMagic;
  BigEndian<Option> option;
  BigEndian<std::uint32_t> length;
};

struct OptionReplyHeader {
  BigEndian<std::uint64_t> magic = kOptionReplyMagic;
  BigEndian<Option> option;
  BigEndian<OptionReplyType> type;
  BigEndian<std::uint32_t> length;
};

struct ExportDescription {
  BigEndian<std::uint64_t> size;
  BigEndian<std::uint16_t> flags;
};

struct ExportInfo {
  BigEndian<InfoType> type = InfoType::kExport;
  ExportDescription description;
};

struct BlockSizeInfo {
  BigEndian<InfoType> type = InfoType::kBlockSize;
  BigEndian<std::uint32_t> minimum;
  BigEndian<std::uint32_t> preferred;
  BigEndian<std::uint32_t> maximum;
};

// Transmission.

inline constexpr std::uint32_t kRequestMagic = 0x25609513;
inline constexpr std::uint32_t kSimpleReplyMagic = 0x67446698;
inline constexpr std::uint32_t kChunkMagic = 0x668e33ef;

enum class Command : std::uint16_t {
  kRead = 0,
  kWrite = 1,
  kDisconnect = 2,
  kFlush = 3,
  kTrim = 4,
  kCache = 5,
  kWriteZeroes = 6,
  kBlockStatus = 7,
};

// Bits of Request::flags.
inline constexpr std::uint16_t kCommandFua = 1U << 0U;
inline constexpr std::uint16_t kCommandNoHole = 1U << 1U;
inline constexpr std::uint16_t kCommandDontFragment = 1U << 2U;
inline constexpr std::uint16_t kCommandRequestOne = 1U << 3U;
inline constexpr std::uint16_t kCommandFastZero = 1U << 4U;

// The values of errno on Linux.
enum class ErrorNumber : std::uint32_t {
  kNone = 0,
  kPermission = 1,
  kIo = 5,
  kInvalid = 22,
  kNoSpace = 28,
  kNotSupported = 95,
};

inline constexpr std::uint16_t kChunkDone = 1U << 0U;  // Bit of ChunkHeader::flags.

enum class ChunkType : std::uint16_t {
  kNone = 0,
  kOffsetData = 1,
  kBlockStatus = 5,
  kError = 32769,
};

// Bits of Extent::flags.
inline constexpr std::uint32_t kExtentHole = 1U << 0U;
inline constexpr std::uint32_t kExtentZero = 1U << 1U;
inline constexpr std::uint32_t kExtentDirty = 1U << 0U;  // In a dirty bitmap.

struct Request {
  BigEndian<std::uint32_t> magic = kRequestMagic;
  BigEndian<std::uint16_t> flags;
  BigEndian<Command> command;
  BigEndian<std::uint64_t> cookie;
  BigEndian<std::uint64_t> offset;
  BigEndian<std::uint32_t> length;
};

struct SimpleReply {
  BigEndian<std::uint32_t> magic = kSimpleReplyMagic;
  BigEndian<ErrorNumber> error;
  BigEndian<std::uint64_t> cookie;
};

struct ChunkHeader {
  BigEndian<std::uint32_t> magic = kChunkMagic;
  BigEndian<std::uint16_t> flags;
  BigEndian<ChunkType> type;
  BigEndian<std::uint64_t> cookie;
  BigEndian<std::uint32_t> length;
};

struct Extent {
  BigEndian<std::uint32_t> length;
  BigEndian<std::uint32_t> flags;
};

static_assert(sizeof(Greeting) == 18 && sizeof(OptionHeader) == 16);
static_assert(sizeof(OptionReplyHeader) == 20 && sizeof(ExportInfo) == 12);
static_assert(sizeof(Request) == 28 && sizeof(SimpleReply) == 16 && sizeof(ChunkHeader) == 20);

}  // namespace catena::nbd
