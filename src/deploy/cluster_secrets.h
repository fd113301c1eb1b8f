#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

#include "base/error.h"
#include "deploy/certificates.h"
#include "io/credentials.h"
#include "settings/node_config.h"

namespace catena {

// Everything from which the credentials of a cluster are issued. No host holds all of it.
struct ClusterSecrets {
  std::uint64_t cluster_id = 0;
  Secret cluster_secret{};
  std::string admin_token;
  // etcd admits every client certificate of its CA, so gateways and tenants have another CA.
  CertificateAuthority control_authority;
  CertificateAuthority nbd_authority;
};

// These keep the secrets in one file in the deployment's `directory`. Loading fails with kNotFound
// if there is none.
Result<ClusterSecrets> load_cluster_secrets(const std::filesystem::path& directory);
Result<ClusterSecrets> create_cluster_secrets(const std::filesystem::path& directory);

// Returns the names, relative to its configuration file, of the credentials that `role` needs.
CredentialFiles get_credential_files(Role role);
// Writes those files to `directory`. Keeps an existing private key and renews its certificate.
Status write_node_credentials(const ClusterSecrets& secrets, NodeId node, const std::string& host,
                              const std::filesystem::path& directory);
// Writes a client certificate for NBD, with the file names that QEMU and libnbd expect.
Status write_tenant_certificate(const ClusterSecrets& secrets, const std::string& identity,
                                const std::filesystem::path& directory);

}  // namespace catena
