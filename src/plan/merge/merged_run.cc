#include "plan/merge/merged_run.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/digest.h"
#include "base/format_version.h"
#include "base/status.h"
#include "ckks/evaluator/limb_operations.h"
#include "plan/basis.h"
#include "plan/merge/split.h"
#include "plan/plan.h"
#include "plan/ports.h"
#include "plan/position_tag.h"
#include "tenancy/generation_identity.h"
#include "tenancy/input_digest.h"

namespace keylease::plan {
namespace {

using ckks::Ciphertext;
using Member = MemberTable::Member;

absl::Status MakeMismatchError(std::string_view subject) {
  return MakeError(ErrorCode::kDataLoss, fmt::format("two copies of {} differ", subject));
}

// The check takes a padding as an input of one polynomial.
Ciphertext WrapPolynomial(ckks::Plaintext plaintext) {
  Ciphertext value;
  value.polynomials.push_back(std::move(plaintext.polynomial));
  return value;
}

}  // namespace

bool Member::operator==(const Member& other) const {
  return header.SerializeAsString() == other.header.SerializeAsString() &&
         input_digest == other.input_digest && position_index == other.position_index &&
         padding_seed == other.padding_seed;
}

MergedRun::MergedRun(const ckks::Evaluator& evaluator, const v1::Plan& plan,
                     const v1::Plan& merged_plan, const MergedRunOptions& options)
    : evaluator_(evaluator),
      context_(evaluator.GetContext()),
      plan_(plan),
      merged_plan_(merged_plan),
      options_(options),
      tracer_(options.recorder != nullptr ? static_cast<RunTracer*>(options.recorder)
                                          : options.checked_run),
      statuses_(options.table->members.size(),
                MakeError(ErrorCode::kInternal, "the job was not added to its merged task")),
      is_position_used_(merged_plan.merging().positions_size()),
      input_counts_(is_position_used_.size()) {}

RecordRange MergedRun::GetResultRange(const Member& member) const {
  RecordRange range = GetRecordRange(plan_, member.header);
  range.offset += merged_plan_.merging().positions(member.position_index).offset();
  return range;
}

// The keys are those of the table's first member, whether or not that stays.
absl::Status MergedRun::CheckPlacement(const Member& member) const {
  const v1::JobHeader& first_header = options_.table->members.front().header;
  const v1::JobHeader& header = member.header;
  KL_RETURN_IF_ERROR(ValidateRecordOffset(plan_, header));
  const auto overlaps = [&](RecordRange other) { return GetResultRange(member).Overlaps(other); };
  if (IsSameGeneration(header.identity(), first_header.identity()) &&
      header.plan_digest() == first_header.plan_digest() &&
      header.record_count() <= plan_.records_per_chunk() &&
      member.position_index < is_position_used_.size() &&
      ranges_.size() < merged_plan_.merging().max_member_count() &&
      GetResultRange(member).GetEnd() <= GetRecordCapacity(merged_plan_) &&
      std::ranges::none_of(ranges_, overlaps)) {
    return absl::OkStatus();
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   fmt::format("job {} does not fit its merged task at position {}",
                               header.job_id(), member.position_index));
}

absl::StatusOr<std::vector<std::string>> MergedRun::ReadCiphertexts(const v1::JobHeader& header,
                                                                    std::string_view input) const {
  KL_ASSIGN_OR_RETURN(v1::JobPart part,
                      ParseVersioned<v1::JobPart, kJobPartVersion>("input part", input));
  KL_RETURN_IF_ERROR(ValidateJobPart(context_.GetParameters(), plan_, header, part));
  KL_RETURN_IF_ERROR(CheckRecordCounts(header, part, ErrorCode::kDataLoss));
  std::vector<std::string> ciphertexts;
  for (const v1::PlanInput& port : plan_.inputs()) {
    v1::EncryptedValue& value =
        *std::ranges::find(*part.mutable_values(), port.name(), &v1::EncryptedValue::name);
    // A flip in an unconfirmed count would move this job's mask over the records of another.
    if (value.record_count() == 0) {
      return MakeError(ErrorCode::kDataLoss, "an input without a record_count cannot be merged");
    }
    std::ranges::move(*value.mutable_ciphertexts(), std::back_inserter(ciphertexts));
  }
  return ciphertexts;
}

absl::StatusOr<MergedRun::ParsedInput> MergedRun::ParseInput(size_t member_index,
                                                             std::string_view input,
                                                             uint32_t position_index) const {
  ParsedInput parsed{member_index};
  KL_ASSIGN_OR_RETURN(const std::vector<std::string> ciphertexts,
                      ReadCiphertexts(options_.table->members[member_index].header, input));
  // A bit that has flipped since the fetch would be in both copies.
  const Member& second = options_.second_table->members[member_index];
  if (!MatchesInputDigest(second.header.job_id(), second.input_digest, input)) {
    return MakeError(ErrorCode::kDataLoss, "the job's input does not have its digest");
  }
  if (options_.checked_run != nullptr) {
    KL_ASSIGN_OR_RETURN(parsed.ciphertexts, ReadCiphertexts(second.header, input));
  }
  const auto& value_indexes = merged_plan_.merging().positions(position_index).input_values();
  for (int index = 0; index < value_indexes.size(); ++index) {
    Ciphertext& value = parsed.values[value_indexes[index]];
    KL_ASSIGN_OR_RETURN(value, ckks::ParseCiphertext(context_, ciphertexts[index]));
    value.tag = {};
    KL_ASSIGN_OR_RETURN(const auto header,
                        ckks::ParseCiphertextHeader(context_.GetParameters(), ciphertexts[index]));
    parsed.wire_shapes.push_back(header.shape);
  }
  return parsed;
}

absl::Status MergedRun::AddMember(size_t member_index, std::string_view input,
                                  ExecutionResources& resources) {
  const Member& member = options_.table->members[member_index];
  absl::Status& status = statuses_[member_index] = CheckPlacement(member);
  if (!status.ok()) return absl::OkStatus();
  absl::StatusOr<ParsedInput> parsed = ParseInput(member_index, input, member.position_index);
  status = parsed.status();
  if (!status.ok()) {
    // A flipped bit can look like a bad input, but only a bad input fails again.
    return ParseInput(member_index, input, member.position_index).ok()
               ? MakeMismatchError("a member's input")
               : absl::OkStatus();
  }
  if (ranges_.empty()) {
    first_member_index_ = member_index;
    first_input_ = input;
  }
  ranges_.push_back(GetResultRange(member));
  is_position_used_[member.position_index] = true;
  return AddInput(*std::move(parsed), member.position_index,
                  options_.second_table->members[member_index].position_index, resources);
}

absl::Status MergedRun::AddInput(ParsedInput input, uint32_t position_index,
                                 uint32_t second_position_index, ExecutionResources& resources) {
  if (second_position_index != position_index) return MakeMismatchError("a member's position");
  ++input_counts_[second_position_index];
  // Positions that differ only in their masks share a section.
  const SectionIndex section =
      kFirstPositionSection + (RepeatsRanges(plan_) ? 0 : second_position_index);
  const size_t chunk_index = tracer_ != nullptr ? tracer_->BeginSection(section) : 0;
  const v1::Merging::Position& position = merged_plan_.merging().positions(second_position_index);
  for (size_t index = 0; index < input.ciphertexts.size(); ++index) {
    KL_RETURN_IF_ERROR(options_.checked_run->AddChunkInput(
        chunk_index, position.input_values(index), std::exchange(input.ciphertexts[index], {})));
  }
  return RunPosition(position_index, chunk_index, std::move(input), resources);
}

// Zeros change no sum, but give the check the position's section.
absl::Status MergedRun::RecordVacantPosition(uint32_t position_index,
                                             ExecutionResources& resources) {
  ParsedInput zeros;
  for (const v1::PlanInput* block : ListBlocks(plan_.inputs())) {
    zeros.wire_shapes.push_back(GetWireHeader(plan_, *block, 1).shape);
  }
  for (const uint32_t index : merged_plan_.merging().positions(position_index).input_values()) {
    zeros.values[index] = MakeZeroValue(index);
  }
  return RunPosition(position_index, tracer_->BeginSection(kFirstPositionSection + position_index),
                     std::move(zeros), resources);
}

absl::Status MergedRun::RunPosition(uint32_t position_index, size_t chunk_index, ParsedInput input,
                                    ExecutionResources& resources) {
  const v1::Merging::Position& position = merged_plan_.merging().positions(position_index);
  ValueMap& values = input.values;
  for (int index = 0; tracer_ != nullptr && index < position.input_values_size(); ++index) {
    const uint32_t value_index = position.input_values(index);
    tracer_->TraceInput(chunk_index, value_index, input.wire_shapes[index], values[value_index]);
  }
  if (!position.stages().empty()) {
    const std::span<const uint32_t> stages(position.stages().data(), position.stages_size());
    KL_ASSIGN_OR_RETURN(ValueMap yielded,
                        ExecuteStages(evaluator_, merged_plan_, stages, values, 1, resources));
    values.merge(yielded);
  }
  for (auto& [index, value] : values) {
    if (RepeatsRanges(plan_)) {
      KL_ASSIGN_OR_RETURN(
          value, MultiplyByMask(input.member_index, value, plan_.record_ranges().mask_scale()));
    }
    if (tracer_ != nullptr) tracer_->TraceTransfer(kBatchIndex, value);
  }
  return AccumulateBatchValues(evaluator_, merged_plan_, values, sums_);
}

Ciphertext MergedRun::MakeZeroValue(uint32_t value_index) const {
  const v1::PlanValue& shape = merged_plan_.values(value_index);
  Ciphertext value = ckks::AllocateCiphertext(context_, GetBasis(context_.GetParameters(), shape),
                                              shape.polynomial_count(), shape.scale());
  for (ckks::Polynomial& polynomial : value.polynomials) {
    for (const size_t index : polynomial.GetPrimes())
      std::ranges::fill(polynomial.GetLimb(index), 0);
  }
  return value;
}

absl::StatusOr<ValueMap> MergedRun::FinishMembers(ExecutionResources& resources) {
  if (ranges_.empty()) {
    return MakeError(ErrorCode::kInvalidInput, "no job of the merged task has a valid input");
  }
  for (uint32_t index = 0; index < is_position_used_.size(); ++index) {
    if (is_position_used_[index]) continue;
    if (merged_plan_.merging().fills_vacant_positions()) {
      KL_ASSIGN_OR_RETURN(ParsedInput copy, ParseInput(first_member_index_, first_input_, index));
      KL_RETURN_IF_ERROR(AddInput(std::move(copy), index, index, resources));
    } else if (options_.recorder != nullptr && !RepeatsRanges(plan_)) {
      KL_RETURN_IF_ERROR(RecordVacantPosition(index, resources));
    }
  }
  for (int index = 0; index < merged_plan_.values_size(); ++index) {
    if (!merged_plan_.values(index).is_summed_over_batch() || sums_.contains(index)) continue;
    Ciphertext& zeros = sums_[index] = MakeZeroValue(index);
    if (tracer_ != nullptr) tracer_->TraceTransfer(kBatchIndex, zeros);
  }
  return std::move(sums_);
}

ckks::EncodingPath MergedRun::GetSecondPath() const {
  return options_.encoding_path == ckks::EncodingPath::kDirect ? ckks::EncodingPath::kNegated
                                                               : ckks::EncodingPath::kDirect;
}

v1::JobPart MergedRun::CreateResult(const MemberTable& table, size_t member_index) const {
  const Member& member = table.members[member_index];
  v1::JobPart part = CreateResultPart(merged_plan_, member.header, 0);
  for (v1::EncryptedValue& value : *part.mutable_values()) {
    value.mutable_merged_range()->set_merged_plan_index(table.merged_plan_index);
    value.mutable_merged_range()->set_offset(GetResultRange(member).offset);
  }
  return part;
}

// The check takes the mask as given, so the masks are compared after the product.
absl::StatusOr<Ciphertext> MergedRun::MultiplyByMask(size_t member_index, const Ciphertext& value,
                                                     double mask_scale) const {
  const auto encode_mask = [&](const MemberTable& table, ckks::EncodingPath path) {
    return EncodeRangeMask(context_, merged_plan_, GetResultRange(table.members[member_index]),
                           {.scale = mask_scale, .basis = value.GetBasis(), .path = path});
  };
  KL_ASSIGN_OR_RETURN(const ckks::Plaintext mask,
                      encode_mask(*options_.table, options_.encoding_path));
  KL_ASSIGN_OR_RETURN(Ciphertext product, evaluator_.MultiplyMask(value, mask));
  if (options_.checked_run == nullptr) return product;
  KL_ASSIGN_OR_RETURN(const ckks::Plaintext second_mask,
                      encode_mask(*options_.second_table, GetSecondPath()));
  if (mask.polynomial.ComputeChecksum() != second_mask.checksum) return MakeMismatchError("a mask");
  return product;
}

absl::StatusOr<Ciphertext> MergedRun::SplitBlock(size_t member_index, size_t chunk_index,
                                                 const v1::PlanOutput& block,
                                                 Ciphertext& source) const {
  const Member& member = options_.table->members[member_index];
  if (tracer_ != nullptr) tracer_->TraceTransfer(chunk_index, source);
  KL_ASSIGN_OR_RETURN(Ciphertext result,
                      MultiplyByMask(member_index, source, block.split().mask_scale()));
  KL_RETURN_IF_ERROR(evaluator_.DivideInPlace(result, GetPrimes(merged_plan_, block)));
  KL_ASSIGN_OR_RETURN(ckks::Plaintext padding,
                      EncodePadding(context_, merged_plan_, block, GetResultRange(member),
                                    member.padding_seed, options_.encoding_path));
  if (options_.checked_run != nullptr) {
    const Member& second = options_.second_table->members[member_index];
    KL_ASSIGN_OR_RETURN(ckks::Plaintext second_padding,
                        EncodePadding(context_, merged_plan_, block, GetResultRange(second),
                                      second.padding_seed, GetSecondPath()));
    if (padding.checksum != second_padding.checksum) return MakeMismatchError("a padding");
    options_.checked_run->AddValueInput(chunk_index, block.value_index(),
                                        WrapPolynomial(std::move(second_padding)));
  }
  Ciphertext addend = WrapPolynomial(std::move(padding));
  if (tracer_ != nullptr) tracer_->TraceInput(chunk_index, block.value_index(), {}, addend);
  ckks::Polynomial& c0 = result.polynomials.front();
  ckks::AddPolynomial(context_, addend.polynomials.front(), c0);
  c0.SetTrace(
      ckks::TraceSum(c0.GetPrimes(), {{&c0.GetTrace()}, {&addend.polynomials.front().GetTrace()}}));
  return result;
}

absl::StatusOr<std::vector<v1::JobPart>> MergedRun::SplitResult(size_t member_index,
                                                                ValueMap& values) {
  const size_t chunk_index = tracer_ != nullptr ? tracer_->BeginSection(kSplitSection) : 0;
  // The identity reads the later serialization, so it also shows a flip between the two.
  std::vector tables = {options_.table};
  if (options_.checked_run != nullptr) tables.insert(tables.begin(), options_.second_table);
  std::vector<v1::JobPart> copies;
  copies.reserve(tables.size());
  for (const MemberTable* table : tables) copies.push_back(CreateResult(*table, member_index));
  for (int output_index = 0; output_index < merged_plan_.outputs_size(); ++output_index) {
    for (const v1::PlanOutput* block : ListBlocks(merged_plan_.outputs(output_index))) {
      const auto source = values.find(block->split().source_value());
      if (source == values.end()) {
        return MakeError(ErrorCode::kPlanMismatch, "no stage has yielded the source of a split");
      }
      KL_ASSIGN_OR_RETURN(Ciphertext result,
                          SplitBlock(member_index, chunk_index, *block, source->second));
      for (size_t index = 0; index < tables.size(); ++index) {
        const Member& member = tables[index]->members[member_index];
        result.scale = merged_plan_.values(block->value_index()).scale();
        result.tag = GetSplitTag(*block, member.header.job_id(), tables[index]->merged_plan_index,
                                 GetResultRange(member));
        if (options_.checked_run != nullptr) options_.checked_run->SetObservesOutputs(index == 1);
        KL_ASSIGN_OR_RETURN(*copies[index].mutable_values(output_index)->add_ciphertexts(),
                            SerializeResult(evaluator_, merged_plan_, *block,
                                            member.header.record_count(), result));
      }
    }
  }
  return copies;
}

absl::Status MergedRun::VerifyMembers(const v1::Plan& plan, const v1::Plan& merged_plan) const {
  if (&plan != &plan_ || &merged_plan != &merged_plan_)
    return MakeMismatchError("a plan's address");
  const MemberTable& table = *options_.second_table;
  if (table != *options_.table) return MakeMismatchError("the table of members");
  std::vector<uint32_t> expected_counts(input_counts_.size());
  for (size_t index = 0; index < table.members.size(); ++index) {
    if (statuses_[index].ok()) ++expected_counts[table.members[index].position_index];
  }
  if (merged_plan_.merging().fills_vacant_positions()) std::ranges::replace(expected_counts, 0, 1);
  if (expected_counts != input_counts_) return MakeMismatchError("the count of members");
  return absl::OkStatus();
}

}  // namespace keylease::plan
