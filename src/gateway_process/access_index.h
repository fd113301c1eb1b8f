#pragma once

#include <filesystem>
#include <vector>

#include "gateway/client_store.h"

namespace catena {

// Tells the other gateways of the host which processes have read or written a volume. Each entry is
// an empty file in the runtime directory, VOLUME/RECORD,NUMBER,INDEX,PROGRAM,LAYOUT, so a search
// does not depend on the number of volumes. The functions do not wait for a disk.
class AccessIndex {
 public:
  explicit AccessIndex(std::filesystem::path runtime_directory)
      : directory_(std::move(runtime_directory)) {}

  // Has no effect on a record that has ended or has no first access. One thread calls these two.
  Status add_record(const proto::ClientRecord& record) const;
  void erase_record(const proto::ClientRecord& record) const;
  // Like erase_record, but keeps the volume's directory, and is therefore thread-safe.
  void erase_entries(const proto::ClientRecord& record) const;
  // See ClientStore::find_other_accesses. Thread-safe.
  [[nodiscard]] Result<std::vector<ClientStore::Access>> find_other_accesses(
      const proto::ClientRecord& record) const;

 private:
  std::filesystem::path directory_;
};

}  // namespace catena
