#include "worker/memory/catalog.h"

#include <fmt/format.h>

#include "base/format_version.h"
#include "plan/task_memory.h"
#include "runtime/combinators.h"
#include "tenancy/generation_identity.h"

namespace keylease::worker {
namespace {

template <typename Value>
using Loaded = typename ObjectCache<Value>::Loaded;

// Bounds the memory of a Keyset by the size of its stored manifest.
constexpr uint64_t kKeysetBytesPerStoredByte = 8;

Task<absl::StatusOr<Loaded<plan::Keyset>>> LoadKeyset(const Environment& environment,
                                                      v1::ObjectReference reference) {
  KL_CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await environment.stores.Get(reference));
  co_return co_await ProcessBytes(
      environment.runtime, bytes.GetSize(),
      [bytes, storage = environment.options.key_storage]() -> absl::StatusOr<Loaded<plan::Keyset>> {
        KL_ASSIGN_OR_RETURN(const auto manifest, ParseVersioned<v1::Manifest, kManifestVersion>(
                                                     "manifest", bytes.GetView()));
        KL_ASSIGN_OR_RETURN(auto keyset, plan::Keyset::Create(manifest, storage));
        return Loaded<plan::Keyset>{std::make_shared<plan::Keyset>(std::move(keyset)),
                                    kKeysetBytesPerStoredByte * bytes.GetSize()};
      });
}

Task<absl::StatusOr<Loaded<LoadedPlan>>> LoadPlan(const Environment& environment,
                                                  v1::ObjectReference reference) {
  KL_CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await environment.stores.Get(reference));
  co_return co_await ProcessBytes(
      environment.runtime, bytes.GetSize(), [bytes]() -> absl::StatusOr<Loaded<LoadedPlan>> {
        KL_ASSIGN_OR_RETURN(auto plan, LoadedPlan::Parse(bytes.GetView()));
        return Loaded<LoadedPlan>{plan, plan->GetMemoryBytes()};
      });
}

// The tables of the few built-in parameter sets are part of the program, and are never freed.
uint64_t GetChargedTableBytes(const ckks::Parameters& parameters) {
  return parameters.IsBuiltIn() ? 0 : ckks::GetContextBytes(parameters);
}

Task<absl::StatusOr<Loaded<ckks::Context>>> LoadContext(Runtime& runtime,
                                                        ckks::Parameters parameters) {
  return RunOnPool(runtime, Pool::kHashing, [parameters = std::move(parameters)] {
    return absl::StatusOr<Loaded<ckks::Context>>(
        {ckks::Context::Get(parameters), GetChargedTableBytes(parameters)});
  });
}

}  // namespace

Catalog::Catalog(const Environment& environment, VictimCache& victims,
                 std::function<void(const ckks::Context&)> on_tables_evicted)
    : environment_(environment),
      resize_victim_cache_([this, &victims] { victims.SetCatalogUsage(GetChargedBytes()); }),
      keysets_(environment.runtime, environment.options.manifest_budget_bytes,
               resize_victim_cache_),
      plans_(environment.runtime, environment.options.plan_budget_bytes, resize_victim_cache_),
      contexts_(environment.runtime, environment.options.table_budget_bytes, resize_victim_cache_,
                std::move(on_tables_evicted)) {}

Task<absl::StatusOr<Program>> Catalog::LeaseProgram(const v1::GenerationIdentity& identity,
                                                    const v1::ObjectReference& manifest,
                                                    const v1::ObjectReference& plan,
                                                    uint64_t rank) {
  // A load continues after a cancellation, so it is recorded before it starts.
  digests_by_tenant_[identity.tenant()].objects.insert({manifest.digest(), plan.digest()});
  KL_CO_ASSIGN_OR_RETURN(
      auto keyset, co_await keysets_.Acquire(manifest.digest(), rank,
                                             kKeysetBytesPerStoredByte * manifest.size(),
                                             [&] { return LoadKeyset(environment_, manifest); }));
  if (!IsSameGeneration(identity, keyset.value->GetIdentity())) {
    co_return MakeError(
        ErrorCode::kKeyMismatch,
        fmt::format("the manifest is of {}, but the job is of {}",
                    DescribeGeneration(keyset.value->GetIdentity()), DescribeGeneration(identity)));
  }
  // The buffers of the read, and the parsed plan.
  const uint64_t plan_load_bytes = (plan::kTransferCopyCount + 1) * plan.size();
  KL_CO_ASSIGN_OR_RETURN(auto loaded,
                         co_await plans_.Acquire(plan.digest(), rank, plan_load_bytes,
                                                 [&] { return LoadPlan(environment_, plan); }));
  if (TenantDigests& digests = digests_by_tenant_[identity.tenant()];
      digests.loaded_plans.insert(plan.digest()).second) {
    loaded.value->CollectConstantSetDigests(digests.constant_sets);
  }
  const ckks::Parameters& parameters = loaded.value->GetParameters();
  KL_CO_RETURN_IF_ERROR(keyset.value->CheckParameters(parameters));
  KL_CO_ASSIGN_OR_RETURN(
      auto context,
      co_await contexts_.Acquire(parameters.GetDigest(), rank, GetChargedTableBytes(parameters),
                                 [&] { return LoadContext(environment_.runtime, parameters); }));
  co_return Program{std::move(keyset.value),
                    std::move(loaded.value),
                    std::move(context.value),
                    keyset.excess_bytes + loaded.excess_bytes + context.excess_bytes,
                    {std::move(keyset.lease), std::move(loaded.lease), std::move(context.lease)}};
}

Task<void> Catalog::WaitForWaiters() {
  Runtime& runtime = environment_.runtime;
  co_await WhenAny(runtime, keysets_.WaitForWaiters(), plans_.WaitForWaiters(),
                   contexts_.WaitForWaiters());
}

void Catalog::MaybeMoveCharges(const Program& program, uint64_t rank,
                               const std::function<Lease(uint64_t)>& reserve) {
  keysets_.MaybeMoveCharge(program.leases[0], rank, reserve);
  plans_.MaybeMoveCharge(program.leases[1], rank, reserve);
  contexts_.MaybeMoveCharge(program.leases[2], rank, reserve);
}

void Catalog::InvalidateObjects(const v1::ObjectReference& manifest,
                                const v1::ObjectReference& plan) {
  keysets_.Invalidate(manifest.digest());
  plans_.Invalidate(plan.digest());
}

std::set<std::string> Catalog::DropTenant(const std::string& tenant) {
  auto entry = digests_by_tenant_.extract(tenant);
  if (entry.empty()) return {};
  for (const std::string& digest : entry.mapped().objects) {
    keysets_.Invalidate(digest);
    plans_.Invalidate(digest);
  }
  return std::move(entry.mapped().constant_sets);
}

uint64_t Catalog::GetChargedBytes() const {
  return keysets_.GetChargedBytes() + plans_.GetChargedBytes() + contexts_.GetChargedBytes();
}

}  // namespace keylease::worker
