#include "nvme/identify.h"

#include <absl/strings/escaping.h>

#include <algorithm>

namespace catena::nvme {
namespace {

constexpr std::uint16_t kSectorsPerBlock = kBlockSize / kSectorSize;
// Transfer limits are powers of two of this.
constexpr std::size_t kPageSize = 4 * kKiB;
constexpr std::size_t kMaxWriteZeroesSize = 65536 * kSectorSize;
constexpr std::uint64_t kMinTransferSize = 2 * kPageSize;  // An MDTS of 0 means no limit.
constexpr double kMaxBacklogSeconds = 10;                  // A third of Linux's timeout.

// Zeroes, into which fields are written at the byte offsets of the specification.
class Structure {
 public:
  explicit Structure(std::size_t size) : buffer_(Buffer::allocate(size)) {
    std::ranges::fill(buffer_.get_bytes(), std::byte{0});
  }

  void set_bytes(std::size_t offset, ByteSpan bytes) {
    std::ranges::copy(bytes, buffer_.slice(offset, bytes.size()).data());
  }
  template <typename Value>
  void set_integer(std::size_t offset, std::type_identity_t<Value> value) {
    set_bytes(offset, get_object_bytes(value));
  }
  // Truncates `text`, or pads it with spaces.
  void set_text(std::size_t offset, std::size_t size, std::string text) {
    text.resize(size, ' ');
    set_bytes(offset, to_bytes(text));
  }
  [[nodiscard]] const Buffer& get_buffer() const { return buffer_; }

 private:
  Buffer buffer_;
};

void describe_controller(const ControllerIdentity& identity, Structure& data) {
  data.set_text(4, 20, absl::BytesToHexString(identity.uuid));  // SN
  data.set_text(24, 40, "Catena");                              // MN
  data.set_text(64, 8, "1");                                    // FR
  // CMIC: several controllers. Only then does Linux hold I/O across any number of reconnects.
  data.set_integer<std::uint8_t>(76, 0b10);
  data.set_integer<std::uint8_t>(
      77, std::countr_zero(identity.limits.transfer_size / kPageSize));  // MDTS
  data.set_integer<std::uint16_t>(78, identity.controller_id);
  data.set_integer<std::uint32_t>(80, kVersion);
  data.set_integer<std::uint32_t>(92, kNamespaceChangeEvents);  // OAES
  data.set_integer<std::uint32_t>(96, 1);                       // CTRATT: 128-bit host ids
  data.set_integer<std::uint8_t>(111, 1);                       // CNTRLTYPE: I/O controller
  data.set_integer<std::uint8_t>(260, 0b11);                    // FRMW: one read-only slot
  data.set_integer<std::uint8_t>(261, 0b100);                   // LPA: offsets in log pages
  data.set_integer<std::uint16_t>(320, 10);                     // KAS: 1 s
  data.set_integer<std::uint8_t>(512, 0x66);                    // SQES: 64 bytes
  data.set_integer<std::uint8_t>(513, 0x44);                    // CQES: 16 bytes
  data.set_integer<std::uint16_t>(514, kMaxQueueSize);          // MAXCMD
  data.set_integer<std::uint32_t>(516, kNamespaceId);           // NN
  data.set_integer<std::uint16_t>(520, 0b1100);  // ONCS: dataset management, write zeroes
  data.set_integer<std::uint8_t>(525, 0b100);    // VWC: no volatile cache
  data.set_integer<std::uint32_t>(536, 1U | 1U << 20U | 1U << 21U);  // SGLS: both SglTypes
  data.set_bytes(768, to_bytes(identity.subsystem_nqn));
  // IOCCSZ. Every write fits into its capsule, which saves it a round trip.
  data.set_integer<std::uint32_t>(1792, (sizeof(Command) + kMaxTransferSize) / 16);
  data.set_integer<std::uint32_t>(1796, sizeof(Completion) / 16);  // IORCSZ
  data.set_integer<std::uint8_t>(1803, 1);                         // MSDBD
}

void describe_namespace(const ControllerIdentity& identity, const proto::VolumeSpec& volume,
                        Structure& data) {
  for (const std::size_t offset : {0, 8, 16}) {  // NSZE, NCAP, NUSE
    data.set_integer<std::uint64_t>(offset, volume.size_bytes() / kSectorSize);
  }
  data.set_integer<std::uint8_t>(24, 1U << 4U);  // NSFEAT: has the preferred sizes below
  data.set_integer<std::uint8_t>(30, 1);         // NMIC: shared, which Linux needs as it does CMIC
  data.set_integer<std::uint8_t>(33, 0b1001);    // DLFEAT: deallocated sectors read as zero
  for (const std::size_t offset : {64, 66, 68, 70, 72}) {  // NPWG, NPWA, NPDG, NPDA, NOWS
    data.set_integer<std::uint16_t>(offset, kSectorsPerBlock - 1);
  }
  data.set_integer<std::uint8_t>(99, volume.is_read_only() ? 1 : 0);   // NSATTR
  data.set_bytes(104, to_bytes(identity.uuid));                        // NGUID
  data.set_integer<std::uint8_t>(130, std::countr_zero(kSectorSize));  // LBADS of format 0
}

void list_namespace_descriptors(const ControllerIdentity& identity, Structure& data) {
  std::size_t offset = 0;
  for (const std::uint8_t type : {2, 3}) {  // NGUID, UUID
    data.set_integer<std::uint8_t>(offset, type);
    data.set_integer<std::uint8_t>(offset + 1, identity.uuid.size());
    data.set_bytes(offset + 4, to_bytes(identity.uuid));
    offset += 4 + identity.uuid.size();
  }
}

}  // namespace

QueueLimits choose_queue_limits(const proto::VolumeSpec& volume) {
  // Returns how much of a limit each slot of a single queue gets, up to `max_share`.
  const auto get_slot_share = [](std::uint64_t limit, double max_share) {
    const double share = static_cast<double>(limit) * kMaxBacklogSeconds / kMaxQueueSize;
    return static_cast<std::uint64_t>(limit == 0 ? max_share : std::min(share, max_share));
  };
  const std::uint64_t byte_count =
      get_slot_share(volume.bandwidth_limit(), kMaxIoQueueCount * kMaxTransferSize);
  const std::uint64_t queue_count = std::min(byte_count / kMaxTransferSize,
                                             get_slot_share(volume.iops_limit(), kMaxIoQueueCount));
  return {static_cast<std::uint16_t>(std::max<std::uint64_t>(queue_count, 1)),
          static_cast<std::uint32_t>(std::bit_floor(
              std::clamp<std::uint64_t>(byte_count, kMinTransferSize, kMaxTransferSize)))};
}

std::optional<Buffer> encode_identify_data(IdentifyKind kind, std::uint32_t namespace_id,
                                           const ControllerIdentity& identity,
                                           const proto::VolumeSpec& volume) {
  Structure data(kIdentifySize);
  switch (kind) {
    case IdentifyKind::kNamespace:
      describe_namespace(identity, volume, data);
      break;
    case IdentifyKind::kController:
      describe_controller(identity, data);
      break;
    case IdentifyKind::kActiveNamespaces:
      data.set_integer<std::uint32_t>(0, namespace_id < kNamespaceId ? kNamespaceId : 0);
      break;
    case IdentifyKind::kNamespaceDescriptors:
      list_namespace_descriptors(identity, data);
      break;
    case IdentifyKind::kCommandSetNamespace:
      break;
    case IdentifyKind::kCommandSetController:
      data.set_integer<std::uint8_t>(1, std::countr_zero(kMaxWriteZeroesSize / kPageSize));  // WZSL
      break;
    default:
      return std::nullopt;
  }
  return data.get_buffer();
}

std::optional<Buffer> encode_log_page(LogPage page, std::uint64_t offset, std::size_t length,
                                      bool has_namespace_changed) {
  Structure data(kPageSize + length);
  switch (page) {
    case LogPage::kErrors:
      break;
    case LogPage::kHealth:
      data.set_integer<std::uint8_t>(3, 100);  // Available spare, in percent.
      break;
    case LogPage::kFirmwareSlots:
      data.set_integer<std::uint8_t>(0, 1);
      data.set_text(8, 8, "1");
      break;
    case LogPage::kChangedNamespaces:
      data.set_integer<std::uint32_t>(0, has_namespace_changed ? kNamespaceId : 0);
      break;
    default:
      return std::nullopt;
  }
  return data.get_buffer().slice(std::min<std::uint64_t>(offset, kPageSize), length);
}

}  // namespace catena::nvme
