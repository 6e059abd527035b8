# keylease_compare_engines times Keylease beside the peers that are installed. Point
# CMAKE_PREFIX_PATH at them. No other program links a peer.

find_package(SEAL QUIET)
find_package(OpenFHE QUIET CONFIG)
if(NOT SEAL_FOUND AND NOT OpenFHE_FOUND)
  return()
endif()

add_executable(keylease_compare_engines main.cc)
keylease_set_target_options(keylease_compare_engines)

if(SEAL_FOUND)
  target_sources(keylease_compare_engines PRIVATE seal_library.cc)
  target_compile_definitions(keylease_compare_engines PRIVATE KEYLEASE_HAS_SEAL)
  target_link_libraries(keylease_compare_engines PRIVATE
    $<IF:$<TARGET_EXISTS:SEAL::seal>,SEAL::seal,SEAL::seal_shared>)
endif()

if(OpenFHE_FOUND)
  if(OpenFHE_WITH_INTEL_HEXL)
    find_package(HEXL REQUIRED)
  endif()
  target_sources(keylease_compare_engines PRIVATE openfhe_library.cc)
  target_compile_definitions(keylease_compare_engines PRIVATE KEYLEASE_HAS_OPENFHE
    MATHBACKEND=${OpenFHE_BACKEND})
  target_include_directories(keylease_compare_engines SYSTEM PRIVATE ${OpenFHE_INCLUDE}
    ${OpenFHE_INCLUDE}/core ${OpenFHE_INCLUDE}/pke ${OpenFHE_INCLUDE}/binfhe)
  target_link_libraries(keylease_compare_engines PRIVATE ${OpenFHE_SHARED_LIBRARIES})
endif()

# After the peers, whose blake2b must take precedence over libb2's, which has other parameters.
target_link_libraries(keylease_compare_engines PRIVATE keylease_engine_bench)

# Both peers have arithmetic in their headers, which deserves the optimization of their own builds.
set_source_files_properties(seal_library.cc openfhe_library.cc PROPERTIES COMPILE_OPTIONS -O3)
