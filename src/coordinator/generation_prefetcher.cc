#include "coordinator/generation_prefetcher.h"

#include <fmt/format.h>

#include "base/status.h"

namespace keylease::coordinator {
namespace {

constexpr std::chrono::milliseconds kPollInterval{20};

}  // namespace

GenerationPrefetcher::GenerationPrefetcher(const JobManager::Dependencies& dependencies)
    : context_(dependencies.context),
      caches_(dependencies.caches),
      scheduler_(dependencies.scheduler) {
  context_.GetLoop().PostPeriodically(kPollInterval, [this] { FinishPrefetches(); });
}

void GenerationPrefetcher::PrefetchKeys(const v1::GenerationRecord& generation,
                                        Clock::time_point reply_deadline, Callback done) {
  const v1::GenerationIdentity& identity = generation.identity();
  const Clock::time_point deadline = deadlines_.GetOrCreateDeadline(identity, Clock::now());
  const auto prefetch = prefetches_.emplace_back(
      std::make_shared<Prefetch>(Prefetch{identity, deadline, reply_deadline, std::move(done)}));
  caches_.manifests.Get(
      context_.GetStores(), generation.manifest(),
      context_.BindToLoop(
          [this, prefetch](const store::MessageCache<v1::Manifest>::Result& manifest) {
            prefetch->is_reading_manifest = false;
            if (manifest.ok())
              scheduler_.PrefetchGeneration(manifest->message, manifest->reference);
          }));
}

void GenerationPrefetcher::FinishPrefetches() {
  const Clock::time_point now = Clock::now();
  for (const auto& prefetch : std::exchange(prefetches_, {})) {
    const bool is_loading =
        prefetch->is_reading_manifest || scheduler_.IsLoadingKeys(prefetch->identity);
    if (!is_loading || prefetch->deadline <= now) {
      prefetch->done(absl::OkStatus());
    } else if (prefetch->reply_deadline <= now) {
      prefetch->done(MakeError(ErrorCode::kUnavailable,
                               fmt::format("workers are still loading the keys of generation {}",
                                           prefetch->identity.generation()),
                               kPollInterval));
    } else {
      prefetches_.push_back(prefetch);
    }
  }
}

}  // namespace keylease::coordinator
