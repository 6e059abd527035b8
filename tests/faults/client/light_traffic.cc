#include "tests/faults/client/light_traffic.h"

#include <algorithm>
#include <array>
#include <future>
#include <thread>

namespace keylease::faults {
namespace {

// The ages of this many retained batches span both submission windows.
constexpr size_t kRecentBatchCount = 60;

bool SubmitConflictingPayloads(RecordedTenant& tenant, const Submission& first,
                               const Submission& second, Random& random) {
  // A wait of 1 ms promotes a provisional job while it runs.
  constexpr std::array<uint32_t, 4> kWaitsMs = {0, 0, 1, 2000};
  const auto draw_wait_ms = [&] { return kWaitsMs[DrawInteger(random, 0, kWaitsMs.size() - 1)]; };
  auto is_first_accepted = std::async(
      std::launch::async, [&, wait_ms = draw_wait_ms()] { return tenant.Submit(first, wait_ms); });
  // At once after the first answer, when the job is usually still queued or running.
  if (DrawEvent(random, 0.3)) is_first_accepted.wait();
  // Mostly while the first payload is being stored, and sometimes after its acceptance.
  const size_t max_delay_us = DrawEvent(random, 0.8) ? 600 : 30'000;
  std::this_thread::sleep_for(std::chrono::microseconds(DrawInteger(random, 0, max_delay_us)));
  const bool is_second_accepted = tenant.Submit(second, draw_wait_ms());
  return is_first_accepted.get() || is_second_accepted;
}

// The delay lets gateways and coordinators change between the upload and the submission.
void SubmitDelayedUploadTokens(RecordedTenant& tenant, const Submission& submission,
                               Random& random) {
  const std::vector<v1::ObjectReference> upload_tokens = tenant.UploadParts(submission);
  if (upload_tokens.empty()) return;
  std::this_thread::sleep_for(DrawDelay(random, 0.5));
  std::vector<v1::ObjectReference> altered_upload_tokens = upload_tokens;
  altered_upload_tokens.back().mutable_digest()->front() ^= 1;
  tenant.SubmitUploadTokens(submission, altered_upload_tokens, /*is_altered=*/true);
  tenant.SubmitUploadTokens(submission, upload_tokens, /*is_altered=*/false);
}

}  // namespace

RecordedTenant& LightTraffic::DrawTenant(Random& random) const {
  return *tenants_[DrawInteger(random, 0, tenants_.size() - 1)];
}

bool LightTraffic::RunJob(Random& random) {
  if (DrawEvent(random, 0.1)) SubmitRecentBatch(random);
  RecordedTenant& tenant = DrawTenant(random);
  const auto& circuits = tenant.GetCircuits();
  const Circuit& circuit = circuits[DrawInteger(random, 0, circuits.size() - 1)];
  if (DrawEvent(random, 0.04)) RetainBatch(tenant, tenant.Encrypt(circuit, random));

  std::shared_ptr<Job> job;
  if (DrawEvent(random, 0.4)) {
    const auto submissions = tenant.EncryptConflictingPayloads(circuit, random);
    if (!SubmitConflictingPayloads(tenant, submissions.first, submissions.second, random)) {
      return false;
    }
    job = submissions.first.job;
  } else {
    const Submission submission = tenant.Encrypt(circuit, random);
    if (DrawEvent(random, 0.1)) SubmitDelayedUploadTokens(tenant, submission, random);
    const bool is_accepted = tenant.Submit(submission, DrawEvent(random, 0.5) ? 2000 : 0);
    if (DrawEvent(random, 0.1)) RetainBatch(tenant, submission);
    if (!is_accepted) return false;
    job = submission.job;
  }
  if (DrawEvent(random, 0.03)) tenant.Cancel(*job);
  if (DrawEvent(random, 0.03)) tenant.Delete(*job);
  tenant.WaitForOutcome(*job);
  if (DrawEvent(random, 0.6)) tenant.Delete(*job);
  return true;
}

void LightTraffic::RetainBatch(RecordedTenant& tenant, const Submission& submission) {
  const std::lock_guard lock(mutex_);
  retained_batches_.push_back({&tenant, submission});
}

void LightTraffic::SubmitRecentBatch(Random& random) {
  std::unique_lock lock(mutex_);
  const size_t count = retained_batches_.size();
  if (count == 0) return;
  const RetainedBatch batch =
      retained_batches_[count - DrawInteger(random, 1, std::min(count, kRecentBatchCount))];
  lock.unlock();
  if (!batch.tenant->Submit(batch.submission)) return;
  batch.tenant->WaitForOutcome(*batch.submission.job);
  if (DrawEvent(random, 0.3)) batch.tenant->Delete(*batch.submission.job);
}

void LightTraffic::SubmitRetainedBatches() {
  std::unique_lock lock(mutex_);
  const std::vector<RetainedBatch> batches = retained_batches_;
  lock.unlock();
  for (const RetainedBatch& batch : batches) batch.tenant->Submit(batch.submission);
}

}  // namespace keylease::faults
