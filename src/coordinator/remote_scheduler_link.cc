#include "coordinator/remote_scheduler_link.h"

#include <bit>
#include <set>

#include "base/status.h"
#include "net/frames/channel.h"
#include "plan/plan.h"
#include "runtime/combinators.h"

namespace keylease::coordinator {
namespace {

// An admission reserves nothing, so similar jobs can share the scheduler's decision for this long.
// The scheduler's work then does not grow with the number of refusals.
constexpr Duration kAdmissionDecisionLifetime = std::chrono::milliseconds(50);
// Most of many plans have less than one job in that time. So unless the scheduler has lately
// refused a job, it also decides for a few further ones.
constexpr Duration kExtendedDecisionLifetime = std::chrono::seconds(2);
constexpr size_t kMaxExtendedUseCount = 16;
constexpr Duration kDefinitionCheckInterval = std::chrono::seconds(1);
// More than a jumbo frame, and little enough for a slow link.
constexpr size_t kVerificationBytes = size_t{12} << 10;
constexpr Duration kVerificationRetryDelay = std::chrono::milliseconds(250);

scheduler::JobCompletion ParseCompletion(v1::JobCompletion& message) {
  scheduler::JobCompletion completion{.tenant = std::move(*message.mutable_tenant()),
                                      .job_id = std::move(*message.mutable_job_id()),
                                      .status = FromErrorProto(message.error()),
                                      .has_losing_attempts = message.has_losing_attempts(),
                                      .compute_us = message.compute_us()};
  std::ranges::move(*message.mutable_results(), std::back_inserter(completion.results));
  std::ranges::move(*message.mutable_traces(), std::back_inserter(completion.traces));
  return completion;
}

int GetSizeClass(const v1::Plan& plan, const v1::JobHeader& header) {
  return std::bit_width(plan::GetChunkCount(plan, header.record_count()));
}

}  // namespace

RemoteSchedulerLink::RemoteSchedulerLink(Runtime& runtime, std::vector<Endpoint> coordinators,
                                         std::string shard)
    : runtime_(runtime),
      link_(runtime, std::move(coordinators),
            {.on_attach = [this] { HandleAttach(); },
             .on_message = std::bind_front(&RemoteSchedulerLink::HandleMessage, this),
             .on_detach = [this] { HandleDetach(); },
             .describe_node = [this] { return heartbeat_; }}) {
  heartbeat_.set_shard(std::move(shard));
  tasks_.Spawn(
      RunPeriodically(runtime, kDefinitionCheckInterval, [this] { RemoveFreedDefinitions(); }));
}

void RemoteSchedulerLink::WatchTopology(TopologyHandler handler) {
  handle_topology_ = std::move(handler);
  if (handle_topology_) handle_topology_(store_groups_, directory_);
}

void RemoteSchedulerLink::HandleAttach() {
  for (const auto& [tenant, weight] : weights_) SendWeight(tenant, weight);
  for (const auto& [tenant, generation] : minimum_generations_)
    SendMinimumGeneration(tenant, generation);
  for (auto& [key, job] : open_jobs_) SendJob(job);
  attached_.NotifyAll();
}

void RemoteSchedulerLink::HandleMessage(v1::SchedulerToShard& message) {
  if (!message.store_groups().empty()) {
    store_groups_.assign(message.store_groups().begin(), message.store_groups().end());
    directory_ = message.directory();
    if (handle_topology_) handle_topology_(store_groups_, directory_);
  }
  for (const v1::TaskPlacement& placement : message.placements()) {
    if (!handle_placement_) break;
    handle_placement_({placement.tenant(), placement.job_id(), placement.input_name(),
                       placement.worker_name(), placement.worker_address()});
  }
  for (v1::JobCompletion& received : *message.mutable_completions()) {
    scheduler::JobCompletion completion = ParseCompletion(received);
    const auto job = open_jobs_.find({completion.tenant, completion.job_id});
    if (job == open_jobs_.end() || received.received_call_count() < job->second.call_number)
      continue;
    completion.has_losing_attempts |= job->second.send_count > 1;
    // An earlier scheduler's results may have taken the space. See JobMachine::RepeatAfterDiskFull.
    if (job->second.send_count > 1 && HasErrorCode(completion.status, ErrorCode::kDiskFull)) {
      completion.status = MakeError(ErrorCode::kDiskFull, std::string(completion.status.message()),
                                    /*retry_after=*/std::chrono::seconds(1));
    }
    open_jobs_.erase(job);
    handle_completion_(std::move(completion));
  }
  for (v1::SchedulerResponse& response : *message.mutable_responses()) {
    const auto call = pending_calls_.extract(response.id());
    if (!call.empty()) call.mapped().SetValue(std::move(response));
  }
}

void RemoteSchedulerLink::HandleDetach() {
  sent_call_count_ = 0;
  definitions_.clear();
  for (const auto& [id, call] : std::exchange(pending_calls_, {})) call.SetValue(std::nullopt);
  if (!std::exchange(is_verifying_, true)) tasks_.Spawn(VerifyLink());
}

Task<void> RemoteSchedulerLink::VerifyLink() {
  do {
    co_await runtime_.Sleep(kVerificationRetryDelay);
    while (!link_.IsAttached()) co_await attached_.Wait();
    net::Channel channel(runtime_, link_.GetAttachedEndpoint());
    const absl::StatusOr<net::Message> response = co_await channel.Call(
        {.header = net::kEchoHeader, .payload = Buffer(std::string(kVerificationBytes, '\0'))});
    has_echo_failed_ = !response.ok();
  } while (has_echo_failed_);
  is_verifying_ = false;
}

v1::SchedulerCall& RemoteSchedulerLink::AddCall() {
  ++sent_call_count_;
  return *link_.GetOutbox()->add_calls();
}

Task<RemoteSchedulerLink::Response> RemoteSchedulerLink::CallScheduler(v1::SchedulerCall call) {
  if (!link_.IsAttached()) co_return std::nullopt;
  Future<Response> response(runtime_);
  call.set_id(next_id_++);
  pending_calls_.emplace_hint(pending_calls_.end(), call.id(), response.GetPromise());
  AddCall() = std::move(call);
  co_return co_await response;
}

RemoteSchedulerLink::Definition& RemoteSchedulerLink::SendDefinition(
    const std::shared_ptr<const v1::Plan>& plan,
    const std::shared_ptr<const v1::Manifest>& manifest) {
  Definition& definition = definitions_[{plan.get(), manifest.get()}];
  if (!definition.plan.expired() && !definition.manifest.expired()) return definition;
  // If a freed message had this address, its identifier is reused, which replaces it.
  definition = {definition.id != 0 ? definition.id : next_id_++, plan, manifest};
  v1::SchedulerCall& call = AddCall();
  call.set_definition_id(definition.id);
  *call.mutable_add_definition()->mutable_plan() = *plan;
  *call.mutable_add_definition()->mutable_manifest() = *manifest;
  return definition;
}

void RemoteSchedulerLink::RemoveFreedDefinitions() {
  std::set<uint64_t> ids;
  std::erase_if(definitions_, [&](const auto& entry) {
    const Definition& definition = entry.second;
    return (definition.plan.expired() || definition.manifest.expired()) &&
           ids.insert(definition.id).second;
  });
  for (const uint64_t id : ids) {
    v1::SchedulerCall& call = AddCall();
    call.set_definition_id(id);
    call.mutable_remove_definition();
  }
}

void RemoteSchedulerLink::SendJob(OpenJob& job) {
  ++job.send_count;
  const uint64_t definition_id = SendDefinition(job.submission.plan, job.submission.manifest).id;
  v1::SchedulerCall& call = AddCall();
  job.call_number = sent_call_count_;
  call.set_definition_id(definition_id);
  // Every other field would cost the scheduler's loop an allocation.
  const v1::JobRecord& source = *job.submission.record;
  v1::JobRecord& record = *call.mutable_add_job();
  *record.mutable_header() = source.header();
  *record.mutable_plan() = source.plan();
  *record.mutable_manifest() = source.manifest();
  *record.mutable_inputs() = source.inputs();
  // It is part of the name of a held input's result.
  record.set_admission_number(source.admission_number());
}

void RemoteSchedulerLink::ReplaceHeldInput(const v1::JobRecord& record) {
  // The next attachment sends the whole record, which the shard shares.
  if (!link_.IsAttached()) return;
  v1::JobRecord& update = *AddCall().mutable_replace_held_input();
  *update.mutable_header() = record.header();
  *update.mutable_inputs() = record.inputs();
}

void RemoteSchedulerLink::SendWeight(const std::string& tenant, double weight) {
  v1::SchedulerCall::SetTenantWeight& call = *AddCall().mutable_set_tenant_weight();
  call.set_tenant(tenant);
  call.set_weight(weight);
}

void RemoteSchedulerLink::SendMinimumGeneration(const std::string& tenant, uint64_t generation) {
  v1::MinimumGeneration& call = *AddCall().mutable_set_minimum_generation();
  call.set_tenant(tenant);
  call.set_generation(generation);
}

void RemoteSchedulerLink::Reset(CompletionHandler handle_completion) {
  if (link_.IsAttached() && !open_jobs_.empty()) AddCall().mutable_remove_all_jobs();
  open_jobs_.clear();
  weights_.clear();
  minimum_generations_.clear();
  handle_completion_ = std::move(handle_completion);
}

void RemoteSchedulerLink::SetTenantWeight(const std::string& tenant, double weight) {
  weights_[tenant] = weight;
  if (link_.IsAttached()) SendWeight(tenant, weight);
}

std::optional<absl::Status> RemoteSchedulerLink::TryCheckAdmission(
    const v1::JobHeader& header, const std::shared_ptr<const v1::Plan>& plan,
    const std::shared_ptr<const v1::Manifest>& manifest) {
  if (!IsResponsive()) return absl::OkStatus();
  AdmissionDecision& decision =
      SendDefinition(plan, manifest).decisions[GetSizeClass(*plan, header)];
  const TimePoint now = runtime_.GetTime();
  ++decision.use_count;
  const bool is_extended = decision.use_count <= kMaxExtendedUseCount &&
                           now >= refusal_time_ + kExtendedDecisionLifetime;
  const Duration lifetime = is_extended ? kExtendedDecisionLifetime : kAdmissionDecisionLifetime;
  if (now >= decision.time + lifetime) return std::nullopt;
  return decision.status;
}

Task<absl::Status> RemoteSchedulerLink::CheckAdmission(
    const v1::JobHeader& header, const std::shared_ptr<const v1::Plan>& plan,
    const std::shared_ptr<const v1::Manifest>& manifest) {
  if (auto status = TryCheckAdmission(header, plan, manifest)) co_return *std::move(status);
  v1::SchedulerCall call;
  call.set_definition_id(SendDefinition(plan, manifest).id);
  *call.mutable_check_admission() = header;
  const Response response = co_await CallScheduler(std::move(call));
  if (!response || !link_.IsAttached()) co_return absl::OkStatus();
  absl::Status status = FromErrorProto(response->error());
  if (!status.ok()) refusal_time_ = runtime_.GetTime();
  // Any other error may be specific to this record count.
  if (status.ok() || HasErrorCode(status, ErrorCode::kOverloaded)) {
    SendDefinition(plan, manifest).decisions[GetSizeClass(*plan, header)] = {status,
                                                                             runtime_.GetTime()};
  }
  co_return status;
}

void RemoteSchedulerLink::AddJob(scheduler::JobSubmission submission) {
  JobKey key = GetJobKey(submission.record->header());
  const auto [job, is_new] = open_jobs_.try_emplace(std::move(key), std::move(submission));
  if (is_new && link_.IsAttached()) SendJob(job->second);
}

Task<std::optional<scheduler::JobCompletion>> RemoteSchedulerLink::RemoveJob(
    const v1::JobHeader& header) {
  const auto job = open_jobs_.extract(GetJobKey(header));
  if (job.empty()) co_return std::nullopt;
  v1::SchedulerCall call;
  *call.mutable_remove_job() = header;
  Response response = co_await CallScheduler(std::move(call));
  if (!response || !response->has_removed_job()) co_return std::nullopt;
  scheduler::JobCompletion completion = ParseCompletion(*response->mutable_removed_job());
  completion.has_losing_attempts |= job.mapped().send_count > 1;
  co_return completion;
}

Task<JobProgress> RemoteSchedulerLink::GetJobProgress(const v1::JobHeader& header) {
  if (!IsResponsive() || !open_jobs_.contains(GetJobKey(header))) co_return JobProgress();
  v1::SchedulerCall call;
  *call.mutable_get_job_progress() = header;
  const Response response = co_await CallScheduler(std::move(call));
  if (!response) co_return JobProgress();
  co_return JobProgress{response->is_running(),
                        {response->traces().begin(), response->traces().end()}};
}

Task<void> RemoteSchedulerLink::PrefetchGeneration(std::shared_ptr<const v1::Manifest> manifest,
                                                   v1::ObjectReference reference) {
  v1::SchedulerCall call;
  *call.mutable_prefetch_generation()->mutable_manifest() = *manifest;
  *call.mutable_prefetch_generation()->mutable_reference() = std::move(reference);
  co_await CallScheduler(std::move(call));
}

void RemoteSchedulerLink::SetMinimumGeneration(const std::string& tenant, uint64_t generation) {
  minimum_generations_[tenant] = generation;
  if (link_.IsAttached()) SendMinimumGeneration(tenant, generation);
}

Task<void> RemoteSchedulerLink::WaitForMinimumGeneration(std::string tenant) {
  v1::SchedulerCall call;
  call.set_wait_for_minimum_generation(std::move(tenant));
  while (!co_await CallScheduler(call)) {
    while (!link_.IsAttached()) co_await attached_.Wait();
  }
}

}  // namespace keylease::coordinator
