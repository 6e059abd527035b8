// What a tenant's jobs have spent of the noise budget of each secret.
#pragma once

#include <string>
#include <vector>

#include "absl/status/status.h"
#include "keylease/v1/keys.pb.h"
#include "keylease/v1/plan.pb.h"
#include "keylease/v1/tenant.pb.h"

namespace keylease::coordinator {

// One entry for each secret that decrypts an output of the job.
using NoiseCharges = std::vector<v1::SecretUsage>;

NoiseCharges GetNoiseCharges(const v1::Plan& plan, const v1::Manifest& manifest,
                             uint64_t record_count);

bool HasPublishedOutputs(const NoiseCharges& charges);

// Returns LIMIT_EXCEEDED if a secret has too few published outputs left.
absl::Status CheckPublishedOutputs(const v1::TenantRecord& tenant, const NoiseCharges& charges);
// At acceptance. A job that fails keeps its reservation.
void ReservePublishedOutputs(const NoiseCharges& charges, v1::TenantRecord& tenant);
// Refuses all further published outputs under a secret, in every ring.
void ExhaustPublishedOutputs(const std::string& secret_key_id, v1::TenantRecord& tenant);
// The same if `tenant` has no published output under the secret, and space for another entry.
// Returns whether it has changed.
bool ExhaustIfUsageIsMissing(const std::string& secret_key_id, v1::TenantRecord& tenant);
// At a successful outcome.
void SpendNoiseBudget(const NoiseCharges& charges, v1::TenantRecord& tenant);

// Raises each fraction of `tenant` to that of `source`, another version of its record. It adds no
// entry for a generation that `tenant` has retired.
void MergeSecretUsage(const v1::TenantRecord& source, v1::TenantRecord& tenant);

// For a retired generation's secrets. A target's usage stays, since the next generation may use it.
void EraseSecretUsage(const std::string& secret_key_id, v1::TenantRecord& tenant);

}  // namespace keylease::coordinator
