// Plans neural networks with bootstraps. See journal/decisions/relu-networks.md.
#pragma once

#include <map>
#include <memory>

#include "compiler/networks/level_selection.h"
#include "compiler/networks/network_verifier.h"
#include "compiler/networks/relu_design.h"

namespace keylease::compiler {

inline constexpr size_t kMaxHiddenLayerCount = 16;

// Keeps its certificates and plans, so that another batch size costs little. Not thread-safe.
class NetworkPlanner {
 public:
  // Null unless ExtractNetwork gives a network whose input, output and normalizations fit `ring`,
  // for which ckks::IsBootstrapRing must hold. `circuit` and `budget` must outlive the planner.
  static std::unique_ptr<NetworkPlanner> Create(const Circuit& circuit,
                                                const ckks::Parameters& ring, WorkBudget& budget);

  NetworkPlanner(const Circuit& circuit, NetworkAnalysis analysis, ckks::Parameters ring,
                 WorkBudget& budget);

  size_t GetHiddenLayerCount() const { return demands_.size(); }
  size_t CountLayers(Activation activation) const;
  // Returns INVALID_CIRCUIT with a max_error that would fit, if there is one.
  absl::StatusOr<v1::Plan> PlanBatch(uint64_t batch_class);

 private:
  struct Candidate {
    NetworkDesign design;
    OutputError error;
  };

  size_t GetMinPeriod() const;
  size_t GetMaxPeriod() const;
  const NetworkLayout& GetLayout(size_t period);
  const NetworkLayout& SelectLayout(uint64_t batch_class);
  std::vector<LayerDemand> ListDemands(const NetworkLayout& layout) const;
  // Null if it has no certificate.
  const CertifiedActivation* GetActivation(size_t layer_index, const ActivationOption& option,
                                           size_t period);
  std::optional<CertifiedActivation> DesignActivation(const NetworkLayer& layer,
                                                      const ActivationOption& option,
                                                      size_t period);
  std::optional<Candidate> TryLevels(const LevelSelection& selection, const NetworkLayout& layout);
  // The fastest that meets `max_error`. Lowers `needed_max_error` to what the others would meet.
  std::optional<Candidate> FindCandidate(double max_error, const NetworkLayout& layout,
                                         double& needed_max_error);
  absl::Status CheckOptionsExist() const;
  absl::Status DescribeRefusal(const NetworkLayout& layout, double needed_max_error);
  absl::StatusOr<v1::Plan> BuildPlan(const Candidate& candidate) const;

  const Circuit& circuit_;
  const NetworkAnalysis analysis_;
  const NeuralNetwork& network_;
  const ckks::Parameters ring_;
  WorkBudget& budget_;
  const NetworkKeyShapes keys_;
  ReluDesigner designer_;
  // Per hidden layer. All ReLUs share their options instead.
  std::vector<std::vector<ActivationOption>> options_;
  // Without what depends on the layout.
  std::vector<LayerDemand> demands_;
  // By option, and for a normalization by period.
  std::map<std::pair<const ActivationOption*, size_t>, std::optional<CertifiedActivation>>
      activations_;
  // By period.
  std::map<size_t, NetworkLayout> layouts_;
  std::map<size_t, absl::StatusOr<v1::Plan>> plans_;
};

}  // namespace keylease::compiler
