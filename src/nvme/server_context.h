#pragma once

#include <spdlog/spdlog.h>

#include "front_end/log_budget.h"
#include "front_end/memory_budget.h"
#include "front_end/statistics.h"
#include "io/uring_loop.h"

namespace catena::nvme {

// What the connections of one Server share.
struct ServerContext {
  UringLoop& loop;
  MemoryBudget& memory_budget;
  FrontEndStatistics& statistics;
  LogBudget log_budget{loop};

  template <typename... Arguments>
  void log_warning(spdlog::format_string_t<Arguments...> format, Arguments&&... arguments) {
    if (log_budget.try_consume()) {
      spdlog::warn(format, std::forward<Arguments>(arguments)...);
    }
  }
};

}  // namespace catena::nvme
