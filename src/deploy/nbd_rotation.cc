#include "deploy/nbd_rotation.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "admin/admin_client.h"
#include "base/assign_or_return.h"
#include "deploy/deployment.h"

namespace catena {
namespace {

// Stands for every credential after a forced beginning. It is no valid identity.
constexpr std::string_view kAnyIdentity = "*";
constexpr std::size_t kMaxListedCount = 20;

// Certificates are issued offline, also for a credential that has a pre-shared key.
Result<std::vector<std::string>> list_identities(const std::filesystem::path& directory) {
  CATENA_ASSIGN_OR_RETURN(const ClusterConfig cluster,
                          load_cluster_config(directory / kClusterFileName));
  CATENA_ASSIGN_OR_RETURN(AdminClient client, AdminClient::create(cluster));
  admin::Request request;
  request.mutable_list_credentials();
  CATENA_ASSIGN_OR_RETURN(const admin::Response response, client.call(request));
  std::vector<std::string> identities;
  for (const admin::CredentialInfo& credential : response.credential_list().credentials()) {
    identities.push_back(credential.identity());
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
    rotation.nbd_identities = {std::string(kAnyIdentity)};
    return {};
  }
  CATENA_ASSIGN_OR_RETURN(rotation.nbd_identities, list_identities(directory));
  if (rotation.nbd_step != RotationStep::kFinish) {
    return {};
  }
  CATENA_ASSIGN_OR_RETURN(const ClusterSecrets secrets, load_cluster_secrets(directory));
  const std::set<std::string, std::less<>> recorded(secrets.old_nbd_identities.begin(),
                                                    secrets.old_nbd_identities.end());
  const bool was_forced = recorded.contains(kAnyIdentity);
  std::vector<std::string> old_identities;
  std::ranges::copy_if(
      rotation.nbd_identities, std::back_inserter(old_identities),
      [&](const std::string& identity) { return was_forced || recorded.contains(identity); });
  if (!old_identities.empty()) {
    const std::size_t count = old_identities.size();
    old_identities.resize(std::min(count, kMaxListedCount));
    return make_error(
        ErrorCode::kFailedPrecondition,
        "credential '{}'{} {} older than the new NBD CA, so a client with its "
        "certificate could not reconnect; rotate and revoke it, or use --force if no "
        "client has such a certificate",
        fmt::join(old_identities, "', '"),
        count > kMaxListedCount ? fmt::format(" and {} more", count - kMaxListedCount) : "",
        was_forced ? "may be" : "is");
  }
  return {};
}

}  // namespace catena
