// A node's Prometheus metrics. Nothing is counted here: each scrape reads the components' counters.
#pragma once

#include <prometheus/metric_family.h>

#include <functional>

#include "core/base/duration_histogram.h"

namespace rackpool::daemon {

// The samples of one scrape. Each name gets the prefix "rackpool_".
class MetricWriter {
 public:
  using Labels = std::vector<prometheus::ClientMetric::Label>;

  // Samples of one name must be added consecutively.
  void add_counter(std::string_view name, std::string_view help, double value, Labels labels = {});
  void add_gauge(std::string_view name, std::string_view help, double value, Labels labels = {});
  void add_histogram(std::string_view name, std::string_view help, const DurationCounts& durations);

  [[nodiscard]] std::vector<prometheus::MetricFamily> release_families() && {
    return std::move(families_);
  }

 private:
  prometheus::ClientMetric& add_sample(std::string_view name, std::string_view help,
                                       prometheus::MetricType type, Labels labels);

  std::vector<prometheus::MetricFamily> families_;
};

// Thread-safe.
class Metrics {
 public:
  using Source = std::function<void(MetricWriter&)>;

  explicit Metrics(std::vector<Source> sources) : sources_(std::move(sources)) {}

  // Returns the text exposition format.
  [[nodiscard]] std::string format_text() const;

 private:
  std::vector<Source> sources_;
};

}  // namespace rackpool::daemon
