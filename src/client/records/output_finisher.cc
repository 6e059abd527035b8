#include "client/records/output_finisher.h"

#include <algorithm>
#include <cmath>

#include "compiler/functions/final_steps.h"
#include "compiler/passes/packing.h"
#include "plan/ports.h"

namespace keylease::client {
namespace {

using compiler::Interval;
using compiler::RoundOutput;

// A value that moves to one of the returned limits ends less than one step of the grid from the
// exact result, or comes closer to it.
Interval RoundInward(const v1::PlanOutput& block, const Interval& range) {
  Interval rounded{RoundOutput(block, range.minimum), RoundOutput(block, range.maximum)};
  const double grid = block.rounding_grid();
  if (rounded.minimum < range.minimum) rounded.minimum = RoundOutput(block, rounded.minimum + grid);
  if (rounded.maximum > range.maximum) rounded.maximum = RoundOutput(block, rounded.maximum - grid);
  if (rounded.minimum <= rounded.maximum) return rounded;
  return Interval::FromPoint(RoundOutput(block, range.GetCenter()));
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

}  // namespace

OutputFinisher::OutputFinisher(const v1::PlanOutput& output) : output_(output) {
  const std::vector<const v1::PlanOutput*> blocks = plan::ListBlocks(output);
  // A probability depends on all blocks. The bound of each includes half of its own grid, so it
  // covers the rounding to the finest grid.
  const v1::PlanOutput* finest_block = std::ranges::min(blocks, {}, &v1::PlanOutput::rounding_grid);
  for (const v1::PlanOutput* block : blocks) {
    rounding_blocks_.insert(rounding_blocks_.end(), block->minimum_size(),
                            output.applies_softmax() ? finest_block : block);
  }
  for (int index = 0; index < output.minimum_size(); ++index) {
    limits_.push_back(FindLimits(output, *rounding_blocks_[index], index));
  }
}

void OutputFinisher::FinishRecord(std::span<double> columns) const {
  if (output_.applies_softmax()) compiler::ApplySoftmax(columns);
  for (int index = 0; index < output_.minimum_size(); ++index) {
    double value = columns[index];
    if (output_.has_link()) {
      value = std::min(std::max(value, output_.minimum(index)), output_.maximum(index));
      value = compiler::ApplyLink(output_.link(), value);
    }
    value = RoundOutput(*rounding_blocks_[index], value);
    columns[index] = std::min(std::max(value, limits_[index].minimum), limits_[index].maximum);
  }
}

}  // namespace keylease::client
