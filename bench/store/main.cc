// The `store_benchmark` program. It prints one JSON object.
#include <CLI/CLI.hpp>
#include <iostream>

#include "base/decimal_options.h"
#include "base/process_tuning.h"
#include "bench/store/benchmarks.h"
#include "runtime/asio/gcm_provider.h"

int main(int argument_count, char** arguments) {
  using keylease::store::LoadOptions;
  using Benchmark = nlohmann::ordered_json (*)(const std::string&, const LoadOptions&);
  const std::map<std::string, Benchmark> benchmarks = {
      {"frames", keylease::store::MeasureTransport},
      {"grpc", keylease::store::MeasureTransport},
      {"segments", keylease::store::MeasureLayout},
      {"files", keylease::store::MeasureLayout},
      {"rocksdb", keylease::store::MeasureLayout},
      {"rocksdb-blobs", keylease::store::MeasureLayout},
      {"jobs", keylease::store::MeasureGroup},
      {"refill", keylease::store::MeasureRecovery},
      {"repair", keylease::store::MeasureRecovery},
      {"keys", keylease::store::MeasureGroup},
      {"verified-keys", keylease::store::MeasureGroup}};
  std::string name;
  LoadOptions options;
  CLI::App app("Measures a transport, a disk layout or a store group in this process");
  app.add_option("NAME", name, "The benchmark")->required()->check(CLI::IsMember(benchmarks));
  app.add_option("--size", options.object_size, "Bytes per operation")
      ->check(CLI::Range(1 << 10, 128 << 20));
  app.add_option("--concurrency", options.concurrency, "Operations in progress")
      ->check(CLI::Range(1, 4096));
  app.add_option("--rate", options.operations_per_second, "Operations per second; 0 is unlimited")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--seconds", options.duration_s, "Duration")->check(CLI::Range(0.1, 3600.0));
  app.add_option("--count", options.object_count, "Stored objects, for refill and repair")
      ->check(CLI::Range(1, 100'000'000));
  bool keeps_deadlock_detection = false;
  bool keeps_malloc_defaults = false;
  bool keeps_openssl_gcm = false;
  app.add_flag("--openssl-gcm", keeps_openssl_gcm, "Keep the AES-GCM of OpenSSL");
  app.add_flag("--deadlock-detection", keeps_deadlock_detection, "Keep Abseil's default");
  app.add_flag("--default-malloc", keeps_malloc_defaults, "Keep the defaults of malloc");
  keylease::cli::RequireDecimalNumbers(app);
  CLI11_PARSE(app, argument_count, arguments);
  if (!keeps_deadlock_detection) keylease::DisableDeadlockDetection();
  if (!keeps_malloc_defaults) keylease::RetainFreedMemory();
  if (!keeps_openssl_gcm) keylease::InstallGcmProvider();
  try {
    std::cout << benchmarks.at(name)(name, options) << "\n";
  } catch (const std::exception& error) {
    std::cerr << "store_benchmark: " << error.what() << "\n";
    return EXIT_FAILURE;
  }
  return EXIT_SUCCESS;
}
