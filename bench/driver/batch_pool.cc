#include "bench/driver/batch_pool.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <random>

#include "base/status.h"
#include "bench/driver/random_records.h"
#include "client/records/preprocessing.h"
#include "client/records/reference_rows.h"
#include "plan/plan.h"

namespace keylease::bench {
namespace {

constexpr double kMinVariationToBoundRatio = 100;

using Slots = std::vector<std::unique_ptr<BatchSlot>>;

absl::StatusOr<PooledBatch> MakeBatch(client::Client& client, const compiler::Circuit& circuit,
                                      const client::BoundPlan& bound, uint32_t record_count,
                                      std::mt19937_64& random) {
  KL_RETURN_IF_ERROR(plan::ValidateRecordCount(*bound.plan, record_count));
  std::vector<compiler::Records> inputs(bound.plan->inputs_size());
  // What the circuit computes on: the records after their preprocessing.
  std::vector<compiler::Records> elements(inputs.size());
  client::InputSources sources;
  for (size_t index = 0; index < inputs.size(); ++index) {
    const v1::PlanInput& input = bound.plan->inputs(index);
    KL_ASSIGN_OR_RETURN(inputs[index], DrawRecords(input, record_count, random));
    KL_ASSIGN_OR_RETURN(elements[index], client::PreprocessRecords(input, inputs[index]));
    sources[input.name()] =
        client::MakeMatrixSource(inputs[index], client::GetRecordColumnCount(input));
  }
  KL_ASSIGN_OR_RETURN(const auto stream, client.Encrypt(bound, sources));
  KL_ASSIGN_OR_RETURN(client::MemoryBatch batch, client::MemoryBatch::Load(*stream));
  KL_ASSIGN_OR_RETURN(const client::BoundPlan used, client.GetJobPlan(batch.GetHeader()));
  PooledBatch pooled{std::move(batch), used.plan};
  KL_ASSIGN_OR_RETURN(pooled.expected_rows, client::EvaluateReferenceRows(circuit, elements));
  for (const std::string& part : pooled.batch.GetParts()) pooled.byte_count += part.size();
  return pooled;
}

// Makes sure that a constant answer cannot pass.
absl::Status CheckVariation(const v1::Plan& plan, const Slots& slots) {
  const size_t column_count = client::GetResultColumnCount(plan);
  const std::vector<double> first_rows = slots[0]->GetBatch()->expected_rows;
  double variation = 0;
  for (const auto& slot : slots) {
    const std::shared_ptr<const PooledBatch> batch = slot->GetBatch();
    for (size_t i = 0; i < batch->expected_rows.size(); ++i) {
      variation =
          std::max(variation, std::abs(batch->expected_rows[i] - first_rows[i % column_count]));
    }
  }
  if (variation >= kMinVariationToBoundRatio * plan.error_bound()) return absl::OkStatus();
  return MakeError(
      ErrorCode::kFailedPrecondition,
      fmt::format("the expected outputs of {} vary by {:.3g}, which is less than {} "
                  "times the bound {:.3g}; use another seed",
                  plan.circuit_name(), variation, kMinVariationToBoundRatio, plan.error_bound()));
}

}  // namespace

absl::Status BatchSlot::Renew(client::Client& client, const compiler::Circuit& circuit,
                              const client::BoundPlan& plan, uint64_t seed) {
  const std::lock_guard lock(renewal_mutex_);
  const v1::JobHeader header = GetBatch()->batch.GetHeader();
  if (header.identity().generation() >= plan.identity.generation()) return absl::OkStatus();
  std::mt19937_64 random(seed);
  KL_ASSIGN_OR_RETURN(PooledBatch batch,
                      MakeBatch(client, circuit, plan, header.record_count(), random));
  batch_ = std::make_shared<const PooledBatch>(std::move(batch));
  return absl::OkStatus();
}

uint32_t GetFullRecordCount(const compiler::Circuit& circuit, size_t slot_count) {
  const size_t length = std::ranges::max(circuit.nodes, {}, &compiler::CircuitNode::length).length;
  return std::max<size_t>(1, slot_count / std::bit_ceil(length));
}

std::vector<uint32_t> DrawRecordCounts(uint32_t full_count, std::mt19937_64& random) {
  std::uniform_int_distribution<uint32_t> draw_count(1, full_count);
  return {1, draw_count(random), draw_count(random), full_count};
}

absl::StatusOr<BatchPool> BatchPool::Create(client::Client& client,
                                            const compiler::Circuit& circuit,
                                            const client::BoundPlan& plan,
                                            const std::set<uint32_t>& record_counts,
                                            const std::vector<uint32_t>& mix_record_counts,
                                            uint32_t full_count, uint64_t seed) {
  std::mt19937_64 random(seed);
  BatchPool pool;
  for (const uint32_t record_count : record_counts) {
    std::vector<uint32_t> counts = {record_count};
    if (record_count == 0) counts = mix_record_counts;
    if (counts.empty()) counts = DrawRecordCounts(full_count, random);
    Slots& slots = pool.slots_by_record_count_[record_count];
    for (const uint32_t count : counts) {
      KL_ASSIGN_OR_RETURN(PooledBatch batch, MakeBatch(client, circuit, plan, count, random));
      slots.push_back(std::make_unique<BatchSlot>(std::move(batch)));
    }
    if (record_count == 0) KL_RETURN_IF_ERROR(CheckVariation(*plan.plan, slots));
  }
  return pool;
}

BatchSlot& BatchPool::GetSlot(uint32_t record_count, size_t selector) const {
  const Slots& slots = slots_by_record_count_.at(record_count);
  return *slots[selector % slots.size()];
}

std::vector<BatchSlot*> BatchPool::ListSlots() const {
  std::vector<BatchSlot*> all;
  for (const auto& [record_count, slots] : slots_by_record_count_) {
    for (const auto& slot : slots) all.push_back(slot.get());
  }
  return all;
}

}  // namespace keylease::bench
