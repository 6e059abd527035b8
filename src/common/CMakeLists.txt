find_package(prometheus-cpp REQUIRED)
keylease_add_library(common keylease_proto absl::status absl::statusor absl::strings
  absl::flat_hash_map absl::flat_hash_set absl::btree absl::cleanup absl::synchronization OpenSSL::SSL
  spdlog::spdlog prometheus-cpp::core nlohmann_json::nlohmann_json Threads::Threads)
if(CMAKE_SYSTEM_PROCESSOR MATCHES "x86_64|AMD64")
  find_library(IPSEC_MB_LIBRARY IPSec_MB REQUIRED)
  target_link_libraries(keylease_common PRIVATE ${IPSEC_MB_LIBRARY})
endif()
