#include "deploy/cluster_secrets.h"

#include <cstring>

#include "base/assign_or_return.h"
#include "base/file.h"
#include "settings/schema.h"

namespace catena {
namespace {

constexpr std::string_view kSecretsFileName = "secrets.toml";

Binding bind_secret(Secret& value) {
  return {.parse = [&value](const std::string& text) -> Status {
            CATENA_ASSIGN_OR_RETURN(value, parse_secret(text));
            return {};
          },
          .format = [&value] { return format_secret(value); }};
}

Schema make_schema(ClusterSecrets& secrets) {
  return {
      .fields = {
          {"cluster_id", bind_cluster_id(secrets.cluster_id), kRequired},
          {"cluster_secret", bind_secret(secrets.cluster_secret), kRequired},
          {"admin_token", bind_string(secrets.admin_token), kRequired},
          {"control_ca.certificate", bind_string(secrets.control_authority.certificate), kRequired},
          {"control_ca.private_key", bind_string(secrets.control_authority.private_key), kRequired},
          {"nbd_ca.certificate", bind_string(secrets.nbd_authority.certificate), kRequired},
          {"nbd_ca.private_key", bind_string(secrets.nbd_authority.private_key), kRequired},
      }};
}

Result<CertificateAuthority> create_authority(std::string_view purpose, std::uint64_t cluster_id) {
  CertificateAuthority authority{.private_key = generate_private_key()};
  CATENA_ASSIGN_OR_RETURN(
      authority.certificate,
      create_authority_certificate(fmt::format("Catena {:016x} {} CA", cluster_id, purpose),
                                   authority.private_key));
  return authority;
}

Status write_certificate_files(const CertificateAuthority& authority,
                               const CertificateSubject& subject, const CredentialFiles& files,
                               const std::filesystem::path& directory) {
  std::string private_key = read_file(directory / files.private_key_file).value_or("");
  if (private_key.empty()) {
    private_key = generate_private_key();
  }
  CATENA_ASSIGN_OR_RETURN(const std::string certificate,
                          issue_certificate(authority, subject, private_key));
  CATENA_RETURN_IF_ERROR(
      write_file(directory / files.private_key_file, private_key, kSecretFileMode));
  CATENA_RETURN_IF_ERROR(
      write_file(directory / files.certificate_file, certificate, kPublicFileMode));
  return write_file(directory / files.ca_file, authority.certificate + "\n", kPublicFileMode);
}

}  // namespace

Result<ClusterSecrets> load_cluster_secrets(const std::filesystem::path& directory) {
  ClusterSecrets secrets;
  CATENA_RETURN_IF_ERROR(load_toml_file(directory / kSecretsFileName, make_schema(secrets)));
  return secrets;
}

Result<ClusterSecrets> create_cluster_secrets(const std::filesystem::path& directory) {
  ClusterSecrets secrets{.cluster_secret = generate_secret(),
                         .admin_token = format_secret(generate_secret())};
  std::memcpy(&secrets.cluster_id, generate_secret().data(), sizeof(secrets.cluster_id));
  CATENA_ASSIGN_OR_RETURN(secrets.control_authority,
                          create_authority("control", secrets.cluster_id));
  CATENA_ASSIGN_OR_RETURN(secrets.nbd_authority, create_authority("NBD", secrets.cluster_id));
  CATENA_RETURN_IF_ERROR(write_file_durably(directory / kSecretsFileName,
                                            format_toml(make_schema(secrets)), kSecretFileMode));
  return load_cluster_secrets(directory);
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
  CATENA_RETURN_IF_ERROR(write_file(
      directory / files.node_key_file,
      format_secret(issue_node_secret(secrets.cluster_secret, node)) + "\n", kSecretFileMode));
  if (get_role(node) == Role::kStorage) {
    return {};
  }
  CertificateSubject subject{.common_name = format_node_id(node), .hosts = {host}};
  if (get_role(node) == Role::kGateway) {
    return write_certificate_files(secrets.nbd_authority, subject, files, directory);
  }
  subject.is_client = true;
  CATENA_RETURN_IF_ERROR(
      write_file(directory / files.admin_token_file, secrets.admin_token + "\n", kSecretFileMode));
  return write_certificate_files(secrets.control_authority, subject, files, directory);
}

Status write_tenant_certificate(const ClusterSecrets& secrets, const std::string& identity,
                                const std::filesystem::path& directory) {
  CATENA_RETURN_IF_ERROR(create_private_directory(directory));
  return write_certificate_files(secrets.nbd_authority,
                                 {.common_name = identity, .is_client = true},
                                 {.ca_file = "ca-cert.pem",
                                  .certificate_file = "client-cert.pem",
                                  .private_key_file = "client-key.pem"},
                                 directory);
}

}  // namespace catena
