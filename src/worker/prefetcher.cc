#include "worker/prefetcher.h"

namespace keylease::worker {

void Prefetcher::StartPrefetch(v1::Prefetch request) {
  const uint64_t id = request.prefetch_id();
  const auto [added, is_new] = prefetches_.emplace(id, Prefetch{std::move(request)});
  if (!is_new) return;
  const v1::Prefetch& stored = added->second.request;
  caches_.catalog.Load(
      stored.identity(), stored.manifest(), stored.plan(),
      [this, id](const absl::StatusOr<Program>& program) { LoadKeys(id, program); });
}

void Prefetcher::LoadKeys(uint64_t id, const absl::StatusOr<Program>& program) {
  const auto found = prefetches_.find(id);
  if (found == prefetches_.end()) return;
  Prefetch& prefetch = found->second;
  if (!program.ok() || !caches_.keys.CheckGeneration(prefetch.request.identity()).ok()) {
    return EndPrefetch(id);
  }
  prefetch.program = *program;
  std::vector<KeyRequirement> keys;
  for (const v1::KeySlice& slice : prefetch.request.keys()) {
    const absl::StatusOr<KeyRequirement> key = program->keyset->FindKey(slice);
    if (key.ok()) plan::MergeRequirement(*key, keys);
  }
  prefetch.key_lease = caches_.keys.Reserve(keys);
  if (!prefetch.key_lease) return EndPrefetch(id);
  prefetch.loading_key_count =
      caches_.keys.Load(*prefetch.key_lease, prefetch.request.rank(),
                        prefetch.request.key_sources(), program->plan->GetContext(),
                        [this, id](const absl::Status& status, const KeyRequirement& /*key*/,
                                   const KeyTraffic& /*traffic*/) {
                          if (!status.ok()) return EndPrefetch(id);
                          if (--prefetches_.at(id).loading_key_count == 0) EncodeNextStage(id);
                        });
  if (prefetch.loading_key_count == 0) EncodeNextStage(id);
}

void Prefetcher::EncodeNextStage(uint64_t id) {
  const auto found = prefetches_.find(id);
  if (found == prefetches_.end()) return;
  Prefetch& prefetch = found->second;
  if (prefetch.key_lease) caches_.keys.Release(*std::exchange(prefetch.key_lease, {}));
  const Program& program = prefetch.program;
  if (prefetch.encoded_stage_count == prefetch.request.stages_size()) {
    return EndPrefetch(id);
  }
  const uint32_t stage = prefetch.request.stages(prefetch.encoded_stage_count++);
  if (stage >= static_cast<uint32_t>(program.plan->GetMessage().stages_size()) ||
      tasks_.HasWaitingTask() || !caches_.workspace.CanReserve(*program.plan, {&stage, 1}, 0)) {
    return EndPrefetch(id);
  }
  environment_.compute_threads.Post(
      kLastRank, [this, id, program, stage,
                  lease = caches_.workspace.Reserve(*program.plan, {&stage, 1}, 0)]() mutable {
        const v1::Plan& plan = program.plan->GetMessage();
        for (const auto& [index, constants] : std::exchange(lease.constants, {})) {
          for (const uint32_t constant : plan.stages(stage).constants()) {
            // The task that needs the constant reports the error.
            constants.set->GetOrEncode(*program.plan, plan.constants(constant)).IgnoreError();
          }
        }
        environment_.strand.Post([this, id, lease_id = lease.id] {
          caches_.workspace.Release(lease_id);
          EncodeNextStage(id);
        });
      });
}

void Prefetcher::EndAllPrefetches() {
  EndPrefetchesIf([](const Prefetch& /*prefetch*/) { return true; });
}

void Prefetcher::EndRetiredPrefetches() {
  EndPrefetchesIf([this](const Prefetch& prefetch) {
    return !caches_.keys.CheckGeneration(prefetch.request.identity()).ok();
  });
}

bool Prefetcher::YieldToTasks() {
  if (!tasks_.HasWaitingTask()) return false;
  const size_t prefetch_count = prefetches_.size();
  EndPrefetchesIf([](const Prefetch& prefetch) { return prefetch.key_lease.has_value(); });
  return prefetches_.size() < prefetch_count;
}

void Prefetcher::EndPrefetchesIf(const std::function<bool(const Prefetch&)>& predicate) {
  for (auto next = prefetches_.begin(); next != prefetches_.end();) {
    const auto prefetch = next++;
    if (predicate(prefetch->second)) EndPrefetch(prefetch->first);
  }
}

void Prefetcher::EndPrefetch(uint64_t id) {
  const auto prefetch = prefetches_.extract(id);
  if (prefetch.mapped().key_lease) caches_.keys.Release(*prefetch.mapped().key_lease);
  environment_.report.add_finished_prefetch_ids(id);
}

}  // namespace keylease::worker
