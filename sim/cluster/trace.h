#pragma once

#include <spdlog/logger.h>

#include <memory>
#include <string>

#include "sim/runtime/network.h"

namespace catena::sim {

// While it exists, the default logger prints to stdout with the virtual time, or nothing.
class TraceLog {
 public:
  TraceLog(const World& world, bool is_enabled);
  TraceLog(const TraceLog&) = delete;
  TraceLog& operator=(const TraceLog&) = delete;
  ~TraceLog();

 private:
  std::shared_ptr<spdlog::logger> previous_logger_;
};

// Returns one line with the sender, the receiver and the decoded fields.
std::string describe_message(const Message& message);

}  // namespace catena::sim
