// Each decrypted unit is the exact ReLU of its decrypted argument plus a certified error. So errors
// pass through the exact network, whose secants have slopes in [0, 1], and no term is first order.
// Only the variance passes through the slopes of the polynomials, as in the other verifiers.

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
constexpr Interval kPolynomialSlopes = {-0.2, 1.2};

// What a layer adds to the real part of one row, besides the errors of the ReLUs before it.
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

  // Of any rotation of `block` that a baby step of the layer gives, without the error of its ReLU.
  Noise GetOperandNoise(const LayerDesign& layer, const UnitBlock& block) const {
    Noise noise;
    if (!block.relu) {
      AddNoise(model_.GetEncryptionNoise(), 1, design_.input.scale, noise);
      AddNoise(model_.GetRoundingNoise(), &layer != &design_.layers.front(), block.scale, noise);
      noise.bound += ckks::kEncoderRelativeError + circuit_.relative_snap_error;
    }
    const int rotation_count = std::countr_zero(design_.GetBabyCount());
    AddNoise(model_.GetRoundingNoise(), rotation_count, block.scale, noise);
    AddNoise(keys_.GetRotationNoise(layer.level), rotation_count, block.scale, noise);
    return noise;
  }

  static std::span<const double> GetWeights(const UnitRow& row, const UnitBlock& block) {
    return std::span(row.weights).subspan(block.first_unit, block.unit_count);
  }

  void AddLayer(size_t index) {
    const NetworkLayer& layer = network_.layers[index];
    const LayerDesign& entry = design_.layers[index];
    budget_.Charge(4 * layer.GetWidth() * layer.first_unit);
    // The giant steps and the conjugation each divide one polynomial, and switch its key.
    const size_t switch_count = design_.period / design_.GetBabyCount();
    Noise noise;
    AddNoise(model_.GetRoundingNoise(), switch_count, entry.sum_scale, noise);
    AddNoise(keys_.GetRotationNoise(entry.level), switch_count, entry.sum_scale, noise);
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
    is_bounded_ &= !entry.relu || (shared.bound.GetTotal() <= kMaxImaginaryPart &&
                                   kPolynomialSlopes.Contains(entry.relu->error.slopes));
    std::vector<double> operand_bounds;
    for (const UnitBlock& block : entry.operands) {
      const double weight_scale = entry.sum_scale / block.scale;
      double max_weight = 0;
      for (const UnitRow& row : layer.rows) {
        max_weight = std::max(max_weight, GetMaxMagnitude(GetWeights(row, block)));
      }
      is_bounded_ &= FitsModulus(weight_scale * max_weight, entry.level);
      operand_bounds.push_back(GetOperandNoise(entry, block).bound);
      const double magnitude_sum =
          block.period * ((block.relu ? block.relu->error.magnitude : 1) + operand_bounds.back());
      parts[kConstantEncoding] += magnitude_sum * model_.GetEncodingBound() / weight_scale;
      parts[kFloatingPoint] += magnitude_sum * 2 * ckks::kEncoderRelativeError * max_weight;
    }
    std::vector<RowError>& errors = row_errors_.emplace_back();
    for (const UnitRow& row : layer.rows) {
      ErrorBound& bound = errors.emplace_back(shared).bound;
      bound.parts[kFloatingPoint] +=
          row.rounding_error + kRelativeScaleError * (row.SumWeightMagnitudes() + max_bias);
      for (size_t operand = 0; operand < entry.operands.size(); ++operand) {
        bound.parts[kKeySwitching] +=
            operand_bounds[operand] * SumMagnitudes(GetWeights(row, entry.operands[operand]));
      }
    }
  }

  // Intervals suffice for this margin.
  bool AreArgumentsInRange() const {
    std::vector<double> unit_errors(network_.GetInputLength());
    for (size_t index = 0; index < network_.GetHiddenLayerCount(); ++index) {
      const std::vector<UnitRow>& rows = network_.layers[index].rows;
      for (size_t row = 0; row < rows.size(); ++row) {
        double error = row_errors_[index][row].bound.GetTotal();
        for (size_t unit = 0; unit < rows[row].weights.size(); ++unit) {
          error += std::abs(rows[row].weights[unit]) * unit_errors[unit];
        }
        if (!(kMaxUnitMagnitude + error <= kMaxReluArgument)) return false;
        unit_errors.push_back(error + design_.layers[index].relu->error.offsets.GetRadius());
      }
    }
    return true;
  }

  ErrorBound BoundError(size_t output_index) const {
    ErrorBound bound = row_errors_.back()[output_index].bound;
    for (size_t index = 0; index < network_.GetHiddenLayerCount(); ++index) {
      const auto& [design, error] = *design_.layers[index].relu;
      ErrorBound unit_bound = std::ranges::max(row_errors_[index], {}, [](const RowError& row) {
                                return row.bound.GetTotal();
                              }).bound;
      unit_bound.parts[kApproximation] = error.approximation_bound;
      unit_bound.parts[design.segments.size() > 1 ? kBootstrapping : kRescaling] +=
          error.offsets.GetRadius() - error.approximation_bound;
      bound.AddScaled(unit_bound, analysis_.exact_gains[output_index][index].magnitude_sum);
    }
    return bound;
  }

  double BoundVariance(size_t output_index) const {
    // By first unit. The rows that read a block may meet the same noise or that of different
    // rotations, so this takes the magnitudes of their weights, by their Frobenius norm.
    std::map<size_t, double> block_stddevs;
    double variance = 0;
    for (size_t index = 0; index < network_.layers.size(); ++index) {
      const LayerDesign& entry = design_.layers[index];
      std::span<const UnitRow> rows = network_.layers[index].rows;
      double gain = 1;
      if (entry.relu) {
        gain = analysis_.polynomial_gains[output_index][index].euclidean_norm;
        variance += gain * gain * entry.relu->error.variance;
        gain *= kPolynomialSlopes.GetMagnitude();
      } else {
        rows = rows.subspan(output_index, 1);
      }
      variance += gain * gain * row_errors_[index].front().variance;
      for (const UnitBlock& block : entry.operands) {
        budget_.Charge(rows.size() * block.unit_count);
        double square_sum = 0;
        for (const UnitRow& row : rows) {
          for (const double weight : GetWeights(row, block)) square_sum += weight * weight;
        }
        block_stddevs[block.first_unit] +=
            gain * std::sqrt(square_sum * GetOperandNoise(entry, block).variance);
      }
    }
    for (const auto& [first_unit, stddev] : block_stddevs) variance += stddev * stddev;
    return variance;
  }

  OutputError BoundOutput(size_t output_index) const {
    const double factor = network_.output_factor;
    OutputError output{.noise_stddev = factor * std::sqrt(BoundVariance(output_index) / 2)};
    output.error.AddScaled(BoundError(output_index), factor);
    output.noise_bound = output.error.GetTotal();
    output.magnitude = factor * kMaxUnitMagnitude + output.noise_bound;
    output.error.parts[kFloatingPoint] += 2 * ckks::kEncoderRelativeError * output.magnitude;
    output.error.parts[kSourceModel] = circuit_.source_error;
    return output;
  }

  const Circuit& circuit_;
  const NetworkAnalysis& analysis_;
  const ReluNetwork& network_;
  const NetworkDesign& design_;
  const NetworkKeyShapes& keys_;
  const NoiseModel model_;
  WorkBudget& budget_;
  // By layer and row.
  std::vector<std::vector<RowError>> row_errors_;
  bool is_bounded_ = true;
};

}  // namespace

std::optional<NetworkAnalysis> NetworkAnalysis::Create(ReluNetwork network, WorkBudget& budget) {
  NetworkAnalysis analysis{
      .exact_gains = BoundNetworkGains(network, {0, 1}, budget),
      .polynomial_gains = BoundNetworkGains(network, kPolynomialSlopes, budget)};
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
