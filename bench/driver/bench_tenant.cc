#include "bench/driver/bench_tenant.h"

#include <fmt/format.h>

#include "base/digest.h"
#include "base/status.h"
#include "deployment/authority/tenants.h"

namespace keylease::bench {
namespace {

constexpr size_t kClientThreadCount = 4;

std::string DeriveTenantName(const TenantSpec& spec) {
  Hasher hasher;
  hasher.Update(fmt::format("{} {} {}", spec.workload->name, spec.parameters.GetName(),
                            static_cast<int>(spec.keyset_kind)));
  for (const compiler::Circuit& circuit : *spec.circuits) hasher.Update(circuit.digest);
  return "bench-" + EncodeHex(hasher.Finish().substr(0, 8));
}

absl::StatusOr<Keyset> SelectKeyset(const TenantSpec& spec) {
  if (spec.keyset_kind == KeysetKind::kWholeConventional) {
    return SelectConventionalKeyset(spec.parameters, *spec.circuits);
  }
  if (spec.keyset_kind == KeysetKind::kSlices)
    return SelectTenantKeys(spec.parameters, *spec.circuits, *spec.workload);
  KL_ASSIGN_OR_RETURN(const Keyset slices, compiler::SelectKeys(*spec.circuits, spec.parameters, {},
                                                                compiler::Objective::kKeyAware,
                                                                compiler::KeyForm::kChain));
  return MakeWholeKeyset(*spec.parameters.GetFixed(), slices);
}

}  // namespace

absl::StatusOr<std::unique_ptr<BenchTenant>> BenchTenant::Create(const BenchCluster& cluster,
                                                                 TenantSpec spec) {
  const std::string name = DeriveTenantName(spec);
  const std::filesystem::path home = cluster.GetTenantHome(name);
  auto tenant = std::make_unique<BenchTenant>(std::move(spec));
  // An earlier run may have created the tenant.
  if (!deployment::ReadHomeTenantId(home).ok()) {
    KL_RETURN_IF_ERROR(deployment::CreateTenant(cluster.GetClient(), name, home).status());
  }
  KL_ASSIGN_OR_RETURN(tenant->id_, deployment::ReadHomeTenantId(home));
  v1::UpdateTenantRequest update;
  update.set_name(tenant->id_);
  *update.mutable_settings() = tenant->spec_.settings;
  KL_RETURN_IF_ERROR(cluster.GetClient().UpdateTenant(update).status());
  KL_ASSIGN_OR_RETURN(tenant->client_,
                      client::Client::Open(home, {.thread_count = kClientThreadCount}));
  KL_ASSIGN_OR_RETURN(const v1::GetTenantResponse state, tenant->client_->GetTenant());
  if (!state.has_manifest()) {
    for (const WorkloadCircuit& circuit : tenant->spec_.workload->circuits) {
      KL_RETURN_IF_ERROR(tenant->client_->RegisterCircuit(circuit.json).status());
    }
    KL_RETURN_IF_ERROR(tenant->GenerateKeys({}));
  }
  KL_RETURN_IF_ERROR(tenant->EncryptBatches());
  // All tenants share this process's gRPC threads, so one's handshake would delay the others' jobs.
  tenant->client_->GetGatewayPool().OpenConnections();
  return tenant;
}

BatchSlot& BenchTenant::GetBatchSlot(const Event& job, size_t selector) const {
  if (!spec_.workload->circuits[job.circuit_index].mix_record_counts.empty()) {
    selector = job.sequence_number;
  }
  return pools_[job.circuit_index].GetSlot(job.record_count, selector);
}

absl::Status BenchTenant::RenewBatch(size_t circuit_index, BatchSlot& slot) const {
  KL_ASSIGN_OR_RETURN(const client::BoundPlan plan, GetPlan(circuit_index));
  return slot.Renew(*client_, (*spec_.circuits)[circuit_index], plan,
                    ~spec_.seed - renewal_count_++);
}

absl::Status BenchTenant::RotateKeys(const std::function<absl::Status()>& before_activation) {
  const std::lock_guard lock(rotation_mutex_);
  std::once_flag activation;
  KL_RETURN_IF_ERROR(GenerateKeys([&](const client::Progress& progress) {
    absl::Status status;
    if (progress.phase == client::Phase::kActivatingKeys) {
      std::call_once(activation, [&] { status = before_activation(); });
    }
    return status;
  }));
  for (size_t index = 0; index < pools_.size(); ++index) {
    for (BatchSlot* slot : pools_[index].ListSlots()) KL_RETURN_IF_ERROR(RenewBatch(index, *slot));
  }
  return absl::OkStatus();
}

absl::StatusOr<client::MeasuredError> BenchTenant::MeasureError(
    const PooledBatch& batch, const client::JobResult& result) const {
  client::ResultRows rows;
  KL_RETURN_IF_ERROR(client_->Decrypt(result, client::MakeCollectingSink(rows)));
  client::MeasuredError error;
  error.AddRows(*batch.plan, rows.values, batch.expected_rows);
  return error;
}

absl::Status BenchTenant::GenerateKeys(client::ProgressCallback progress) const {
  client::KeyOptions options{.progress = std::move(progress)};
  KL_ASSIGN_OR_RETURN(options.slices, SelectKeyset(spec_));
  for (const v1::KeySlice& slice : *options.slices) {
    if (slice.role() != v1::KEY_ROLE_SWITCH) continue;
    const absl::Status status = client_->GetKeyService().AddTarget(slice.target());
    if (!HasErrorCode(status, ErrorCode::kAlreadyExists)) KL_RETURN_IF_ERROR(status);
  }
  return client_->GetKeyService().Generate(spec_.parameters, options).status();
}

absl::StatusOr<client::BoundPlan> BenchTenant::GetPlan(size_t circuit_index) const {
  const compiler::Objective objective = spec_.keyset_kind == KeysetKind::kWholeConventional
                                            ? compiler::Objective::kConventional
                                            : compiler::Objective::kKeyAware;
  return client_->GetPlan((*spec_.circuits)[circuit_index].name, objective);
}

absl::Status BenchTenant::EncryptBatches() {
  for (size_t index = 0; index < spec_.circuits->size(); ++index) {
    const compiler::Circuit& circuit = (*spec_.circuits)[index];
    KL_ASSIGN_OR_RETURN(const client::BoundPlan plan, GetPlan(index));
    KL_ASSIGN_OR_RETURN(
        pools_.emplace_back(),
        BatchPool::Create(
            *client_, circuit, plan, spec_.record_counts[index],
            spec_.workload->circuits[index].mix_record_counts,
            GetFullRecordCount(circuit, GetReferenceParameters(spec_.parameters).GetSlotCount()),
            spec_.seed + index));
  }
  return absl::OkStatus();
}

}  // namespace keylease::bench
