// Decryption, verification and rounding of results.
#pragma once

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
  // The secret of the job's generation. If it is null, `generation_error` may say why.
  std::shared_ptr<const SlotCipher> generation;
  absl::Status generation_error;
  // By name, for switch_key outputs: the secret, or why this host cannot load it.
  std::map<std::string, absl::StatusOr<std::shared_ptr<const SecretKey>>> targets;
};

// The numbers in one row of a result: those of all outputs of the circuit.
size_t GetResultColumnCount(const v1::Plan& plan);

// Decrypts one serialized result part of the job `header`, adds each output's noise and applies
// FinishRows. The same part always gives the same rows.
// `thread_count` is zero for one thread per available CPU.
//
// The part may be split from a merged task. Only the job's record range is then read.
//
// Each output needs only its own secret. One whose secret `keys` lacks is NaN, and is listed in
// ResultRows::unreadable_outputs. If that applies to all, the error of the first is returned.
//
// Returns VERIFICATION_FAILED, and no value, unless the part names this job, part index, plan and
// generation; each ciphertext has the planned shape; each value lies in its output's interval; the
// imaginary parts of real outputs vanish; each chunk has its own checksum, or its known answer
// where it has room; and two decryptions give the same rows.
absl::StatusOr<ResultRows> DecryptResultPart(const BoundPlan& plan, const ResultKeys& keys,
                                             const v1::JobHeader& header, uint32_t part_index,
                                             std::string_view payload, size_t thread_count = 0);

}  // namespace keylease::client
