#pragma once

#include <cstdint>
#include <random>

#include "bench/volume_model.h"
#include "bench/workload.h"

namespace catena::bench {

// Draws the kind, size and offset of requests.
class AccessPicker {
 public:
  AccessPicker(const Workload& workload, std::uint64_t seed);

  // `working_set_size` is a positive multiple of kBlockSize. A sequential workload continues at
  // `cursor` and advances it.
  Access pick_access(std::uint64_t working_set_size, std::uint64_t& cursor);

 private:
  std::uint64_t pick_block(std::uint64_t block_count);
  double pick_fraction() { return std::uniform_real_distribution<double>()(random_); }

  Workload workload_;
  std::mt19937_64 random_;
  std::discrete_distribution<std::size_t> size_distribution_;
};

}  // namespace catena::bench
