#include "plan/plan.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <functional>
#include <utility>

#include "base/digest.h"
#include "base/format_version.h"
#include "base/identifiers.h"
#include "ckks/evaluator/ciphertext.h"
#include "ckks/keys/resident_key.h"
#include "plan/merge/merged_plan.h"
#include "plan/noise_budget.h"
#include "plan/ports.h"
#include "plan/position_tag.h"
#include "tenancy/generation_identity.h"

namespace keylease::plan {
namespace {

uint64_t DivideRoundingUp(uint64_t dividend, uint64_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

bool HasValidBlockColumns(const v1::PlanOutput& output) {
  int64_t column_count = 0;
  for (const v1::PlanOutput* block : ListBlocks(output)) column_count += block->minimum_size();
  return column_count == output.minimum_size();
}

bool HasValidBlockColumns(const v1::PlanInput& input) {
  if (input.blocks().empty()) return true;
  const auto reads_column = [&](const auto& element) {
    return std::cmp_less(element.column_index(), input.minimum_size());
  };
  int64_t column_count = 0;
  bool has_derived_block = false;
  for (const v1::PlanInput& block : input.blocks()) {
    has_derived_block |= IsDerivedBlock(block);
    if (!has_derived_block) {
      column_count += block.minimum_size();
    } else if (block.comparisons_size() + block.polynomials_size() != block.minimum_size() ||
               !std::ranges::all_of(block.comparisons(), reads_column) ||
               !std::ranges::all_of(block.polynomials(), reads_column)) {
      return false;
    }
  }
  return column_count == input.minimum_size() || (has_derived_block && column_count == 0);
}

template <typename Port>
bool HasValidColumns(const Port& port) {
  const int64_t column_count = int64_t{port.length()} * (port.is_complex() ? 2 : 1);
  return column_count > 0 && port.minimum_size() == column_count &&
         port.maximum_size() == column_count && HasValidBlockColumns(port) &&
         port.known_answer_size() % column_count == 0;
}

bool HasValidClamp(const v1::PlanOutput& output) {
  return output.clamp_minimum_size() == output.clamp_maximum_size() &&
         (output.clamp_minimum().empty() || output.clamp_minimum_size() == output.minimum_size());
}

bool HasValidLink(const v1::Plan& plan, const v1::PlanOutput& output) {
  const v1::OutputLink& link = output.link();
  const auto is_valid_step = [](const v1::OutputLink::Step& step) {
    return v1::OutputLink::Function_IsValid(step.function()) &&
           step.knots_size() == step.values_size() &&
           step.knots().empty() != (step.function() == v1::OutputLink::FUNCTION_INTERPOLATE);
  };
  const auto is_valid_operand = [&](uint32_t index) {
    return std::cmp_less(index, plan.outputs_size()) && plan.outputs(index).is_link_operand() &&
           (plan.outputs(index).minimum_size() == output.minimum_size() ||
            plan.outputs(index).minimum_size() == 1);
  };
  const auto has_valid_median = [&] {
    const uint32_t index = link.median_output();
    const auto is_valid_weight = [](double weight) { return weight > 0 && weight < 1e100; };
    return std::cmp_less(index, plan.outputs_size()) && plan.outputs(index).is_link_operand() &&
           !link.median_weights().empty() &&
           plan.outputs(index).minimum_size() == link.median_weights_size() &&
           std::ranges::all_of(link.median_weights(), is_valid_weight);
  };
  return !output.has_link() ||
         (link.scale() > 0 && link.minimum() <= link.maximum() &&
          std::ranges::all_of(link.steps(), is_valid_step) &&
          std::ranges::all_of(link.addend_outputs(), is_valid_operand) &&
          (!link.has_median_output() || has_valid_median()) &&
          (!link.has_divisor_output() || is_valid_operand(link.divisor_output())));
}

// Whether the client can preprocess a record within the plan's arrays.
bool HasValidPreprocessing(const v1::PlanInput& input) {
  const auto& columns = input.preprocessing().columns();
  const auto is_valid_element = [&](const v1::Preprocessing::Element& element) {
    if (std::cmp_greater_equal(element.column_index(), columns.size())) return false;
    const int category_count = columns[element.column_index()].categories_size();
    const auto is_category = [&](double value) { return value >= 0 && value < category_count; };
    if (element.has_spline()) return !element.spline().knots().empty();
    const auto& values = element.encoding().values();
    return values.size() == element.encoding().codes_size() &&
           (category_count == 0 || std::ranges::all_of(values, is_category));
  };
  const auto& elements = input.preprocessing().elements();
  const auto is_valid_restriction = [&](const v1::SnapRestriction& restriction) {
    return std::cmp_less(restriction.column_index(),
                         input.has_preprocessing() ? columns.size() : input.minimum_size());
  };
  return std::ranges::all_of(input.snap_restrictions(), is_valid_restriction) &&
         (input.resolution().empty() || input.resolution_size() == input.minimum_size()) &&
         (!input.has_preprocessing() || (elements.size() == input.minimum_size() &&
                                         std::ranges::all_of(elements, is_valid_element)));
}

// The block has up to `max_length` elements in `period` slots of each record.
template <typename Port>
bool HasValidBlock(const v1::Plan& plan, const Port& block, uint64_t max_length, uint64_t period) {
  if (!HasValidColumns(block) || std::cmp_greater_equal(block.value_index(), plan.values_size())) {
    return false;
  }
  const uint64_t degree = plan.parameters().ring_degree();
  const uint64_t capacity = GetRecordCapacity(plan);
  if (plan.has_coefficient_layout()) {
    const uint64_t stride = plan.coefficient_layout().record_stride();
    return block.length() <= stride && stride * capacity <= degree &&
           !plan.parameters().is_real_ring() && plan.reserves_known_answer() &&
           block.has_compact_format() && block.offsets_size() == block.minimum_size() &&
           !block.is_complex();
  }
  const uint64_t repetition_count = std::max(1U, block.compact_format().repetition_count());
  return std::has_single_bit(capacity) && std::has_single_bit(repetition_count) &&
         repetition_count <= degree / 4 && block.length() <= max_length &&
         period * capacity <= ckks::GetSlotCount(plan.parameters()) / repetition_count;
}

bool HasValidOutputs(const v1::Plan& plan) {
  const auto is_valid_output = [&](const v1::PlanOutput* block) {
    const uint64_t lane_period =
        block->lane_weights().empty() ? block->length() : block->lane_period();
    return HasValidBlock(plan, *block, lane_period,
                         lane_period * std::max(1, block->lane_weights_size())) &&
           block->known_answer().empty() == (plan.is_per_batch() && !plan.reserves_known_answer());
  };
  return plan.records_per_chunk() > 0 && GetRecordCapacity(plan) >= plan.records_per_chunk() &&
         plan.chunks_per_part() > 0 && !plan.stages().empty() && !plan.outputs().empty() &&
         std::ranges::all_of(plan.outputs(), HasValidColumns<v1::PlanOutput>) &&
         std::ranges::all_of(plan.outputs(), HasValidClamp) &&
         std::ranges::all_of(plan.outputs(), std::bind_front(HasValidLink, std::cref(plan))) &&
         std::ranges::is_sorted(plan.outputs(), {}, &v1::PlanOutput::is_link_operand) &&
         std::ranges::all_of(ListBlocks(plan.outputs()), is_valid_output);
}

// Whether packing and unpacking stay within the slots or coefficients, and the plan's arrays.
bool HasValidLayout(const v1::Plan& plan) {
  const auto is_valid_input = [&](const v1::PlanInput* block) {
    const uint64_t period = block->period();
    return HasValidBlock(plan, *block, period * (block->has_paired_elements() ? 2 : 1), period) &&
           !block->known_answer().empty() &&
           std::cmp_equal(block->packing_factors_size(), block->length());
  };
  return HasValidOutputs(plan) && !plan.inputs().empty() &&
         std::ranges::none_of(plan.inputs(), IsDerivedBlock) &&
         std::ranges::all_of(plan.inputs(), HasValidColumns<v1::PlanInput>) &&
         std::ranges::all_of(plan.inputs(), HasValidPreprocessing) &&
         std::ranges::all_of(ListBlocks(plan.inputs()), is_valid_input) &&
         std::ranges::all_of(plan.merged_plans(), HasValidOutputs) && HasValidMerging(plan);
}

bool HasMean(const v1::Plan& plan) {
  return std::ranges::any_of(plan.stages(), [](const v1::Stage& stage) {
    return std::ranges::any_of(stage.instructions(), [](const v1::Instruction& instruction) {
      return instruction.mask_records().divides_by_record_count();
    });
  });
}

absl::Status CheckValueOrigin(const v1::JobHeader& header, const v1::EncryptedValue& value) {
  const v1::GenerationIdentity& expected = header.identity();
  const v1::GenerationIdentity& actual = value.identity();
  if (!IsSameGeneration(actual, expected) || !value.target_secret_key_id().empty()) {
    return MakeError(
        ErrorCode::kMixedGenerations,
        fmt::format("it was encrypted under {}, but the job has {}; encrypt all inputs again",
                    DescribeGeneration(actual), DescribeGeneration(expected)));
  }
  if (value.plan_digest() == header.plan_digest()) return absl::OkStatus();
  return MakeError(ErrorCode::kPlanMismatch,
                   fmt::format("it was encrypted for plan {}, but the job has plan {}; encrypt all "
                               "inputs again",
                               EncodeHex(value.plan_digest().substr(0, 8)),
                               EncodeHex(header.plan_digest().substr(0, 8))));
}

absl::Status CheckCiphertext(const ckks::Parameters& parameters,
                             const ckks::CiphertextHeader& expected, bool requires_tag,
                             std::string_view bytes) {
  KL_ASSIGN_OR_RETURN(const auto header, ckks::ParseCiphertextHeader(parameters, bytes));
  if (header.shape.basis != expected.shape.basis || header.scale != expected.scale ||
      header.shape.polynomial_count != 2) {
    return MakeError(
        ErrorCode::kPlanMismatch,
        fmt::format("a ciphertext has {} polynomials on {} limbs at scale {}, but "
                    "the plan needs 2 on {} limbs at scale {}, over Q",
                    header.shape.polynomial_count, header.shape.basis.data.GetCount(), header.scale,
                    expected.shape.basis.data.GetCount(), expected.scale));
  }
  if (header.tag.Contradicts(expected.tag) || (requires_tag && !header.tag.IsPresent())) {
    return MakeError(ErrorCode::kInvalidInput,
                     "a ciphertext was encrypted for another position in the batch");
  }
  if (header.shape.compaction == expected.shape.compaction) return absl::OkStatus();
  return MakeError(ErrorCode::kPlanMismatch,
                   "a ciphertext has other coefficients or bit counts than the plan gives the "
                   "job's record count");
}

absl::Status CheckCiphertexts(const ckks::Parameters& parameters, const v1::Plan& plan,
                              const v1::PlanInput& input, const v1::EncryptedValue& value,
                              const v1::JobHeader& header, uint32_t part_index) {
  const uint64_t record_count = header.record_count();
  const std::vector<const v1::PlanInput*> blocks = ListBlocks(input);
  const size_t count = GetPartChunkCount(plan, record_count, part_index) * blocks.size();
  if (std::cmp_not_equal(value.ciphertexts_size(), count)) {
    return MakeError(ErrorCode::kInvalidInput,
                     fmt::format("it has {} ciphertexts, but the job's record count needs {}",
                                 value.ciphertexts_size(), count));
  }
  uint64_t checksum = 0;
  for (size_t index = 0; index < count; ++index) {
    const uint64_t chunk_index =
        uint64_t{part_index} * plan.chunks_per_part() + index / blocks.size();
    const v1::PlanInput& block = *blocks[index % blocks.size()];
    ckks::CiphertextHeader expected =
        GetWireHeader(plan, block, GetChunkRecordCount(plan, record_count, chunk_index));
    expected.tag = GetJobTag(plan, GetRecordRange(plan, header), block, chunk_index);
    KL_RETURN_IF_ERROR(
        CheckCiphertext(parameters, expected, plan.has_record_ranges(), value.ciphertexts(index)));
    checksum += ComputeChecksumTerm(index, value.ciphertexts(index));
  }
  if (!value.has_checksum() || value.checksum() == checksum) return absl::OkStatus();
  return MakeError(ErrorCode::kInvalidInput,
                   "its ciphertexts do not match their checksum, so they were corrupted after "
                   "encryption; encrypt the records again");
}

}  // namespace

absl::StatusOr<v1::Plan> ParsePlan(std::string_view bytes) {
  KL_ASSIGN_OR_RETURN(v1::Plan plan, ParseVersioned<v1::Plan, kPlanVersion>("plan", bytes));
  if (!HasValidLayout(plan)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     fmt::format("the plan of circuit {} has an inconsistent slot layout",
                                 QuoteText(plan.circuit_name())));
  }
  const double max_error = plan.max_error() > 0 ? plan.max_error() : plan.error_bound();
  KL_RETURN_IF_ERROR(DeriveAddedNoise(max_error, plan));
  return plan;
}

uint64_t GetBatchClass(uint64_t record_count) {
  if (record_count > kLargestBatchClass) return kUnboundedBatchClass;
  return record_count == 0 ? 0 : std::max(kSmallestBatchClass, std::bit_ceil(record_count));
}

uint32_t GetOldestFormatVersion(const v1::Plan& plan) {
  if (plan.has_record_ranges() || !plan.merged_plans().empty() || plan.parameters().is_real_ring())
    return 6;
  if (std::ranges::any_of(plan.inputs(), HasPolynomials)) return 6;
  const auto has_median = [](const auto& output) { return output.link().has_median_output(); };
  if (std::ranges::any_of(plan.outputs(), has_median)) return 6;
  if (plan.extra_known_answer_count() > 0) return 5;
  const auto needs_version_5 = [](const v1::PlanInput& input) {
    return !input.shape().empty() ||
           std::ranges::any_of(input.preprocessing().elements(),
                               &v1::Preprocessing::Element::has_spline) ||
           std::ranges::any_of(input.preprocessing().columns(),
                               &v1::Preprocessing::Column::has_minimum);
  };
  if (std::ranges::any_of(plan.inputs(), needs_version_5) ||
      std::ranges::any_of(plan.outputs(), &v1::PlanOutput::has_link)) {
    return 5;
  }
  if (std::ranges::any_of(plan.inputs(), HasComparisons)) return 5;
  const auto needs_version_4 = [](const v1::Preprocessing::Element& element) {
    return !element.intervals().empty() || element.has_null_value() || element.rejects_null();
  };
  for (const v1::PlanInput& input : plan.inputs()) {
    if (std::ranges::any_of(input.preprocessing().elements(), needs_version_4)) return 4;
  }
  // A result that is not clamped to its proved range is still within its bound.
  const auto has_exact_clamp = [](const v1::PlanOutput& output) {
    return output.exact_resolution() > 0 && !output.clamp_minimum().empty();
  };
  if (std::ranges::any_of(plan.outputs(), has_exact_clamp)) return 4;
  const bool has_input_step = std::ranges::any_of(plan.inputs(), [](const v1::PlanInput& input) {
    return !input.resolution().empty() || input.has_preprocessing();
  });
  const bool has_output_step = std::ranges::any_of(plan.outputs(), [](const auto& output) {
    return output.exact_resolution() > 0 || output.applies_softmax();
  });
  const bool has_folded_input =
      std::ranges::any_of(ListBlocks(plan.inputs()),
                          [](const auto* block) { return block->compact_format().is_folded(); });
  if (has_input_step || has_output_step || has_folded_input || HasMean(plan)) return 3;
  const absl::StatusOr<ckks::Parameters> parameters =
      ckks::Parameters::FromProto(plan.parameters());
  const bool is_in_catalog = parameters.ok() && parameters->IsCatalogPool();
  const bool has_lanes = std::any_of(plan.outputs().begin(), plan.outputs().end(),
                                     [](const auto& output) { return output.lane_period() > 0; });
  const bool has_compact_result =
      std::ranges::any_of(plan.outputs(), &v1::PlanOutput::has_compact_format);
  const bool has_blocks = !plan.inputs().empty() && !plan.inputs(0).blocks().empty();
  return is_in_catalog || has_blocks || has_lanes || has_compact_result ||
                 plan.max_published_outputs() > 0 || plan.reserves_known_answer()
             ? 2
             : 1;
}

double GetCostMicroseconds(const v1::Plan& plan) {
  double cost_us = 0;
  for (const v1::Stage& stage : plan.stages()) cost_us += stage.cost_us();
  return cost_us;
}

size_t CountBootstraps(const v1::Plan& plan) {
  size_t count = 0;
  for (const v1::Stage& stage : plan.stages()) {
    count += std::ranges::count_if(stage.instructions(), &v1::Instruction::has_raise_modulus);
  }
  return count;
}

std::vector<v1::KeySlice> GetRequiredKeys(const v1::Plan& plan) {
  std::vector<v1::KeySlice> keys;
  for (const v1::Stage& stage : plan.stages()) {
    for (const v1::KeySlice& slice : stage.keys()) MergeKey(slice, keys);
  }
  for (const v1::Plan& merged_plan : plan.merged_plans()) {
    MergeKeys(GetRequiredKeys(merged_plan), keys);
  }
  return keys;
}

std::vector<v1::KeySlice> GetManifestKeys(const v1::Manifest& manifest) {
  std::vector<v1::KeySlice> keys;
  for (const v1::ManifestEntry& entry : manifest.keys()) MergeKey(entry.slice(), keys);
  return keys;
}

v1::KeySlice MakeKeySlice(v1::KeyRole role, uint32_t galois_element, size_t limb_count) {
  v1::KeySlice slice;
  slice.set_role(role);
  slice.set_galois_element(galois_element);
  slice.set_limb_count(limb_count);
  return slice;
}

v1::KeySlice MakeHoistedKey(const ckks::Parameters& parameters,
                            const v1::Instruction::SumRotations& sums, uint32_t galois_element,
                            ckks::PrimeSet data) {
  const bool is_conjugation = galois_element == parameters.GetConjugationElement();
  v1::KeySlice slice =
      MakeKeySlice(is_conjugation ? v1::KEY_ROLE_CONJUGATION : v1::KEY_ROLE_ROTATION,
                   galois_element, sums.has_key_shape() ? 1 : data.GetCount());
  if (sums.is_from_sparse_secret()) slice.set_role(v1::KEY_ROLE_FROM_SPARSE);
  if (sums.has_key_shape()) *slice.mutable_shape() = sums.key_shape();
  return slice;
}

void MergeKey(const v1::KeySlice& slice, std::vector<v1::KeySlice>& keys) {
  for (v1::KeySlice& key : keys) {
    if (!ckks::IsSameKey(key, slice)) continue;
    key.set_limb_count(std::max(key.limb_count(), slice.limb_count()));
    return;
  }
  keys.push_back(slice);
}

void MergeKeys(std::span<const v1::KeySlice> slices, std::vector<v1::KeySlice>& keys) {
  for (const v1::KeySlice& slice : slices) MergeKey(slice, keys);
}

bool ContainsKey(std::span<const v1::KeySlice> keys, const v1::KeySlice& slice) {
  return std::any_of(keys.begin(), keys.end(),
                     [&](const v1::KeySlice& key) { return ckks::Covers(key, slice); });
}

uint64_t GetKeyBytes(const ckks::ParameterChoice& choice, std::span<const v1::KeySlice> keys) {
  uint64_t byte_count = 0;
  for (const v1::KeySlice& key : keys) {
    const absl::StatusOr<ckks::Parameters> ring = choice.GetKeyRing(key);
    if (ring.ok()) byte_count += ckks::GetResidentKeyBytes(*ring, key);
  }
  return byte_count;
}

absl::Status CheckKeysCoverPlan(const v1::Plan& plan, const v1::Manifest& manifest) {
  KL_ASSIGN_OR_RETURN(const auto parameters, ckks::Parameters::FromProto(plan.parameters()));
  KL_ASSIGN_OR_RETURN(const auto choice, ckks::ParameterChoice::FromProto(manifest.parameters()));
  if (!choice.FindRing(parameters.GetDigest()).ok()) {
    return MakeError(ErrorCode::kPlanMismatch,
                     fmt::format("the plan has parameters {}, but the keys have parameters {}",
                                 QuoteText(parameters.GetName()), QuoteText(choice.GetName())));
  }
  for (const v1::KeySlice& slice : GetRequiredKeys(plan)) {
    KL_RETURN_IF_ERROR(ckks::FindKey(manifest, slice).status());
  }
  return absl::OkStatus();
}

absl::Status ValidateRecordCount(const v1::Plan& plan, uint64_t record_count) {
  if (record_count == 0) return MakeError(ErrorCode::kInvalidInput, "the batch has no record");
  if (record_count <= plan.max_records()) return absl::OkStatus();
  return MakeError(ErrorCode::kLimitExceeded,
                   fmt::format("the batch has {} records, but max_records of circuit {} is {}; "
                               "split the batch",
                               record_count, QuoteText(plan.circuit_name()), plan.max_records()));
}

uint64_t GetChunkCount(const v1::Plan& plan, uint64_t record_count) {
  return DivideRoundingUp(record_count, plan.records_per_chunk());
}

uint32_t GetPartCount(const v1::Plan& plan, uint64_t record_count) {
  return DivideRoundingUp(GetChunkCount(plan, record_count), plan.chunks_per_part());
}

uint32_t GetResultPartCount(const v1::Plan& plan, uint64_t record_count) {
  return plan.is_per_batch() ? 1 : GetPartCount(plan, record_count);
}

uint32_t GetPartChunkCount(const v1::Plan& plan, uint64_t record_count, uint32_t part_index) {
  const uint64_t first_chunk = uint64_t{part_index} * plan.chunks_per_part();
  return std::min<uint64_t>(plan.chunks_per_part(),
                            GetChunkCount(plan, record_count) - first_chunk);
}

uint32_t GetChunkRecordCount(const v1::Plan& plan, uint64_t record_count, uint64_t chunk_index) {
  return std::min<uint64_t>(plan.records_per_chunk(),
                            record_count - chunk_index * plan.records_per_chunk());
}

absl::Status ValidateJobPart(const ckks::Parameters& parameters, const v1::Plan& plan,
                             const v1::JobHeader& header, const v1::JobPart& part) {
  KL_RETURN_IF_ERROR(CheckFormatVersion("job part", part.format_version(), kJobPartVersion));
  KL_RETURN_IF_ERROR(ValidateRecordCount(plan, header.record_count()));
  KL_RETURN_IF_ERROR(ValidateRecordOffset(plan, header));
  const uint32_t part_count = GetPartCount(plan, header.record_count());
  if (part.part_index() >= part_count || part.values_size() != plan.inputs_size()) {
    return MakeError(
        ErrorCode::kInvalidInput,
        fmt::format("part index {} has {} inputs, but the job has {} parts of {}",
                    part.part_index(), part.values_size(), part_count, plan.inputs_size()));
  }

  for (const v1::PlanInput& input : plan.inputs()) {
    const auto value = std::find_if(part.values().begin(), part.values().end(),
                                    [&](const auto& item) { return item.name() == input.name(); });
    absl::Status status = value == part.values().end()
                              ? MakeError(ErrorCode::kInvalidInput, "it is missing from the job")
                              : CheckValueOrigin(header, *value);
    if (status.ok()) {
      status = CheckCiphertexts(parameters, plan, input, *value, header, part.part_index());
    }
    if (!status.ok()) return AddContext(status, "input " + QuoteText(input.name()));
  }
  return absl::OkStatus();
}

}  // namespace keylease::plan
