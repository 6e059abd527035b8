// The names of objects in the stores. Every argument must have been validated.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace keylease {

// `digest`, `key_digest` and `secret_key_id` are raw bytes.
// A circuit's name with a `deletion_count`, as in TenantRecord, starts with its name without one.
std::string GetCircuitName(std::string_view tenant, std::string_view digest,
                           uint64_t deletion_count = 0);
std::string GetPlanName(std::string_view tenant, std::string_view digest);

// Covers every object of one secret key: keys, their manifest entries and manifests.
std::string GetGenerationPrefix(std::string_view tenant, std::string_view secret_key_id);
std::string GetKeyName(std::string_view tenant, std::string_view secret_key_id,
                       std::string_view key_digest);
// Followed by the key digest in hexadecimal.
std::string GetManifestEntryPrefix(std::string_view tenant, std::string_view secret_key_id);
std::string GetManifestName(std::string_view tenant, std::string_view secret_key_id,
                            std::string_view digest);
// Followed by the secret key identifier in hexadecimal. No generation has this directory, and the
// stores treat its objects as manifests.
std::string GetFingerprintPrefix(std::string_view tenant);
// Its content is the digest of the plan that a CompilationRequest has given. The stores treat it as
// a manifest too.
std::string GetCompilationName(std::string_view tenant, std::string_view request_digest);

// Start the names of the copies of metadata records, and of the audit log's blocks.
inline constexpr std::string_view kRecordCopyRoot = "records/";
inline constexpr std::string_view kAuditRoot = "audit/";
// Starts the name of each RestoreRecord, which is in store group 0.
inline constexpr std::string_view kRestoreRoot = "restores/";

// Starts the name of every input, and of no other object.
inline constexpr std::string_view kInputRoot = "cells/";
// A tenant's inputs are in order of admission number.
std::string GetTenantInputPrefix(std::string_view tenant);
std::string GetInputPrefix(std::string_view tenant, std::string_view admission_number,
                           std::string_view job_id);

// Names an input that only its gateway holds. No object has such a name.
inline constexpr std::string_view kHeldInputRoot = "held/";
inline bool IsHeldInput(std::string_view name) { return name.starts_with(kHeldInputRoot); }
std::string GetHeldInputName(std::string_view tenant, std::string_view admission_number);

// Followed by the job identifier and a slash.
std::string GetTenantResultPrefix(std::string_view tenant);
// Followed by a suffix that is unique to the part and the attempt.
std::string GetResultPrefix(std::string_view tenant, std::string_view job_id);
// Starts the names of the results that are computed from the held input of one admission.
std::string GetHeldResultPrefix(std::string_view tenant, std::string_view job_id,
                                std::string_view admission_number);
// Whether the result `name` has such a prefix.
bool IsHeldResult(std::string_view name);
// The same, but not with `admission_number`.
bool IsResultOfOtherAdmission(std::string_view name, std::string_view admission_number);

// Followed by the job identifier.
std::string GetJobRecordPrefix(std::string_view tenant);
// Covers the index of the tenant's archived jobs by state, which is derived from their records.
std::string GetStateIndexPrefix(std::string_view tenant);

// Covers every object of the tenant except its inputs and its audit log.
std::string GetTenantPrefix(std::string_view tenant);
std::string GetAuditPrefix(std::string_view tenant);
bool IsCatalogObject(std::string_view name);

// Returns the least name greater than every name that starts with `prefix`.
std::string GetPrefixEnd(std::string_view prefix);

}  // namespace keylease
