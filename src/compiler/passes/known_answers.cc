#include "compiler/passes/known_answers.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "base/status.h"
#include "compiler/frontend/reference.h"

namespace keylease::compiler {
namespace {

// For the search, and again for the results of the selected records.
constexpr uint64_t kMaxEvaluationWork = 100'000'000;
constexpr size_t kMaxKnownAnswerCount = 64;
// All plans of a circuit with private weights take theirs from the same records.
constexpr size_t kPrivateKnownAnswerCount = 2;
// The columns of all known answers together, unless two alone have more.
constexpr size_t kMaxKnownAnswerColumnCount = 4096;
constexpr size_t kMaxIrregularSegmentCount = 8;
constexpr size_t kMaxBisectionCount = 12;
// A segment shrinks to a half that has at least this share of its change in the outputs.
constexpr double kMinHalfShare = 0.7;
// How far an end at a corner of the ranges moves inward, so that no two columns are alike.
constexpr double kMaxCornerInset = 0.125;

// One record of each input.
using Point = std::vector<Records>;

struct Sample {
  Point point;
  std::vector<Records> outputs;
};

struct Segment {
  Sample begin;
  Sample end;

  double GetOutputChange() const {
    double change = 0;
    for (size_t output = 0; output < begin.outputs.size(); ++output) {
      for (size_t column = 0; column < begin.outputs[output].size(); ++column) {
        change += std::abs(end.outputs[output][column] - begin.outputs[output][column]);
      }
    }
    return change;
  }
};

// An irregular sequence in [0, 1), so that a wrong rotation or a swapped input changes the answer.
double GetIrregularFraction(size_t input_index, size_t column, size_t sequence_index) {
  const double phase = (column + 1) * (column + 2.0) / 2 * std::numbers::phi;
  return std::fmod((sequence_index + 1) * phase + input_index * std::numbers::sqrt2, 1);
}

// Per node and element, roughly the derivative of the first output column, with every function
// taken as increasing. Only its sign matters.
std::vector<std::vector<double>> EstimateGradients(const Circuit& circuit) {
  std::vector<std::vector<double>> gradients(circuit.nodes.size());
  gradients[circuit.outputs.front()] = {1};
  for (size_t index = circuit.nodes.size(); index-- > 0;) {
    const CircuitNode& node = circuit.nodes[index];
    if (gradients[index].empty()) continue;
    gradients[index].resize(node.length);
    for (size_t operand = 0; operand < node.operands.size(); ++operand) {
      std::vector<double>& sums = gradients[node.operands[operand]];
      sums.resize(circuit.nodes[node.operands[operand]].length);
      for (const MatrixEntry& entry : node.entries) {
        sums[entry.column] += entry.value * gradients[index][entry.row];
      }
      if (node.operation == Operation::kAffine) continue;
      for (size_t element = 0; element < sums.size(); ++element) {
        double factor = node.operation == Operation::kSubtract && operand == 1 ? -1 : 1;
        if (node.operation == Operation::kMultiply && node.operands.size() == 1) {
          factor = node.constants[element];
        }
        sums[element] += factor * gradients[index][element % node.length];
      }
    }
  }
  return gradients;
}

class KnownAnswerSearch {
 public:
  explicit KnownAnswerSearch(const Circuit& circuit)
      : circuit_(circuit),
        max_evaluation_count_(kMaxEvaluationWork / EstimateEvaluationWork(circuit)) {}

  size_t GetMaxEvaluationCount() const { return max_evaluation_count_; }

  // Returns a segment along which the outputs change at a steady, high rate.
  absl::StatusOr<Segment> FindSteepSegment() {
    KL_ASSIGN_OR_RETURN(Segment best, MakeSegment(MakeCorner(-1), MakeCorner(1)));
    for (size_t index = 0; index < kMaxIrregularSegmentCount && HasBudget(kMaxBisectionCount * 3);
         ++index) {
      KL_ASSIGN_OR_RETURN(Segment segment, MakeSegment(MakeIrregularPoint(2 * index),
                                                       MakeIrregularPoint(2 * index + 1)));
      if (segment.GetOutputChange() > best.GetOutputChange()) best = std::move(segment);
    }
    for (size_t count = 0; count < kMaxBisectionCount && HasBudget(3); ++count) {
      KL_ASSIGN_OR_RETURN(Segment half, FindSteepestHalf(best));
      if (!(half.GetOutputChange() > kMinHalfShare * best.GetOutputChange())) break;
      best = std::move(half);
    }
    return best;
  }

  // The ends of a steep segment would reveal the sign of every weight.
  absl::StatusOr<Segment> MakeFixedSegment() {
    return MakeSegment(MakeIrregularPoint(0), MakeIrregularPoint(1));
  }

  absl::StatusOr<Sample> SampleSegment(const Segment& segment, double fraction) {
    Point point = segment.begin.point;
    for (size_t input = 0; input < point.size(); ++input) {
      for (size_t column = 0; column < point[input].size(); ++column) {
        point[input][column] =
            std::lerp(point[input][column], segment.end.point[input][column], fraction);
      }
    }
    return Evaluate(std::move(point));
  }

 private:
  bool HasBudget(size_t count) const { return evaluation_count_ + count <= max_evaluation_count_; }

  // get_fraction(input index, element index, column index) is between the minimum and the maximum.
  template <typename Function>
  Point MakePoint(const Function& get_fraction) const {
    Point point(circuit_.input_count);
    for (size_t index = 0; index < point.size(); ++index) {
      const CircuitNode& input = circuit_.nodes[index];
      for (size_t column = 0; column < input.GetColumnCount(); ++column) {
        const size_t element = input.is_complex ? column / 2 : column;
        point[index].push_back(std::lerp(input.minimum[element], input.maximum[element],
                                         get_fraction(index, element, column)));
      }
    }
    return point;
  }

  Point MakeIrregularPoint(size_t sequence_index) const {
    return MakePoint([&](size_t input, size_t /*element*/, size_t column) {
      return GetIrregularFraction(input, column, sequence_index);
    });
  }

  // Near the corner of the ranges at which the first output is largest, or smallest for -1.
  Point MakeCorner(double direction) const {
    return MakePoint([&](size_t input, size_t element, size_t column) {
      const double gradient = gradients_[input].empty() ? 0 : gradients_[input][element];
      const double fraction = GetIrregularFraction(input, column, direction > 0);
      if (gradient == 0) return fraction;
      return gradient * direction > 0 ? 1 - kMaxCornerInset * fraction : kMaxCornerInset * fraction;
    });
  }

  absl::StatusOr<Sample> Evaluate(Point point) {
    ++evaluation_count_;
    for (size_t index = 0; index < point.size(); ++index) {
      const CircuitNode& input = circuit_.nodes[index];
      for (size_t element = 0; element < input.resolution.size(); ++element) {
        point[index][element] = input.SnapToResolution(element, point[index][element]);
      }
    }
    KL_ASSIGN_OR_RETURN(std::vector<Records> outputs, EvaluateCircuit(circuit_, point));
    return Sample{std::move(point), std::move(outputs)};
  }

  absl::StatusOr<Segment> MakeSegment(Point begin, Point end) {
    Segment segment;
    KL_ASSIGN_OR_RETURN(segment.begin, Evaluate(std::move(begin)));
    KL_ASSIGN_OR_RETURN(segment.end, Evaluate(std::move(end)));
    return segment;
  }

  // The first, the middle or the last half.
  absl::StatusOr<Segment> FindSteepestHalf(const Segment& segment) {
    std::vector<Sample> quarters = {segment.begin};
    for (const double fraction : {0.25, 0.5, 0.75}) {
      KL_ASSIGN_OR_RETURN(quarters.emplace_back(), SampleSegment(segment, fraction));
    }
    quarters.push_back(segment.end);
    Segment best{quarters[0], quarters[2]};
    for (const size_t first : {1, 2}) {
      Segment half{quarters[first], quarters[first + 2]};
      if (half.GetOutputChange() > best.GetOutputChange()) best = std::move(half);
    }
    return best;
  }

  const Circuit& circuit_;
  const std::vector<std::vector<double>> gradients_ = EstimateGradients(circuit_);
  const size_t max_evaluation_count_;
  size_t evaluation_count_ = 0;
};

size_t CountKnownAnswers(const v1::Plan& plan, size_t max_evaluation_count) {
  // A job's range differs from the indices around it by its second known answer.
  if (!plan.reserves_known_answer()) return plan.has_record_ranges() ? 2 : 1;
  if (plan.has_private_weights()) return kPrivateKnownAnswerCount;
  size_t column_count = 0;
  for (const v1::PlanInput& input : plan.inputs()) column_count += input.minimum_size();
  for (const v1::PlanOutput& output : plan.outputs()) column_count += output.minimum_size();
  return std::max<size_t>(
      2, std::min({size_t{plan.chunks_per_part()}, kMaxKnownAnswerCount,
                   kMaxKnownAnswerColumnCount / column_count, max_evaluation_count}));
}

// Turns the outputs for a batch of one record into what each further such record adds to them.
absl::Status RemoveConstantTerms(const Circuit& circuit, Sample& sample) {
  Point twice = sample.point;
  for (size_t input = 0; input < twice.size(); ++input) {
    twice[input].insert(twice[input].end(), sample.point[input].begin(), sample.point[input].end());
  }
  KL_ASSIGN_OR_RETURN(const std::vector<Records> outputs, EvaluateCircuit(circuit, twice));
  for (size_t index = 0; index < outputs.size(); ++index) {
    std::transform(outputs[index].begin(), outputs[index].end(), sample.outputs[index].begin(),
                   sample.outputs[index].begin(), std::minus());
  }
  return absl::OkStatus();
}

}  // namespace

bool CanSumKnownAnswers(const Circuit& circuit) {
  return std::none_of(circuit.nodes.begin(), circuit.nodes.end(), [](const CircuitNode& node) {
    const Operation operation = node.operation;
    const bool is_nonlinear = operation == Operation::kPolynomial ||
                              operation == Operation::kChebyshev ||
                              !GetTraits(operation).is_exact ||
                              (operation == Operation::kMultiply && node.operands.size() == 2);
    return node.is_per_batch &&
           (node.is_complex || is_nonlinear || operation == Operation::kMeanRecords);
  });
}

absl::Status AddKnownAnswers(const Circuit& circuit, v1::Plan& plan) {
  KnownAnswerSearch search(circuit);
  KL_ASSIGN_OR_RETURN(const Segment segment, plan.has_private_weights()
                                                 ? search.MakeFixedSegment()
                                                 : search.FindSteepSegment());
  const size_t count = CountKnownAnswers(plan, search.GetMaxEvaluationCount());
  const size_t step_count = plan.has_private_weights() ? kPrivateKnownAnswerCount : count;
  for (size_t index = 0; index < count; ++index) {
    // Off the segment's center, where the outputs of a symmetric circuit vanish.
    KL_ASSIGN_OR_RETURN(
        Sample sample, search.SampleSegment(segment, (index + std::numbers::phi - 1) / step_count));
    for (int input = 0; input < plan.inputs_size(); ++input) {
      plan.mutable_inputs(input)->mutable_known_answer()->Add(sample.point[input].begin(),
                                                              sample.point[input].end());
    }
    if (plan.is_per_batch() && !plan.reserves_known_answer()) continue;
    if (plan.is_per_batch()) KL_RETURN_IF_ERROR(RemoveConstantTerms(circuit, sample));
    for (int output = 0; output < plan.outputs_size(); ++output) {
      plan.mutable_outputs(output)->mutable_known_answer()->Add(sample.outputs[output].begin(),
                                                                sample.outputs[output].end());
    }
  }
  return absl::OkStatus();
}

}  // namespace keylease::compiler
