#pragma once

#include <filesystem>

#include "base/error.h"

namespace catena {

// Executes `catena config --config NODE_FILE` again in this process, with mimalloc on huge pages,
// and returns if that has already happened. The leader's work in a large fault is bound by cache
// and TLB misses. The other roles keep the C library's allocator, which returns idle memory
// (journal/design/config-throughput.md).
Status select_config_allocator(const std::filesystem::path& node_file);

}  // namespace catena
