// Each decrypted unit is the exact activation of its decrypted argument plus a certified error. So
// errors pass through the exact network, whose secants have bounded slopes, and no term is first
// order. Only the variance passes through the slopes of the polynomials, as in the other verifiers.

#include "compiler/networks/network_verifier.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <map>

#include "ckks/evaluator/encoder.h"

namespace keylease::compiler {
namespace {

// Covers the rounding of the scales, relative to the sum of a row's magnitudes.
constexpr double kRelativeScaleError = 0x1p-48;
// The error of a normalization's arguments may take this share of their least norm, and raise their
// greatest by this much.
constexpr double kNormErrorShare = 0.1;
constexpr double kMaxNormError = 0.01;

bool IsNormalization(const NetworkLayer& layer) {
  return layer.activation == Activation::kNormalization;
}

// The exact and the decrypted arguments of a normalization lie in one half-space, and so does the
// segment between them. What its polynomials change in the Jacobian counts as their ripple.
Interval GetSlopes(const NetworkLayer& layer, bool is_exact) {
  if (IsNormalization(layer)) return {0, 1 / GetArgumentNorms(layer).minimum};
  if (!is_exact) return kPolynomialSlopes;
  return layer.activation == Activation::kGelu ? kGeluSlopes : Interval{0, 1};
}

// The magnitudes of the weights with which some rows read one block.
struct BlockWeights {
  // Bounds the spectral norm by the Frobenius norm, or by Schur's test, which suits a convolution.
  double BoundNorm() const {
    return std::sqrt(std::min(square_sum, max_row_sum * GetMaxMagnitude(column_sums)));
  }

  double maximum = 0;
  double square_sum = 0;
  double max_row_sum = 0;
  // By row, and by position.
  std::vector<double> row_sums;
  std::vector<double> column_sums;
};

// What a layer adds to the real part of one row, besides the errors of the activations before it.
struct RowError {
  ErrorBound bound;
  // Equal for all rows. It leaves out the noise of the operands, which they share.
  double variance = 0;
};

class NetworkVerifier {
 public:
  NetworkVerifier(const Circuit& circuit, const NetworkAnalysis& analysis,
                  const NetworkDesign& design, const NetworkKeyShapes& keys, WorkBudget& budget)
      : circuit_(circuit),
        analysis_(analysis),
        network_(analysis.network),
        design_(design),
        layout_(*design.layout),
        keys_(keys),
        model_(keys.GetParameters()),
        budget_(budget) {}

  std::optional<OutputError> Run() && {
    for (size_t index = 0; index < network_.layers.size(); ++index) AddLayer(index);
    if (!is_bounded_ || !AreArgumentsInRange()) return std::nullopt;
    OutputError result;
    for (size_t index = 0; index < network_.layers.back().GetWidth(); ++index) {
      RaiseError(BoundOutput(index), result);
    }
    const LayerDesign& last = design_.layers.back();
    if (!FitsModulus(last.result_scale * result.magnitude / network_.output_factor,
                     last.result_level)) {
      return std::nullopt;
    }
    return result;
  }

 private:
  bool FitsModulus(double scaled_magnitude, size_t level) const {
    return std::log2(2 * scaled_magnitude) <
           keys_.GetParameters().GetModulusBits(ckks::PrimeSet::MakePrefix(level));
  }

  static void AddNoise(const Noise& noise, double count, double scale, Noise& sum) {
    sum.bound += count * noise.bound / scale;
    sum.variance += count * noise.variance / scale / scale;
  }

  // Of any rotation of `block` that a baby step of the layer gives, without the error of its
  // activation.
  Noise GetOperandNoise(size_t layer_index, const UnitBlock& block) const {
    Noise noise;
    if (!block.activation) {
      AddNoise(model_.GetEncryptionNoise(), 1, design_.input_scale, noise);
      AddNoise(model_.GetRoundingNoise(), layer_index > 0, block.scale, noise);
      noise.bound += ckks::kEncoderRelativeError + circuit_.relative_snap_error;
    }
    if (block.refresh) noise = {block.refresh->noise.bound, block.refresh->noise.variance};
    const bool is_conjugated = design_.layers[layer_index].pairs_results && block.activation;
    const int rotation_count =
        std::countr_zero(layout_.matrices[layer_index].baby_count) + (is_conjugated ? 1 : 0);
    AddNoise(model_.GetRoundingNoise(), rotation_count, block.scale, noise);
    AddNoise(keys_.GetRotationNoise(design_.layers[layer_index].level), rotation_count, block.scale,
             noise);
    return noise;
  }

  // By operand of the layer.
  std::map<size_t, BlockWeights> SumWeights(size_t layer_index,
                                            std::span<const UnitRow> rows) const {
    std::map<size_t, BlockWeights> blocks;
    for (const auto& [index, block] : design_.layers[layer_index].operands) {
      blocks[index] = {.row_sums = std::vector<double>(rows.size()),
                       .column_sums = std::vector<double>(layout_.period)};
    }
    for (size_t row = 0; row < rows.size(); ++row) {
      budget_.Charge(8 * rows[row].weights.size());
      for (const auto [unit, weight] : rows[row].weights) {
        BlockWeights& block = blocks.at(layout_.slots[unit].block);
        block.maximum = std::max(block.maximum, std::abs(weight));
        block.square_sum += weight * weight;
        block.column_sums[layout_.slots[unit].position] += std::abs(weight);
        block.row_sums[row] += std::abs(weight);
        block.max_row_sum = std::max(block.max_row_sum, block.row_sums[row]);
      }
    }
    return blocks;
  }

  // By row, the sum of `row_sums` over the rows that have its position in the same sum.
  std::vector<double> SumOverPairs(size_t layer_index, const std::vector<double>& row_sums) const {
    if (!design_.layers[layer_index].pairs_results) return row_sums;
    const MatrixLayout& matrix = layout_.matrices[layer_index];
    const auto get_index = [&](size_t row) {
      const auto [block, position] = layout_.slots[network_.layers[layer_index].first_unit + row];
      return (block - matrix.first_block) / 2 * layout_.period + position;
    };
    std::vector<double> totals(matrix.block_count * layout_.period);
    for (size_t row = 0; row < row_sums.size(); ++row) totals[get_index(row)] += row_sums[row];
    std::vector<double> sums(row_sums.size());
    for (size_t row = 0; row < sums.size(); ++row) sums[row] = totals[get_index(row)];
    return sums;
  }

  // In a pair, the noise of an operand meets the weights of both results, and the second result has
  // kImaginaryFactor times the error of their sum.
  void AddLayer(size_t index) {
    const NetworkLayer& layer = network_.layers[index];
    const LayerDesign& entry = design_.layers[index];
    const MatrixLayout& matrix = layout_.matrices[index];
    // A row is the sum of this many positions.
    const size_t term_count = layout_.period / matrix.result_period;
    // Each giant step, each rotation for that sum and the conjugation divides one polynomial, and
    // switches its key.
    const size_t switch_count = 2 * layout_.period;
    Noise noise;
    const double part_factor = entry.pairs_results ? kImaginaryFactor : 1;
    const double sum_scale = entry.sum_scale / part_factor;
    AddNoise(model_.GetRoundingNoise(), switch_count, sum_scale, noise);
    AddNoise(keys_.GetRotationNoise(entry.level), switch_count, sum_scale, noise);
    AddNoise(model_.GetRoundingNoise(), 1, entry.result_scale, noise);
    double max_bias = 0;
    for (const UnitRow& row : layer.rows) max_bias = std::max(max_bias, std::abs(row.bias));
    is_bounded_ &= FitsModulus(entry.result_scale * max_bias, entry.result_level);
    // This part also reaches the padding.
    RowError shared{ErrorBound::FromSource(kRescaling, noise.bound), noise.variance};
    auto& parts = shared.bound.parts;
    parts[kConstantEncoding] = model_.GetEncodingBound() / entry.result_scale;
    parts[kFloatingPoint] = 2 * ckks::kEncoderRelativeError * max_bias;
    // The conjugate has removed the imaginary part of all that precedes it.
    is_bounded_ &=
        !entry.activation || (shared.bound.GetTotal() <= kMaxImaginaryPart &&
                              kPolynomialSlopes.Contains(entry.activation->error.slopes));
    std::vector<RowError> errors(layer.GetWidth());
    for (const auto& [block_index, weights] : SumWeights(index, layer.rows)) {
      const UnitBlock& block = entry.operands.at(block_index);
      const double weight_scale = entry.sum_scale / block.scale;
      const double magnitude = block.activation ? block.activation->error.magnitude : 1;
      // Also bounds the complex weights of a pair.
      const double max_weight = part_factor * weights.maximum;
      is_bounded_ &= FitsModulus(weight_scale * max_weight, entry.level) &&
                     (!block.refresh || magnitude <= ckks::kMaxBootstrapOperand);
      const double noise_bound = GetOperandNoise(index, block).bound;
      const size_t diagonal_count =
          (entry.pairs_results ? matrix.paired_diagonal_counts : matrix.diagonal_counts)
              .at(block_index);
      const double magnitude_sum =
          part_factor * term_count * diagonal_count * (magnitude + noise_bound);
      const std::vector<double> row_sums = SumOverPairs(index, weights.row_sums);
      parts[kConstantEncoding] += magnitude_sum * model_.GetEncodingBound() / weight_scale;
      parts[kFloatingPoint] += magnitude_sum * 2 * ckks::kEncoderRelativeError * max_weight;
      for (size_t row = 0; row < errors.size(); ++row) {
        auto& row_parts = errors[row].bound.parts;
        row_parts[block.refresh ? kBootstrapping : kKeySwitching] +=
            part_factor * noise_bound * row_sums[row];
        row_parts[kFloatingPoint] += kRelativeScaleError * weights.row_sums[row];
      }
    }
    for (size_t row = 0; row < errors.size(); ++row) {
      errors[row].variance = shared.variance;
      errors[row].bound.AddScaled(shared.bound, 1);
      errors[row].bound.parts[kFloatingPoint] +=
          layer.rows[row].rounding_error + kRelativeScaleError * max_bias;
    }
    row_errors_.push_back(std::move(errors));
  }

  ErrorBound GetMaxRowError(size_t layer_index) const {
    return std::ranges::max(row_errors_[layer_index], {},
                            [](const RowError& row) { return row.bound.GetTotal(); })
        .bound;
  }

  double GetActivationBound(size_t layer_index) const {
    return design_.layers[layer_index].activation->error.offsets.GetRadius();
  }

  // Intervals suffice for this margin. The ranges after a normalization hold for the exact
  // normalization of its decrypted arguments, so no earlier error passes through it here.
  bool AreArgumentsInRange() const {
    std::vector<double> unit_errors(network_.GetInputLength());
    for (size_t index = 0; index < network_.GetHiddenLayerCount(); ++index) {
      const NetworkLayer& layer = network_.layers[index];
      double max_error = 0;
      for (size_t row = 0; row < layer.GetWidth(); ++row) {
        double error = row_errors_[index][row].bound.GetTotal();
        const SparseVector& weights = layer.rows[row].weights;
        for (const auto [unit, weight] : weights) error += std::abs(weight) * unit_errors[unit];
        for (size_t source = 0; source < index; ++source) {
          if (!IsNormalization(network_.layers[source])) continue;
          error +=
              GetActivationBound(source) *
              std::sqrt(SumEntrySquares(SelectEntries(weights, network_.layers[source].first_unit,
                                                      network_.layers[source + 1].first_unit)));
        }
        if (!(kMaxUnitMagnitude + error <= kMaxGateArgument)) return false;
        max_error = std::max(max_error, error);
        unit_errors.push_back(IsNormalization(layer) ? 0
                                                     : GetSlopes(layer, true).maximum * error +
                                                           GetActivationBound(index));
      }
      if (IsNormalization(layer) && std::sqrt(layout_.period) * max_error >
                                        std::min(kNormErrorShare * layer.min_norm, kMaxNormError)) {
        return false;
      }
    }
    return true;
  }

  ErrorBound BoundError(size_t output_index) const {
    ErrorBound bound = row_errors_.back()[output_index].bound;
    for (size_t index = 0; index < network_.GetHiddenLayerCount(); ++index) {
      const NetworkLayer& layer = network_.layers[index];
      const CertifiedActivation& activation = *design_.layers[index].activation;
      const ActivationError& error = activation.error;
      const LayerGain& gain = analysis_.exact_gains[output_index][index];
      ErrorBound unit_bound = ErrorBound::FromSource(kApproximation, error.approximation_bound);
      unit_bound.parts[activation.CountBootstraps() > 0 ? kBootstrapping : kRescaling] =
          error.offsets.GetRadius() - error.approximation_bound;
      // The padding of a normalization counts toward its norm.
      const double row_gain = IsNormalization(layer) ? std::sqrt(layout_.period) : 1;
      unit_bound.AddScaled(GetMaxRowError(index), row_gain * GetSlopes(layer, true).maximum);
      bound.AddScaled(unit_bound,
                      IsNormalization(layer) ? gain.euclidean_norm : gain.magnitude_sum);
    }
    return bound;
  }

  double BoundStddev(size_t output_index) const {
    // The rows that read a block may meet the same noise or that of different rotations, so this
    // takes the magnitudes of their weights.
    std::map<size_t, double> block_stddevs;
    double variance = 0;
    double ripple = 0;
    bool follows_bootstrap = false;
    for (size_t index = 0; index < network_.layers.size(); ++index) {
      const LayerDesign& entry = design_.layers[index];
      std::span<const UnitRow> rows = network_.layers[index].rows;
      for (const auto& [_, block] : entry.operands) follows_bootstrap |= block.refresh != nullptr;
      double gain = 1;
      if (entry.activation) {
        gain = analysis_.polynomial_gains[output_index][index].euclidean_norm;
        const auto& [gates, error] = *entry.activation;
        variance += gain * gain * error.variance;
        // A ripple depends on the norm that its last gate reads. After a bootstrap, all of it is
        // weighted as the sparse secret's share.
        for (const GateDesign& gate : gates) {
          if (&gate == &gates.back()) {
            const double weight = follows_bootstrap ? keys_.GetParameters().GetRingDegree() + 1 : 1;
            ripple += gain * error.ripple * std::sqrt(weight);
          }
          follows_bootstrap |= gate.segments.size() > 1;
        }
        gain *= GetSlopes(network_.layers[index], false).GetMagnitude();
      } else {
        rows = rows.subspan(output_index, 1);
      }
      variance += gain * gain * row_errors_[index].front().variance;
      // The norm of a pair's complex matrix is at most the sum of those of its parts.
      if (entry.pairs_results) gain *= 1 + kImaginaryFactor;
      for (const auto& [block, weights] : SumWeights(index, rows)) {
        block_stddevs[block] +=
            gain * weights.BoundNorm() *
            std::sqrt(GetOperandNoise(index, entry.operands.at(block)).variance);
      }
    }
    for (const auto& [block, stddev] : block_stddevs) variance += stddev * stddev;
    return std::sqrt(variance / 2) + ripple;
  }

  OutputError BoundOutput(size_t output_index) const {
    const double factor = network_.output_factor;
    OutputError output{.noise_stddev = factor * BoundStddev(output_index)};
    output.error.AddScaled(BoundError(output_index), factor);
    output.noise_bound = output.error.GetTotal();
    output.magnitude = factor * kMaxUnitMagnitude + output.noise_bound;
    output.error.parts[kFloatingPoint] += 2 * ckks::kEncoderRelativeError * output.magnitude;
    output.error.parts[kSourceModel] = circuit_.source_error;
    return output;
  }

  const Circuit& circuit_;
  const NetworkAnalysis& analysis_;
  const NeuralNetwork& network_;
  const NetworkDesign& design_;
  const NetworkLayout& layout_;
  const NetworkKeyShapes& keys_;
  const NoiseModel model_;
  WorkBudget& budget_;
  // By layer and row.
  std::vector<std::vector<RowError>> row_errors_;
  bool is_bounded_ = true;
};

}  // namespace

Interval GetArgumentNorms(const NetworkLayer& layer) {
  return {(1 - kNormErrorShare) * layer.min_norm, kMaxUnitNorm + kMaxNormError};
}

std::optional<NetworkAnalysis> NetworkAnalysis::Create(NeuralNetwork network, WorkBudget& budget) {
  const auto bound_gains = [&](bool is_exact) {
    std::vector<Interval> slopes;
    slopes.reserve(network.layers.size());
    for (const NetworkLayer& layer : network.layers) slopes.push_back(GetSlopes(layer, is_exact));
    return BoundNetworkGains(network, slopes, budget);
  };
  NetworkAnalysis analysis{.exact_gains = bound_gains(true),
                           .polynomial_gains = bound_gains(false)};
  if (budget.IsExhausted()) return std::nullopt;
  analysis.network = std::move(network);
  return analysis;
}

std::optional<OutputError> VerifyNetwork(const Circuit& circuit, const NetworkAnalysis& analysis,
                                         const NetworkDesign& design, const NetworkKeyShapes& keys,
                                         WorkBudget& budget) {
  return NetworkVerifier(circuit, analysis, design, keys, budget).Run();
}

}  // namespace keylease::compiler
