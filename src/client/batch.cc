#include "client/batch.h"

#include <fmt/format.h>

#include <set>

#include "base/format_version.h"
#include "base/generation_identity.h"
#include "base/identifiers.h"
#include "base/status.h"

namespace keylease::client {
namespace {

absl::Status CheckSameJob(const Batch& first, const Batch& other) {
  const v1::JobHeader& expected = first.GetHeader();
  const v1::JobHeader& actual = other.GetHeader();
  if (!IsSameGeneration(actual.identity(), expected.identity())) {
    return MakeError(ErrorCode::kMixedGenerations,
                     fmt::format("the inputs were encrypted under different keys, of generations "
                                 "{} and {}; encrypt all of them under the current generation",
                                 expected.identity().generation(), actual.identity().generation()));
  }
  if (actual.plan_digest() != expected.plan_digest()) {
    return MakeError(ErrorCode::kPlanMismatch,
                     "the inputs were encrypted for different plans; encrypt all of them again");
  }
  if (actual.record_count() != expected.record_count() ||
      other.GetPartCount() != first.GetPartCount()) {
    return MakeError(ErrorCode::kInvalidInput,
                     fmt::format("the inputs have different record counts: {} and {}",
                                 expected.record_count(), actual.record_count()));
  }
  return absl::OkStatus();
}

absl::StatusOr<std::string> MergePart(const std::vector<MemoryBatch>& batches, size_t part_index) {
  v1::JobPart merged;
  std::set<std::string> names;
  for (const MemoryBatch& batch : batches) {
    KL_ASSIGN_OR_RETURN(const v1::JobPart part, ParseVersioned<v1::JobPart, kJobPartVersion>(
                                                    "job part", batch.GetParts()[part_index]));
    for (const v1::EncryptedValue& value : part.values()) {
      if (!names.insert(value.name()).second) {
        return MakeError(ErrorCode::kInvalidInput,
                         fmt::format("input {} is in two batches", QuoteText(value.name())));
      }
    }
    merged.MergeFrom(part);
  }
  return merged.SerializeAsString();
}

}  // namespace

MemoryBatch::MemoryBatch(v1::JobHeader header, std::vector<std::string> parts)
    : header_(std::move(header)),
      parts_(std::make_shared<const std::vector<std::string>>(std::move(parts))) {}

absl::StatusOr<MemoryBatch> MemoryBatch::Load(const Batch& batch) {
  std::vector<std::string> parts;
  KL_RETURN_IF_ERROR(batch.VisitParts([&parts](std::string payload) {
    parts.push_back(std::move(payload));
    return absl::OkStatus();
  }));
  return MemoryBatch(batch.GetHeader(), std::move(parts));
}

absl::StatusOr<MemoryBatch> MemoryBatch::Merge(const std::vector<MemoryBatch>& batches) {
  if (batches.empty()) return MakeError(ErrorCode::kInvalidArgument, "batches is empty");
  for (const MemoryBatch& batch : batches) KL_RETURN_IF_ERROR(CheckSameJob(batches.front(), batch));
  std::vector<std::string> parts(batches.front().GetPartCount());
  for (size_t part_index = 0; part_index < parts.size(); ++part_index) {
    KL_ASSIGN_OR_RETURN(parts[part_index], MergePart(batches, part_index));
  }
  return MemoryBatch(batches.front().GetHeader(), std::move(parts));
}

MemoryBatch MemoryBatch::CopyWithNewJobId() const {
  MemoryBatch copy = *this;
  copy.header_.set_job_id(GenerateJobId());
  return copy;
}

absl::Status MemoryBatch::VisitParts(const PartVisitor& visitor) const {
  for (const std::string& payload : *parts_) KL_RETURN_IF_ERROR(visitor(payload));
  return absl::OkStatus();
}

}  // namespace keylease::client
