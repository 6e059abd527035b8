#include "coordinator/shard_links.h"

#include "base/status.h"

namespace keylease::coordinator {
namespace {

void FormatCompletion(scheduler::JobCompletion completion, v1::JobCompletion& message) {
  message.set_tenant(std::move(completion.tenant));
  message.set_job_id(std::move(completion.job_id));
  if (!completion.status.ok()) *message.mutable_error() = ToErrorProto(completion.status);
  for (v1::ObjectReference& result : completion.results) *message.add_results() = std::move(result);
  for (v1::TaskTrace& trace : completion.traces) *message.add_traces() = std::move(trace);
  message.set_has_losing_attempts(completion.has_losing_attempts);
  message.set_compute_us(completion.compute_us);
}

void FormatPlacement(const TaskPlacement& placement, v1::TaskPlacement& message) {
  message.set_tenant(placement.tenant);
  message.set_job_id(placement.job_id);
  message.set_input_name(placement.input_name);
  message.set_worker_name(placement.worker_name);
  message.set_worker_address(placement.worker_address);
}

template <typename Message>
std::shared_ptr<const Message> MoveToShared(Message* message) {
  return std::make_shared<Message>(std::move(*message));
}

}  // namespace

ShardLinks::ShardLinks(Runtime& runtime, Dispatcher& dispatcher, const v1::ShardRecord& shard)
    : dispatcher_(dispatcher),
      shard_(shard),
      links_(runtime, {.on_attach = std::bind_front(&ShardLinks::StartSession, this),
                       .on_message =
                           [this](Links::Peer& link, v1::ShardToScheduler& message) {
                             Session& session = sessions_.at(&link);
                             for (auto& call : *message.mutable_calls())
                               HandleCall(link, session, call);
                           },
                       .on_detach = [this](Links::Peer& link) { sessions_.erase(&link); }}) {}

void ShardLinks::SetShard(const v1::ShardRecord& shard) {
  shard_ = shard;
  for (Links::Peer& link : links_.GetPeers()) SendShard(link);
}

void ShardLinks::SendShard(Links::Peer& link) const {
  *link.stream.GetOutbox().mutable_store_groups() = shard_.store_groups();
  *link.stream.GetOutbox().mutable_directory() = shard_.directory();
}

void ShardLinks::StartSession(Links::Peer& link) {
  Session& session = sessions_.try_emplace(&link, dispatcher_).first->second;
  ResetJobs(link, session);
  session.scheduler.WatchPlacements([&link](const TaskPlacement& placement) {
    FormatPlacement(placement, *link.stream.GetOutbox().add_placements());
  });
  SendShard(link);
}

void ShardLinks::ResetJobs(Links::Peer& link, Session& session) {
  session.scheduler.Reset([&link, &session](scheduler::JobCompletion completion) {
    v1::JobCompletion& message = *link.stream.GetOutbox().add_completions();
    FormatCompletion(std::move(completion), message);
    message.set_received_call_count(session.received_call_count);
  });
}

void ShardLinks::HandleCall(Links::Peer& link, Session& session, v1::SchedulerCall& call) {
  ++session.received_call_count;
  if ((call.has_add_job() || call.has_check_admission()) &&
      !session.definitions.contains(call.definition_id())) {
    return link.stream.Close(MakeError(ErrorCode::kInternal, "a call names an unknown definition"));
  }
  switch (call.operation_case()) {
    case v1::SchedulerCall::kAddDefinition:
      session.definitions[call.definition_id()] = {
          MoveToShared(call.mutable_add_definition()->mutable_plan()),
          MoveToShared(call.mutable_add_definition()->mutable_manifest())};
      return;
    case v1::SchedulerCall::kRemoveDefinition:
      session.definitions.erase(call.definition_id());
      return;
    case v1::SchedulerCall::kAddJob: {
      const Definition& definition = session.definitions.at(call.definition_id());
      return session.scheduler.AddJob(
          {MoveToShared(call.mutable_add_job()), definition.plan, definition.manifest});
    }
    case v1::SchedulerCall::kReplaceHeldInput:
      return session.scheduler.ReplaceHeldInput(call.replace_held_input());
    case v1::SchedulerCall::kRemoveAllJobs:
      return ResetJobs(link, session);
    case v1::SchedulerCall::kSetMinimumGeneration:
      return session.scheduler.SetMinimumGeneration(call.set_minimum_generation().tenant(),
                                                    call.set_minimum_generation().generation());
    case v1::SchedulerCall::kSetTenantWeight:
      return session.scheduler.SetTenantWeight(call.set_tenant_weight().tenant(),
                                               call.set_tenant_weight().weight());
    default:
      return session.calls.Spawn(Respond(link, session, std::move(call)));
  }
}

Task<void> ShardLinks::Respond(Links::Peer& link, Session& session, v1::SchedulerCall call) {
  SchedulerLink& scheduler = session.scheduler;
  v1::SchedulerResponse response;
  response.set_id(call.id());
  if (call.has_check_admission()) {
    const Definition definition = session.definitions.at(call.definition_id());
    const absl::Status status = co_await scheduler.CheckAdmission(
        call.check_admission(), definition.plan, definition.manifest);
    if (!status.ok()) *response.mutable_error() = ToErrorProto(status);
  } else if (call.has_remove_job()) {
    if (auto completion = co_await scheduler.RemoveJob(call.remove_job())) {
      FormatCompletion(*std::move(completion), *response.mutable_removed_job());
    }
  } else if (call.has_get_job_progress()) {
    const JobProgress progress = co_await scheduler.GetJobProgress(call.get_job_progress());
    response.set_is_running(progress.is_running);
    response.mutable_traces()->Add(progress.traces.begin(), progress.traces.end());
  } else if (call.has_prefetch_generation()) {
    co_await scheduler.PrefetchGeneration(
        MoveToShared(call.mutable_prefetch_generation()->mutable_manifest()),
        call.prefetch_generation().reference());
  } else if (call.has_wait_for_minimum_generation()) {
    co_await scheduler.WaitForMinimumGeneration(call.wait_for_minimum_generation());
  }
  *link.stream.GetOutbox().add_responses() = std::move(response);
}

}  // namespace keylease::coordinator
