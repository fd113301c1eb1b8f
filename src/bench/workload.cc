#include "bench/workload.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "base/assign_or_return.h"
#include "base/units.h"
#include "nbd/protocol.h"

namespace catena::bench {
namespace {

constexpr double kMaxRate = 1e8;
constexpr double kMaxDepth = 4096;
constexpr double kMaxSkew = 10;

Status check_range(std::string_view name, double value, double minimum, double maximum) {
  if (value >= minimum && value <= maximum) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument, "invalid {} {}: expected {} to {}", name, value,
                    minimum, maximum);
}

Status check_size(std::uint64_t size) {
  if (size == 0 || size % kSectorSize != 0 || size > nbd::kMaxPayloadSize) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid request size {}: expected a multiple of {} up to {}", size,
                      kSectorSize, format_size(nbd::kMaxPayloadSize));
  }
  return {};
}

}  // namespace

Result<std::vector<WeightedSize>> parse_sizes(const std::string& text) {
  std::vector<WeightedSize> sizes;
  for (const absl::string_view item : absl::StrSplit(text, ',')) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(item, absl::MaxSplits(':', 1));
    CATENA_ASSIGN_OR_RETURN(const std::uint64_t size, parse_size(parts.first));
    CATENA_RETURN_IF_ERROR(check_size(size));
    double weight = 1;
    if (!parts.second.empty() && !absl::SimpleAtod(parts.second, &weight)) {
      return make_error(ErrorCode::kInvalidArgument, "invalid weight '{}': expected a number",
                        parts.second);
    }
    sizes.push_back({.size = static_cast<std::uint32_t>(size), .weight = weight});
  }
  return sizes;
}

Status check_workload(const Workload& workload) {
  CATENA_RETURN_IF_ERROR(check_range("rate", workload.rate, 0, kMaxRate));
  CATENA_RETURN_IF_ERROR(check_range("depth", workload.depth, 1, kMaxDepth));
  CATENA_RETURN_IF_ERROR(check_range("burst", workload.burst_size, 1, kMaxDepth));
  CATENA_RETURN_IF_ERROR(check_range("read fraction", workload.read_fraction, 0, 1));
  CATENA_RETURN_IF_ERROR(check_range("trim fraction", workload.trim_fraction, 0, 1));
  CATENA_RETURN_IF_ERROR(check_range("sum of the read and trim fractions",
                                     workload.read_fraction + workload.trim_fraction, 0, 1));
  CATENA_RETURN_IF_ERROR(check_range("volume skew", workload.volume_skew, 0, kMaxSkew));
  CATENA_RETURN_IF_ERROR(check_range("block skew", workload.block_skew, 0, kMaxSkew));
  CATENA_RETURN_IF_ERROR(check_range("window in seconds", to_seconds(workload.window), 0.01, 1e6));
  CATENA_RETURN_IF_ERROR(check_range("number of sizes", workload.sizes.size(), 1, 1000));
  for (const WeightedSize& size : workload.sizes) {
    CATENA_RETURN_IF_ERROR(check_size(size.size));
    CATENA_RETURN_IF_ERROR(check_range("weight", size.weight, 1e-9, 1e9));
  }
  return {};
}

}  // namespace catena::bench
