#include "client/records/batch.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/digest.h"
#include "base/format_version.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "client/records/records.h"
#include "tenancy/generation_identity.h"

namespace keylease::client {
namespace {

absl::Status CheckSameJob(const Batch& first, const Batch& other) {
  const v1::JobHeader& expected = first.GetHeader();
  const v1::JobHeader& actual = other.GetHeader();
  if (actual.identity().tenant() != expected.identity().tenant()) {
    return MakeError(ErrorCode::kMixedGenerations,
                     "the inputs were encrypted by different tenants, but a job has the keys of "
                     "one; encrypt all of them as that tenant, or as its wards");
  }
  if (!IsSameGeneration(actual.identity(), expected.identity())) {
    return MakeError(
        ErrorCode::kMixedGenerations,
        fmt::format("the inputs were encrypted under different keys, of generations {} and {}; "
                    "encrypt all of them under the current generation",
                    expected.identity().generation(), actual.identity().generation()));
  }
  if (actual.record_count() != expected.record_count()) {
    return MakeError(ErrorCode::kInvalidInput,
                     fmt::format("the inputs have different record counts after invalid rows were "
                                 "skipped: {} and {}; remove those rows from every input",
                                 expected.record_count(), actual.record_count()));
  }
  if (actual.plan_digest() != expected.plan_digest() ||
      other.GetPartCount() != first.GetPartCount()) {
    return MakeError(ErrorCode::kPlanMismatch,
                     "the inputs were encrypted for different plans; encrypt all of them again");
  }
  return absl::OkStatus();
}

// Equal counts of rows and of records mean that all batches or none have skipped rows. Those that
// have are bound to labels, whose comparison covers which rows they skipped.
absl::Status CheckSameRows(const std::vector<MemoryBatch>& batches) {
  const auto has_labels = [](const Batch& batch) {
    return !batch.GetLabelBinding().hmac().empty();
  };
  const bool has_all_labels = std::ranges::all_of(batches, has_labels);
  std::vector<InputRowCount> row_counts;
  for (const MemoryBatch& batch : batches) {
    const std::string description = fmt::format("batch index {}", &batch - batches.data());
    const v1::LabelBinding& binding = batch.GetLabelBinding();
    if (binding.has_skipped_row_count() ||
        !batch.GetHeader().skip_tag().starts_with(kMaySkipPrefix)) {
      row_counts.push_back(
          {description, batch.GetHeader().record_count() + binding.skipped_row_count()});
    } else if (!has_all_labels) {
      return MakeError(ErrorCode::kInvalidInput,
                       fmt::format("{} does not state how many rows it skipped, and another batch "
                                   "has no row labels; encrypt it again",
                                   description));
    }
  }
  return CheckSameRowCount(row_counts);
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

// The earliest creation time, so that the submission window starts with the oldest input, then a
// hash of all identifiers.
std::string DeriveMergedJobId(const std::vector<MemoryBatch>& batches) {
  uint64_t creation_unix_ms = UINT64_MAX;
  Hasher hasher;
  for (const MemoryBatch& batch : batches) {
    creation_unix_ms = std::min(creation_unix_ms, GetJobCreationTime(batch.GetHeader().job_id()));
    hasher.Update(batch.GetHeader().job_id());
  }
  const std::string job_id = FormatJobIdPrefix(creation_unix_ms) + EncodeHex(hasher.Finish());
  return job_id.substr(0, kJobIdSize);
}

absl::Status CheckSameLabels(const v1::LabelBinding& expected, const v1::LabelBinding& actual) {
  if (actual.hmac() == expected.hmac()) return absl::OkStatus();
  return MakeError(ErrorCode::kInvalidInput,
                   actual.key_id() == expected.key_id()
                       ? "the batches have different row labels, or have skipped different rows; "
                         "align their rows, and encrypt them again"
                       : "the row labels of the batches cannot be compared, because they were "
                         "bound under different keys; encrypt them with copies of one home "
                         "directory that has home.seed");
}

absl::Status MergeLabels(const std::vector<MemoryBatch>& batches, MemoryBatch& merged) {
  v1::LabelBinding binding;
  SharedLabels labels;
  for (const MemoryBatch& batch : batches) {
    const v1::LabelBinding& other = batch.GetLabelBinding();
    if (other.hmac().empty()) continue;
    if (!binding.hmac().empty()) KL_RETURN_IF_ERROR(CheckSameLabels(binding, other));
    binding.MergeFrom(other);
    binding.add_source_job_ids(batch.GetHeader().job_id());
    if (!labels) labels = batch.GetLabels();
    if (merged.GetHeader().skip_tag().empty()) merged.SetSkipTag(batch.GetHeader().skip_tag());
  }
  merged.SetLabels(std::move(binding), std::move(labels));
  return absl::OkStatus();
}

}  // namespace

void Batch::SetLabels(v1::LabelBinding binding, SharedLabels labels) {
  label_binding_ = std::move(binding);
  labels_ = std::move(labels);
  header_.set_label_commitment(ComputeLabelCommitment(header_.job_id(), label_binding_.hmac()));
}

void Batch::SetJobId(std::string job_id, std::string request_hmac) {
  header_.set_job_id(std::move(job_id));
  header_.set_request_hmac(std::move(request_hmac));
  header_.set_label_commitment(ComputeLabelCommitment(header_.job_id(), label_binding_.hmac()));
}

MemoryBatch::MemoryBatch(v1::JobHeader header, std::vector<std::string> parts)
    : Batch(std::move(header)),
      parts_(std::make_shared<const std::vector<std::string>>(std::move(parts))) {}

absl::StatusOr<MemoryBatch> MemoryBatch::Load(const Batch& batch) {
  std::vector<std::string> parts;
  KL_RETURN_IF_ERROR(batch.VisitParts([&parts](std::string payload) {
    parts.push_back(std::move(payload));
    return absl::OkStatus();
  }));
  MemoryBatch loaded(batch.GetHeader(), std::move(parts));
  loaded.SetLabels(batch.GetLabelBinding(), batch.GetLabels());
  loaded.SetPartial(batch.IsPartial());
  return loaded;
}

absl::StatusOr<MemoryBatch> MemoryBatch::Merge(const std::vector<MemoryBatch>& batches) {
  if (batches.empty()) return MakeError(ErrorCode::kInvalidArgument, "batches is empty");
  if (batches.size() == 1) return batches.front();
  KL_RETURN_IF_ERROR(CheckSameRows(batches));
  for (const MemoryBatch& batch : batches) {
    KL_RETURN_IF_ERROR(ValidateJobId(batch.GetHeader().job_id()));
    KL_RETURN_IF_ERROR(CheckSameJob(batches.front(), batch));
  }
  std::vector<std::string> parts(batches.front().GetPartCount());
  for (size_t part_index = 0; part_index < parts.size(); ++part_index) {
    KL_ASSIGN_OR_RETURN(parts[part_index], MergePart(batches, part_index));
  }
  v1::JobHeader header = batches.front().GetHeader();
  for (const MemoryBatch& batch : batches) {
    if (batch.GetHeader().merge_token() != header.merge_token()) header.clear_merge_token();
  }
  MemoryBatch merged(std::move(header), std::move(parts));
  merged.SetJobId(DeriveMergedJobId(batches));
  KL_RETURN_IF_ERROR(MergeLabels(batches, merged));
  return merged;
}

MemoryBatch MemoryBatch::CopyWithNewJobId() const {
  MemoryBatch copy = *this;
  copy.SetJobId(GenerateJobId());
  return copy;
}

absl::Status MemoryBatch::VisitParts(const PartVisitor& visitor) const {
  for (const std::string& payload : *parts_) KL_RETURN_IF_ERROR(visitor(payload));
  return absl::OkStatus();
}

}  // namespace keylease::client
