#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"
#include "deploy/certificates.h"
#include "io/credentials.h"

namespace catena {

// The steps that replace the cluster secret and the control CA. Nodes that are one step apart can
// connect to each other.
enum class RotationStep : std::uint8_t {
  kBegin,   // Nodes use the old keys, and also trust the new ones.
  kSwitch,  // Nodes use the new keys, and also trust the old ones.
  kFinish,  // Nodes know only one set of keys.
};

struct Rotation {
  std::optional<RotationStep> key_step;
  bool replaces_admin_token = false;
  std::optional<RotationStep> nbd_step;  // kBegin or kFinish.
  std::vector<std::string>
      nbd_identities;  // For kBegin: the credentials that may have certificates.
};

// Everything from which the credentials of a cluster are issued. No host holds all of it.
struct ClusterSecrets {
  std::uint64_t cluster_id = 0;
  Secret cluster_secret{};
  std::string admin_token;
  // etcd admits every client certificate of its CA, so gateways and tenants have another CA.
  CertificateAuthority control_authority;
  CertificateAuthority nbd_authority;

  RotationStep rotation_step = RotationStep::kFinish;
  // The keys that are trusted but not used. Unset at kFinish.
  Secret alternate_cluster_secret{};
  CertificateAuthority alternate_control_authority;

  // Between the two steps of its rotation, this CA signs tenants' certificates and both are
  // trusted. Gateways keep certificates of the old one, the only one that a running QEMU has
  // loaded.
  CertificateAuthority next_nbd_authority;
  std::vector<std::string> old_nbd_identities;  // Their certificates may be from the old CA.
};

Result<RotationStep> parse_rotation_step(std::string_view name);

// These keep the secrets in one file in the deployment's `directory`. Loading fails with kNotFound
// if there is none.
Result<ClusterSecrets> load_cluster_secrets(const std::filesystem::path& directory);
Result<ClusterSecrets> create_cluster_secrets(const std::filesystem::path& directory);
// Extends each CA that expires within a year. It keeps its name and key, so the certificates that
// it has issued stay valid.
Result<ClusterSecrets> renew_authorities(ClusterSecrets secrets,
                                         const std::filesystem::path& directory);
// Repeating the current step changes nothing, and skipping one fails.
Result<ClusterSecrets> rotate_cluster_secrets(const std::filesystem::path& directory,
                                              const Rotation& rotation);

}  // namespace catena
