find_package(CLI11 REQUIRED)

keylease_add_library(fault_load keylease_client keylease_deployment keylease_store PkgConfig::ZSTD)
add_executable(keylease_fault_client main.cc)
keylease_set_target_options(keylease_fault_client)
target_link_libraries(keylease_fault_client PRIVATE
  keylease_fault_load absl::failure_signal_handler absl::symbolize CLI11::CLI11)
