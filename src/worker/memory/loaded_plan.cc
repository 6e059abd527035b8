#include "worker/memory/loaded_plan.h"

#include <fmt/format.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>

#include <algorithm>
#include <bit>

#include "absl/hash/hash.h"
#include "base/digest.h"
#include "base/logging.h"
#include "base/metrics.h"
#include "base/status.h"
#include "plan/check/recorder.h"
#include "plan/executor.h"
#include "plan/plan.h"

namespace keylease::worker {
namespace {

// A check misses a fault with a probability of one over the prime. Every built-in set has this
// many.
constexpr int kMinCheckedPrimeBits = 23;
constexpr char kCorruptionPayloadUrl[] = "keylease/worker-corruption";

// Covers every field, and needs no memory in proportion to the message. The result differs between
// processes.
size_t ComputeChecksum(const google::protobuf::MessageLite& message) {
  struct Sink : google::protobuf::io::CopyingOutputStream {
    bool Write(const void* data, int size) override {
      checksum = absl::HashOf(checksum, std::string_view(static_cast<const char*>(data), size));
      return true;
    }
    size_t checksum = 0;
  } sink;
  {
    google::protobuf::io::CopyingOutputStreamAdaptor stream(&sink);
    message.SerializePartialToZeroCopyStream(&stream);
  }
  return sink.checksum;
}

// Also covers the weights that a block term refers to.
size_t ComputeChecksum(const v1::Plan& plan, const v1::PlanConstant& constant) {
  const auto& blocks = plan.coefficient_layout().weight_blocks();
  const uint32_t index = constant.block_term().block_index();
  if (!constant.has_block_term() || std::cmp_greater_equal(index, blocks.size()))
    return ComputeChecksum(constant);
  const auto& weights = blocks[index].weights();
  return absl::HashOf(ComputeChecksum(constant),
                      absl::MakeConstSpan(weights.data(), weights.size()));
}

// Of each merged plan, and then of the rest.
absl::StatusOr<std::vector<size_t>> ComputePlanChecksums(std::string_view bytes) {
  KL_ASSIGN_OR_RETURN(v1::Plan message, plan::ParsePlan(bytes));
  std::vector<size_t> checksums;
  for (const v1::Plan& merged : message.merged_plans())
    checksums.push_back(ComputeChecksum(merged));
  message.clear_merged_plans();
  checksums.push_back(ComputeChecksum(message));
  return checksums;
}

std::vector<std::unique_ptr<const LoadedPlan>> TakeMergedPlans(v1::Plan& message,
                                                               const std::string& digest,
                                                               const ckks::Parameters& parameters) {
  std::vector<std::unique_ptr<const LoadedPlan>> plans;
  for (v1::Plan& merged : *message.mutable_merged_plans()) {
    plans.push_back(std::make_unique<const LoadedPlan>(
        std::move(merged), ComputeDigest(fmt::format("{} merged {}", digest, plans.size())),
        parameters));
  }
  message.clear_merged_plans();
  return plans;
}

}  // namespace

absl::StatusOr<std::shared_ptr<const LoadedPlan>> LoadedPlan::Parse(std::string_view bytes) {
  // A bit that flips before the checksums are taken shows only against a second parse.
  KL_ASSIGN_OR_RETURN(const std::vector<size_t> checksums, ComputePlanChecksums(bytes));
  KL_ASSIGN_OR_RETURN(v1::Plan message, plan::ParsePlan(bytes));
  KL_ASSIGN_OR_RETURN(auto parameters, ckks::Parameters::FromProto(message.parameters()));
  auto loaded = std::make_shared<const LoadedPlan>(std::move(message), ComputeDigest(bytes),
                                                   std::move(parameters));
  if (checksums.size() != loaded->merged_plans_.size() + 1) return MakeCorruptionError("plan");
  for (size_t index = 0; index < checksums.size(); ++index) {
    const LoadedPlan& plan = index + 1 < checksums.size() ? *loaded->merged_plans_[index] : *loaded;
    if (plan.checksum_ != checksums[index] || !plan.IsIntact()) return MakeCorruptionError("plan");
  }
  return loaded;
}

LoadedPlan::LoadedPlan(v1::Plan message, std::string digest, ckks::Parameters parameters)
    : merge_rules_(message),
      merged_plans_(TakeMergedPlans(message, digest, parameters)),
      message_(std::move(message)),
      checksum_(ComputeChecksum(message_)),
      digest_(std::move(digest)),
      parameters_(std::move(parameters)),
      has_mask_(message_.has_merging()) {
  for (const v1::PlanConstant& constant : message_.constants()) {
    constant_checksums_[constant.digest()] = ComputeChecksum(message_, constant);
  }
  for (const v1::PlanValue& value : message_.values()) {
    is_batch_value_.push_back(value.is_summed_over_batch());
  }
  allows_linear_check_ =
      std::bit_width(std::ranges::min(parameters_.GetPrimes())) >= kMinCheckedPrimeBits;
  for (const v1::Stage& stage : message_.stages()) {
    for (const v1::Instruction& instruction : stage.instructions()) {
      allows_linear_check_ = allows_linear_check_ && plan::HasTranspose(instruction);
      has_mask_ = has_mask_ || instruction.has_mask_records();
    }
    Hasher hasher;
    for (const uint32_t index : stage.constants())
      hasher.Update(message_.constants(index).digest());
    constant_set_digests_.push_back(hasher.Finish());
    if (!stage.is_per_batch()) continue;
    for (const uint32_t index : stage.output_values()) is_batch_value_[index] = true;
  }
}

uint64_t LoadedPlan::GetMemoryBytes() const {
  // A digest on the heap, and the container's node for it.
  constexpr uint64_t kDigestEntryBytes = 128;
  uint64_t byte_count =
      message_.SpaceUsedLong() +
      kDigestEntryBytes * (constant_checksums_.size() + constant_set_digests_.size());
  for (const auto& merged_plan : merged_plans_) byte_count += merged_plan->GetMemoryBytes();
  return byte_count;
}

void LoadedPlan::CollectConstantSetDigests(std::set<std::string>& digests) const {
  digests.insert(constant_set_digests_.begin(), constant_set_digests_.end());
  for (const auto& merged_plan : merged_plans_) merged_plan->CollectConstantSetDigests(digests);
}

bool LoadedPlan::IsIntact() const { return ComputeChecksum(message_) == checksum_; }

absl::StatusOr<SharedPlaintext> LoadedPlan::EncodeConstant(const ckks::Context& context,
                                                           const v1::PlanConstant& constant,
                                                           ckks::EncodingPath path) const {
  absl::StatusOr<ckks::Plaintext> plaintext =
      plan::EncodeConstant(context, message_, constant, path);
  const auto expected = constant_checksums_.find(constant.digest());
  if (expected == constant_checksums_.end() ||
      expected->second != ComputeChecksum(message_, constant)) {
    return MakeCorruptionError("plan");
  }
  KL_RETURN_IF_ERROR(plaintext.status());
  return std::make_shared<const ckks::Plaintext>(*std::move(plaintext));
}

absl::Status MakeCorruptionError(std::string_view subject) {
  GetCounter("worker_corruptions_total", "Checksum mismatches in a worker's memory",
             {{"subject", std::string(subject)}})
      .Increment();
  LogEvent(LogLevel::kError, "memory_corruption", {{"subject", subject}});
  absl::Status status = MakeError(
      ErrorCode::kDataLoss, fmt::format("a memory error has changed the worker's {}", subject));
  status.SetPayload(kCorruptionPayloadUrl, absl::Cord());
  return status;
}

bool IsCorruptionError(const absl::Status& status) {
  return status.GetPayload(kCorruptionPayloadUrl).has_value();
}

}  // namespace keylease::worker
