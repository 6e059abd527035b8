#include "coordinator/fact_recorder.h"

#include "ledger/record_facts.h"

namespace keylease::coordinator {

FactRecorder::FactRecorder(Runtime& runtime, MetadataLink& session, LedgerReplica* replica,
                           TenantLookup find_tenant)
    : runtime_(runtime),
      session_(session),
      replica_(replica),
      find_tenant_(std::move(find_tenant)) {
  if (replica_ != nullptr) tasks_.Spawn(RecordChanges());
}

void FactRecorder::MarkChanged(const std::string& tenant) {
  if (replica_ == nullptr) return;
  changed_tenants_.insert(tenant);
  ++marked_count_;
  progressed_.NotifyAll();
}

void FactRecorder::RecordStudyClosure(const std::string& tenant, v1::StudyClosure closure) {
  if (replica_ == nullptr) return;
  closure.set_unix_ms(runtime_.GetUnixMilliseconds());
  v1::Ledger facts;
  *(*facts.mutable_tenants())[tenant].add_study_closures() = std::move(closure);
  replica_->RecordFacts(facts);
}

Task<void> FactRecorder::WaitUntilSaved(Duration disk_timeout) {
  if (replica_ == nullptr) co_return;
  for (const uint64_t count = marked_count_; recorded_count_ < count;) co_await progressed_.Wait();
  co_await replica_->WaitForPendingWrite(disk_timeout);
}

Task<void> FactRecorder::RecordChanges() {
  while (true) {
    while (changed_tenants_.empty()) co_await progressed_.Wait();
    const uint64_t count = marked_count_;
    v1::Ledger facts;
    for (const std::string& name : std::exchange(changed_tenants_, {})) {
      const v1::TenantRecord* const tenant = find_tenant_(name);
      if (tenant != nullptr) ledger::AddRecordFacts(*tenant, runtime_.GetUnixMilliseconds(), facts);
    }
    co_await session_.WaitUntilDurable();
    replica_->RecordFacts(facts);
    recorded_count_ = count;
    progressed_.NotifyAll();
  }
}

}  // namespace keylease::coordinator
