#pragma once

#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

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
    double write_time = 0;  // Of the last entry of the file's copy; 0 without one.
  };

  // Returns the content of a file that is created now.
  static ClientLog create(const Clocks& clocks);
  // Also imports the file of release 0.2.1. Ignores a last entry whose write was interrupted. If
  // the file is damaged or an older copy, the result covers only the processes that start later.
  static ClientLog decode(std::string_view bytes, const Clocks& clocks);
  // Returns the bytes to append to a file.
  static std::string encode_entry(const proto::ClientRecords& entry);

  // Returns a whole file, without the entries that later ones have replaced.
  [[nodiscard]] std::string encode() const;
  void apply_entry(const proto::ClientRecords& entry);
  // Erases the released volumes that have neither a record nor a descendant that stays.
  void erase_unneeded_volumes();
  // Returns whether the saved credentials lack `update`, and it can be applied to them.
  [[nodiscard]] bool needs_update(const proto::GatewayUpdate::Credentials& update) const;
  [[nodiscard]] proto::GatewayUpdate::Credentials get_credentials() const;

  proto::ClientRecords::Coverage coverage;
  std::uint32_t zone_format = 0;
  std::map<Key, proto::ClientRecord> records;
  std::map<VolumeId, proto::Volume> volumes;
  std::set<VolumeId> released_volumes;
  std::uint64_t credentials_revision = 0;
  std::map<std::string, std::vector<proto::TenantCredential>> credentials;  // By tenant.

  // These describe the decoded file, and are not encoded.
  std::string defect;  // Why it may lack entries, such as "is damaged"; empty if it is complete.
  // Such a release writes no copy, so the file may be newer although it has no write_time.
  bool is_from_earlier_release = false;
};

}  // namespace catena
