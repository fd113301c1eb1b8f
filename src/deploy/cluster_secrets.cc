#include "deploy/cluster_secrets.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

#include "base/assign_or_return.h"
#include "base/file.h"
#include "io/certificate_expiry.h"
#include "settings/schema.h"

namespace catena {
namespace {

constexpr std::string_view kSecretsFileName = "secrets.toml";
constexpr std::array<std::string_view, 3> kRotationStepNames = {"begin", "switch", "finish"};

std::string_view get_step_name(RotationStep step) {
  return kRotationStepNames.at(std::to_underlying(step));
}

Binding bind_secret(Secret& value) {
  return {.parse = [&value](const std::string& text) -> Status {
            CATENA_ASSIGN_OR_RETURN(value, parse_secret(text));
            return {};
          },
          .format = [&value] { return value == Secret{} ? "" : format_secret(value); }};
}

Binding bind_rotation_step(RotationStep& value) {
  return {.parse = [&value](const std::string& text) -> Status {
            CATENA_ASSIGN_OR_RETURN(value, parse_rotation_step(text));
            return {};
          },
          .format = [&value] { return std::string(get_step_name(value)); }};
}

Schema make_schema(ClusterSecrets& secrets) {
  return {.fields =
              {
                  {"cluster_id", bind_cluster_id(secrets.cluster_id), kRequired},
                  {"cluster_secret", bind_secret(secrets.cluster_secret), kRequired},
                  {"admin_token", bind_string(secrets.admin_token), kRequired},
                  {"rotation_step", bind_rotation_step(secrets.rotation_step)},
                  {"alternate_cluster_secret", bind_secret(secrets.alternate_cluster_secret)},
                  {"control_ca.certificate", bind_string(secrets.control_authority.certificate),
                   kRequired},
                  {"control_ca.private_key", bind_string(secrets.control_authority.private_key),
                   kRequired},
                  {"nbd_ca.certificate", bind_string(secrets.nbd_authority.certificate), kRequired},
                  {"nbd_ca.private_key", bind_string(secrets.nbd_authority.private_key), kRequired},
                  {"alternate_control_ca.certificate",
                   bind_string(secrets.alternate_control_authority.certificate)},
                  {"alternate_control_ca.private_key",
                   bind_string(secrets.alternate_control_authority.private_key)},
                  {"next_nbd_ca.certificate", bind_string(secrets.next_nbd_authority.certificate)},
                  {"next_nbd_ca.private_key", bind_string(secrets.next_nbd_authority.private_key)},
              },
          .value_arrays = {{"old_nbd_identities", &secrets.old_nbd_identities, bind_string}}};
}

Result<CertificateAuthority> create_authority(std::string_view purpose, std::uint64_t cluster_id,
                                              std::string private_key = generate_private_key()) {
  CATENA_ASSIGN_OR_RETURN(
      std::string certificate,
      create_authority_certificate(fmt::format("Catena {:016x} {} CA", cluster_id, purpose),
                                   private_key));
  return CertificateAuthority{.certificate = std::move(certificate),
                              .private_key = std::move(private_key)};
}

Result<ClusterSecrets> save_secrets(ClusterSecrets& secrets,
                                    const std::filesystem::path& directory) {
  CATENA_RETURN_IF_ERROR(write_file_durably(directory / kSecretsFileName,
                                            format_toml(make_schema(secrets)), kSecretFileMode));
  return load_cluster_secrets(directory);
}

Status advance_rotation(ClusterSecrets& secrets, RotationStep step) {
  const auto next_step = static_cast<RotationStep>((std::to_underlying(secrets.rotation_step) + 1) %
                                                   kRotationStepNames.size());
  if (step != next_step) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "key rotation step '{}' is out of order: expected '{}'", get_step_name(step),
                      get_step_name(next_step));
  }
  secrets.rotation_step = step;
  if (step == RotationStep::kBegin) {
    secrets.alternate_cluster_secret = generate_secret();
    CATENA_ASSIGN_OR_RETURN(secrets.alternate_control_authority,
                            create_authority("control", secrets.cluster_id));
  } else if (step == RotationStep::kSwitch) {
    std::swap(secrets.cluster_secret, secrets.alternate_cluster_secret);
    std::swap(secrets.control_authority, secrets.alternate_control_authority);
  } else {
    secrets.alternate_cluster_secret = {};
    secrets.alternate_control_authority = {};
  }
  return {};
}

Status advance_nbd_rotation(ClusterSecrets& secrets, const Rotation& rotation) {
  const bool has_begun = !secrets.next_nbd_authority.certificate.empty();
  if (rotation.nbd_step == RotationStep::kBegin && !has_begun) {
    secrets.old_nbd_identities = rotation.nbd_identities;
    CATENA_ASSIGN_OR_RETURN(secrets.next_nbd_authority,
                            create_authority("NBD", secrets.cluster_id));
  } else if (rotation.nbd_step == RotationStep::kFinish && has_begun) {
    secrets.nbd_authority = std::exchange(secrets.next_nbd_authority, {});
    secrets.old_nbd_identities.clear();
  }
  return {};
}

}  // namespace

Result<RotationStep> parse_rotation_step(std::string_view name) {
  const auto* position = std::ranges::find(kRotationStepNames, name);
  if (position == kRotationStepNames.end()) {
    return make_error(ErrorCode::kInvalidArgument, "unknown key rotation step '{}': expected {}",
                      name, fmt::join(kRotationStepNames, ", "));
  }
  return static_cast<RotationStep>(position - kRotationStepNames.begin());
}

Result<ClusterSecrets> load_cluster_secrets(const std::filesystem::path& directory) {
  ClusterSecrets secrets;
  CATENA_RETURN_IF_ERROR(load_toml_file(directory / kSecretsFileName, make_schema(secrets)));
  if (secrets.rotation_step != RotationStep::kFinish &&
      secrets.alternate_cluster_secret == Secret{}) {
    return make_error(
        ErrorCode::kCorruption, "{}: rotation_step '{}' requires alternate_cluster_secret",
        (directory / kSecretsFileName).string(), get_step_name(secrets.rotation_step));
  }
  return secrets;
}

Result<ClusterSecrets> create_cluster_secrets(const std::filesystem::path& directory) {
  ClusterSecrets secrets{.cluster_secret = generate_secret(),
                         .admin_token = format_secret(generate_secret())};
  std::memcpy(&secrets.cluster_id, generate_secret().data(), sizeof(secrets.cluster_id));
  CATENA_ASSIGN_OR_RETURN(secrets.control_authority,
                          create_authority("control", secrets.cluster_id));
  CATENA_ASSIGN_OR_RETURN(secrets.nbd_authority, create_authority("NBD", secrets.cluster_id));
  return save_secrets(secrets, directory);
}

Result<ClusterSecrets> renew_authorities(ClusterSecrets secrets,
                                         const std::filesystem::path& directory) {
  const double renewal_time =
      to_seconds((std::chrono::system_clock::now() + std::chrono::years(1)).time_since_epoch());
  bool is_renewed = false;
  for (const auto& [purpose, authority] :
       {std::pair{"control", &secrets.control_authority}, {"NBD", &secrets.nbd_authority}}) {
    if (const double expiry_time = find_certificate_expiry(authority->certificate);
        expiry_time != 0 && expiry_time < renewal_time) {
      CATENA_ASSIGN_OR_RETURN(
          *authority, create_authority(purpose, secrets.cluster_id, authority->private_key));
      is_renewed = true;
    }
  }
  return is_renewed ? save_secrets(secrets, directory) : secrets;
}

Result<ClusterSecrets> rotate_cluster_secrets(const std::filesystem::path& directory,
                                              const Rotation& rotation) {
  CATENA_ASSIGN_OR_RETURN(ClusterSecrets secrets, load_cluster_secrets(directory));
  if (rotation.key_step && rotation.key_step != secrets.rotation_step) {
    CATENA_RETURN_IF_ERROR(advance_rotation(secrets, *rotation.key_step));
  }
  CATENA_RETURN_IF_ERROR(advance_nbd_rotation(secrets, rotation));
  if (rotation.replaces_admin_token) {
    secrets.admin_token = format_secret(generate_secret());
  }
  return save_secrets(secrets, directory);
}

}  // namespace catena
