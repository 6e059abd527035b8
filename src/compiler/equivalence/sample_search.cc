#include "compiler/equivalence/sample_search.h"

#include <algorithm>
#include <cmath>
#include <random>
#include <set>
#include <utility>

namespace keylease::compiler {
namespace {

// The two ends of the ranges and one random record are taken whatever the budget.
constexpr size_t kMinSampleCount = 3;
constexpr size_t kMaxSampleCount = 16;
// Of the budget, if there are thresholds to search.
constexpr double kRandomSampleShare = 0.25;
// A threshold on several columns has other neighbors in each round.
constexpr size_t kRoundCount = 4;
// Exceeds the base 2 logarithms of the most columns and of the most multiples together.
constexpr size_t kMaxBisectionCount = 64;

// One element of an input, or the repetition count.
struct Coordinate {
  const CircuitNode* input = nullptr;
  size_t element = 0;
  Interval range;
};

// One value per coordinate.
using Point = std::vector<double>;

// Per node of ListComparedNodes and per element: a comparison's result, or else whether the value
// is at least zero. A test such as |x - 3| < 1e-9 holds only where x - 3 changes its sign.
using Outcomes = std::vector<std::vector<bool>>;

struct Sample {
  Point point;
  Outcomes outcomes;
};

class SampleSearch {
 public:
  SampleSearch(const Circuit& circuit, double max_evaluation_count, double sample_cost)
      : circuit_(circuit),
        evaluator_(circuit),
        remaining_count_(max_evaluation_count),
        sample_cost_(sample_cost) {
    for (size_t index = 0; index < circuit.input_count; ++index) {
      const CircuitNode& input = circuit.nodes[index];
      for (size_t column = 0; column < input.GetColumnCount(); ++column) {
        const size_t element = input.is_complex ? column / 2 : column;
        coordinates_.push_back({&input, element, {input.minimum[element], input.maximum[element]}});
      }
    }
    const double max_count = circuit.IsPerBatch() ? static_cast<double>(circuit.max_records) : 1;
    coordinates_.push_back({.range = {1, max_count}});
    const std::vector<bool> is_compared = ListComparedNodes(circuit);
    for (size_t index = 0; index < is_compared.size(); ++index) {
      if (is_compared[index] && IsComparison(circuit.nodes[index])) node_indices_.push_back(index);
    }
    for (size_t index = circuit.input_count; index < is_compared.size(); ++index) {
      const Operation operation = circuit.nodes[index].operation;
      if (is_compared[index] && (operation == Operation::kAdd || operation == Operation::kAffine ||
                                 operation == Operation::kSubtract)) {
        node_indices_.push_back(index);
      }
    }
  }

  std::vector<SampleRecord> Run() && {
    AddRandomSamples();
    for (const size_t node_index : node_indices_) SearchAllElements(node_index);
    size_t max_length = 0;
    for (const size_t index : node_indices_) {
      max_length = std::max(max_length, circuit_.nodes[index].length);
    }
    for (size_t round = 0; round < kRoundCount; ++round) {
      for (size_t element = 0; element < max_length && remaining_count_ > 0; ++element) {
        for (const size_t node_index : node_indices_) SearchElement(node_index, element);
      }
    }
    return {records_.begin(), records_.end()};
  }

 private:
  double SnapValue(size_t index, double value) const {
    const auto& [input, element, range] = coordinates_[index];
    value = std::clamp(value, range.minimum, range.maximum);
    return input == nullptr ? std::round(value) : input->SnapToResolution(element, value);
  }

  static SampleRecord MakeRecord(const Point& point) {
    return {{point.begin(), point.end() - 1}, static_cast<uint64_t>(point.back())};
  }

  Sample EvaluatePoint(Point point) {
    Sample sample{std::move(point)};
    if (node_indices_.empty()) return sample;
    --remaining_count_;
    const SampleRecord record = MakeRecord(sample.point);
    // The record has the circuit's columns, so this cannot fail.
    evaluator_.Evaluate(SplitColumns(circuit_, record.columns), record.repetition_count)
        .IgnoreError();
    sample.outcomes.resize(circuit_.nodes.size());
    for (const size_t index : node_indices_) {
      const double limit = IsComparison(circuit_.nodes[index]) ? 0.5 : 0;
      for (const ComparisonOperand& operand : evaluator_.GetComparedValues()[index]) {
        sample.outcomes[index].push_back(operand.value >= limit);
      }
    }
    return sample;
  }

  void AddSample(Sample sample) {
    if (!records_.insert(MakeRecord(sample.point)).second) return;
    remaining_count_ -= sample_cost_;
    samples_.push_back(std::move(sample));
  }

  // The minima, the maxima, a random record, the values nearest to zero, and further random ones.
  Point MakePoint(size_t sample_index) {
    Point point;
    for (const auto& [input, element, range] : coordinates_) {
      double fraction = static_cast<double>(random_() >> 11) * 0x1p-53;
      if (sample_index < 2) fraction = static_cast<double>(sample_index);
      if (sample_index > 3 && sample_index % 4 == 0) fraction = std::round(fraction);
      const double value =
          sample_index == 3 ? 0 : std::lerp(range.minimum, range.maximum, fraction);
      point.push_back(SnapValue(point.size(), value));
    }
    return point;
  }

  void AddRandomSamples() {
    const double reserve = node_indices_.empty() ? 0 : (1 - kRandomSampleShare) * remaining_count_;
    for (size_t index = 0;
         index < kMinSampleCount || (index < kMaxSampleCount && remaining_count_ > reserve);
         ++index) {
      AddSample(EvaluatePoint(MakePoint(index)));
    }
  }

  // Half-way in the count of differing coordinates, or else in the only one.
  Point FindMidpoint(const Point& first, const Point& second) {
    std::vector<size_t> indices;
    for (size_t index = 0; index < first.size(); ++index) {
      if (first[index] != second[index]) indices.push_back(index);
    }
    Point point = first;
    if (indices.size() == 1) {
      point[indices[0]] = SnapValue(indices[0], (first[indices[0]] + second[indices[0]]) / 2);
      return point;
    }
    for (size_t position = random_() % 2; position < indices.size(); position += 2) {
      point[indices[position]] = second[indices[position]];
    }
    return point;
  }

  // Bisects between two samples whose outcomes differ in that element.
  void SearchElement(size_t node_index, size_t element) {
    if (element >= circuit_.nodes[node_index].length || remaining_count_ <= 0) return;
    const auto get_outcome = [&](const Sample& sample) -> bool {
      return sample.outcomes[node_index][element];
    };
    std::vector<size_t> indices[2];
    for (size_t index = 0; index < samples_.size(); ++index) {
      indices[get_outcome(samples_[index]) ? 1 : 0].push_back(index);
    }
    if (indices[0].empty() || indices[1].empty()) return;
    Sample lower = samples_[indices[0][random_() % indices[0].size()]];
    Sample upper = samples_[indices[1][random_() % indices[1].size()]];
    for (size_t count = 0; count < kMaxBisectionCount; ++count) {
      Point point = FindMidpoint(lower.point, upper.point);
      if (point == lower.point || point == upper.point) break;
      Sample middle = EvaluatePoint(std::move(point));
      (get_outcome(middle) ? upper : lower) = std::move(middle);
    }
    AddSample(std::move(lower));
    AddSample(std::move(upper));
  }

  // If each element of the node depends on the same element of an input, one bisection finds all
  // thresholds. Otherwise it only finds further valid records.
  void SearchAllElements(size_t node_index) {
    const size_t length = circuit_.nodes[node_index].length;
    const auto first = std::ranges::find_if(coordinates_, [&](const Coordinate& coordinate) {
      return coordinate.input != nullptr && coordinate.input->length == length;
    });
    if (length == 1 || first == coordinates_.end() || remaining_count_ <= 0) return;
    const size_t offset = first - coordinates_.begin();
    Point lower = MakePoint(0);
    Point upper = lower;
    std::copy_n(MakePoint(1).begin() + offset, length, upper.begin() + offset);
    const std::vector<bool> lower_outcomes = samples_[0].outcomes[node_index];
    for (size_t count = 0; count < kMaxBisectionCount; ++count) {
      Point point = lower;
      bool is_new = false;
      for (size_t index = offset; index < offset + length; ++index) {
        if (first->input->GetResolution(index - offset) == 0) continue;
        point[index] = SnapValue(index, (lower[index] + upper[index]) / 2);
        is_new |= point[index] != lower[index] && point[index] != upper[index];
      }
      if (!is_new) break;
      const Sample middle = EvaluatePoint(std::move(point));
      for (size_t element = 0; element < length; ++element) {
        const bool is_lower = middle.outcomes[node_index][element] == lower_outcomes[element];
        (is_lower ? lower : upper)[offset + element] = middle.point[offset + element];
      }
    }
    AddSample(EvaluatePoint(std::move(lower)));
    AddSample(EvaluatePoint(std::move(upper)));
  }

  const Circuit& circuit_;
  CircuitEvaluator evaluator_;
  double remaining_count_;
  const double sample_cost_;
  std::vector<Coordinate> coordinates_;
  // Those with Outcomes, comparisons first.
  std::vector<size_t> node_indices_;
  std::vector<Sample> samples_;
  std::set<SampleRecord> records_;
  // NOLINTNEXTLINE(cert-msc32-c,cert-msc51-cpp): two compilations must have the same outcome.
  std::mt19937_64 random_{1};
};

}  // namespace

std::vector<Records> SplitColumns(const Circuit& circuit, const std::vector<double>& columns) {
  std::vector<Records> inputs;
  auto next = columns.begin();
  for (size_t index = 0; index < circuit.input_count; ++index) {
    const auto begin = std::exchange(next, next + circuit.nodes[index].GetColumnCount());
    inputs.emplace_back(begin, next);
  }
  return inputs;
}

std::vector<SampleRecord> SelectSamples(const Circuit& circuit, double max_evaluation_count,
                                        double sample_cost) {
  return SampleSearch(circuit, max_evaluation_count, sample_cost).Run();
}

}  // namespace keylease::compiler
