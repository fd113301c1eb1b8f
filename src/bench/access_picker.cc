#include "bench/access_picker.h"

#include <algorithm>
#include <cmath>
#include <ranges>

namespace catena::bench {

AccessPicker::AccessPicker(const Workload& workload, std::uint64_t seed)
    : workload_(workload), random_(seed) {
  const auto weights = workload_.sizes | std::views::transform(&WeightedSize::weight);
  size_distribution_ = {weights.begin(), weights.end()};
}

Access AccessPicker::pick_access(std::uint64_t working_set_size, std::uint64_t& cursor) {
  Access access{.kind = AccessKind::kWrite};
  if (const double fraction = pick_fraction(); fraction < workload_.read_fraction) {
    access.kind = AccessKind::kRead;
  } else if (fraction < workload_.read_fraction + workload_.trim_fraction) {
    access.kind = AccessKind::kTrim;
  }
  access.length =
      std::min<std::uint64_t>(workload_.sizes[size_distribution_(random_)].size, working_set_size);

  const std::uint64_t last_offset = working_set_size - access.length;
  if (workload_.is_sequential) {
    access.offset = cursor <= last_offset ? cursor : 0;
    cursor = access.offset + access.length;
    return access;
  }
  access.offset = pick_block(working_set_size / kBlockSize) * kBlockSize;
  if (access.length % kBlockSize != 0) {
    access.offset += random_() % (kBlockSize / kSectorSize) * kSectorSize;
  }
  access.offset = std::min(access.offset, last_offset);
  return access;
}

std::uint64_t AccessPicker::pick_block(std::uint64_t block_count) {
  if (workload_.block_skew == 0) {
    return random_() % block_count;
  }
  // Inverts the distribution with density x^-skew on [0.5, block_count + 0.5] and rounds, which
  // approximates Zipf's law without a table. An exponent of exactly 0 has no such inverse.
  const double exponent = workload_.block_skew == 1 ? 1e-6 : 1 - workload_.block_skew;
  const double value =
      std::lerp(std::pow(0.5, exponent), std::pow(static_cast<double>(block_count) + 0.5, exponent),
                pick_fraction());
  const auto rank = static_cast<std::uint64_t>(std::llround(std::pow(value, 1 / exponent)));
  // Multiplying by a prime permutes the ranks, so that busy blocks are not adjacent.
  constexpr std::uint64_t kPrime = 2654435761;
  return rank * kPrime % block_count;
}

}  // namespace catena::bench
