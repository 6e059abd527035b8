#include "compiler/merging/job_separation.h"

#include <fmt/format.h>

#include <set>
#include <vector>

#include "base/status.h"
#include "compiler/analysis/encoding_error.h"

namespace keylease::compiler {
namespace {

class JobTracer {
 public:
  JobTracer(const Graph& graph, const Program& program, const ckks::Parameters& parameters)
      : graph_(graph),
        program_(program),
        parameters_(parameters),
        job_count_(graph.dot_product_job_count),
        offsets_(program.values.size()) {}

  absl::Status Run() && {
    // An input has its job at every position.
    for (uint32_t value = 0; value < graph_.GetInputValueCount(); ++value) {
      for (size_t offset = 0; offset < job_count_; ++offset) offsets_[value].insert(offset);
    }
    for (const ProgramInstruction& emitted : program_.instructions) {
      for (const uint32_t result : emitted.instruction.results()) {
        AddSources(emitted.instruction, offsets_[result]);
      }
    }
    for (const uint32_t output : program_.outputs) {
      offsets_[output].erase(0);
      if (offsets_[output].empty()) continue;
      return MakeError(ErrorCode::kInternal,
                       fmt::format("output value {} has records of the job at offset {} of {}",
                                   output, *offsets_[output].begin(), job_count_));
    }
    return absl::OkStatus();
  }

 private:
  void AddSources(const v1::Instruction& instruction, std::set<size_t>& result) const {
    for (int index = 0; index < instruction.operands_size(); ++index) {
      const uint32_t operand = instruction.operands(index);
      if (instruction.has_coefficient_product() && operand < graph_.GetInputValueCount()) {
        AddMaskedInput(operand % job_count_,
                       program_.constants[instruction.coefficient_product().constants(index)],
                       result);
      } else if (instruction.has_sum_rotations() && index == 0) {
        for (const auto& term : instruction.sum_rotations().terms()) {
          AddRotation(operand, term.galois_element(), result);
        }
      } else {
        AddRotation(operand, instruction.key_switch().galois_element(), result);
      }
    }
  }

  void AddMaskedInput(size_t job, const v1::PlanConstant& weights, std::set<size_t>& result) const {
    const std::vector<double> magnitudes = ListConstantMagnitudes(weights);
    for (size_t position = 0; position < std::max(magnitudes.size(), job_count_); ++position) {
      if (magnitudes[position % magnitudes.size()] != 0) {
        result.insert((position - job) % job_count_);
      }
    }
  }

  // The element may include a conjugation, and is zero for the identity.
  void AddRotation(uint32_t operand, uint32_t galois_element, std::set<size_t>& result) const {
    size_t steps = 0;
    if (galois_element != 0) {
      steps = parameters_.GetRotationSteps(galois_element).value_or(0) +
              parameters_.GetRotationSteps(parameters_.GetRootOrder() - galois_element).value_or(0);
    }
    for (const size_t offset : offsets_[operand]) {
      result.insert((offset - steps / graph_.record_capacity) % job_count_);
    }
  }

  const Graph& graph_;
  const Program& program_;
  const ckks::Parameters& parameters_;
  // A power of two, so that an unsigned difference keeps its residue.
  const size_t job_count_;
  // Per value, each t for which a position p depends on job (p - t) mod job_count_.
  std::vector<std::set<size_t>> offsets_;
};

}  // namespace

absl::Status CheckJobSeparation(const Graph& graph, const Program& program,
                                const ckks::Parameters& parameters) {
  if (graph.dot_product_job_count == 1) return absl::OkStatus();
  return JobTracer(graph, program, parameters).Run();
}

}  // namespace keylease::compiler
