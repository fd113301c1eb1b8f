#pragma once

#include <string_view>

#include "config/common/admin_operation.h"
#include "config/metadata/metadata_state.h"

// A backup holds what a rebuild cannot get from the storage servers. It holds no chain, because an
// old one must never be restored.
namespace catena::config {

// In the order of the keys, so that a restore applies the revocations before the credentials.
inline constexpr std::string_view kBackupLabelsPrefix = "labels/";       // VolumeLabels by id.
inline constexpr std::string_view kBackupRevocationPrefix = "revoked/";  // The tenant by identity.
inline constexpr std::string_view kBackupSettingPrefix = "setting/";
inline constexpr std::string_view kBackupTenantPrefix = "tenant/";  // TenantRecord.

admin::Response get_backup_page(const MetadataState& committed,
                                const admin::BackupRequest& request);

}  // namespace catena::config
