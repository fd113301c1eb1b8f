#pragma once

#include <CLI/CLI.hpp>

namespace catena {

// Adds the operator's commands that use the admin API.
void add_admin_commands(CLI::App& program);

}  // namespace catena
