#pragma once

#include <array>
#include <cstdio>
#include <string>

namespace catena {

// Returns what the constant shell `command` prints, which is empty if it cannot run.
inline std::string read_program_output(const char* command) {
  std::string output;
  if (FILE* pipe = popen(command, "re")) {
    std::array<char, 4096> buffer{};
    while (const std::size_t length = std::fread(buffer.data(), 1, buffer.size(), pipe)) {
      output.append(buffer.data(), length);
    }
    pclose(pipe);
  }
  return output;
}

}  // namespace catena
