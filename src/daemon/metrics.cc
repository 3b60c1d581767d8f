#include "daemon/metrics.h"

#include <prometheus/text_serializer.h>

#include <cmath>

#include "base/errors.h"
#include "daemon/settings.h"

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

Result<std::string> Metrics::start_server(const std::string& address) {
  RACKPOOL_ASSIGN(endpoint, parse_address(address));
  try {
    exposer_ = std::make_unique<prometheus::Exposer>(std::vector<std::string>{
        "listening_ports", address, "num_threads", "1", "request_timeout_ms", "2000"});
  } catch (const std::exception&) {
    return make_error(ErrorCode::io_error,
                      concatenate("cannot serve metrics at ", address,
                                  ": the address is in use or does not belong to this machine"));
  }
  exposer_->RegisterCollectable(weak_from_this());
  return concatenate(endpoint.host, ":", exposer_->GetListeningPorts().front());
}

std::string Metrics::format_text() const {
  return prometheus::TextSerializer().Serialize(Collect());
}

std::vector<prometheus::MetricFamily> Metrics::Collect() const {
  MetricWriter writer;
  for (const Source& source : sources_) source(writer);
  return std::move(writer).release_families();
}

}  // namespace rackpool::daemon
