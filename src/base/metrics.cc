#include "base/metrics.h"

namespace keylease {
namespace {

template <typename Builder>
auto& GetFamily(Builder builder, const std::string& name, const std::string& help) {
  return builder.Name("keylease_" + name).Help(help).Register(*GetMetricRegistry());
}

}  // namespace

std::shared_ptr<prometheus::Registry> GetMetricRegistry() {
  // Never destroyed, because other threads may update metrics during exit.
  static const auto* const kRegistry =
      new std::shared_ptr(std::make_shared<prometheus::Registry>());
  return *kRegistry;
}

prometheus::Counter& GetCounter(const std::string& name, const std::string& help,
                                const prometheus::Labels& labels) {
  return GetFamily(prometheus::BuildCounter(), name, help).Add(labels);
}

prometheus::Gauge& GetGauge(const std::string& name, const std::string& help,
                            const prometheus::Labels& labels) {
  return GetFamily(prometheus::BuildGauge(), name, help).Add(labels);
}

prometheus::Histogram& GetDurationHistogram(const std::string& name, const std::string& help,
                                            const prometheus::Labels& labels) {
  prometheus::Histogram::BucketBoundaries boundaries;
  for (int exponent = 0; exponent < 18; ++exponent) boundaries.push_back(0.001 * (1 << exponent));
  return GetFamily(prometheus::BuildHistogram(), name, help).Add(labels, boundaries);
}

}  // namespace keylease
