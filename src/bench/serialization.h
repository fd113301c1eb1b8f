// Lossless JSON forms, for passing values between processes.
#pragma once

#include <algorithm>
#include <bit>
#include <nlohmann/json.hpp>

#include "bench/report.h"
#include "bench/workload.h"

template <>
struct nlohmann::adl_serializer<catena::Duration> {
  static void to_json(json& output, catena::Duration value) { output = value.count(); }
  static void from_json(const json& input, catena::Duration& value) {
    value = catena::Duration(input.get<catena::Duration::rep>());
  }
};

template <>
struct nlohmann::adl_serializer<catena::TimePoint> {
  static void to_json(json& output, catena::TimePoint value) { output = value.time_since_epoch(); }
  static void from_json(const json& input, catena::TimePoint& value) {
    value = catena::TimePoint(input.get<catena::Duration>());
  }
};

namespace catena::bench {

// The empty buckets at the start are stored as their number.
inline void to_json(nlohmann::json& output, const Histogram& histogram) {
  const auto first =
      std::ranges::find_if(histogram.buckets, [](std::uint32_t count) { return count > 0; });
  output = {histogram.count, histogram.maximum, first - histogram.buckets.begin(),
            std::vector(first, histogram.buckets.end())};
}

inline void from_json(const nlohmann::json& input, Histogram& histogram) {
  input.at(0).get_to(histogram.count);
  input.at(1).get_to(histogram.maximum);
  input.at(3).get_to(histogram.buckets);
  histogram.buckets.insert(histogram.buckets.begin(), input.at(2).get<std::uint16_t>(), 0);
}

// One number, because a report has millions of them.
inline void to_json(nlohmann::json& output, BlockWrite write) {
  output = std::bit_cast<std::uint64_t>(write);
}

inline void from_json(const nlohmann::json& input, BlockWrite& write) {
  write = std::bit_cast<BlockWrite>(input.get<std::uint64_t>());
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Statistics, read_latency, write_latency, read_bytes,
                                   written_bytes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(VolumeReport, name, group, request_count, longest_stall,
                                   longest_stall_start, write_log)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Failures, wrong_read_count, error_count, no_space_count,
                                   unanswered_count, messages)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Report, start_time, duration, window, timelines, volumes,
                                   failures, reconnect_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(VolumeLabel, group, logs_writes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(VolumeState::Candidate, block, version, sector_mask, is_pending)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(VolumeState, run_id, newest_version, pages, candidates)

}  // namespace catena::bench
