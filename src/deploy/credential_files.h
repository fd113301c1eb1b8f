#pragma once

#include <filesystem>
#include <string>

#include "base/error.h"
#include "deploy/cluster_secrets.h"
#include "settings/node_config.h"

// The keys and certificates that one node or tenant gets from the secrets of a cluster.
namespace catena {

// Returns the certificates of the trusted control CAs as PEM, the issuing one first.
std::string format_control_authorities(const ClusterSecrets& secrets);
std::string format_nbd_authorities(const ClusterSecrets& secrets);

// Returns the names, relative to its configuration file, of the credentials that `role` needs.
CredentialFiles get_credential_files(Role role);
// Writes those files to `directory`. Renews a certificate, and keeps its private key unless the CA
// has changed.
Status write_node_credentials(const ClusterSecrets& secrets, NodeId node, const std::string& host,
                              const std::filesystem::path& directory);
// Writes a client certificate for NBD, with the file names that QEMU and libnbd expect. It has a
// new private key, because a key in `directory` may be known to another identity.
Status write_tenant_certificate(const ClusterSecrets& secrets, const std::string& identity,
                                const std::filesystem::path& directory);

}  // namespace catena
