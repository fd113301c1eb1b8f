#pragma once

#include <CLI/CLI.hpp>

namespace catena {

// Adds `catena bench`.
void add_bench_commands(CLI::App& program);

}  // namespace catena
