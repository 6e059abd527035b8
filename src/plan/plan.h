// Queries on a plan, and checks of jobs against it.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "ckks/ring/parameters.h"
#include "keylease/v1/job.pb.h"
#include "keylease/v1/plan.pb.h"

namespace keylease::plan {

inline constexpr size_t kMaxPartCount = 2048;

// Parses a stored plan and checks its format version and layout.
absl::StatusOr<v1::Plan> ParsePlan(std::string_view bytes);

// The estimated time of all stages on one chunk and one core.
double GetCostMicroseconds(const v1::Plan& plan);

// One slice per key, on the most limbs that any stage reads, in order of first use.
std::vector<v1::KeySlice> GetRequiredKeys(const v1::Plan& plan);
std::vector<v1::KeySlice> GetManifestKeys(const v1::Manifest& manifest);

v1::KeySlice MakeKeySlice(v1::KeyRole role, uint32_t galois_element, size_t limb_count);

// Appends `slice` to `keys`, or deepens the entry for the same key.
void MergeKey(const v1::KeySlice& slice, std::vector<v1::KeySlice>& keys);
void MergeKeys(std::span<const v1::KeySlice> slices, std::vector<v1::KeySlice>& keys);
// Whether `keys` has the key of `slice` on at least its limbs.
bool ContainsKey(std::span<const v1::KeySlice> keys, const v1::KeySlice& slice);
// The resident size of `keys`, in the default key storage.
uint64_t GetKeyBytes(const ckks::Parameters& parameters, std::span<const v1::KeySlice> keys);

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
//   INVALID_INPUT: a missing, repeated or unknown input, or a wrong count or part index.
absl::Status ValidateJobPart(const ckks::Parameters& parameters, const v1::Plan& plan,
                             const v1::JobHeader& header, const v1::JobPart& part);

}  // namespace keylease::plan
