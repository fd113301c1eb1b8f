#include "cli/config_allocator.h"

#include <dlfcn.h>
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
  // Debian 12 has the first, and Debian 13 the second.
  for (const char* library : {"libmimalloc.so.2", "libmimalloc.so.3"}) {
    if (dlopen(library, RTLD_LAZY | RTLD_LOCAL) != nullptr) {
      setenv("LD_PRELOAD", library, 1);
      break;
    }
  }
  const std::filesystem::path program = std::filesystem::read_symlink("/proc/self/exe");
  execl(program.c_str(), program.c_str(), "config", "--config", node_file.c_str(), nullptr);
  return make_system_error("cannot execute " + program.string());
}

}  // namespace catena
