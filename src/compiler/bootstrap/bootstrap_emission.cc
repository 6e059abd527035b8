#include "compiler/bootstrap/bootstrap_emission.h"

#include "ckks/keys/sparse_secret.h"
#include "compiler/bootstrap/instruction_writer.h"
#include "compiler/passes/staging.h"
#include "plan/basis.h"

namespace keylease::compiler {
namespace {

using ckks::Basis;
using ckks::LinearStage;

class BootstrapEmitter {
 public:
  BootstrapEmitter(const ckks::Parameters& parameters, const ckks::BootstrapDesign& design,
                   NodeId node, Program& program)
      : parameters_(parameters),
        design_(design),
        program_(program),
        writer_(parameters, node, program) {}

  std::vector<uint32_t> Run(std::span<const uint32_t> operands) {
    uint32_t value = operands.size() == 2 ? EmitPacking(operands[0], operands[1]) : operands[0];
    for (const LinearStage& stage : design_.forward_stages) {
      value = writer_.EmitDivision(EmitStage(stage, value), stage.kept, stage.output_scale);
    }
    value = EmitRaise(value);
    for (const LinearStage& stage : design_.inverse_stages) {
      value = EmitStage(stage, value);
      if (&stage == &design_.inverse_stages.back()) break;
      value = writer_.EmitDivision(value, stage.kept, stage.output_scale);
    }
    std::vector<uint32_t> results = EmitUnpacking(value);
    for (uint32_t& result : results) {
      result = writer_.EmitSum({{result, 1}}, writer_.GetBasis(result),
                               design_.GetArgumentSumScale(), design_.GetArgumentOffset());
      result =
          writer_.EmitDivision(result, design_.cosine.levels[0], design_.cosine.nodes[0].scale);
    }
    const ShapeSelector select_shape =
        std::bind_front(&ckks::BootstrapDesign::GetRelinearizationShape, &design_);
    for (uint32_t& result : results) {
      result = writer_.EmitPolynomial(design_.cosine, result, select_shape);
      if (design_.arcsine) result = writer_.EmitPolynomial(*design_.arcsine, result, select_shape);
    }
    return results;
  }

 private:
  // On all primes of the stage's shape, so that bootstraps to any number of primes share it.
  uint32_t AddDiagonal(const LinearStage& stage, const ckks::DiagonalTerm& term) {
    const Basis basis = stage.baby_shape.GetBasis();
    v1::PlanConstant& constant = program_.constants.emplace_back();
    constant.set_scale(stage.plaintext_scale);
    plan::SetBasis(parameters_, basis, constant);
    constant.set_memory_bytes(
        ckks::GetComplexPlaintextBytes(parameters_, stage.factor.GetPeriod(), basis));
    v1::PlanConstant::TransformDiagonal& diagonal = *constant.mutable_transform_diagonal();
    diagonal.set_first_bit(stage.factor.first_bit);
    diagonal.set_bit_count(stage.factor.bit_count);
    diagonal.set_is_inverse(stage.factor.is_inverse);
    diagonal.set_offset(term.offset);
    diagonal.set_rotation(term.rotation);
    return program_.constants.size() - 1;
  }

  // (a + i b) + conj(a - i b) has the real parts of a and b, and neither's imaginary part.
  uint32_t EmitPacking(uint32_t real, uint32_t imaginary) {
    const LinearStage& stage = design_.forward_stages.front();
    const Basis basis{stage.data};
    const double scale = design_.GetInputScale();
    const HoistedOperation product{
        imaginary, {}, {{0, 0, writer_.AddImaginaryUnitPower(1, basis)}}, {scale}};
    const uint32_t turned = writer_.EmitPlaintextProducts(stage.data, product).front();
    // The conjugate will double the scale.
    const uint32_t sum = writer_.EmitSum({{real, 1}, {turned, 1}}, basis, stage.input_scale);
    const uint32_t difference =
        writer_.EmitSum({{real, 1}, {turned, -1}}, basis, stage.input_scale);
    return writer_
        .EmitHoisted(
            {parameters_, stage.data, stage.baby_shape},
            {difference, {sum}, {{parameters_.GetConjugationElement()}}, {stage.input_scale}})
        .front();
  }

  // Returns the stage's sum before its division.
  uint32_t EmitStage(const LinearStage& stage, uint32_t input) {
    const double sum_scale = stage.input_scale * stage.plaintext_scale;
    const SwitchMethod baby_method(parameters_, stage.data, stage.baby_shape);
    std::vector<uint32_t> sums;
    for (const std::vector<ckks::DiagonalTerm>& link : stage.links) {
      HoistedOperation operation{
          input, sums, {}, std::vector(stage.giant_count, sum_scale), stage.is_raised};
      for (const ckks::DiagonalTerm& term : link) {
        operation.terms.push_back(
            {term.galois_element, term.giant_index, AddDiagonal(stage, term)});
      }
      const bool is_last = &link == &stage.links.back();
      if (!is_last) {
        operation.terms.push_back({stage.link_element, stage.giant_count,
                                   writer_.AddImaginaryUnitPower(0, stage.baby_shape.GetBasis())});
        operation.scales.push_back(stage.input_scale);
      }
      sums = writer_.EmitHoisted(baby_method, operation);
      if (is_last) break;
      input = sums.back();
      sums.pop_back();
    }
    const SwitchMethod giant_method(parameters_, stage.data, stage.giant_shape);
    uint32_t sum = sums.back();
    for (size_t index = sums.size() - 1; index-- > 0;) {
      sum =
          writer_
              .EmitHoisted(giant_method, {sum, {sums[index]}, {{stage.giant_element}}, {sum_scale}})
              .front();
    }
    return sum;
  }

  uint32_t EmitRaise(uint32_t value) {
    value =
        writer_.EmitKeySwitch(value, v1::KEY_ROLE_TO_SPARSE,
                              ckks::GetKeyShape(parameters_, ckks::MakeToSparseSlice(parameters_)));
    value = writer_.EmitDivision(value, writer_.GetBasis(value).data, writer_.GetScale(value));
    const LinearStage& stage = design_.inverse_stages.front();
    return writer_.EmitRaise(value, stage.data, stage.input_scale);
  }

  // w + conj(w), and for a second operand -i w + i conj(w).
  std::vector<uint32_t> EmitUnpacking(uint32_t value) {
    const LinearStage& stage = design_.inverse_stages.back();
    const uint32_t conjugation = parameters_.GetConjugationElement();
    HoistedOperation operation{
        .input = value,
        .terms = {{0}, {conjugation}},
        .scales = std::vector(design_.options.operand_count, design_.GetArgumentSumScale())};
    if (design_.options.operand_count == 2) {
      const auto add_unit = [&](uint32_t exponent) {
        return writer_.AddImaginaryUnitPower(exponent, stage.giant_shape.GetBasis());
      };
      operation.terms = {{0, 0, add_unit(0)},
                         {conjugation, 0, add_unit(0)},
                         {0, 1, add_unit(3)},
                         {conjugation, 1, add_unit(1)}};
    }
    return writer_.EmitHoisted({parameters_, stage.data, stage.giant_shape}, operation);
  }

  const ckks::Parameters& parameters_;
  const ckks::BootstrapDesign& design_;
  Program& program_;
  InstructionWriter writer_;
};

}  // namespace

std::vector<uint32_t> EmitBootstrap(const ckks::Parameters& parameters,
                                    const ckks::BootstrapDesign& design,
                                    std::span<const uint32_t> operands, NodeId node,
                                    Program& program) {
  return BootstrapEmitter(parameters, design, node, program).Run(operands);
}

v1::Plan MakeBootstrapPlan(const ckks::Parameters& parameters,
                           const ckks::BootstrapDesign& design) {
  Program program;
  std::vector<uint32_t> operands;
  while (operands.size() < design.options.operand_count) {
    operands.push_back(program.values.size());
    program.values.push_back(
        plan::MakeValue(parameters, {{design.GetInputPrimes()}}, design.GetInputScale()));
  }
  // Each output is a copy in the last stage.
  for (const uint32_t result : EmitBootstrap(parameters, design, operands, 0, program)) {
    v1::Instruction& copy = program.instructions.emplace_back().instruction;
    copy.mutable_combine()->add_terms()->set_multiplier(1);
    copy.add_operands(result);
    copy.add_results(program.values.size());
    program.outputs.push_back(program.values.size());
    program.values.push_back(v1::PlanValue(program.values[result]));
  }
  Circuit circuit;
  circuit.nodes.emplace_back().name = "bootstrap";
  circuit.input_count = design.options.operand_count;
  Graph graph;
  graph.nodes.emplace_back();
  v1::Plan plan;
  *plan.mutable_parameters() = parameters.ToProto();
  plan.set_records_per_chunk(parameters.GetSlotCount());
  for (const uint32_t value : CutStages(circuit, graph, std::move(program), parameters, plan)) {
    plan.add_outputs()->set_value_index(value);
  }
  return plan;
}

}  // namespace keylease::compiler
