#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

#include "base/error.h"
#include "deploy/certificates.h"
#include "io/credentials.h"
#include "settings/node_config.h"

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
};

Result<RotationStep> parse_rotation_step(std::string_view name);

// These keep the secrets in one file in the deployment's `directory`. Loading fails with kNotFound
// if there is none.
Result<ClusterSecrets> load_cluster_secrets(const std::filesystem::path& directory);
Result<ClusterSecrets> create_cluster_secrets(const std::filesystem::path& directory);
// Repeating the current step changes nothing, and skipping one fails.
Result<ClusterSecrets> rotate_cluster_secrets(const std::filesystem::path& directory,
                                              const Rotation& rotation);

// Returns the certificates of the trusted control CAs as PEM, the issuing one first.
std::string format_control_authorities(const ClusterSecrets& secrets);

// Returns the names, relative to its configuration file, of the credentials that `role` needs.
CredentialFiles get_credential_files(Role role);
// Writes those files to `directory`. Renews a certificate, and keeps its private key unless the CA
// has changed.
Status write_node_credentials(const ClusterSecrets& secrets, NodeId node, const std::string& host,
                              const std::filesystem::path& directory);
// Writes a client certificate for NBD, with the file names that QEMU and libnbd expect.
Status write_tenant_certificate(const ClusterSecrets& secrets, const std::string& identity,
                                const std::filesystem::path& directory);

}  // namespace catena
