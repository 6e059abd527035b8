#include "ckks/ring/context.h"

#include <atomic>
#include <cstdlib>
#include <map>
#include <mutex>
#include <optional>

#include "ckks/errors.h"
#include "ckks/evaluator/slot_transform.h"
#include "ckks/kernels/limb_kernels.h"

namespace keylease::ckks {
namespace {

std::atomic<size_t> live_context_bytes = 0;

struct SharedContext {
  std::once_flag is_built;
  std::optional<Context> context;
};

std::shared_ptr<SharedContext> FindOrAddSharedContext(const Parameters& parameters) {
  static std::mutex& mutex = *new std::mutex;
  static auto& contexts_by_digest = *new std::map<std::string, std::weak_ptr<SharedContext>>;
  static auto& built_in_contexts = *new std::vector<std::shared_ptr<SharedContext>>;
  const std::lock_guard lock(mutex);
  std::shared_ptr<SharedContext> shared = contexts_by_digest[parameters.GetDigest()].lock();
  if (shared != nullptr) return shared;
  shared = std::make_shared<SharedContext>();
  contexts_by_digest[parameters.GetDigest()] = shared;
  std::erase_if(contexts_by_digest, [](const auto& entry) { return entry.second.expired(); });
  if (parameters.IsBuiltIn()) built_in_contexts.push_back(shared);
  return shared;
}

const LimbKernels* CreateKernels([[maybe_unused]] InstructionSet instruction_set, uint64_t prime,
                                 const Parameters& parameters) {
  const size_t ring_degree = parameters.GetRingDegree();
  const RingType ring_type = parameters.GetRingType();
#ifdef __x86_64__
  if (prime >> kMaxVectorPrimeBits == 0) {
    if (instruction_set == InstructionSet::kAvx2)
      return CreateAvx2Kernels(prime, ring_degree, ring_type);
    if (instruction_set == InstructionSet::kAvx512Ifma) {
      return CreateAvx512Kernels(prime, ring_degree, ring_type);
    }
  }
#endif
  return CreatePortableKernels(prime, ring_degree, ring_type);
}

Checksum ComputeChecksum(const std::vector<const Block*>& blocks) {
  Checksum checksum;
  for (const Block* block : blocks) checksum.Update(*block);
  return checksum;
}

// Other threads may be reading `targets`, so only the words that differ are written.
void CopyDifferences(const std::vector<const Block*>& sources,
                     const std::vector<const Block*>& targets) {
  for (size_t block = 0; block < sources.size(); ++block) {
    const uint64_t* const source = sources[block]->GetData();
    uint64_t* const target = targets[block]->GetData();
    for (size_t index = 0; index < sources[block]->GetByteCount() / sizeof(uint64_t); ++index) {
      if (target[index] != source[index]) target[index] = source[index];
    }
  }
}

}  // namespace

std::string_view GetInstructionSetName(InstructionSet instruction_set) {
  constexpr std::string_view kNames[] = {"portable", "avx2", "avx512-ifma"};
  return kNames[static_cast<size_t>(instruction_set)];
}

bool IsSupported(InstructionSet instruction_set) {
#ifdef __x86_64__
  if (instruction_set == InstructionSet::kAvx2) {
    return __builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma");
  }
  if (instruction_set == InstructionSet::kAvx512Ifma) {
    return __builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("avx512bw") &&
           __builtin_cpu_supports("avx512ifma") && __builtin_cpu_supports("avx512vbmi");
  }
#endif
  return instruction_set == InstructionSet::kPortable;
}

InstructionSet GetDefaultInstructionSet() {
  const char* limit = std::getenv("KEYLEASE_INSTRUCTION_SET");
  InstructionSet fastest = InstructionSet::kPortable;
  for (const InstructionSet candidate : kInstructionSets) {
    if (IsSupported(candidate)) fastest = candidate;
    if (limit != nullptr && GetInstructionSetName(candidate) == limit) break;
  }
  return fastest;
}

size_t GetContextBytes(const Parameters& parameters) {
  const size_t degree = parameters.GetRingDegree();
  return parameters.GetPrimes().size() * GetTwiddleBytes(degree) +
         2 * parameters.GetSlotCount() * sizeof(double);
}

size_t GetLiveContextBytes() { return live_context_bytes; }

std::shared_ptr<const Context> Context::Get(const Parameters& parameters) {
  const std::shared_ptr<SharedContext> shared = FindOrAddSharedContext(parameters);
  std::call_once(shared->is_built,
                 [&] { shared->context.emplace(parameters, GetDefaultInstructionSet()); });
  return {shared, &*shared->context};
}

absl::StatusOr<std::shared_ptr<const Context>> Context::FromName(std::string_view name) {
  KL_ASSIGN_OR_RETURN(const Parameters parameters, Parameters::FromName(name));
  return Get(parameters);
}

absl::StatusOr<std::shared_ptr<const Context>> Context::FromProto(const v1::ParameterSet& proto) {
  KL_ASSIGN_OR_RETURN(const Parameters parameters, Parameters::FromProto(proto));
  return Get(parameters);
}

Context::Context(Parameters parameters, InstructionSet instruction_set)
    : parameters_(std::move(parameters)),
      instruction_set_(instruction_set),
      slot_transform_(std::make_unique<SlotTransform>(GetRingDegree(), parameters_.GetRingType())) {
  CheckPrecondition(IsSupported(instruction_set), "the processor supports the instruction set");
  for (const uint64_t prime : parameters_.GetPrimes()) {
    kernels_.emplace_back(CreateKernels(instruction_set, prime, parameters_));
    kernel_checksums_.push_back(ComputeChecksum(kernels_.back()->ListBlocks()));
  }
  slot_transform_checksum_ = ComputeChecksum(slot_transform_->ListBlocks());
  live_context_bytes += GetContextBytes(parameters_);
}

Context::~Context() { live_context_bytes -= GetContextBytes(parameters_); }

uint64_t Context::VerifyTables(PrimeSet primes) const {
  // The count rises both before and after the words change. Work that overlaps a repair then sees
  // either a wrong checksum or another count.
  const auto repair = [this](const auto& rebuilt, const auto& corrupt) {
    const std::lock_guard lock(repair_mutex_);
    ++repair_count_;
    CopyDifferences(rebuilt.ListBlocks(), corrupt.ListBlocks());
    ++repair_count_;
  };
  if (ComputeChecksum(slot_transform_->ListBlocks()) != slot_transform_checksum_) {
    repair(SlotTransform(GetRingDegree(), parameters_.GetRingType()), *slot_transform_);
  }
  for (const size_t index : primes) {
    if (ComputeChecksum(kernels_[index]->ListBlocks()) == kernel_checksums_[index]) continue;
    const std::unique_ptr<const LimbKernels> rebuilt(
        CreateKernels(instruction_set_, parameters_.GetPrime(index), parameters_));
    repair(*rebuilt, *kernels_[index]);
  }
  return repair_count_;
}

}  // namespace keylease::ckks
