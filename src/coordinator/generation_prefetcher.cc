#include "coordinator/generation_prefetcher.h"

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
                                        EventLoop::Clock::time_point deadline,
                                        EventLoop::Task done) {
  const auto prefetch = prefetches_.emplace_back(
      std::make_shared<Prefetch>(Prefetch{generation.identity(), deadline, std::move(done)}));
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
  const EventLoop::Clock::time_point now = EventLoop::Clock::now();
  for (const auto& prefetch : std::exchange(prefetches_, {})) {
    if (now < prefetch->deadline &&
        (prefetch->is_reading_manifest || scheduler_.IsLoadingKeys(prefetch->identity))) {
      prefetches_.push_back(prefetch);
    } else {
      prefetch->done();
    }
  }
}

}  // namespace keylease::coordinator
