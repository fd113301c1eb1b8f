#include "deploy/credential_files.h"

#include "base/assign_or_return.h"
#include "base/file.h"
#include "settings/socket_link.h"

namespace catena {
namespace {

std::string format_node_keys(const ClusterSecrets& secrets, NodeId node) {
  std::string text = format_secret(issue_node_secret(secrets.cluster_secret, node)) + "\n";
  if (secrets.rotation_step != RotationStep::kFinish) {
    text += format_secret(issue_node_secret(secrets.alternate_cluster_secret, node)) + "\n";
  }
  return text;
}

// Returns the node's existing key, or a new one if the CA has changed.
std::string get_node_private_key(const CertificateAuthority& authority,
                                 const CredentialFiles& files,
                                 const std::filesystem::path& directory) {
  const std::string private_key = read_file(directory / files.private_key_file).value_or("");
  const bool has_same_authority =
      read_file(directory / files.ca_file).value_or("").starts_with(authority.certificate);
  return private_key.empty() || !has_same_authority ? generate_private_key() : private_key;
}

// For a node, `trusted_authorities` starts with the certificate of `authority`.
Status write_certificate_files(const CertificateAuthority& authority,
                               const std::string& trusted_authorities,
                               const CertificateSubject& subject, const std::string& private_key,
                               const CredentialFiles& files,
                               const std::filesystem::path& directory) {
  CATENA_ASSIGN_OR_RETURN(const std::string certificate,
                          issue_certificate(authority, subject, private_key));
  CATENA_RETURN_IF_ERROR(
      write_file(directory / files.private_key_file, private_key, kSecretFileMode));
  CATENA_RETURN_IF_ERROR(
      write_file(directory / files.certificate_file, certificate, kPublicFileMode));
  return write_file(directory / files.ca_file, trusted_authorities + "\n", kPublicFileMode);
}

}  // namespace

std::string format_control_authorities(const ClusterSecrets& secrets) {
  const std::string& alternate = secrets.alternate_control_authority.certificate;
  return secrets.control_authority.certificate + (alternate.empty() ? "" : "\n" + alternate);
}

std::string format_nbd_authorities(const ClusterSecrets& secrets) {
  const std::string& next = secrets.next_nbd_authority.certificate;
  return secrets.nbd_authority.certificate + (next.empty() ? "" : "\n" + next);
}

CredentialFiles get_credential_files(Role role) {
  CredentialFiles files{.node_key_file = "node.key"};
  if (role != Role::kStorage) {
    files.ca_file = "ca.pem";
    files.certificate_file = "certificate.pem";
    files.private_key_file = "private-key.pem";
  }
  if (role == Role::kConfig) {
    files.admin_token_file = "admin.token";
  }
  return files;
}

Status write_node_credentials(const ClusterSecrets& secrets, NodeId node, const std::string& host,
                              const std::filesystem::path& directory) {
  const CredentialFiles files = get_credential_files(get_role(node));
  CATENA_RETURN_IF_ERROR(write_file(directory / files.node_key_file,
                                    format_node_keys(secrets, node), kSecretFileMode));
  if (get_role(node) == Role::kStorage) {
    return {};
  }
  CertificateSubject subject{.common_name = format_node_id(node), .hosts = {host}};
  if (get_role(node) == Role::kGateway) {
    subject.hosts.emplace_back(kTlsSocketHostName);
    return write_certificate_files(secrets.nbd_authority, format_nbd_authorities(secrets), subject,
                                   get_node_private_key(secrets.nbd_authority, files, directory),
                                   files, directory);
  }
  subject.is_client = true;
  CATENA_RETURN_IF_ERROR(
      write_file(directory / files.admin_token_file, secrets.admin_token + "\n", kSecretFileMode));
  return write_certificate_files(
      secrets.control_authority, format_control_authorities(secrets), subject,
      get_node_private_key(secrets.control_authority, files, directory), files, directory);
}

Status write_tenant_certificate(const ClusterSecrets& secrets, const std::string& identity,
                                const std::filesystem::path& directory) {
  CATENA_RETURN_IF_ERROR(create_private_directory(directory));
  const CertificateAuthority& authority = secrets.next_nbd_authority.certificate.empty()
                                              ? secrets.nbd_authority
                                              : secrets.next_nbd_authority;
  return write_certificate_files(authority, format_nbd_authorities(secrets),
                                 {.common_name = identity, .is_client = true},
                                 generate_private_key(),
                                 {.ca_file = "ca-cert.pem",
                                  .certificate_file = "client-cert.pem",
                                  .private_key_file = "client-key.pem"},
                                 directory);
}

}  // namespace catena
