// Sends arbitrary bytes to an NVMe/TCP server, in each stage of a connection.

#include <spdlog/spdlog.h>

#include "nvme/fuzz_harness.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using catena::nvme::FuzzHarness;
  static FuzzHarness harness;
  spdlog::set_level(spdlog::level::off);
  if (size > 0 && size <= FuzzHarness::kMaxInputSize) {
    harness.send_input(
        static_cast<FuzzHarness::Stage>(data[0] % std::to_underlying(FuzzHarness::Stage::kCount)),
        {reinterpret_cast<const char*>(data) + 1, size - 1});
  }
  return 0;
}
