// Encryption of records for one plan.
#pragma once

#include <memory>

#include "client/batch.h"
#include "client/bound_plan.h"
#include "client/progress.h"
#include "client/records.h"
#include "client/slot_cipher.h"

namespace keylease::client {

struct EncryptOptions {
  // Accepts a subset of the plan's inputs. MemoryBatch::Merge joins such batches.
  bool allow_missing_inputs = false;
  // Becomes JobHeader.timeout_s.
  uint32_t job_timeout_s = 0;
  // Zero means one per available CPU.
  size_t thread_count = 0;
  ProgressCallback progress;
};

// Reads all records once, to count them and check their ranges, and returns a batch with a new job
// identifier. Each VisitParts then reads the sources again and encrypts a few parts at a time, so
// the batch is not thread-safe. `cipher` must hold the secret of `plan.identity`.
//
// Fails with INPUT_OUT_OF_RANGE or INVALID_INPUT, naming the value, before anything is encrypted.
absl::StatusOr<std::unique_ptr<Batch>> EncryptBatch(BoundPlan plan,
                                                    std::shared_ptr<const SlotCipher> cipher,
                                                    const InputSources& sources,
                                                    EncryptOptions options = {});

}  // namespace keylease::client
