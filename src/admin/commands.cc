#include "admin/commands.h"

#include "admin/command_support.h"
#include "admin/openapi.h"

namespace catena {

void add_admin_commands(CLI::App& program) {
  add_status_command(program);
  add_volume_commands(program);
  add_snapshot_commands(program);
  add_server_commands(program);
  add_tenant_commands(program);
  add_token_commands(program);
  add_recovery_commands(program);
  add_activity_commands(program);
  add_backup_commands(program);
  set_action(*program.add_subcommand("openapi", "Print the OpenAPI description of the admin API"),
             [] {
               fmt::print("{}", format_openapi_description());
               return Status();
             });
}

}  // namespace catena
