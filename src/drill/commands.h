#pragma once

#include <CLI/CLI.hpp>

namespace catena {

void add_drill_commands(CLI::App& program);

}  // namespace catena
