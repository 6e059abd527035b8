#include "bench/engine/bootstrap_runner.h"

#include <numeric>

#include "bench/engine/keylease_library.h"
#include "client/keys/key_generator.h"
#include "compiler/bootstrap/bootstrap_emission.h"
#include "plan/plan.h"

namespace keylease::bench {
namespace {

template <typename Value>
Value GetValueOrThrow(absl::StatusOr<Value> result) {
  ThrowIfError(result.status());
  return *std::move(result);
}

}  // namespace

BootstrapRunner::BootstrapRunner(std::shared_ptr<const ckks::Context> context,
                                 ckks::KeyStorage key_storage, const client::SecretSeed& seed)
    : context_(std::move(context)), key_storage_(key_storage), secret_(context_, seed) {}

void BootstrapRunner::Prepare(const ckks::BootstrapDesign& design) {
  design_ = design;
  plan_ = compiler::MakeBootstrapPlan(context_->GetParameters(), design);
  const v1::GenerationIdentity identity = secret_.MakeIdentity("benchmark", 1);
  for (const v1::KeySlice& slice : plan::GetRequiredKeys(plan_)) {
    if (keys_.contains(ckks::GetKeyId(slice))) continue;
    const ckks::SerializedKey key = GetValueOrThrow(client::GenerateKey(secret_, identity, slice));
    keys_.emplace(ckks::GetKeyId(slice), LoadKey(context_, identity, key, key_storage_));
  }
  for (const v1::PlanConstant& constant : plan_.constants()) {
    if (constants_.contains(constant.digest())) continue;
    constants_[constant.digest()] = std::make_shared<ckks::Plaintext>(
        GetValueOrThrow(plan::EncodeConstant(*context_, plan_, constant)));
  }
}

plan::ValueMap BootstrapRunner::Encrypt(const std::vector<client::Slots>& operands) const {
  plan::ValueMap values;
  for (const client::Slots& slots : operands) {
    const std::string bytes = GetValueOrThrow(secret_.EncryptSlots(
        slots, {.primes = design_.GetInputPrimes(), .scale = design_.GetInputScale()}));
    values.emplace(values.size(), GetValueOrThrow(ckks::ParseCiphertext(*context_, bytes)));
  }
  return values;
}

void BootstrapRunner::RunStages(const ckks::Evaluator& evaluator, size_t begin, size_t end,
                                plan::ValueMap& values) {
  std::vector<uint32_t> stages(end - begin);
  std::iota(stages.begin(), stages.end(), begin);
  for (auto& [index, value] :
       GetValueOrThrow(plan::ExecuteStages(evaluator, plan_, stages, values, 1, *this))) {
    values.insert_or_assign(index, std::move(value));
  }
}

client::Slots BootstrapRunner::ComputeErrors(const plan::ValueMap& values) const {
  client::Slots errors;
  for (size_t index = 0; index < design_.options.operand_count; ++index) {
    const client::Slots operand = GetValueOrThrow(secret_.Decrypt(values.at(index)));
    const client::Slots result =
        GetValueOrThrow(secret_.Decrypt(values.at(plan_.outputs(index).value_index())));
    for (size_t slot = 0; slot < result.size(); ++slot) {
      errors.push_back(result[slot] - design_.ComputeResult(operand[slot].real()));
    }
  }
  return errors;
}

absl::StatusOr<ckks::BoundKey> BootstrapRunner::GetKey(const v1::KeySlice& slice) {
  return keys_.at(ckks::GetKeyId(slice));
}

absl::StatusOr<std::shared_ptr<const ckks::Plaintext>> BootstrapRunner::GetConstant(
    const v1::PlanConstant& constant) {
  return constants_.at(constant.digest());
}

std::vector<client::Slots> DrawBootstrapOperands(size_t operand_count, size_t slot_count,
                                                 size_t kind, std::mt19937_64& random) {
  // The encryption's error must not take a corner out of range.
  constexpr double kCorner = ckks::kMaxBootstrapOperand * (1 - 0x1p-20);
  const auto draw_part = [&] {
    const double uniform = std::uniform_real_distribution(-kCorner, kCorner)(random);
    return kind % 3 == 0 ? uniform : kind % 3 == 1 ? std::copysign(kCorner, uniform) : kCorner;
  };
  std::vector operands(operand_count, client::Slots(slot_count));
  for (client::Slots& slots : operands) {
    for (std::complex<double>& slot : slots) slot = {draw_part(), draw_part()};
  }
  return operands;
}

}  // namespace keylease::bench
