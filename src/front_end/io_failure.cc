#include "front_end/io_failure.h"

#include <cerrno>

namespace catena {

IoFailure describe_failure(const IoResult& result, Access access) {
  switch (result.status) {
    case IoStatus::kOutOfRange:
      return {access == Access::kWrite ? ENOSPC : EINVAL, "the range ends beyond the volume"};
    case IoStatus::kReadOnly:
      return {EPERM, "the volume is read-only"};
    case IoStatus::kNotOwner:
      return {EPERM, result.cause};
    case IoStatus::kRolledBack:
      return {EIO, "the volume has lost writes since this client opened it; restart the client"};
    case IoStatus::kNoSpace:
      return {ENOSPC, "a storage server of the volume is full"};
    case IoStatus::kDamaged:
      return {EIO, "every copy of a block is damaged"};
    case IoStatus::kDeleted:
      return {EIO, "the volume is deleted"};
    default:
      return {EINVAL, "the range is empty or not aligned to 512 bytes"};
  }
}

}  // namespace catena
