// Plans ReLU networks with bootstraps. See journal/decisions/relu-networks.md.
#pragma once

#include <map>
#include <memory>

#include "compiler/networks/network_verifier.h"

namespace keylease::compiler {

// Keeps its certificates and plans, so that another batch size costs little. Not thread-safe.
class NetworkPlanner {
 public:
  // Null unless ExtractReluNetwork gives a network whose input and output fit `ring`, for which
  // ckks::IsBootstrapRing must hold. `circuit` and `budget` must outlive the planner.
  static std::unique_ptr<NetworkPlanner> Create(const Circuit& circuit,
                                                const ckks::Parameters& ring, WorkBudget& budget);

  NetworkPlanner(const Circuit& circuit, NetworkAnalysis analysis, ckks::Parameters ring,
                 WorkBudget& budget);

  size_t GetHiddenLayerCount() const { return layer_gains_.size(); }
  // Returns INVALID_CIRCUIT with a max_error that would fit, if there is one.
  absl::StatusOr<v1::Plan> PlanBatch(uint64_t batch_class);

 private:
  struct Candidate {
    NetworkDesign design;
    OutputError error;
  };

  size_t GetMinPeriod() const;
  size_t GetMaxPeriod() const;
  size_t SelectPeriod(uint64_t batch_class) const;
  std::vector<LayerDemand> ListDemands(size_t period) const;
  // Of the polynomials alone.
  double EstimateError(std::span<const ReluLevels> levels) const;
  // Null if it has no certificate.
  const CertifiedRelu* GetRelu(const ReluLevels& levels);
  std::optional<Candidate> TryLevels(std::span<const ReluLevels> levels, size_t period);
  // The fastest that meets `max_error`. Lowers `needed_max_error` to what the others would meet.
  std::optional<Candidate> FindCandidate(double max_error, size_t period, double& needed_max_error);
  absl::Status DescribeRefusal(size_t period, double needed_max_error);
  absl::StatusOr<v1::Plan> BuildPlan(const Candidate& candidate) const;

  const Circuit& circuit_;
  const NetworkAnalysis analysis_;
  const ReluNetwork& network_;
  const ckks::Parameters ring_;
  WorkBudget& budget_;
  const NetworkKeyShapes keys_;
  ReluDesigner designer_;
  // Per hidden layer, the largest factor by which an error of all its ReLUs reaches an output.
  std::vector<double> layer_gains_;
  std::map<ReluLevels, std::optional<CertifiedRelu>> relus_;
  // By period.
  std::map<size_t, absl::StatusOr<v1::Plan>> plans_;
};

}  // namespace keylease::compiler
