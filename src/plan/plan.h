// Queries on a plan, and checks of jobs against it.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "ckks/ring/parameter_choice.h"
#include "keylease/v1/job.pb.h"
#include "keylease/v1/plan.pb.h"

namespace keylease::plan {

inline constexpr size_t kMaxPartCount = 2048;
inline constexpr uint64_t kSmallestBatchClass = 16;
// All larger batches have the class kUnboundedBatchClass.
inline constexpr uint64_t kLargestBatchClass = 8192;
inline constexpr uint64_t kUnboundedBatchClass = uint64_t{1} << 20;

// The record count for which a batch's plan is compiled: a power of two, or zero for zero.
uint64_t GetBatchClass(uint64_t record_count);

// Parses a stored plan, checks its format version and layout, and derives its added noise. For a
// plan that does not state `max_error`, the noise fits within the error bound that it states.
absl::StatusOr<v1::Plan> ParsePlan(std::string_view bytes);

// The oldest format version whose clients interpret `plan` correctly. Servers that know no hybrid
// key refuse the manifest of a plan that reads one.
uint32_t GetOldestFormatVersion(const v1::Plan& plan);

// The record indices of one ciphertext.
inline uint32_t GetRecordCapacity(const v1::Plan& plan) {
  return plan.records_per_chunk() + plan.reserves_known_answer() + plan.extra_known_answer_count();
}

// The columns of the known answer of one chunk, for a PlanInput or PlanOutput. Empty if it has
// none.
template <typename Port>
std::span<const double> GetKnownAnswer(const Port& port, uint64_t chunk_index) {
  const size_t column_count = port.minimum_size();
  const size_t count = port.known_answer_size() / column_count;
  if (count == 0) return {};
  return {port.known_answer().data() + chunk_index % count * column_count, column_count};
}

// The estimated time of all stages on one chunk and one core.
double GetCostMicroseconds(const v1::Plan& plan);

// On one chunk.
size_t CountBootstraps(const v1::Plan& plan);

// One slice per key, on the most limbs that any stage reads, in order of first use. Those that only
// merged plans read come last.
std::vector<v1::KeySlice> GetRequiredKeys(const v1::Plan& plan);
std::vector<v1::KeySlice> GetManifestKeys(const v1::Manifest& manifest);

v1::KeySlice MakeKeySlice(v1::KeyRole role, uint32_t galois_element, size_t limb_count);
// The key of one term of `sums`, whose results have the primes `data`.
v1::KeySlice MakeHoistedKey(const ckks::Parameters& parameters,
                            const v1::Instruction::SumRotations& sums, uint32_t galois_element,
                            ckks::PrimeSet data);

// Appends `slice` to `keys`, or deepens the entry for the same key.
void MergeKey(const v1::KeySlice& slice, std::vector<v1::KeySlice>& keys);
void MergeKeys(std::span<const v1::KeySlice> slices, std::vector<v1::KeySlice>& keys);
// Whether `keys` has the key of `slice` on at least its limbs.
bool ContainsKey(std::span<const v1::KeySlice> keys, const v1::KeySlice& slice);
// The resident size of those `keys` whose rings are in `choice`, in the default key storage.
uint64_t GetKeyBytes(const ckks::ParameterChoice& choice, std::span<const v1::KeySlice> keys);

// Returns PLAN_MISMATCH for other parameters, or MISSING_KEY with the first absent slice.
absl::Status CheckKeysCoverPlan(const v1::Plan& plan, const v1::Manifest& manifest);

// Returns INVALID_INPUT for zero records and LIMIT_EXCEEDED above `max_records`. The functions
// below it require a count that passes.
absl::Status ValidateRecordCount(const v1::Plan& plan, uint64_t record_count);
uint64_t GetChunkCount(const v1::Plan& plan, uint64_t record_count);
uint32_t GetPartCount(const v1::Plan& plan, uint64_t record_count);
uint32_t GetResultPartCount(const v1::Plan& plan, uint64_t record_count);
uint32_t GetPartChunkCount(const v1::Plan& plan, uint64_t record_count, uint32_t part_index);
// `chunk_index` counts from the start of the job: part_index * chunks_per_part + index in part.
uint32_t GetChunkRecordCount(const v1::Plan& plan, uint64_t record_count, uint64_t chunk_index);

// Checks one input part of the job `header`, whose plan is `plan`. Reads no residue.
//   MIXED_GENERATIONS: a value was encrypted under another key than the header names.
//   PLAN_MISMATCH: a value was encrypted for another plan, limb count or scale.
//   INVALID_INPUT: a missing, repeated or unknown input, or a wrong count, offset or part index.
absl::Status ValidateJobPart(const ckks::Parameters& parameters, const v1::Plan& plan,
                             const v1::JobHeader& header, const v1::JobPart& part);

}  // namespace keylease::plan
