// Decryption, verification and rounding of results.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "client/bound_plan.h"
#include "client/keys/secret_key.h"
#include "client/records/records.h"
#include "keylease/v1/job.pb.h"

namespace keylease::client {

struct ResultKeys {
  // The secret of the job's generation. May be null if all outputs are switched to targets.
  std::shared_ptr<const SlotCipher> generation;
  // By name, for switch_key outputs. Null if this host has no target of that name.
  std::map<std::string, std::shared_ptr<const SecretKey>> targets;
  // Optional. Called for a target's secret that `targets` lacks. Deleted ones give NaN outputs.
  std::function<absl::StatusOr<bool>(const std::string& secret_key_id)> is_target_deleted;
};

// The numbers in one row of a result: those of all outputs.
size_t GetResultColumnCount(const v1::Plan& plan);

// Decrypts one serialized result part of the job `header`, adds each output's noise and applies
// its OutputFinisher. The same part always gives the same rows.
// `thread_count` is zero for one thread per available CPU.
//
// Returns VERIFICATION_FAILED, and no value, unless the part names this job, part index, plan and
// generation; each ciphertext has the planned shape; each value lies in its output's interval; the
// imaginary parts of real outputs vanish; and each chunk has its own checksum, or its
// known answer where it has room.
absl::StatusOr<ResultRows> DecryptResultPart(const BoundPlan& plan, const ResultKeys& keys,
                                             const v1::JobHeader& header, uint32_t part_index,
                                             std::string_view payload, size_t thread_count = 0);

}  // namespace keylease::client
