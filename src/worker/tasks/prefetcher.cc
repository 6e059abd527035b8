#include "worker/tasks/prefetcher.h"

namespace keylease::worker {
namespace {

absl::Status EncodeConstants(const Program& program, const ConstantSets& constants) {
  const v1::Plan& plan = program.plan->GetMessage();
  for (const auto& [stage, leased] : constants) {
    for (const uint32_t index : plan.stages(stage).constants()) {
      KL_RETURN_IF_ERROR(leased.set->GetOrEncode(program, plan.constants(index)).status());
    }
  }
  return absl::OkStatus();
}

}  // namespace

void Prefetcher::StartPrefetch(v1::Prefetch request) {
  const auto owned = std::make_shared<const v1::Prefetch>(std::move(request));
  prefetches_.StartOperation(owned->prefetch_id(), owned->identity(), RunAndReport(owned));
}

void Prefetcher::EndRetiredPrefetches() {
  for (const auto& [prefetch_id, identity] : prefetches_.ListOperations()) {
    if (caches_.keys.CheckGeneration(identity).ok()) continue;
    prefetches_.CancelOperation(prefetch_id);
    environment_.reports.GetReport().add_finished_prefetch_ids(prefetch_id);
  }
}

Task<void> Prefetcher::RunAndReport(std::shared_ptr<const v1::Prefetch> request) {
  co_await WhenAny(environment_.runtime, caches_.queue.WaitForWaiters(),
                   IgnoreResult(RunPrefetch(*request)));
  environment_.reports.GetReport().add_finished_prefetch_ids(request->prefetch_id());
}

Task<absl::Status> Prefetcher::RunPrefetch(const v1::Prefetch& request) {
  KL_CO_RETURN_IF_ERROR(caches_.keys.CheckGeneration(request.identity()));
  KL_CO_ASSIGN_OR_RETURN(const Program program, co_await caches_.catalog.LeaseProgram(
                                                    request.identity(), request.manifest(),
                                                    request.plan(), request.rank()));
  KL_CO_RETURN_IF_ERROR(co_await LoadKeys(request, program));
  const LoadedPlan& plan = *program.plan;
  for (const uint32_t& stage : request.stages()) {
    if (stage >= static_cast<uint32_t>(plan.GetMessage().stages_size()) ||
        !caches_.workspace.CanReserve({plan, {&stage, 1}})) {
      break;
    }
    if (plan.GetMessage().stages(stage).constants().empty()) continue;
    // Tasks keep their threads until none has a step to run, so this takes idle time only.
    KL_CO_RETURN_IF_ERROR(
        co_await RunOnPool(environment_.runtime, Pool::kCompute,
                           [program, lease = caches_.workspace.Reserve({plan, {&stage, 1}})] {
                             return EncodeConstants(program, lease->constants);
                           }));
  }
  co_return absl::OkStatus();
}

Task<absl::Status> Prefetcher::LoadKeys(const v1::Prefetch& request, const Program& program) {
  std::vector<KeyRequirement> keys;
  for (const v1::KeySlice& slice : request.keys()) {
    KL_CO_ASSIGN_OR_RETURN(const KeyRequirement key, program.keyset->FindKey(slice));
    plan::MergeRequirement(key, keys);
  }
  const std::shared_ptr<KeyLease> lease =
      caches_.keys.TryLease(keys, {request.rank(), request.key_sources(), program.context});
  if (lease == nullptr) co_return MakeError(ErrorCode::kOverloaded, "the keys do not fit now");
  co_return co_await caches_.keys.WaitForKeys(*lease, keys);
}

}  // namespace keylease::worker
