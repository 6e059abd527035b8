#include "tests/scheduler/scheduler_fixture.h"

#include <cmath>

namespace keylease::scheduler {
namespace {

void AddKeys(const SimulatedTenant& tenant, int first_key, int end_key,
             google::protobuf::RepeatedPtrField<v1::KeyResidency>& keys) {
  const v1::Manifest manifest = MakeSimulatedManifest(tenant, 1);
  for (int index = first_key; index < end_key; ++index) {
    v1::KeyResidency& key = *keys.Add();
    key.set_key_digest(manifest.keys(index).key_digest());
    key.set_limb_count(kTestLimbCount);
    key.set_resident_bytes(GetWholeKeyBytes(1));
    key.set_tenant(tenant.name);
  }
}

}  // namespace

void SchedulerFixture::CreateScheduler(SchedulerOptions options) {
  options.tuning.try_emplace("worker.key_storage", "packed");
  if (checker_) EXPECT_EQ(checker_->GetStatus(), absl::OkStatus());
  checker_ = std::make_unique<InvariantChecker>(options);
  options.observer = checker_.get();
  scheduler_ = Scheduler::Create(options).value();
}

void SchedulerFixture::AttachWorker(const std::string& name, double budget_key_count,
                                    const SimulatedTenant& tenant, int first_key, int end_key) {
  v1::WorkerHello hello;
  hello.set_name(name);
  hello.set_address(name + ":1");
  hello.set_incarnation(incarnation_);
  hello.set_key_budget_bytes(GetWholeKeyBytes(budget_key_count));
  hello.set_task_workspace_bytes(task_workspace_bytes_);
  hello.set_max_task_workspace_bytes(std::max(task_workspace_bytes_, max_task_workspace_bytes_));
  hello.set_shares_key_budget(shares_key_budget_);
  hello.set_max_shared_chunk_count(max_shared_chunk_count_);
  hello.set_thread_count(thread_count_);
  AddKeys(tenant, first_key, end_key, *hello.mutable_keys());
  scheduler_->AttachWorker(hello);
}

absl::Status SchedulerFixture::CheckAdmission(const SimulatedTenant& tenant,
                                              uint64_t record_count) {
  const JobSubmission submission = MakeSubmission(tenant, "job", record_count);
  return scheduler_->CheckAdmission(submission.record->header(), *submission.plan,
                                    *submission.manifest);
}

JobSubmission SchedulerFixture::MakeSubmission(const SimulatedTenant& tenant,
                                               const std::string& job_id, uint32_t part_count) {
  const auto manifest = std::make_shared<v1::Manifest>(MakeSimulatedManifest(tenant, 1));
  const auto record = std::make_shared<v1::JobRecord>();
  record->mutable_header()->set_job_id(job_id);
  record->mutable_header()->set_record_count(part_count);
  *record->mutable_header()->mutable_identity() = manifest->identity();
  record->mutable_plan()->set_digest("plan");
  record->mutable_manifest()->set_digest("manifest");
  for (uint32_t index = 0; index < part_count; ++index) record->add_inputs()->set_group(index);
  return {record, tenant.plans.front(), manifest};
}

void SchedulerFixture::AddJob(const SimulatedTenant& tenant, const std::string& job_id,
                              uint32_t part_count) {
  scheduler_->AddJob(MakeSubmission(tenant, job_id, part_count));
}

std::vector<SentTask> SchedulerFixture::AdvanceBy(double period_s) {
  std::vector<SentTask> tasks;
  const TimePoint end_time = now_ + FromSeconds(period_s);
  while (true) {
    const SchedulerOutput output = scheduler_->Advance(now_);
    for (const auto& [worker, command] : output.commands) {
      commands_[worker].MergeFrom(command);
      for (const v1::Task& task : command.tasks()) tasks.push_back({worker, task});
    }
    completions_.insert(completions_.end(), output.completions.begin(), output.completions.end());
    EXPECT_GT(output.wake_time, now_);
    now_ = std::min(output.wake_time, end_time);
    if (output.wake_time > end_time) return tasks;
  }
}

SentTask SchedulerFixture::TakeOnlyTask(double period_s) {
  const std::vector<SentTask> tasks = AdvanceBy(period_s);
  EXPECT_EQ(tasks.size(), 1);
  return tasks.empty() ? SentTask() : tasks.front();
}

std::vector<SentTask> SchedulerFixture::WaitForTasks() {
  std::vector<SentTask> tasks;
  for (int step = 0; step < 10'000 && tasks.empty() && completions_.empty(); ++step) {
    tasks = AdvanceBy(0.01);
  }
  return tasks;
}

void SchedulerFixture::ReportKeys(const std::string& worker, const SimulatedTenant& tenant) {
  v1::WorkerReport report;
  AddKeys(tenant, 0, tenant.keys.size(), *report.mutable_keys());
  scheduler_->HandleReport(worker, report);
}

void SchedulerFixture::ReportSuccess(const SentTask& sent, double compute_s) {
  v1::WorkerReport report;
  v1::TaskResult& result = *report.add_results();
  result.set_task_id(sent.task.task_id());
  result.mutable_trace()->set_compute_us(std::round(compute_s * 1e6));
  result.mutable_result()->set_name(sent.task.result_name());
  scheduler_->HandleReport(sent.worker, report);
}

void SchedulerFixture::ReportError(const SentTask& sent, ErrorCode code, uint64_t missing_task_id) {
  v1::WorkerReport report;
  v1::TaskResult& result = *report.add_results();
  result.set_task_id(sent.task.task_id());
  *result.mutable_trace()->mutable_error() = ToErrorProto(MakeError(code, "injected"));
  if (missing_task_id != 0) result.add_missing_task_ids(missing_task_id);
  scheduler_->HandleReport(sent.worker, report);
}

}  // namespace keylease::scheduler
