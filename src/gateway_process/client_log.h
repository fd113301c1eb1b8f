#pragma once

#include <map>
#include <string>
#include <string_view>

#include "base/error.h"
#include "base/ids.h"
#include "gateway/client_record.pb.h"

namespace catena {

// The content of the file of clients, and its encoding as a sequence of checksummed entries. See
// docs/disk-format.md.
struct ClientLog {
  using Key = std::pair<VolumeId, std::uint32_t>;  // The volume and the client.

  // The host's clocks, in seconds.
  struct Clocks {
    std::string boot_id;
    double boot_time = 0;  // Since the boot.
    double unix_time = 0;
  };

  // Returns the content of a file that is created now.
  static ClientLog create(const Clocks& clocks);
  // Also imports the file of release 0.2.1. Ignores a last entry whose write was interrupted, and
  // fails with kCorruption if a running client may depend on a damaged one.
  static Result<ClientLog> decode(std::string_view bytes, const Clocks& clocks);
  // Returns the bytes to append to a file.
  static std::string encode_entry(const proto::ClientRecords& entry);

  // Returns a whole file, without the entries that later ones have replaced.
  [[nodiscard]] std::string encode() const;
  void apply_entry(const proto::ClientRecords& entry);

  proto::ClientRecords::Coverage coverage;
  std::uint32_t zone_format = 0;
  std::map<Key, proto::ClientRecord> records;
  std::map<VolumeId, proto::Volume> volumes;
};

}  // namespace catena
