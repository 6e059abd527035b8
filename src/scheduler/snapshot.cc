#include "scheduler/snapshot.h"

#include <algorithm>
#include <map>

namespace keylease::scheduler {
namespace {

v1::WorkerSnapshot DescribeWorker(const Worker& worker) {
  v1::WorkerSnapshot snapshot;
  snapshot.set_name(worker.name);
  snapshot.set_address(worker.peer.address());
  snapshot.set_thread_count(worker.thread_count);
  snapshot.set_draining(worker.is_draining);
  snapshot.set_key_budget_bytes(worker.budgets.key_bytes);
  snapshot.set_workspace_budget_bytes(worker.workspace_budget_bytes);
  *snapshot.mutable_usage() = worker.usage;
  snapshot.set_task_count(worker.attempt_count);
  snapshot.set_finished_task_count(worker.finished_task_count);
  snapshot.set_checked_task_count(worker.checked_task_count);
  snapshot.set_compute_us(worker.compute_us);
  std::map<std::string_view, std::map<uint32_t, v1::RingResidency>> tenants;
  for (const auto& [key, resident] : worker.keys) {
    v1::RingResidency& ring = tenants[key->tenant][resident.ring_degree];
    ring.set_ring_degree(resident.ring_degree);
    ring.set_key_bytes(ring.key_bytes() + resident.bytes);
    ring.set_key_count(ring.key_count() + 1);
  }
  for (const auto& [name, rings] : tenants) {
    v1::TenantResidency& tenant = *snapshot.add_tenants();
    tenant.set_tenant(std::string(name));
    for (const auto& [ring_degree, ring] : rings) {
      *tenant.add_rings() = ring;
      tenant.set_key_bytes(tenant.key_bytes() + ring.key_bytes());
      tenant.set_key_count(tenant.key_count() + ring.key_count());
    }
  }
  std::sort(snapshot.mutable_tenants()->begin(), snapshot.mutable_tenants()->end(),
            [](const v1::TenantResidency& left, const v1::TenantResidency& right) {
              return left.key_bytes() != right.key_bytes() ? left.key_bytes() > right.key_bytes()
                                                           : left.tenant() < right.tenant();
            });
  return snapshot;
}

}  // namespace

v1::PoolSnapshot DescribePool(const Pool& pool, const FairQueue& fair_queue) {
  v1::PoolSnapshot snapshot;
  snapshot.set_prefetch_count(pool.GetPrefetchCount());
  std::map<std::string_view, const Worker*> workers;
  for (const Worker* worker : pool.GetWorkers()) workers[worker->name] = worker;
  for (const auto& entry : workers) *snapshot.add_workers() = DescribeWorker(*entry.second);

  std::map<std::string_view, v1::TenantSnapshot> tenants;
  for (const auto& [name, state] : fair_queue.GetTenants()) {
    for (const FairQueue::Flow& flow : state.flows) {
      if (flow.open_job_count == 0) continue;
      v1::TenantSnapshot& tenant = tenants[name];
      tenant.set_tenant(name);
      tenant.set_open_job_count(tenant.open_job_count() + flow.open_job_count);
      tenant.set_open_work_us(tenant.open_work_us() + std::max(0.0, flow.open_work_s) * 1e6);
    }
  }
  for (const auto& [id, working_set] : pool.GetBacklog()) {
    v1::TenantSnapshot& tenant = tenants[working_set->plan->identity.tenant()];
    tenant.set_queued_task_count(tenant.queued_task_count() + working_set->queue.size());
  }
  for (auto& entry : tenants) *snapshot.add_tenants() = std::move(entry.second);
  return snapshot;
}

}  // namespace keylease::scheduler
