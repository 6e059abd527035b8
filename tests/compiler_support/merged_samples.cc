#include "tests/compiler_support/merged_samples.h"

#include <random>

#include "base/digest.h"
#include "base/format_version.h"
#include "base/status.h"
#include "plan/basis.h"
#include "plan/merge/split.h"
#include "plan/plan.h"
#include "plan/ports.h"
#include "plan/position_tag.h"

namespace keylease::compiler::test {
namespace {

constexpr double kScale = 0x1p45;
constexpr double kMaxError = 1e-3;
constexpr std::array kKnownAnswers = {0.5, -0.25};
constexpr uint32_t kRotationStep = 8;
constexpr uint32_t kWeightsCapacity = 32;
constexpr uint32_t kRangeCapacity = 64;

// Gives each instruction a stage of its own.
class PlanBuilder {
 public:
  explicit PlanBuilder(uint32_t capacity) {
    *plan_.mutable_parameters() = parameters_.ToProto();
    plan_.set_circuit_name("square");
    plan_.set_records_per_chunk(capacity);
    plan_.set_chunks_per_part(1);
    plan_.set_max_records(1000);
    plan_.set_max_error(kMaxError);
  }

  v1::Plan& GetPlan() { return plan_; }
  void StartSharedStages() { is_per_batch_ = true; }

  uint32_t AddValue(size_t limb_count, double scale, size_t polynomial_count = 2,
                    bool has_special_prime = false) {
    *plan_.add_values() = plan::MakeValue(
        parameters_, {parameters_.GetChainBasis(limb_count, has_special_prime), polynomial_count},
        scale);
    return plan_.values_size() - 1;
  }

  uint32_t AddSummedValue(size_t limb_count, bool has_special_prime = false) {
    const uint32_t value = AddValue(limb_count, kScale, 2, has_special_prime);
    plan_.mutable_values(value)->set_is_summed_over_batch(true);
    return value;
  }

  // Returns the index of its stage.
  uint32_t AddRotation(uint32_t operand, int64_t steps, uint32_t result) {
    v1::Instruction instruction;
    *instruction.mutable_key_switch() =
        plan::MakeKeySlice(v1::KEY_ROLE_ROTATION, parameters_.GetGaloisElement(steps), 3);
    AddStage(instruction, {operand}, result);
    return plan_.stages_size() - 1;
  }

  uint32_t AddSumAndDivision(uint32_t over_q, uint32_t over_qp) {
    v1::Instruction sum;
    for (const uint32_t index : {0, 1}) {
      auto& term = *sum.mutable_combine()->add_terms();
      term.set_left(index);
      term.set_multiplier(1);
    }
    v1::Instruction division;
    division.mutable_mod_down();
    return AddStage(division, {AddStage(sum, {over_qp, over_q}, AddValue(3, kScale, 2, true))},
                    AddValue(3, kScale));
  }

  // The mask's scale is the fourth prime.
  uint32_t AddMaskedSum() {
    const uint32_t value = AddValue(4, kScale * parameters_.GetPrime(3));
    plan_.mutable_values(value)->set_is_summed_over_batch(true);
    return value;
  }

  uint32_t AddRescale(uint32_t operand) {
    v1::Instruction instruction;
    instruction.mutable_rescale();
    const size_t limb_count = plan_.values(operand).limb_count() - 1;
    const double scale = plan_.values(operand).scale() / parameters_.GetPrime(limb_count);
    return AddStage(instruction, {operand}, AddValue(limb_count, scale));
  }

  uint32_t AddKnownAnswer(uint32_t operand) {
    v1::Instruction instruction;
    instruction.mutable_combine()->add_terms()->set_multiplier(1);
    instruction.mutable_combine()->set_constant(AddConstant({kKnownAnswers[0]}, 1, kScale, 3));
    return AddStage(instruction, {operand}, AddValue(3, kScale));
  }

  // Takes the record indices of position i from operands[i], which have four limbs.
  uint32_t AddSelection(const std::vector<uint32_t>& operands) {
    v1::Instruction instruction;
    const double scale = parameters_.GetPrime(3);
    for (size_t position = 0; position < operands.size(); ++position) {
      std::vector<double> weights(operands.size());
      weights[position] = 1;
      instruction.mutable_coefficient_product()->add_constants(
          AddConstant(weights, kWeightsCapacity, scale, 4));
    }
    return AddRescale(AddStage(instruction, operands, AddValue(4, kScale * scale)));
  }

  // The result has two limbs.
  uint32_t AddSquare(uint32_t operand) {
    v1::Instruction product;
    auto& term = *product.mutable_combine()->add_terms();
    term.set_right(0);
    term.set_multiplier(1);
    v1::Instruction relinearization;
    *relinearization.mutable_key_switch() = plan::MakeKeySlice(v1::KEY_ROLE_RELINEARIZATION, 0, 3);
    const double scale = plan_.values(operand).scale() * plan_.values(operand).scale();
    const uint32_t square = AddStage(product, {operand}, AddValue(3, scale, 3));
    return AddRescale(AddStage(relinearization, {square}, AddValue(3, scale, 2, true)));
  }

  uint32_t AddInput(size_t limb_count) {
    v1::PlanInput& input = *plan_.add_inputs();
    DescribePort("x", AddValue(limb_count, kScale), input);
    input.add_minimum(-1);
    input.set_period(1);
    input.add_packing_factors(1);
    input.mutable_known_answer()->Assign(kKnownAnswers.begin(), kKnownAnswers.end());
    return input.value_index();
  }

  v1::PlanOutput& AddOutput(uint32_t value) {
    v1::PlanOutput& output = *plan_.add_outputs();
    DescribePort("y", value, output);
    output.add_minimum(0);
    output.set_unrounded_error_bound(kMaxError / 10);
    output.set_decryption_noise_stddev(kMaxError / 1e6);
    for (const double answer : kKnownAnswers) output.add_known_answer(answer * answer);
    return output;
  }

  // The mask is coarse, so that a result is wrong unless it is divided by the rounded mask.
  void AddSplitOutput(uint32_t source) {
    constexpr double kMaskScale = 0x1p12;
    const double scale = plan_.values(source).scale() * kMaskScale;
    // One limb cannot hold that scale, and a division by the second would leave 12 bits.
    v1::PlanOutput& output = AddOutput(AddValue(2, scale));
    output.mutable_split()->set_source_value(source);
    output.mutable_split()->set_mask_scale(kMaskScale);
    output.mutable_split()->set_padding_magnitude(1);
  }

  // With a division to one limb, and a compact result.
  void AddCompactSplitOutput(uint32_t source) {
    v1::PlanOutput& output =
        AddOutput(AddValue(1, plan_.values(source).scale() * kScale / parameters_.GetPrime(1)));
    output.mutable_split()->set_source_value(source);
    output.mutable_split()->set_mask_scale(kScale);
    output.mutable_split()->set_padding_magnitude(1);
    output.mutable_compact_format()->set_c0_bit_count(40);
    output.mutable_compact_format()->set_c1_bit_count(44);
    output.mutable_compact_format()->set_multiplier(3);
  }

 private:
  template <typename Port>
  void DescribePort(const std::string& name, uint32_t value, Port& port) const {
    port.set_name(name);
    port.set_value_index(value);
    port.set_length(1);
    port.add_maximum(1);
    port.set_limb_count(plan_.values(value).limb_count());
    port.set_scale(plan_.values(value).scale());
  }

  uint32_t AddConstant(const std::vector<double>& values, uint32_t repeat_count, double scale,
                       size_t limb_count) {
    v1::PlanConstant& constant = *plan_.add_constants();
    constant.mutable_values()->Assign(values.begin(), values.end());
    constant.set_repeat_count(repeat_count);
    constant.set_scale(scale);
    constant.set_limb_count(limb_count);
    constant.set_memory_bytes(ckks::GetPlaintextBytes(
        parameters_, values.size() * repeat_count, parameters_.GetChainBasis(limb_count, false)));
    constant.set_digest(ComputeDigest(constant.SerializeAsString()));
    pending_constants_.push_back(plan_.constants_size() - 1);
    return pending_constants_.back();
  }

  uint32_t AddStage(v1::Instruction instruction, const std::vector<uint32_t>& operands,
                    uint32_t result) {
    instruction.mutable_operands()->Assign(operands.begin(), operands.end());
    instruction.add_results(result);
    v1::Stage& stage = *plan_.add_stages();
    stage.set_name("y");
    stage.set_is_per_batch(is_per_batch_);
    *stage.mutable_input_values() = instruction.operands();
    stage.add_output_values(result);
    if (instruction.has_key_switch()) *stage.add_keys() = instruction.key_switch();
    for (const uint32_t constant : std::exchange(pending_constants_, {})) {
      stage.add_constants(constant);
      stage.set_constant_bytes(stage.constant_bytes() + plan_.constants(constant).memory_bytes());
    }
    stage.set_workspace_bytes(1 << 20);
    stage.set_cost_us(instruction.key_switch().role() == v1::KEY_ROLE_RELINEARIZATION ? 2000 : 100);
    *stage.add_instructions() = std::move(instruction);
    return result;
  }

  const ckks::Parameters parameters_ = ckks::Parameters::FromName("model-256").value();
  v1::Plan plan_;
  bool is_per_batch_ = false;
  std::vector<uint32_t> pending_constants_;
};

v1::Merging::Position& AddPosition(uint32_t offset, uint32_t input_value, v1::Plan& merged_plan) {
  v1::Merging::Position& position = *merged_plan.mutable_merging()->add_positions();
  position.set_offset(offset);
  position.add_input_values(input_value);
  return position;
}

v1::Plan MakeRangePlan(MergeKind kind) {
  PlanBuilder builder(kRangeCapacity);
  v1::Plan& plan = builder.GetPlan();
  plan.mutable_merging()->set_max_member_count(8);
  if (kind == MergeKind::kSelection) {
    const uint32_t sum = builder.AddMaskedSum();
    for (uint32_t offset = 0; offset < kRangeCapacity; offset += kRotationStep)
      AddPosition(offset, sum, plan);
    builder.StartSharedStages();
    builder.AddCompactSplitOutput(
        builder.AddSquare(builder.AddKnownAnswer(builder.AddRescale(sum))));
    return plan;
  }
  uint32_t sum = builder.AddSummedValue(3);
  AddPosition(0, sum, plan);
  if (kind == MergeKind::kAddition) {
    builder.StartSharedStages();
    builder.AddSplitOutput(builder.AddSquare(builder.AddKnownAnswer(sum)));
    return plan;
  }
  const uint32_t input = builder.AddValue(3, kScale);
  const uint32_t rotated = builder.AddSummedValue(3, /*has_special_prime=*/true);
  for (uint32_t offset = kRotationStep; offset < kRangeCapacity; offset += kRotationStep) {
    const uint32_t stage = builder.AddRotation(input, -int64_t{offset}, rotated);
    AddPosition(offset, input, plan).add_stages(stage);
  }
  builder.StartSharedStages();
  sum = builder.AddSumAndDivision(sum, rotated);
  builder.AddCompactSplitOutput(builder.AddSquare(builder.AddKnownAnswer(sum)));
  return plan;
}

v1::Plan MakeWeightsPlan(uint32_t position_count) {
  PlanBuilder builder(position_count * kWeightsCapacity);
  v1::Plan& plan = builder.GetPlan();
  plan.mutable_merging()->set_max_member_count(position_count);
  plan.mutable_merging()->set_fills_vacant_positions(true);
  std::vector<uint32_t> inputs;
  for (uint32_t position = 0; position < position_count; ++position) {
    AddPosition(position * kWeightsCapacity, inputs.emplace_back(builder.AddSummedValue(4)), plan);
  }
  builder.StartSharedStages();
  builder.AddCompactSplitOutput(builder.AddSquare(builder.AddSelection(inputs)));
  return plan;
}

// Of the record index `index` within the job's range.
double GetRangeValue(const v1::Plan& plan, const std::vector<double>& records, size_t index) {
  return index < records.size() ? records[index] : kKnownAnswers[plan.has_record_ranges() ? 1 : 0];
}

}  // namespace

v1::Plan MakeSquarePlan(MergeKind kind) {
  PlanBuilder builder(kind == MergeKind::kWeights ? kWeightsCapacity : kRangeCapacity);
  v1::Plan& plan = builder.GetPlan();
  if (kind == MergeKind::kWeights) {
    builder.AddOutput(builder.AddSquare(builder.AddInput(4)));
    for (const uint32_t count : {2, 4}) *plan.add_merged_plans() = MakeWeightsPlan(count);
  } else {
    builder.AddOutput(builder.AddSquare(
        builder.AddKnownAnswer(builder.AddInput(kind == MergeKind::kSelection ? 4 : 3))));
    v1::RecordRanges& ranges = *plan.mutable_record_ranges();
    ranges.set_alignment(kind == MergeKind::kAddition ? 4 : kRotationStep);
    ranges.set_known_answer_count(1);
    ranges.set_has_client_offsets(kind == MergeKind::kAddition);
    if (kind == MergeKind::kSelection) ranges.set_mask_scale(plan.parameters().data_primes(3));
    *plan.add_merged_plans() = MakeRangePlan(kind);
  }
  plan.set_format_version(plan::GetOldestFormatVersion(plan));
  return plan::ParsePlan(plan.SerializeAsString()).value();
}

SquareJob EncryptSquareJob(const v1::Plan& plan, const client::SecretKey& secret,
                           const v1::JobHeader& header, uint64_t seed, double factor) {
  SquareJob job{.header = header, .records = std::vector<double>(header.record_count())};
  std::mt19937_64 random(seed);
  for (double& record : job.records) {
    record = factor * std::uniform_real_distribution(-1.0, 1.0)(random);
  }
  const plan::RecordRange range = plan::GetRecordRange(plan, header);
  client::Slots slots(plan.parameters().ring_degree() / 2);
  for (size_t slot = 0; slot < slots.size(); ++slot) {
    size_t index = slot % plan::GetRecordCapacity(plan);
    if (plan::RepeatsRanges(plan)) index %= range.width;
    if (!range.Contains(index)) continue;
    slots[slot] = GetRangeValue(plan, job.records, index - range.offset) -
                  (plan.has_record_ranges() ? kKnownAnswers[0] : 0);
  }
  const v1::PlanInput& input = plan.inputs(0);
  job.part.set_format_version(kJobPartVersion);
  v1::EncryptedValue& value = *job.part.add_values();
  value.set_name(input.name());
  *value.mutable_identity() = header.identity();
  value.set_plan_digest(header.plan_digest());
  value.set_record_count(header.record_count());
  value.add_ciphertexts(secret.EncryptSlots(slots, {plan::GetPrimes(plan, input), kScale}).value());
  ckks::SetTag(plan::GetJobTag(plan, range, input, 0), *value.mutable_ciphertexts(0));
  return job;
}

absl::StatusOr<client::Slots> DecryptSquareSlots(const v1::Plan& plan,
                                                 const client::SecretKey& secret,
                                                 const v1::JobHeader& header,
                                                 const v1::JobPart& result) {
  const ckks::Context& context = *secret.GetContext();
  const v1::EncryptedValue& value = result.values(0);
  const uint32_t plan_index = value.merged_range().merged_plan_index();
  KL_ASSIGN_OR_RETURN(const plan::RecordRange range,
                      plan::FindResultRange(plan, header, value.merged_range()));
  const v1::Plan& merged_plan = plan.merged_plans(plan_index);
  const v1::PlanOutput& block = merged_plan.outputs(0);
  KL_ASSIGN_OR_RETURN(const auto ciphertext, ckks::ParseCiphertext(context, value.ciphertexts(0)));
  const ckks::Tag expected_tag = plan::AddResultChecksum(
      plan::GetSplitTag(block, header.job_id(), plan_index, range), value.ciphertexts(0));
  if (!value.has_merged_range() || result.job_id() != header.job_id() ||
      ciphertext.tag.value != expected_tag.value) {
    return MakeError(ErrorCode::kVerificationFailed, "the result has another job_id, range or tag");
  }
  KL_ASSIGN_OR_RETURN(client::Slots slots, secret.Decrypt(ciphertext));
  const auto mask = plan::ComputeRoundedMask(context, merged_plan, block, range);
  for (size_t slot = 0; slot < slots.size(); ++slot) {
    if (range.Contains(slot % mask.size())) slots[slot] /= mask[slot % mask.size()];
  }
  return slots;
}

absl::StatusOr<double> MeasureSquareError(const v1::Plan& plan, const client::SecretKey& secret,
                                          const SquareJob& job, const v1::JobPart& result) {
  KL_ASSIGN_OR_RETURN(const client::Slots slots,
                      DecryptSquareSlots(plan, secret, job.header, result));
  double error = 0;
  const plan::RecordRange range{result.values(0).merged_range().offset(),
                                plan::GetRangeWidth(plan, job.records.size())};
  for (size_t index = 0; index < range.width; ++index) {
    const double value = GetRangeValue(plan, job.records, index);
    const size_t slot = plan::GetEntryIndex(plan, range, index);
    error = std::max(error, std::abs(slots[slot] - value * value));
  }
  return error;
}

}  // namespace keylease::compiler::test
