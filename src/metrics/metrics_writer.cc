#include "metrics/metrics_writer.h"

#include <prometheus/text_serializer.h>

#include <limits>

#include "base/check.h"

namespace catena {

void MetricsWriter::add_counter(std::string_view name, std::string_view help, double value,
                                const MetricLabels& labels) {
  add_sample(name, help, prometheus::MetricType::Counter, labels).counter.value = value;
}

void MetricsWriter::add_gauge(std::string_view name, std::string_view help, double value,
                              const MetricLabels& labels) {
  add_sample(name, help, prometheus::MetricType::Gauge, labels).gauge.value = value;
}

void MetricsWriter::add_histogram(std::string_view name, std::string_view help,
                                  std::span<const double> upper_bounds,
                                  std::span<const std::uint64_t> counts, double sum,
                                  const MetricLabels& labels) {
  CATENA_CHECK(counts.size() == upper_bounds.size() + 1, "histogram {} has {} counts for {} bounds",
               name, counts.size(), upper_bounds.size());
  auto& histogram = add_sample(name, help, prometheus::MetricType::Histogram, labels).histogram;
  histogram.sample_sum = sum;
  for (std::size_t index = 0; index < counts.size(); ++index) {
    histogram.sample_count += counts[index];
    histogram.bucket.push_back(
        {histogram.sample_count, index < upper_bounds.size()
                                     ? upper_bounds[index]
                                     : std::numeric_limits<double>::infinity()});
  }
}

void MetricsWriter::add_histogram(std::string_view name, std::string_view help,
                                  const LatencyHistogram& latencies) {
  constexpr std::size_t kJoinedCount = 4;
  std::vector<double> upper_bounds;
  std::vector<std::uint64_t> counts(LatencyHistogram::kBucketCount / kJoinedCount);
  for (std::size_t bucket = 0; bucket < LatencyHistogram::kBucketCount; ++bucket) {
    counts[bucket / kJoinedCount] += latencies.counts[bucket];
    if (bucket != 0 && bucket % kJoinedCount == 0) {
      upper_bounds.push_back(to_seconds(LatencyHistogram::get_lower_bound(bucket)));
    }
  }
  add_histogram(name, help, upper_bounds, counts, to_seconds(latencies.total));
}

std::string MetricsWriter::format() const {
  return prometheus::TextSerializer().Serialize(families_);
}

prometheus::ClientMetric& MetricsWriter::add_sample(std::string_view name, std::string_view help,
                                                    prometheus::MetricType type,
                                                    const MetricLabels& labels) {
  const auto [position, is_new] = family_indexes_.emplace(name, families_.size());
  if (is_new) {
    families_.push_back({fmt::format("catena_{}", name), std::string(help), type, {}});
  }
  prometheus::ClientMetric& sample = families_[position->second].metric.emplace_back();
  sample.label = common_labels_;
  sample.label.insert(sample.label.end(), labels.begin(), labels.end());
  return sample;
}

}  // namespace catena
