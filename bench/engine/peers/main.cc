// Usage: keylease_compare_engines PARAMETERS [ROUND_COUNT]. Prints the report as JSON.

#include <malloc.h>

#include <cstdlib>
#include <iostream>
#include <limits>

#include "base/status.h"
#include "bench/engine/engine_benchmark.h"
#include "bench/engine/keylease_library.h"
#include "bench/engine/peers/peer_libraries.h"

namespace keylease::bench {
namespace {

absl::Status CompareEngines(const EngineBenchmarkOptions& options) {
  KL_ASSIGN_OR_RETURN(const auto context, ckks::Context::FromName(options.parameters));
  const ckks::Parameters& parameters = context->GetParameters();
  std::vector<std::unique_ptr<Library>> peers;
  peers.push_back(CreateKeyleaseLibrary(parameters, KeyKind::kHybrid, ckks::KeyStorage::kSeeded));
  if (context->GetInstructionSet() > ckks::InstructionSet::kAvx2) {
    peers.push_back(CreateKeyleaseLibrary(parameters, KeyKind::kHybrid, options.key_storage,
                                          ckks::InstructionSet::kAvx2));
  }
#ifdef KEYLEASE_HAS_SEAL
  peers.push_back(CreateSealLibrary(parameters));
#endif
#ifdef KEYLEASE_HAS_OPENFHE
  constexpr size_t kFastestDigitCount = 4;
  peers.push_back(CreateOpenFheLibrary(parameters, parameters.GetMaxLimbCount()));
  if (parameters.GetMaxLimbCount() > kFastestDigitCount) {
    peers.push_back(CreateOpenFheLibrary(parameters, kFastestDigitCount));
  }
#endif
  KL_ASSIGN_OR_RETURN(const auto report, RunEngineBenchmark(options, std::move(peers)));
  std::cout << report.dump(2) << '\n' << std::flush;  // std::quick_exit does not flush.
  return absl::OkStatus();
}

}  // namespace
}  // namespace keylease::bench

int main(int argument_count, char** arguments) {
  if (argument_count < 2 || argument_count > 3) {
    std::cerr << "usage: keylease_compare_engines PARAMETERS [ROUND_COUNT]\n";
    return 2;
  }
  // OpenFHE allocates every polynomial from the heap. This spares it the resulting page faults.
  mallopt(M_MMAP_MAX, 0);
  mallopt(M_TRIM_THRESHOLD, std::numeric_limits<int>::max());
  keylease::bench::EngineBenchmarkOptions options{.parameters = arguments[1]};
  if (argument_count == 3) options.round_count = std::atoi(arguments[2]);
  const absl::Status status = keylease::bench::CompareEngines(options);
  if (!status.ok()) std::cerr << status.message() << '\n';
  // OpenFHE 1.6.1 with HEXL crashes in its static destructors.
  std::quick_exit(status.ok() ? 0 : 1);
}
