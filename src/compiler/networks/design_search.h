// Searches the designs of a network with one set of keys, and keeps their certificates.
#pragma once

#include <map>

#include "compiler/networks/level_selection.h"
#include "compiler/networks/network_verifier.h"
#include "compiler/networks/relu_design.h"

namespace keylease::compiler {

inline constexpr size_t kMaxHiddenLayerCount = 16;

// It refers to its search.
struct NetworkCandidate {
  const NetworkKeyShapes* keys = nullptr;
  NetworkDesign design;
  OutputError error;
};

class DesignSearch {
 public:
  // All arguments must outlive this.
  DesignSearch(const Circuit& circuit, const NetworkAnalysis& analysis,
               const ckks::Parameters& ring, NetworkKeySet key_set, WorkBudget& budget);
  DesignSearch(const DesignSearch&) = delete;
  DesignSearch& operator=(const DesignSearch&) = delete;

  // Per hidden layer, without what depends on the layout.
  std::span<const LayerDemand> GetDemands() const { return demands_; }
  // Of one chunk at the circuit's `max_error`, without a certificate.
  double EstimateCost(const NetworkLayout& layout) const;
  // The fastest that meets `max_error`. Lowers `needed_max_error` to what the others would meet.
  std::optional<NetworkCandidate> FindCandidate(double max_error, const NetworkLayout& layout,
                                                double& needed_max_error);

 private:
  std::vector<LayerDemand> ListDemands(const NetworkLayout& layout) const;
  // Null if it has no certificate. `shared_level` is that of ReluDesigner::Design.
  const CertifiedActivation* GetActivation(size_t layer_index, const ActivationOption& option,
                                           size_t period, size_t shared_level = 0);
  std::optional<CertifiedActivation> DesignActivation(const NetworkLayer& layer,
                                                      const ActivationOption& option, size_t period,
                                                      size_t shared_level);
  // All of its options have certificates. Those that it finds without one join `excluded`.
  std::optional<LevelSelection> SelectCertifiedLevels(double max_error, double share,
                                                      size_t min_level, const NetworkLayout& layout,
                                                      OptionSet& excluded);
  std::optional<NetworkCandidate> TryLevels(const LevelSelection& selection,
                                            const NetworkLayout& layout, size_t shared_level = 0,
                                            bool allows_pairs = false);
  // The level that the most bootstraps of ReLUs can share, or zero if too few can.
  size_t SelectSharedLevel(const LevelSelection& selection) const;

  const Circuit& circuit_;
  const NetworkAnalysis& analysis_;
  const NeuralNetwork& network_;
  WorkBudget& budget_;
  const NetworkKeyShapes keys_;
  ReluDesigner designer_;
  const std::vector<ActivationOption> relu_options_;
  // Per hidden layer of another activation.
  std::vector<std::vector<ActivationOption>> options_;
  std::vector<LayerDemand> demands_;
  // By option, and by the period of a normalization or the shared level of a ReLU.
  std::map<std::pair<const ActivationOption*, size_t>, std::optional<CertifiedActivation>>
      activations_;
};

}  // namespace keylease::compiler
