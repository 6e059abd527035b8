find_package(prometheus-cpp REQUIRED)
keylease_add_library(base keylease_proto absl::status absl::statusor absl::strings
  absl::flat_hash_map absl::flat_hash_set absl::btree absl::cleanup absl::synchronization
  OpenSSL::Crypto spdlog::spdlog prometheus-cpp::core nlohmann_json::nlohmann_json Threads::Threads)
