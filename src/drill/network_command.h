#pragma once

#include <cstdio>
#include <string>

#include "base/error.h"

namespace catena::drill {

// Runs `command`, a constant that names a program of the Debian package `package`, on `input`.
inline Status run_network_command(const char* command, const char* package,
                                  const std::string& input) {
  std::FILE* pipe = popen(fmt::format("PATH=$PATH:/usr/sbin {}", command).c_str(), "we");
  if (pipe == nullptr) {
    return make_system_error(fmt::format("run `{}`", command));
  }
  const bool is_written = std::fputs(input.c_str(), pipe) >= 0;
  if (pclose(pipe) != 0 || !is_written) {
    return make_error(ErrorCode::kIo, "`{}` failed; this fault needs the package {}", command,
                      package);
  }
  return {};
}

}  // namespace catena::drill
