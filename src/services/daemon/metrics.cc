#include "services/daemon/metrics.h"

#include <prometheus/text_serializer.h>

#include <cmath>

#include "core/base/errors.h"

namespace rackpool::daemon {

prometheus::ClientMetric& MetricWriter::add_sample(std::string_view name, std::string_view help,
                                                   prometheus::MetricType type, Labels labels) {
  std::string full_name = concatenate("rackpool_", name);
  if (families_.empty() || families_.back().name != full_name) {
    families_.push_back({.name = std::move(full_name), .help = std::string(help), .type = type});
  }
  prometheus::ClientMetric& sample = families_.back().metric.emplace_back();
  sample.label = std::move(labels);
  return sample;
}

void MetricWriter::add_counter(std::string_view name, std::string_view help, double value,
                               Labels labels) {
  add_sample(name, help, prometheus::MetricType::Counter, std::move(labels)).counter.value = value;
}

void MetricWriter::add_gauge(std::string_view name, std::string_view help, double value,
                             Labels labels) {
  add_sample(name, help, prometheus::MetricType::Gauge, std::move(labels)).gauge.value = value;
}

void MetricWriter::add_histogram(std::string_view name, std::string_view help,
                                 const DurationCounts& durations) {
  using Seconds = std::chrono::duration<double>;
  auto& histogram = add_sample(name, help, prometheus::MetricType::Histogram, {}).histogram;
  histogram.sample_sum = Seconds(durations.sum).count();
  for (std::size_t index = 0; index < durations.counts.size(); ++index) {
    histogram.sample_count += durations.counts[index];
    histogram.bucket.push_back(
        {histogram.sample_count, Seconds(DurationCounts::get_upper_bound(index)).count()});
  }
  histogram.bucket.back().upper_bound = INFINITY;
}

std::string Metrics::format_text() const {
  MetricWriter writer;
  for (const Source& source : sources_) source(writer);
  return prometheus::TextSerializer().Serialize(std::move(writer).release_families());
}

}  // namespace rackpool::daemon
