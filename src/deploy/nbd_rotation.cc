#include "deploy/nbd_rotation.h"

#include <algorithm>

#include "admin/admin_client.h"
#include "base/assign_or_return.h"
#include "deploy/deployment.h"

namespace catena {
namespace {

// A credential with a pre-shared key does not need a certificate.
Result<std::vector<std::string>> list_certificate_identities(
    const std::filesystem::path& directory) {
  CATENA_ASSIGN_OR_RETURN(const ClusterConfig cluster,
                          load_cluster_config(directory / kClusterFileName));
  CATENA_ASSIGN_OR_RETURN(AdminClient client, AdminClient::create(cluster));
  admin::Request request;
  request.mutable_list_credentials();
  CATENA_ASSIGN_OR_RETURN(const admin::Response response, client.call(request));
  std::vector<std::string> identities;
  for (const admin::CredentialInfo& credential : response.credential_list().credentials()) {
    if (!credential.has_pre_shared_key()) {
      identities.push_back(credential.identity());
    }
  }
  return identities;
}

}  // namespace

Status plan_nbd_rotation(const std::filesystem::path& directory, std::string_view step_name,
                         bool is_forced, Rotation& rotation) {
  if (step_name != "begin" && step_name != "finish") {
    return make_error(ErrorCode::kInvalidArgument,
                      "unknown NBD CA rotation step '{}': expected begin or finish", step_name);
  }
  CATENA_ASSIGN_OR_RETURN(rotation.nbd_step, parse_rotation_step(step_name));
  if (is_forced) {
    return {};
  }
  CATENA_ASSIGN_OR_RETURN(rotation.nbd_identities, list_certificate_identities(directory));
  CATENA_ASSIGN_OR_RETURN(const ClusterSecrets secrets, load_cluster_secrets(directory));
  const auto old_identity =
      std::ranges::find_first_of(rotation.nbd_identities, secrets.old_nbd_identities);
  if (rotation.nbd_step == RotationStep::kFinish && old_identity != rotation.nbd_identities.end()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "credential '{}' is older than the new NBD CA, so its clients could not "
                      "reconnect; rotate and revoke it, or use --force",
                      *old_identity);
  }
  return {};
}

}  // namespace catena
