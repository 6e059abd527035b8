// Plans neural networks with bootstraps. See journal/decisions/relu-networks.md.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "compiler/networks/design_search.h"

namespace keylease::compiler {

// Keeps its certificates and plans, so that another batch size costs little. Not thread-safe.
class NetworkPlanner {
 public:
  // Null unless ExtractNetwork gives a network whose output and normalizations fit `ring`,
  // for which ckks::IsBootstrapRing must hold. `circuit` and `budget` must outlive the planner.
  static std::unique_ptr<NetworkPlanner> Create(const Circuit& circuit,
                                                const ckks::Parameters& ring, WorkBudget& budget);

  NetworkPlanner(const Circuit& circuit, NetworkAnalysis analysis, ckks::Parameters ring,
                 WorkBudget& budget);

  size_t GetHiddenLayerCount() const { return network_.GetHiddenLayerCount(); }
  // Prefers a plan for which `has_keys` holds, and then the compact keys. Returns INVALID_CIRCUIT
  // with a max_error that would fit, if there is one.
  using PlanFilter = std::function<bool(const v1::Plan&)>;
  absl::StatusOr<v1::Plan> PlanBatch(uint64_t batch_class, const PlanFilter& has_keys = {});

 private:
  size_t CountLayers(Activation activation) const;
  size_t GetMinPeriod() const;
  size_t GetMaxPeriod() const;
  const NetworkLayout& GetLayout(size_t period);
  const NetworkLayout& SelectLayout(uint64_t batch_class);
  absl::Status CheckOptionsExist() const;
  absl::Status DescribeRefusal(const NetworkLayout& layout, double needed_max_error);
  absl::StatusOr<v1::Plan> BuildPlan(const NetworkCandidate& candidate) const;
  // In order of preference.
  absl::StatusOr<std::vector<v1::Plan>> ListPlans(const NetworkLayout& layout);

  const Circuit& circuit_;
  const NetworkAnalysis analysis_;
  const NeuralNetwork& network_;
  const ckks::Parameters ring_;
  WorkBudget& budget_;
  DesignSearch full_search_;
  DesignSearch compact_search_;
  // By period.
  std::map<size_t, NetworkLayout> layouts_;
  std::map<size_t, absl::StatusOr<std::vector<v1::Plan>>> plans_;
};

}  // namespace keylease::compiler
