#include "gateway/circuit_store.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "absl/algorithm/container.h"
#include "base/byte_size.h"
#include "base/deterministic_serialization.h"
#include "base/digest.h"
#include "base/logging.h"
#include "base/machine.h"
#include "base/metrics.h"
#include "compiler/equivalence/earlier_plans.h"
#include "gateway/compilation.h"
#include "gateway/compiler_process.h"
#include "gateway/tenant_objects.h"
#include "plan/plan.h"
#include "tenancy/object_names.h"

namespace keylease::gateway {
namespace {

// Parsing takes about this many bytes of memory per byte of JSON. What the compiler allocates does
// not follow from that size, so its process has a limit instead.
constexpr uint64_t kCircuitMemoryFactor = 12;
// A compilation that exceeds the first limit starts again with the second, one at a time. Each is
// at most half of the machine's memory.
constexpr uint64_t kCompilationMemoryBytes = uint64_t{512} << 20;
constexpr uint64_t kLargeCompilationMemoryBytes = uint64_t{4} << 30;
// Makes the circuit quota bound the number of objects too, and so the time to list them.
constexpr uint64_t kMinChargedObjectBytes = 1'000'000;
// Raise it with a fix after which the stored plans of the same release must not be found.
constexpr std::string_view kCompilerRevision = "1";
constexpr size_t kCacheEntryBytes = 1024;
// A name that only a full or an unreachable store has would delay the lookup of a stored plan.
constexpr std::chrono::seconds kLookupTimeout{2};
constexpr std::chrono::minutes kAbandonedCompilationTimeout{10};

struct Compilation {
  // Without its list of circuits.
  v1::TenantRecord tenant;
  // Without the circuit's text.
  v1::CompilationRequest request;
  // Of this release and `request`, which has nothing that is specific to a generation of keys. For
  // a check, the digest of `stored_plan`.
  std::string request_digest;
  bool stores_plan = false;
  // If it is not empty, the compiler only checks this plan.
  Buffer stored_plan;
};

using CompilerResponse = absl::StatusOr<v1::CompilationResponse>;

// The client repeats its call, and nothing is cached.
absl::Status MakeCompilationFaultError(std::string_view symptom) {
  GetCounter("gateway_corruptions_total", "Compilations that a hardware fault has changed")
      .Increment();
  LogEvent(LogLevel::kError, "compilation_corrupted", {{"symptom", symptom}});
  return MakeError(ErrorCode::kUnavailable,
                   fmt::format("a hardware fault in the gateway was detected: {}", symptom));
}

// Returns the first error, or else the response that all runs gave.
CompilerResponse SelectAgreedResponse(std::vector<CompilerResponse> responses) {
  for (const CompilerResponse& response : responses) KL_RETURN_IF_ERROR(response.status());
  v1::CompilationResponse& first = *responses.front();
  const v1::CompilationResponse& last = *responses.back();
  if (first.has_error() && HasErrorCode(FromErrorProto(first.error()), ErrorCode::kDataLoss)) {
    return MakeCompilationFaultError(first.error().message());
  }
  if (first.plan_digest() != last.plan_digest() ||
      first.error().SerializeAsString() != last.error().SerializeAsString()) {
    return MakeCompilationFaultError("two compilations of one circuit differ");
  }
  return std::move(first);
}

Task<absl::StatusOr<CompilationCache::Pointer>> WaitForOutcome(Backend& backend, Compilation input);

// Returns the plan that any gateway has compiled for the same request, or NOT_FOUND.
Task<absl::StatusOr<v1::ObjectReference>> FindStoredPlan(Backend& backend,
                                                         const Compilation& input) {
  const std::string& tenant = input.tenant.name();
  const store::GroupList groups = store::GetHomeGroups(input.tenant);
  KL_CO_ASSIGN_OR_RETURN(
      const store::Object record,
      co_await store::GetByNameInGroups(backend.GetStores(), groups,
                                        GetCompilationName(tenant, input.request_digest)));
  co_return co_await store::StatInGroups(backend.GetStores(), groups,
                                         GetPlanName(tenant, record.content));
}

CompilationCache::Entry MakeCacheEntry(absl::StatusOr<v1::ObjectReference> outcome) {
  const size_t byte_count = kCacheEntryBytes + outcome.status().message().size();
  return {std::make_shared<const decltype(outcome)>(std::move(outcome)), byte_count};
}

// An error is transient. The compiler's refusal is an outcome, which is cached.
Task<absl::StatusOr<CompilationCache::Entry>> RunCompilation(Backend& backend, Compilation input) {
  static auto& compilation_count = GetCounter("gateway_compilations_total", "Started compilations");
  const std::string& tenant = input.tenant.name();
  // Storing the plan needs a quorum. Without this check, each attempt of a client would first wait
  // for the stores' timeout, although another gateway may have the plan in its cache.
  if (input.stores_plan) {
    KL_CO_RETURN_IF_ERROR(backend.CheckStores());
    absl::StatusOr<v1::ObjectReference> plan =
        co_await WithTimeout(backend.GetRuntime(), kLookupTimeout, FindStoredPlan(backend, input));
    if (plan.ok()) co_return MakeCacheEntry(std::move(plan));
  }
  const v1::ObjectReference& source = input.request.source();
  // It is held until the plan is stored.
  KL_CO_ASSIGN_OR_RETURN(const auto reservation,
                         co_await ReserveCompilation(backend, tenant, source.size()));
  KL_CO_ASSIGN_OR_RETURN(const Buffer json, co_await backend.GetStores().Get(source));
  // The compiler runs to its end even if all calls are cancelled. This waiter then lets the outcome
  // reach the cache, so that calls with a shorter timeout do not start again each time.
  backend.GetBackgroundTasks().Spawn(
      IgnoreResult(WhenAny(backend.GetRuntime(), IgnoreResult(WaitForOutcome(backend, input)),
                           backend.GetRuntime().Sleep(kAbandonedCompilationTimeout))));
  compilation_count.Increment();
  v1::CompilationRequest request = input.request;
  request.mutable_circuit_json()->assign(json.GetView());
  request.mutable_stored_plan()->assign(input.stored_plan.GetView());
  const CompilerRuns runs = input.stores_plan ? CompilerRuns::kTwoThatAgree : CompilerRuns::kOne;
  KL_CO_ASSIGN_OR_RETURN(
      v1::CompilationResponse response,
      co_await RunCompiler(backend, tenant, reservation, std::move(request), runs));
  absl::StatusOr<v1::ObjectReference> outcome = v1::ObjectReference();
  if (response.has_error()) {
    outcome = FromErrorProto(response.error());
  } else if (input.stored_plan.GetSize() == 0) {
    const Buffer plan(std::move(*response.mutable_plan()));
    const std::string digest = co_await ProcessBytes(
        backend.GetRuntime(), plan.GetSize(), [plan] { return ComputeDigest(plan.GetView()); });
    if (digest != response.plan_digest()) {
      co_return MakeCompilationFaultError("a plan has changed since its compilation");
    }
    outcome->set_digest(digest);
    if (input.stores_plan) {
      KL_CO_ASSIGN_OR_RETURN(outcome, co_await PutWithinQuota(backend, input.tenant,
                                                              GetPlanName(tenant, digest), plan));
      if (outcome->digest() != digest) {
        co_return MakeCompilationFaultError("a plan has changed while it was stored");
      }
      // Without this record, other gateways only compile the plan again.
      co_await IgnoreResult(PutTenantObject(
          backend, input.tenant, GetCompilationName(tenant, input.request_digest), Buffer(digest)));
    }
  }
  co_return MakeCacheEntry(std::move(outcome));
}

std::string GetOutcomeKey(std::string_view tenant, bool stores_plan, std::string_view digest) {
  return fmt::format("{} {} {}", tenant, stores_plan, digest);
}

Task<absl::StatusOr<CompilationCache::Pointer>> WaitForOutcome(Backend& backend,
                                                               Compilation input) {
  std::string key = GetOutcomeKey(input.tenant.name(), input.stores_plan, input.request_digest);
  return backend.GetCompilations().GetOrLoad(std::move(key), [&backend, input = std::move(input)] {
    return RunCompilation(backend, input);
  });
}

v1::TenantRecord CopyStorageSettings(const v1::TenantRecord& tenant) {
  v1::TenantRecord copy;
  copy.set_name(tenant.name());
  copy.set_home_group(tenant.home_group());
  *copy.mutable_overflow_groups() = tenant.overflow_groups();
  *copy.mutable_settings() = tenant.settings();
  return copy;
}

Task<absl::StatusOr<CompilationCache::Pointer>> GetOutcome(
    Backend& backend, const v1::TenantRecord& tenant, const v1::ObjectReference& source,
    const v1::ObjectReference& manifest_reference, PlanVariant variant, bool stores_plan) {
  // As in RunCompilation.
  if (stores_plan && !backend.IsManifestCached(manifest_reference.name())) {
    KL_CO_RETURN_IF_ERROR(backend.CheckStores());
  }
  KL_CO_ASSIGN_OR_RETURN(const auto manifest, co_await backend.LoadManifest(manifest_reference));
  Compilation input{.tenant = CopyStorageSettings(tenant), .stores_plan = stores_plan};
  v1::CompilationRequest& request = input.request;
  *request.mutable_source() = source;
  *request.mutable_parameters() = manifest->parameters();
  // The order of a manifest's keys differs between generations.
  std::map<std::string, v1::KeySlice> keys;
  for (v1::KeySlice& key : plan::GetManifestKeys(*manifest)) {
    std::string bytes = key.SerializeAsString();
    keys.emplace(std::move(bytes), std::move(key));
  }
  for (auto& [bytes, key] : keys) *request.add_keys() = std::move(key);
  v1::CompilationRequest::PlanOptions& options = *request.mutable_plan();
  options.set_conventional(variant.objective == compiler::Objective::kConventional);
  options.set_batch_class(variant.batch_class);
  options.set_workspace_bytes(backend.GetMaxWorkspaceBytes());
  input.request_digest = ComputeDigest(fmt::format("{}.{}/{}", KEYLEASE_VERSION, kCompilerRevision,
                                                   SerializeDeterministically(request)));
  co_return co_await WaitForOutcome(backend, std::move(input));
}

// Returns the version of the circuit from which `plan` was compiled.
Task<absl::StatusOr<v1::ObjectReference>> FindPlanSource(Backend& backend,
                                                         const v1::TenantRecord& tenant,
                                                         const v1::Plan& plan) {
  if (plan.has_private_weights()) {
    co_return co_await backend.GetCatalog().FindOfferedSource(plan.circuit_name(),
                                                              plan.circuit_digest());
  }
  auto source = co_await store::StatInGroups(backend.GetStores(), store::GetHomeGroups(tenant),
                                             GetCircuitName(tenant.name(), plan.circuit_digest()));
  if (!HasErrorCode(source.status(), ErrorCode::kNotFound) &&
      !HasErrorCode(source.status(), ErrorCode::kDeleted)) {
    co_return source;
  }
  co_return compiler::MakeEarlierPlanError(plan, "its circuit is no longer stored to check it");
}

}  // namespace

Task<absl::StatusOr<CompilationReservation>> ReserveCompilation(Backend& backend,
                                                                std::string tenant,
                                                                uint64_t json_size) {
  CompilationReservation reservation;
  KL_CO_ASSIGN_OR_RETURN(reservation.permit, co_await backend.GetLimits().WaitToCompile(tenant));
  // A longer text is refused by the parser before it allocates anything.
  const uint64_t parsed_size = std::min(json_size, compiler::kMaxCircuitBytes);
  KL_CO_ASSIGN_OR_RETURN(reservation.charge, backend.GetLimits().ChargeBytes(
                                                 tenant, kCircuitMemoryFactor * parsed_size));
  co_return reservation;
}

Task<absl::StatusOr<v1::CompilationResponse>> RunCompiler(Backend& backend, std::string tenant,
                                                          CompilationReservation reservation,
                                                          v1::CompilationRequest request,
                                                          CompilerRuns runs) {
  const size_t run_count = runs == CompilerRuns::kOne ? 1 : 2;
  const auto input = std::make_shared<const v1::CompilationRequest>(std::move(request));
  const auto compile = [&](uint64_t max_bytes, WeightedQueue::Permit large_permit) {
    return RunOnPool(backend.GetRuntime(), Pool::kCompute,
                     [input, max_bytes, program = backend.GetCompilerProgram(), reservation,
                      large_permit = std::move(large_permit)]() -> CompilerResponse {
                       if (program.empty()) return ExecuteCompilation(*input);
                       return RunCompilerProcess(program, *input,
                                                 std::min(max_bytes, GetMemoryLimitBytes() / 2));
                     });
  };
  std::vector<Task<CompilerResponse>> compilations;
  while (compilations.size() < run_count) {
    compilations.push_back(compile(kCompilationMemoryBytes, nullptr));
  }
  std::vector<CompilerResponse> responses =
      co_await WhenAll(backend.GetRuntime(), std::move(compilations));
  WeightedQueue::Permit permit;
  for (CompilerResponse& response : responses) {
    // A failed allocation in a library may also look like a crash.
    if (response.ok()) continue;
    if (!permit) {
      KL_CO_ASSIGN_OR_RETURN(permit, co_await backend.GetLimits().WaitForLargeCompilation(tenant));
    }
    response = co_await compile(kLargeCompilationMemoryBytes, permit);
    if (!response.ok()) break;
  }
  CompilerResponse response = SelectAgreedResponse(std::move(responses));
  if (!HasErrorCode(response.status(), ErrorCode::kLimitExceeded)) co_return response;
  v1::CompilationResponse refusal;
  *refusal.mutable_error() = ToErrorProto(response.status());
  co_return refusal;
}

Task<absl::StatusOr<CircuitSummary>> SummarizeCircuit(Call& call, Buffer json) {
  KL_CO_ASSIGN_OR_RETURN(
      const auto reservation,
      co_await ReserveCompilation(call.backend, call.caller.name, json.GetSize()));
  const auto parse = [json, reservation]() -> absl::StatusOr<CircuitSummary> {
    KL_ASSIGN_OR_RETURN(const compiler::Circuit circuit, compiler::ParseCircuit(json.GetView()));
    const auto has_target = [](const auto& node) { return !node.target.empty(); };
    return CircuitSummary{circuit.name, circuit.digest,
                          std::ranges::any_of(circuit.nodes, has_target)};
  };
  co_return co_await RunOnPool(call.backend.GetRuntime(), Pool::kCompute, parse);
}

Task<absl::StatusOr<std::vector<v1::ObjectReference>>> ListDefinitions(
    Backend& backend, const v1::TenantRecord& tenant, std::string prefix) {
  std::vector<v1::ObjectReference> references;
  for (store::ListRequest request{.prefix = std::move(prefix)};;) {
    KL_CO_ASSIGN_OR_RETURN(
        const auto objects,
        co_await store::ListInGroups(backend.GetStores(), store::GetHomeGroups(tenant), request));
    for (const store::Object& object : objects) {
      request.start_after = object.reference.name();
      if (absl::c_linear_search(tenant.collectable_circuit_objects(), request.start_after))
        continue;
      references.push_back(object.reference);
    }
    if (objects.size() < request.limit) co_return references;
  }
}

Task<absl::StatusOr<v1::ObjectReference>> PutWithinQuota(Backend& backend,
                                                         const v1::TenantRecord& tenant,
                                                         std::string name, Buffer content) {
  uint64_t byte_count = std::max<uint64_t>(content.GetSize(), kMinChargedObjectBytes);
  bool is_new = true;
  // The name for an empty digest is the prefix of all names.
  for (std::string prefix : {GetCircuitName(tenant.name(), ""), GetPlanName(tenant.name(), "")}) {
    KL_CO_ASSIGN_OR_RETURN(const auto objects,
                           co_await ListDefinitions(backend, tenant, std::move(prefix)));
    for (const v1::ObjectReference& object : objects) {
      byte_count += std::max(object.size(), kMinChargedObjectBytes);
      if (object.name() == name) is_new = false;
    }
  }
  const v1::TenantSettings& settings = tenant.settings();
  if (is_new && settings.has_circuit_quota_bytes() && byte_count > settings.circuit_quota_bytes()) {
    co_return MakeError(
        ErrorCode::kLimitExceeded,
        fmt::format("the circuits and plans of tenant {} would count as {}, above its "
                    "circuit quota of {}; ask an operator to raise the quota",
                    tenant.name(), FormatByteSize(byte_count),
                    FormatByteSize(settings.circuit_quota_bytes())));
  }
  co_return co_await PutTenantObject(backend, tenant, std::move(name), std::move(content));
}

Task<absl::StatusOr<v1::ObjectReference>> GetOrCompilePlan(Backend& backend,
                                                           const v1::TenantRecord& tenant,
                                                           const v1::ObjectReference& source,
                                                           PlanVariant variant) {
  KL_CO_ASSIGN_OR_RETURN(const auto outcome,
                         co_await GetOutcome(backend, tenant, source, tenant.current().manifest(),
                                             variant, /*stores_plan=*/true));
  co_return *outcome;
}

Task<absl::StatusOr<bool>> RecompilePlan(Backend& backend, const v1::TenantRecord& tenant,
                                         const v1::JobHeader& header) {
  const auto check = backend.GetCompilations().Find(
      GetOutcomeKey(tenant.name(), /*stores_plan=*/false, header.plan_digest()));
  // CheckEarlierPlan has refused it, so it is stored, and no circuit compiles to it.
  if (check != nullptr && !check->ok()) co_return false;
  KL_CO_ASSIGN_OR_RETURN(
      std::vector<v1::ObjectReference> sources,
      co_await ListDefinitions(backend, tenant, GetCircuitName(tenant.name(), "")));
  for (const auto& [name, source] : tenant.circuits()) {
    if (IsCatalogObject(source.name())) sources.push_back(source);
  }
  std::ranges::sort(sources, {}, [](const v1::ObjectReference& source) { return source.name(); });
  for (const auto objective :
       {compiler::Objective::kKeyAware, compiler::Objective::kConventional}) {
    for (const uint64_t batch_class : {plan::GetBatchClass(header.record_count()), uint64_t{0}}) {
      const PlanVariant variant{objective, batch_class};
      for (const v1::ObjectReference& source : sources) {
        const auto outcome = co_await GetOutcome(
            backend, tenant, source, tenant.current().manifest(), variant, /*stores_plan=*/false);
        if (IsRetryable(outcome.status())) co_return outcome.status();
        if (!outcome.ok() || !(*outcome)->ok() || (**outcome)->digest() != header.plan_digest()) {
          continue;
        }
        KL_CO_RETURN_IF_ERROR(
            (co_await GetOrCompilePlan(backend, tenant, source, variant)).status());
        co_return true;
      }
    }
  }
  co_return false;
}

Task<absl::Status> CheckEarlierPlan(Backend& backend, std::string tenant_name, const v1::Plan& plan,
                                    const v1::ObjectReference& reference, Buffer plan_bytes) {
  if (!compiler::NeedsCircuitCheck(plan)) co_return absl::OkStatus();
  v1::TenantRequest request;
  request.set_tenant(std::move(tenant_name));
  request.set_is_operator(true);
  // The response then has no circuit.
  request.mutable_read_tenant()->set_circuit_name("");
  KL_CO_ASSIGN_OR_RETURN(const v1::TenantResponse response,
                         co_await backend.GetCoordinator().Call(std::move(request)));
  Compilation input{.tenant = CopyStorageSettings(response.tenant()),
                    .request_digest = reference.digest(),
                    .stored_plan = std::move(plan_bytes)};
  KL_CO_ASSIGN_OR_RETURN(*input.request.mutable_source(),
                         co_await FindPlanSource(backend, input.tenant, plan));
  KL_CO_ASSIGN_OR_RETURN(const auto outcome, co_await WaitForOutcome(backend, std::move(input)));
  co_return outcome->status();
}

Task<absl::StatusOr<bool>> CanRun(Backend& backend, const v1::TenantRecord& tenant,
                                  const v1::ObjectReference& source,
                                  const v1::ObjectReference& manifest) {
  KL_CO_ASSIGN_OR_RETURN(const bool is_withdrawn,
                         co_await backend.GetCatalog().IsWithdrawn(source));
  if (is_withdrawn) co_return false;
  KL_CO_ASSIGN_OR_RETURN(
      const auto outcome,
      co_await GetOutcome(backend, tenant, source, manifest, PlanVariant(), /*stores_plan=*/false));
  co_return outcome->ok();
}

}  // namespace keylease::gateway
