#pragma once

#include "admin/admin_client.h"
#include "wire/export_name.h"

namespace catena {

// Fails unless `text` has the form VOLUME@NAME.
Result<SnapshotName> parse_snapshot_argument(const std::string& text);
Result<admin::SnapshotList> list_snapshots(AdminClient& client, const std::string& volume);
Result<const admin::SnapshotInfo*> find_listed_snapshot(const admin::SnapshotList& list,
                                                        const SnapshotName& name);

}  // namespace catena
