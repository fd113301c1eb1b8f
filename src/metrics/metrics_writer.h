#pragma once

#include <prometheus/metric_family.h>

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/latency_histogram.h"

namespace catena {

// Values may be any text; they are escaped.
using MetricLabels = std::vector<prometheus::ClientMetric::Label>;

// Gathers the samples of one scrape. Every name gets the prefix "catena_".
class MetricsWriter {
 public:
  // By convention `name` ends with "_total".
  void add_counter(std::string_view name, std::string_view help, double value,
                   const MetricLabels& labels = {});
  void add_gauge(std::string_view name, std::string_view help, double value,
                 const MetricLabels& labels = {});
  // `counts[i]` is the number of observations above `upper_bounds[i - 1]` and at most
  // `upper_bounds[i]`. `counts` has one more element, for those above every bound.
  void add_histogram(std::string_view name, std::string_view help,
                     std::span<const double> upper_bounds, std::span<const std::uint64_t> counts,
                     double sum, const MetricLabels& labels = {});
  // Has one bucket for each power of two.
  void add_histogram(std::string_view name, std::string_view help,
                     const LatencyHistogram& latencies);

  // Adds `labels` to every later sample.
  void set_common_labels(MetricLabels labels) { common_labels_ = std::move(labels); }
  // Returns the Prometheus text format.
  [[nodiscard]] std::string format() const;

 private:
  prometheus::ClientMetric& add_sample(std::string_view name, std::string_view help,
                                       prometheus::MetricType type, const MetricLabels& labels);

  MetricLabels common_labels_;
  std::vector<prometheus::MetricFamily> families_;
  std::map<std::string, std::size_t, std::less<>> family_indexes_;
};

}  // namespace catena
