// Encryption of records for one plan.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "client/bound_plan.h"
#include "client/keys/slot_cipher.h"
#include "client/progress.h"
#include "client/records/batch.h"
#include "client/records/record_window.h"
#include "client/records/records.h"

namespace keylease::client {

struct EncryptOptions {
  // Accepts a subset of the plan's inputs. MemoryBatch::Merge joins such batches.
  bool allow_missing_inputs = false;
  // Becomes JobHeader.timeout_s.
  uint32_t job_timeout_s = 0;
  // Zero means one per available CPU.
  size_t thread_count = 0;
  ProgressCallback progress;
  // Becomes JobHeader.merge_token.
  std::string merge_token;
};

struct ValidatedRecords {
  uint64_t record_count = 0;
  // By input name, of the preprocessed records.
  std::map<std::string, RecordChecksums> checksums;
};

// Reads all records and checks their ranges. Fails with INPUT_OUT_OF_RANGE or INVALID_INPUT, naming
// the value.
absl::StatusOr<ValidatedRecords> ValidateRecords(const v1::Plan& plan, const InputSources& sources,
                                                 const EncryptOptions& options = {});

// Returns a batch with a new job identifier, for the `records` that ValidateRecords returned for
// `sources` under any plan of the same circuit. Each VisitParts reads the sources again and
// encrypts a few parts at a time, so the batch is not thread-safe. `cipher` must hold the secret of
// `plan.identity` in the plan's ring.
//
// A part is visited only if both passes have read the same values and two encryptions have given
// the same bytes. Its checksums then protect it until the service has verified them.
absl::StatusOr<std::unique_ptr<Batch>> EncryptValidRecords(BoundPlan plan,
                                                           std::shared_ptr<const SlotCipher> cipher,
                                                           const InputSources& sources,
                                                           ValidatedRecords records,
                                                           EncryptOptions options = {});

// ValidateRecords, then EncryptValidRecords.
absl::StatusOr<std::unique_ptr<Batch>> EncryptBatch(BoundPlan plan,
                                                    std::shared_ptr<const SlotCipher> cipher,
                                                    const InputSources& sources,
                                                    EncryptOptions options = {});

}  // namespace keylease::client
