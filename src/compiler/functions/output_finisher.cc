#include "compiler/functions/output_finisher.h"

#include <algorithm>
#include <cmath>
#include <span>
#include <vector>

#include "compiler/functions/link_steps.h"
#include "compiler/passes/packing.h"
#include "plan/ports.h"

namespace keylease::compiler {
namespace {

// A value that moves to one of the returned limits ends less than one step of the grid from the
// exact result, or comes closer to it. A range without a multiple of the grid keeps its limits.
Interval RoundInward(const v1::PlanOutput& block, const Interval& range) {
  Interval rounded{RoundOutput(block, range.minimum), RoundOutput(block, range.maximum)};
  const double grid = block.rounding_grid();
  if (rounded.minimum < range.minimum) rounded.minimum = RoundOutput(block, rounded.minimum + grid);
  if (rounded.maximum > range.maximum) rounded.maximum = RoundOutput(block, rounded.maximum - grid);
  return rounded.minimum <= rounded.maximum ? rounded : range;
}

Interval FindLimits(const v1::PlanOutput& output, const v1::PlanOutput& block, int column_index) {
  Interval clamp{-INFINITY, INFINITY};
  if (!output.clamp_minimum().empty()) {
    clamp = {output.clamp_minimum(column_index), output.clamp_maximum(column_index)};
  }
  if (output.exact_resolution() > 0) return clamp;
  if (output.has_link() || output.applies_softmax()) return RoundInward(block, clamp);
  const auto apply_clamp = [&](double value) {
    return std::min(std::max(value, clamp.minimum), clamp.maximum);
  };
  return RoundInward(block, {apply_clamp(output.minimum(column_index)),
                             apply_clamp(output.maximum(column_index))});
}

// A result that depends on several blocks is rounded to the finest of their grids. The bound of
// each includes half of its own grid, so it covers that.
const v1::PlanOutput* FindFinestBlock(const v1::Plan& plan, const v1::PlanOutput& output) {
  std::vector<const v1::PlanOutput*> blocks = plan::ListBlocks(output);
  for (const uint32_t index : output.link().addend_outputs()) {
    std::ranges::copy(plan::ListBlocks(plan.outputs(index)), std::back_inserter(blocks));
  }
  if (output.link().has_median_output()) {
    blocks = plan::ListBlocks(plan.outputs(output.link().median_output()));
  }
  return std::ranges::min(blocks, {}, &v1::PlanOutput::rounding_grid);
}

class OutputFinisher {
 public:
  // `first_columns` has the position in a row of each of the plan's outputs.
  OutputFinisher(const v1::Plan& plan, int output_index, std::span<const size_t> first_columns)
      : plan_(plan),
        output_(plan.outputs(output_index)),
        first_columns_(first_columns),
        first_column_(first_columns[output_index]) {
    const bool mixes_blocks = output_.applies_softmax() ||
                              !output_.link().addend_outputs().empty() ||
                              output_.link().has_median_output();
    const v1::PlanOutput* finest_block = FindFinestBlock(plan, output_);
    for (const v1::PlanOutput* block : plan::ListBlocks(output_)) {
      rounding_blocks_.insert(rounding_blocks_.end(), block->minimum_size(),
                              mixes_blocks ? finest_block : block);
    }
    for (int index = 0; index < output_.minimum_size(); ++index) {
      limits_.push_back(FindLimits(output_, *rounding_blocks_[index], index));
    }
  }

  // The operands of its link must be finished.
  void FinishColumns(std::span<double> row) const {
    const std::span<double> columns = row.subspan(first_column_, output_.minimum_size());
    if (output_.applies_softmax()) ApplySoftmax(columns);
    for (int index = 0; index < output_.minimum_size(); ++index) {
      double& value = columns[index];
      if (output_.has_link()) value = ApplyLink(row, index);
      // An addend is rounded with its sum.
      if (output_.is_link_operand() && output_.has_link()) continue;
      value = RoundOutput(*rounding_blocks_[index], value);
      value = std::min(std::max(value, limits_[index].minimum), limits_[index].maximum);
    }
  }

 private:
  double ApplyLink(std::span<const double> row, int index) const {
    const auto get_operand = [&](uint32_t output_index) {
      return row[first_columns_[output_index] + index % plan_.outputs(output_index).minimum_size()];
    };
    const v1::OutputLink& link = output_.link();
    if (link.has_median_output()) {
      const auto values =
          row.subspan(first_columns_[link.median_output()], link.median_weights_size());
      return values[FindWeightedMedian(values, {link.median_weights().data(), values.size()})];
    }
    double value =
        ApplyLinkSteps(link, std::min(std::max(row[first_column_ + index], output_.minimum(index)),
                                      output_.maximum(index)));
    for (const uint32_t addend : link.addend_outputs()) value += get_operand(addend);
    if (!link.has_divisor_output()) return value;
    return value / std::max(get_operand(link.divisor_output()), link.min_divisor());
  }

  const v1::Plan& plan_;
  const v1::PlanOutput& output_;
  const std::span<const size_t> first_columns_;
  const size_t first_column_;
  // Per column: the block to whose grid it is rounded, and limits on that grid.
  std::vector<const v1::PlanOutput*> rounding_blocks_;
  std::vector<Interval> limits_;
};

}  // namespace

void FinishRows(const v1::Plan& plan, std::vector<double>& rows) {
  std::vector<size_t> first_columns = {0};
  size_t result_column_count = 0;
  for (const v1::PlanOutput& output : plan.outputs()) {
    first_columns.push_back(first_columns.back() + output.minimum_size());
    if (!output.is_link_operand()) result_column_count = first_columns.back();
  }
  const size_t column_count = first_columns.back();
  const size_t row_count = rows.size() / column_count;
  // Operands follow the outputs that read them.
  for (int index = plan.outputs_size(); index-- > 0;) {
    const OutputFinisher finisher(plan, index, first_columns);
    for (size_t row = 0; row < row_count; ++row) {
      finisher.FinishColumns(std::span(rows).subspan(row * column_count, column_count));
    }
  }
  if (result_column_count == column_count) return;
  for (size_t row = 1; row < row_count; ++row) {
    std::copy_n(rows.begin() + row * column_count, result_column_count,
                rows.begin() + row * result_column_count);
  }
  rows.resize(row_count * result_column_count);
}

}  // namespace keylease::compiler
