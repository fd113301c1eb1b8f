#include "config/api/metadata_restore.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>

#include "base/assign_or_return.h"
#include "config/api/admin_servers.h"
#include "config/api/admin_tenants.h"
#include "config/common/volume_labels.h"
#include "config/status/metadata_backup.h"

namespace catena::config {
namespace {

std::unexpected<Error> make_damage_error(const std::string& name) {
  return make_error(ErrorCode::kInvalidArgument, "the backup's record {} is damaged",
                    quote_text(name));
}

// These return whether they have changed anything.

Result<bool> restore_labels(const AdminContext& context, const std::string& name,
                            const std::string& value) {
  std::uint64_t id = 0;
  proto::VolumeLabels labels;
  if (!absl::SimpleAtoi(name, &id) || !labels.ParseFromString(value)) {
    return make_damage_error(name);
  }
  CATENA_ASSIGN_OR_RETURN(*labels.mutable_entries(), change_labels({}, labels.entries(), {}));
  const proto::VolumeRecord* volume = context.catalog.find_volume(VolumeId{id});
  if (volume == nullptr || volume->volume().is_deleted() || volume->has_labels()) {
    return false;
  }
  context.catalog.change_volume(
      VolumeId{id}, VolumeWrite::kPrompt,
      [&](proto::VolumeRecord& record) { *record.mutable_labels() = labels; });
  return true;
}

Result<bool> restore_revocation(const AdminContext& context, const std::string& identity,
                                const std::string& tenant) {
  CATENA_RETURN_IF_ERROR(validate_name("credential", identity));
  // An active one was created again, or resumed, after the rebuild. It may have clients.
  if (context.catalog.get_revocations().contains(identity) ||
      is_active_credential(context.catalog, identity)) {
    return false;
  }
  admin::CredentialName request;
  request.set_identity(identity);
  if (!revoke_credential(context.catalog, request)) {
    context.catalog.write_revocation(identity, validate_name("tenant", tenant) ? tenant : "");
  }
  return true;
}

Result<bool> restore_setting(const AdminContext& context, const std::string& key,
                             const std::string& value) {
  if (context.catalog.get_cluster().settings().contains(key)) {
    return false;
  }
  CATENA_RETURN_IF_ERROR(set_setting(context, key, value));
  return true;
}

Result<bool> restore_tenant(const AdminContext& context, const std::string& name,
                            const std::string& value) {
  proto::TenantRecord saved;
  if (!saved.ParseFromString(value) || saved.name() != name) {
    return make_damage_error(name);
  }
  return merge_saved_tenant(context.catalog, saved);
}

}  // namespace

AdminResult restore_record(const AdminContext& context, const admin::RestoreRequest& request) {
  // Without a loss, it could only bring back what an operator has removed.
  if (context.catalog.get_cluster().rebuild_time() == 0) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the config store has lost nothing; a restore follows `catena config "
                      "rebuild`");
  }
  std::string value;
  if (!absl::Base64Unescape(request.value(), &value)) {
    return make_damage_error(request.key());
  }
  for (const auto& [prefix, restore] : {std::pair{kBackupLabelsPrefix, &restore_labels},
                                        {kBackupRevocationPrefix, &restore_revocation},
                                        {kBackupSettingPrefix, &restore_setting},
                                        {kBackupTenantPrefix, &restore_tenant}}) {
    if (request.key().starts_with(prefix)) {
      CATENA_ASSIGN_OR_RETURN(const bool is_changed,
                              restore(context, request.key().substr(prefix.size()), value));
      admin::Response response;
      response.mutable_restored()->set_is_changed(is_changed);
      return response;
    }
  }
  return make_damage_error(request.key());
}

}  // namespace catena::config
