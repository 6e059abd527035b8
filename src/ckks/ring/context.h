// The precomputed tables of one parameter set.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <string_view>
#include <vector>

#include "ckks/ring/checksum.h"
#include "ckks/ring/parameters.h"

namespace keylease::ckks {

class LimbKernels;
class SlotTransform;

// In order of speed. Primes of more than 50 bits use the portable kernels on every processor.
enum class InstructionSet { kPortable, kAvx2, kAvx512Ifma };
inline constexpr InstructionSet kInstructionSets[] = {
    InstructionSet::kPortable, InstructionSet::kAvx2, InstructionSet::kAvx512Ifma};

// "portable", "avx2" or "avx512-ifma".
std::string_view GetInstructionSetName(InstructionSet instruction_set);
bool IsSupported(InstructionSet instruction_set);
// The fastest that this processor supports. The environment variable KEYLEASE_INSTRUCTION_SET may
// name a slower one. All instruction sets give identical results.
InstructionSet GetDefaultInstructionSet();

// Bounds the memory of the context of `parameters`: 18 MB at `full`.
size_t GetContextBytes(const Parameters& parameters);
// Its sum over all contexts in the process.
size_t GetLiveContextBytes();

// Immutable and thread-safe.
class Context {
 public:
  // Returns the shared context, and builds it if there is none. Building delays only the callers
  // with the same parameters. The contexts of the few built-in sets are never freed; any other is
  // freed with its last pointer.
  static std::shared_ptr<const Context> Get(const Parameters& parameters);
  static absl::StatusOr<std::shared_ptr<const Context>> FromName(std::string_view name);
  static absl::StatusOr<std::shared_ptr<const Context>> FromProto(const v1::ParameterSet& proto);

  // An uncached context. Requires IsSupported(instruction_set).
  Context(Parameters parameters, InstructionSet instruction_set);
  ~Context();

  const Parameters& GetParameters() const { return parameters_; }
  size_t GetRingDegree() const { return parameters_.GetRingDegree(); }
  InstructionSet GetInstructionSet() const { return instruction_set_; }

  // Verifies the checksums of the encoder's table and of the NTT tables of `primes`, with one read
  // of each, and rebuilds in place any that memory errors have changed. Returns GetRepairCount(),
  // which rises with each repair. If it differs from the count before some work began, the results
  // of that work may be wrong.
  uint64_t VerifyTables(PrimeSet primes) const;
  uint64_t GetRepairCount() const { return repair_count_; }

  // The rest is for src/ckks and the client's encryption.
  const LimbKernels& GetKernels(size_t prime_index) const { return *kernels_[prime_index]; }
  const SlotTransform& GetSlotTransform() const { return *slot_transform_; }

 private:
  const Parameters parameters_;
  const InstructionSet instruction_set_;
  std::vector<std::unique_ptr<const LimbKernels>> kernels_;
  std::unique_ptr<const SlotTransform> slot_transform_;
  // By prime.
  std::vector<Checksum> kernel_checksums_;
  Checksum slot_transform_checksum_;
  // Serializes repairs.
  mutable std::mutex repair_mutex_;
  mutable std::atomic<uint64_t> repair_count_ = 0;
};

}  // namespace keylease::ckks
