// A node's Prometheus metrics. Nothing is counted here: each scrape reads the components' counters.
#pragma once

#include <prometheus/collectable.h>
#include <prometheus/exposer.h>
#include <prometheus/metric_family.h>

#include <functional>
#include <memory>

#include "base/duration_histogram.h"
#include "rackpool/result.h"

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
class Metrics : public prometheus::Collectable, public std::enable_shared_from_this<Metrics> {
 public:
  using Source = std::function<void(MetricWriter&)>;

  explicit Metrics(std::vector<Source> sources) : sources_(std::move(sources)) {}

  // Serves /metrics over HTTP at HOST:PORT, and returns that address with the actual port.
  [[nodiscard]] Result<std::string> start_server(const std::string& address);
  // Returns the text exposition format.
  [[nodiscard]] std::string format_text() const;

  [[nodiscard]] std::vector<prometheus::MetricFamily> Collect() const override;

 private:
  std::vector<Source> sources_;
  std::unique_ptr<prometheus::Exposer> exposer_;
};

}  // namespace rackpool::daemon
