// The process's Prometheus metrics. Look a metric up once and keep the reference; all are
// thread-safe and live until the process ends.
#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/labels.h>
#include <prometheus/registry.h>

#include <memory>
#include <string>

namespace keylease {

std::shared_ptr<prometheus::Registry> GetMetricRegistry();

// `name` gets the prefix "keylease_".
prometheus::Counter& GetCounter(const std::string& name, const std::string& help,
                                const prometheus::Labels& labels = {});
prometheus::Gauge& GetGauge(const std::string& name, const std::string& help,
                            const prometheus::Labels& labels = {});
// With buckets from 1 ms to about 2 minutes. Observe seconds.
prometheus::Histogram& GetDurationHistogram(const std::string& name, const std::string& help,
                                            const prometheus::Labels& labels = {});

}  // namespace keylease
