#include "cli/config_allocator.h"

#include <unistd.h>

#include <cstdlib>
#include <string_view>

namespace catena {

Status select_config_allocator(const std::filesystem::path& node_file) {
  constexpr const char* kHugePageVariable = "MIMALLOC_LARGE_OS_PAGES";
  // A sanitizer has its own allocator.
  if (!std::string_view(CATENA_SANITIZER).empty() || std::getenv(kHugePageVariable) != nullptr) {
    return {};
  }
  setenv(kHugePageVariable, "1", 1);
  setenv("LD_PRELOAD", "libmimalloc.so.2", 1);
  const std::filesystem::path program = std::filesystem::read_symlink("/proc/self/exe");
  execl(program.c_str(), program.c_str(), "config", "--config", node_file.c_str(), nullptr);
  return make_system_error("cannot execute " + program.string());
}

}  // namespace catena
