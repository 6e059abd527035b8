#include "compiler/analysis/error_analysis.h"

#include <map>

#include "ckks/evaluator/encoder.h"
#include "compiler/analysis/chebyshev.h"

namespace keylease::compiler {
namespace {

// A slot's noise is at worst a product of two complex Gaussians. It exceeds t deviations with
// probability about sqrt(pi t) exp(-2 t), which is 2^-89 here: 2^-40 over 2^49 slots and sources.
constexpr double kTailFactor = 32;
// At least the deviation of the error samplers of Keylease and of SEAL.
constexpr double kErrorDeviation = 3.3;
// Covers the rounding of coefficients and scales to double precision.
constexpr double kRelativeScaleError = 0x1p-49;
// The most noise of a key switch with digits of two primes, over that of the following rescale.
constexpr double kMaxTwoPrimeNoiseRatio = 8;

// Bounds on what each operation adds to a slot, before the division by the scale.
class NoiseModel {
 public:
  explicit NoiseModel(const ckks::Parameters& parameters)
      : parameters_(parameters),
        degree_(static_cast<double>(parameters.GetRingDegree())),
        rounding_variance_(degree_ * (1 + 2 * degree_ / 3) / 12) {}

  // The worst case, because the coefficients of a small or regular vector do not round at random.
  double GetEncodingNoise() const { return degree_ / 2; }
  double GetRescaleNoise() const { return kTailFactor * std::sqrt(rounding_variance_); }

  // Covers SEAL's public-key encryption too, which ends with a division by the special prime.
  double GetEncryptionNoise() const {
    return kTailFactor * std::sqrt(rounding_variance_ + degree_ * std::pow(kErrorDeviation, 2)) +
           GetEncodingNoise();
  }

  // Includes the later division by the special prime.
  double GetKeySwitchNoise(size_t limb_count, ckks::DigitWidth digit_width) const {
    double variance = rounding_variance_;
    for (const ckks::DigitPrimes primes : ckks::ListDigits(limb_count, digit_width)) {
      double digit_modulus = 1;
      for (size_t index = primes.begin; index < primes.end; ++index) {
        digit_modulus *= static_cast<double>(parameters_.GetDataPrimes()[index]);
      }
      const double ratio = digit_modulus / parameters_.GetSpecialPrime();
      // The digit multiplies the key's error for each of its primes.
      variance += (primes.end - primes.begin) * std::pow(degree_ * kErrorDeviation * ratio, 2) / 12;
    }
    return kTailFactor * std::sqrt(variance);
  }

 private:
  const ckks::Parameters& parameters_;
  const double degree_;
  const double rounding_variance_;
};

size_t GetTreeHeight(const std::vector<ScheduledRotation>& rotations) {
  std::map<size_t, size_t> depths;
  size_t height = 0;
  for (const ScheduledRotation& rotation : rotations) {
    const size_t depth = depths[rotation.parent] + 1;
    depths[rotation.offset] = depth;
    height = std::max(height, depth);
  }
  return height;
}

class Analyzer {
 public:
  Analyzer(const Graph& graph, const Schedule& schedule, const ckks::Parameters& parameters)
      : graph_(graph), schedule_(schedule), parameters_(parameters), model_(parameters) {}

  ErrorAnalysis Run() {
    ErrorAnalysis analysis;
    for (NodeId id = 0; id < graph_.nodes.size(); ++id) {
      ErrorBound error = graph_.PropagateErrors(id, noise_);
      AddOperationNoise(id, error);
      AddRescaleNoise(schedule_.scales[id], error);
      if (const std::optional<Region>& region = graph_.nodes[id].region) {
        error.AddScaled(noise_[region->start],
                        region->curvature * noise_[region->start].GetTotal());
      }
      noise_.push_back(error);
      if (!analysis.unbounded_node && !IsBounded(id)) analysis.unbounded_node = id;
    }
    for (const NodeId id : graph_.outputs) {
      ErrorBound& error = analysis.output_errors.emplace_back(noise_[id]);
      error.AddScaled(graph_.ideal_errors[id], 1);
      error.parts[kFloatingPoint] +=
          2 * ckks::kEncoderRelativeError *
          std::max(GetNoisyMagnitude(id), 1 / schedule_.scales[id].scale);
    }
    return analysis;
  }

 private:
  double GetNoisyMagnitude(NodeId id) const {
    return graph_.nodes[id].magnitude + noise_[id].GetTotal();
  }

  bool IsBounded(NodeId id) const {
    const NodeScale& entry = schedule_.scales[id];
    const std::optional<Region>& region = graph_.nodes[id].region;
    return std::log2(2 * entry.scale * GetNoisyMagnitude(id)) <
               parameters_.GetModulusBits(entry.limb_count) &&
           (!region || noise_[region->start].GetTotal() <= region->max_error);
  }

  void AddOperationNoise(NodeId id, ErrorBound& error) const {
    const GraphNode& node = graph_.nodes[id];
    const NodeScale& entry = schedule_.scales[id];
    const RotationSchedule& rotations = schedule_.rotations.nodes[id];
    // The key switches at the scale of the unrescaled result.
    size_t switch_count = 0;
    switch (node.kind) {
      case NodeKind::kInput:
        error.parts[kEncryption] += model_.GetEncryptionNoise() / entry.scale;
        error.parts[kFloatingPoint] += ckks::kEncoderRelativeError * node.magnitude;
        break;
      case NodeKind::kCombine:
        AddCombineNoise(node, entry, error);
        switch_count = node.HasProduct();
        break;
      case NodeKind::kTransform:
      case NodeKind::kMaskRecords:
        AddPlaintextProductNoise(id, error);
        switch_count = rotations.giants.size();
        break;
      case NodeKind::kRotate:
        switch_count = rotations.babies.size();
        break;
      default:
        switch_count = node.kind != NodeKind::kSumChunks;
    }
    error.parts[kKeySwitching] +=
        switch_count *
        model_.GetKeySwitchNoise(entry.GetWorkingLimbCount(), schedule_.GetDigitWidth(id)) /
        entry.unrescaled_scale;
  }

  void AddRescaleNoise(const NodeScale& entry, ErrorBound& error) const {
    // The last rescale dominates, because each earlier one ends at a scale that is a prime larger.
    error.parts[kRescaling] += entry.rescale_count * model_.GetRescaleNoise() / entry.scale;
  }

  void AddCombineNoise(const GraphNode& node, const NodeScale& entry, ErrorBound& error) const {
    for (size_t index = 0; index < node.terms.size(); ++index) {
      const Term& term = node.terms[index];
      const bool is_exact = !term.right && entry.multipliers[index] == term.coefficient &&
                            schedule_.scales[term.left].scale == entry.unrescaled_scale;
      if (is_exact) continue;
      const double magnitude =
          GetNoisyMagnitude(term.left) * (term.right ? GetNoisyMagnitude(*term.right) : 1);
      const double coefficient =
          entry.multipliers[index] * GetTermScale(term, schedule_.scales) / entry.unrescaled_scale;
      error.parts[kConstantEncoding] += std::abs(coefficient - term.coefficient) * magnitude;
      error.parts[kFloatingPoint] += kRelativeScaleError * std::abs(term.coefficient) * magnitude;
    }
    if (node.constants.empty()) return;
    error.parts[kConstantEncoding] += model_.GetEncodingNoise() / entry.unrescaled_scale;
    error.parts[kFloatingPoint] +=
        2 * ckks::kEncoderRelativeError * GetMaxMagnitude(node.constants);
  }

  // A mask counts as one diagonal of ones.
  void AddPlaintextProductNoise(NodeId id, ErrorBound& error) const {
    const GraphNode& node = graph_.nodes[id];
    const NodeScale& entry = schedule_.scales[id];
    const double operand_scale = schedule_.scales[node.GetOperand()].scale;
    const double baby_noise =
        GetTreeHeight(schedule_.rotations.nodes[id].babies) *
        model_.GetKeySwitchNoise(entry.GetWorkingLimbCount(), ckks::DigitWidth::kOnePrime) /
        operand_scale;
    const double magnitude = GetNoisyMagnitude(node.GetOperand()) + baby_noise;
    double weight_sum = node.diagonals.empty() ? 1 : 0;
    for (const Diagonal& diagonal : node.diagonals) weight_sum += GetMaxMagnitude(diagonal.weights);
    error.parts[kKeySwitching] += Graph::GetTransformGain(node) * baby_noise;
    error.parts[kConstantEncoding] += std::max<size_t>(1, node.diagonals.size()) * magnitude *
                                      model_.GetEncodingNoise() * operand_scale /
                                      entry.unrescaled_scale;
    error.parts[kFloatingPoint] += 2 * ckks::kEncoderRelativeError * weight_sum * magnitude;
  }

  const Graph& graph_;
  const Schedule& schedule_;
  const ckks::Parameters& parameters_;
  const NoiseModel model_;
  // Per node, the distance between the decrypted and the ideal value.
  std::vector<ErrorBound> noise_;
};

}  // namespace

double ErrorAnalysis::GetLargestError() const {
  double largest = unbounded_node ? INFINITY : 0;
  for (const ErrorBound& error : output_errors) largest = std::max(largest, error.GetTotal());
  return largest;
}

std::set<NodeId> ListTwoPrimeNodes(const Graph& graph, std::span<const NodeScale> scales,
                                   const ckks::Parameters& parameters) {
  const NoiseModel model(parameters);
  std::set<NodeId> nodes;
  for (NodeId id = 0; id < graph.nodes.size(); ++id) {
    const NodeScale& entry = scales[id];
    const GraphNode& node = graph.nodes[id];
    if (entry.rescale_count == 0 || (node.kind != NodeKind::kTransform && !node.HasProduct()))
      continue;
    const double noise =
        model.GetKeySwitchNoise(entry.GetWorkingLimbCount(), ckks::DigitWidth::kTwoPrimes) /
        entry.unrescaled_scale;
    if (noise <= kMaxTwoPrimeNoiseRatio * model.GetRescaleNoise() / entry.scale) nodes.insert(id);
  }
  return nodes;
}

ErrorAnalysis AnalyzeErrors(const Graph& graph, const Schedule& schedule,
                            const ckks::Parameters& parameters) {
  return Analyzer(graph, schedule, parameters).Run();
}

}  // namespace keylease::compiler
