#include <algorithm>
#include <filesystem>

#include "admin/command_support.h"
#include "base/assign_or_return.h"
#include "base/file.h"
#include "base/units.h"
#include "io/credentials.h"

namespace catena {
namespace {

constexpr const char* kTenantHelp = "Name of the tenant";

Result<admin::TenantList> fetch_tenants(AdminClient& client) {
  admin::Request request;
  request.mutable_list_tenants();
  CATENA_ASSIGN_OR_RETURN(admin::Response response, client.call(request));
  return std::move(*response.mutable_tenant_list());
}

std::string format_quota(const admin::TenantInfo& tenant) {
  return tenant.quota_bytes() == 0 ? "unlimited" : format_size(tenant.quota_bytes());
}

Status list_tenants(const CommandContext& context, admin::Request& request) {
  request.mutable_list_tenants();
  CATENA_ASSIGN_OR_RETURN(const admin::Response response, context.client.read(request));
  JsonListPrinter json;
  std::vector<TableRow> rows{{"NAME", "VOLUMES", "PROVISIONED", "QUOTA", "CREDENTIALS"}};
  for (const admin::TenantInfo& tenant : response.tenant_list().tenants()) {
    json.add_element(tenant);
    rows.push_back({tenant.name(), std::to_string(tenant.volume_count()),
                    format_size(tenant.provisioned_bytes()), format_quota(tenant),
                    join_names(tenant.credentials())});
  }
  context.is_json ? json.print() : print_table(rows);
  return {};
}

// The API has one operation for both cases. The check keeps a mistyped name from creating a tenant
// or from replacing the quota of another.
Status set_tenant(const CommandContext& context, const admin::Request& request, bool is_new) {
  const std::string& name = request.set_tenant().name();
  CATENA_ASSIGN_OR_RETURN(const admin::TenantList list, fetch_tenants(context.client));
  if (is_new == (std::ranges::count(list.tenants(), name, &admin::TenantInfo::name) > 0)) {
    return is_new ? make_error(ErrorCode::kAlreadyExists, "tenant \"{}\" already exists", name)
                  : make_error(ErrorCode::kNotFound, "unknown tenant \"{}\"", name);
  }
  CATENA_ASSIGN_OR_RETURN(const admin::Response response, context.client.call(request));
  context.report(response, fmt::format("{} tenant {} (quota: {})", is_new ? "Created" : "Updated",
                                       name, format_quota(response.tenant())));
  return {};
}

void add_set_command(CLI::App& group, bool is_new) {
  const AdminCommand command(group, is_new ? "create" : "update",
                             is_new ? "Create a tenant" : "Change the quota of a tenant");
  auto* tenant = command.request->mutable_set_tenant();
  command.add_argument("name", tenant->mutable_name(), kTenantHelp);
  command
      .add_size_option(
          "--quota", [=](std::uint64_t value) { tenant->set_quota_bytes(value); },
          "Limit on the sum of its volumes' sizes and its snapshots' data; 0 is unlimited")
      ->required(!is_new);
  command.set_action([is_new](const CommandContext& context, admin::Request& request) {
    return set_tenant(context, request, is_new);
  });
}

void add_delete_command(CLI::App& group) {
  const AdminCommand command(group, "delete", "Delete a tenant that has no volumes");
  command.add_argument("name", command.request->mutable_delete_tenant()->mutable_name(),
                       kTenantHelp);
  command.set_printer([](const admin::Request& request, const auto&) {
    fmt::print("Deleted tenant {}\n", request.delete_tenant().name());
  });
}

// The key is written first, so that the cluster never holds a key that the operator lacks.
Status create_credential(const CommandContext& context, admin::Request& request,
                         const std::filesystem::path& key_file) {
  admin::AddCredentialRequest& credential = *request.mutable_add_credential();
  std::error_code ignored;
  if (!key_file.empty()) {
    if (exists(std::filesystem::symlink_status(key_file, ignored))) {
      return make_error(ErrorCode::kAlreadyExists, "{} already exists", key_file.string());
    }
    credential.set_pre_shared_key(format_secret(generate_secret()));
    CATENA_RETURN_IF_ERROR(write_file_durably(
        key_file, fmt::format("{}:{}\n", credential.identity(), credential.pre_shared_key()),
        kSecretFileMode));
  }
  const Result<admin::Response> response = context.client.call(request);
  if (!response) {
    if (!may_have_effect(response.error())) {
      std::filesystem::remove(key_file, ignored);
    }
    return std::unexpected(response.error());
  }
  context.report(
      *response,
      fmt::format(
          "Created credential {} of tenant {}; {}", credential.identity(), credential.tenant(),
          key_file.empty()
              ? fmt::format("issue its certificate with `catena tenant certificate {} --dir DIR`",
                            credential.identity())
              : "its key is in " + key_file.string()));
  return {};
}

void add_create_credential_command(CLI::App& group) {
  const AdminCommand command(group, "create", "Let an NBD client open a tenant's volumes over TLS");
  auto* credential = command.request->mutable_add_credential();
  command.add_argument("identity", credential->mutable_identity(),
                       "The PSK user name, and the common name of an X.509 certificate");
  command.add_argument("--tenant", credential->mutable_tenant(), kTenantHelp);
  const auto key_file = std::make_shared<std::string>();
  command.app
      .add_option("--psk-file", *key_file,
                  "Write a new pre-shared key here, for QEMU (keys.psk) or libnbd")
      ->type_name("FILE");
  command.set_action([key_file](const CommandContext& context, admin::Request& request) {
    return create_credential(context, request, *key_file);
  });
}

Status list_credentials(const CommandContext& context, admin::Request& request) {
  request.mutable_list_credentials();
  CATENA_ASSIGN_OR_RETURN(const admin::Response response, context.client.read(request));
  JsonListPrinter json;
  std::vector<TableRow> rows{{"IDENTITY", "TENANT", "STATE", "CLIENTS", "GATEWAYS", "VOLUMES"}};
  for (const admin::CredentialInfo& credential : response.credential_list().credentials()) {
    json.add_element(credential);
    rows.push_back(
        {credential.identity(), credential.tenant(), credential.state(),
         context.client.get_staleness() ? "?" : std::to_string(credential.client_count()),
         join_names(credential.gateways()), join_names(credential.volumes())});
  }
  context.is_json ? json.print() : print_table(rows);
  return {};
}

void add_revoke_command(CLI::App& group) {
  const AdminCommand command(group, "revoke", "Revoke a credential for good");
  auto* revoke = command.request->mutable_revoke_credential();
  command.add_argument("identity", revoke->mutable_identity(), "Identity of the credential");
  command.app.add_flag_callback(
      "--force", [=] { revoke->set_force(true); },
      "Also if it has clients, which are disconnected and cannot reconnect");
  command.set_printer(
      [=](const auto&, const auto&) { fmt::print("Revoked credential {}\n", revoke->identity()); });
}

void add_resume_command(CLI::App& group) {
  const AdminCommand command(group, "resume",
                             "Accept a credential again that `catena config rebuild` suspended");
  auto* resume = command.request->mutable_resume_credentials();
  command.app.add_option("identity", *resume->mutable_identity(), "Identity of the credential");
  command.app.add_flag_callback(
      "--all", [=] { resume->set_all(true); },
      "Every suspended credential; first repeat the revocations that the store has lost");
  command.set_printer([=](const auto&, const auto&) {
    fmt::print("Resumed {}\n",
               resume->all() ? "all credentials" : "credential " + resume->identity());
  });
}

}  // namespace

void add_tenant_commands(CLI::App& program) {
  CLI::App& tenants = get_command_group(program, "tenant", "Manage tenants and their quotas");
  add_set_command(tenants, /*is_new=*/true);
  add_set_command(tenants, /*is_new=*/false);
  AdminCommand(tenants, "list", "List tenants").set_action(list_tenants);
  add_delete_command(tenants);

  CLI::App& credentials = get_command_group(program, "credential", "Manage NBD credentials");
  add_create_credential_command(credentials);
  AdminCommand(credentials, "list", "List credentials and their clients")
      .set_action(list_credentials);
  add_revoke_command(credentials);
  add_resume_command(credentials);
}

}  // namespace catena
