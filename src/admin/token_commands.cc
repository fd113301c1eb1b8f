#include <filesystem>

#include "admin/command_support.h"
#include "admin/token_table.h"
#include "base/assign_or_return.h"
#include "base/file.h"
#include "io/credentials.h"

namespace catena {
namespace {

constexpr const char* kClusterFileName = "cluster.toml";

std::string describe_scope(const admin::TokenInfo& token) {
  return fmt::format("{}, {}", token.tenant().empty() ? "all tenants" : "tenant " + token.tenant(),
                     token.read_only() ? "read-only" : "read-write");
}

Status write_token_files(ClusterConfig cluster, const std::string& token,
                         const std::filesystem::path& directory) {
  CATENA_ASSIGN_OR_RETURN(const std::string authorities, read_file(cluster.ca_file));
  cluster.ca_file = "ca.pem";
  cluster.admin_token_file = "api.token";
  CATENA_RETURN_IF_ERROR(create_private_directory(directory));
  CATENA_RETURN_IF_ERROR(write_file(directory / cluster.ca_file, authorities, kPublicFileMode));
  CATENA_RETURN_IF_ERROR(
      write_file(directory / kClusterFileName, format_cluster_config(cluster), kPublicFileMode));
  return write_file_durably(directory / cluster.admin_token_file, token + "\n", kSecretFileMode);
}

// The files are written first, so that the cluster never holds a token that the operator lacks.
Status create_token(const CommandContext& context, admin::Request& request,
                    const std::filesystem::path& directory) {
  admin::CreateTokenRequest& creation = *request.mutable_create_token();
  if (creation.all_tenants() != creation.tenant().empty()) {
    return make_error(ErrorCode::kInvalidArgument, "expected either --tenant or --all-tenants");
  }
  std::error_code ignored;
  if (directory.empty() || exists(std::filesystem::symlink_status(directory / "", ignored))) {
    return make_error(ErrorCode::kAlreadyExists, "--dir '{}' must be a new directory",
                      directory.string());
  }
  const std::string token = std::string(kTokenTextPrefix) + format_secret(generate_secret());
  creation.set_sha256(hash_token(token));
  CATENA_RETURN_IF_ERROR(write_token_files(context.cluster, token, directory));
  const Result<admin::Response> response = context.client.call(request);
  if (!response) {
    if (!may_have_effect(response.error())) {
      for (const char* name : {"ca.pem", "api.token", kClusterFileName, ""}) {
        std::filesystem::remove(directory / name, ignored);
      }
    }
    return std::unexpected(response.error());
  }
  context.report(
      *response,
      fmt::format("Created token {} ({}). Its holder needs the directory and:\n  export "
                  "CATENA_CLUSTER={}",
                  creation.name(), describe_scope(response->token()),
                  quote_for_shell(std::filesystem::absolute(directory / kClusterFileName))));
  return {};
}

void add_create_command(CLI::App& group) {
  const AdminCommand command(group, "create", "Create a token for the API and these commands");
  auto* creation = command.request->mutable_create_token();
  command.add_argument("name", creation->mutable_name(), "Its name in the change log");
  command.app.add_option("--tenant", *creation->mutable_tenant(), "Limit it to this tenant");
  command.app.add_flag_callback(
      "--all-tenants", [=] { creation->set_all_tenants(true); }, "For an operator or a monitor");
  command.app.add_flag_callback(
      "--read-only", [=] { creation->set_read_only(true); }, "It cannot change anything");
  const auto directory = std::make_shared<std::string>();
  command.app.add_option("--dir", *directory, "A new directory for the token and its cluster file")
      ->type_name("DIR")
      ->required();
  command.set_action([directory](const CommandContext& context, admin::Request& request) {
    return create_token(context, request, *directory);
  });
}

Status list_tokens(const CommandContext& context, admin::Request& request) {
  request.mutable_list_tokens();
  CATENA_ASSIGN_OR_RETURN(const admin::Response response, context.client.read(request));
  JsonListPrinter json;
  std::vector<TableRow> rows{{"NAME", "SCOPE"}};
  for (const admin::TokenInfo& token : response.token_list().tokens()) {
    json.add_element(token);
    rows.push_back({token.name(), describe_scope(token)});
  }
  context.is_json ? json.print() : print_table(rows);
  return {};
}

void add_revoke_command(CLI::App& group) {
  const AdminCommand command(group, "revoke", "Revoke a token; no guest depends on one");
  auto* token = command.request->mutable_revoke_token();
  command.add_argument("name", token->mutable_name(), "Name of the token");
  command.set_printer(
      [=](const auto&, const auto&) { fmt::print("Revoked token {}\n", token->name()); });
}

}  // namespace

void add_token_commands(CLI::App& program) {
  CLI::App& group = get_command_group(program, "token", "Manage API tokens");
  add_create_command(group);
  AdminCommand(group, "list", "List the valid tokens").set_action(list_tokens);
  add_revoke_command(group);
}

}  // namespace catena
