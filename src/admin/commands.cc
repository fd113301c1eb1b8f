#include "admin/commands.h"

#include "admin/command_support.h"

namespace catena {

void add_admin_commands(CLI::App& program) {
  add_status_command(program);
  add_volume_commands(program);
  add_server_commands(program);
  add_tenant_commands(program);
  add_recovery_commands(program);
}

}  // namespace catena
