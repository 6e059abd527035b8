# Libraries that several directories use. A library with one user is found in that directory.

find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)
find_package(absl REQUIRED)
find_package(civetweb REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(OpenSSL 3 REQUIRED)
find_package(Protobuf REQUIRED)
find_package(spdlog REQUIRED)
pkg_check_modules(GRPC REQUIRED IMPORTED_TARGET grpc++)
if(NOT GRPC_VERSION MATCHES "^1\\.51\\.")
  message(FATAL_ERROR "gRPC is ${GRPC_VERSION}, but Keylease relies on private interfaces of 1.51; "
                      "journal/decisions/dependencies.md lists them")
endif()
find_package(CLI11 REQUIRED)
if(CMAKE_SYSTEM_PROCESSOR MATCHES "x86_64|AMD64")
  find_library(IPSEC_MB_LIBRARY IPSec_MB REQUIRED)
endif()
