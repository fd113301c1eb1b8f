#include "front_end/io_failure.h"

#include <cerrno>

namespace catena {

IoFailure describe_failure(const IoResult& result, Access access) {
  const auto get_cause = [&](std::string_view usual) {
    return result.cause.empty() ? usual : std::string_view(result.cause);
  };
  switch (result.status) {
    case IoStatus::kOutOfRange:
      return {access == Access::kWrite ? ENOSPC : EINVAL, "the range ends beyond the volume"};
    case IoStatus::kReadOnly:
      return {EPERM, "the volume is read-only"};
    case IoStatus::kNotOwner:
      return {EPERM, get_cause("this client is outdated")};
    case IoStatus::kRolledBack:
      return {EIO, "the volume has lost writes since this client opened it; restart the client"};
    case IoStatus::kNoSpace:
      return {ENOSPC, "a storage server of the volume is full"};
    case IoStatus::kDamaged:
      return {EIO, get_cause("every copy of a block is damaged")};
    case IoStatus::kDeleted:
      return {EIO, get_cause("the volume is deleted")};
    case IoStatus::kNoParent:
      return {EIO, "the parent of the clone no longer exists"};
    default:
      return {EINVAL, "the range is empty or not aligned to 512 bytes"};
  }
}

}  // namespace catena
