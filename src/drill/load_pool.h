#pragma once

#include <sys/types.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <vector>

#include "base/error.h"
#include "bench/report.h"
#include "bench/workload.h"
#include "io/file_descriptor.h"

namespace catena::drill {

// A bench::LoadGenerator that is spread over child processes, because each volume needs a file
// descriptor. Create it before the process starts any thread.
class LoadPool {
 public:
  // Connects to the volumes, of which the first is the busiest.
  static Result<std::unique_ptr<LoadPool>> create(const std::vector<bench::VolumeTarget>& volumes,
                                                  std::uint64_t working_set_size,
                                                  const bench::Workload& workload);
  LoadPool(const LoadPool&) = delete;
  LoadPool& operator=(const LoadPool&) = delete;
  ~LoadPool();

  // These correspond to the functions of bench::LoadGenerator. The reports of `prefill` and
  // `read_back` hold only failures, and Report::volumes is in no particular order.
  Result<bench::Report> prefill();
  Status start_load(TimePoint origin);
  Result<bench::Report> stop_load();
  Result<bench::Report> read_back();
  Status set_labels(const std::vector<bench::VolumeLabel>& labels);

 private:
  struct Child {
    pid_t pid = 0;
    FileDescriptor socket;
  };

  LoadPool() = default;

  // Sends each child the request for its index, then collects the replies.
  Result<std::vector<nlohmann::json>> call_children(
      const std::function<nlohmann::json(std::size_t)>& make_request);
  Result<std::vector<nlohmann::json>> call_children(const char* operation);
  Result<bench::Report> collect_reports(const char* operation);

  std::vector<Child> children_;  // Volume i belongs to child i % size.
};

}  // namespace catena::drill
